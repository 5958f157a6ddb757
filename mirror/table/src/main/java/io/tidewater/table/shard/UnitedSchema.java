package io.tidewater.table.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tidewater.base.Json;
import io.tidewater.base.Position;
import io.tidewater.table.access.Grants;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.GeneratedDoubts;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Values;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.source.TableRenaming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Derives a united table's schema from those of its members. It stores every column that any of them has, and shows those on which all
 * agree. A shard whose rows it cannot vouch for is a {@link Gap}.
 */
final class UnitedSchema {
    private static final String GENERATED = "generated";
    private static final String RESTRICTED = "restricted";

    /** Those that the first member decides. */
    private static final List<String> LEADING = List.of("oid", "catalog", "naming", "generations");

    /** Those that hold if any member has them. */
    private static final List<String> CATCHING = List.of(RESTRICTED, "partitioned");

    private record Use(ShardTable member, Column column) {}

    private final Map<Integer, SourceScope> shards;
    private final ShardFacts facts;
    private final TableSchema before;
    private final List<ShardTable> members;
    private final Map<Integer, List<Use>> bySlot = new LinkedHashMap<>();
    private final Map<String, List<Use>> byName = new LinkedHashMap<>();
    private final Map<String, String> unshared = new TreeMap<>();

    /** @param before its last schema, or one without columns */
    UnitedSchema(List<SourceScope> shards, ShardFacts facts, TableSchema before, List<ShardTable> members) {
        this.shards = Maps.uniqueIndex(shards, SourceScope::number);
        this.facts = facts;
        this.before = before;
        this.members = members;
        for (ShardTable member : members) {
            for (Column column : member.own().columns()) {
                var use = new Use(member, column);
                bySlot.computeIfAbsent(member.slot(column.id()).id(), _ -> new ArrayList<>())
                        .add(use);
                byName.computeIfAbsent(column.name(), _ -> new ArrayList<>()).add(use);
            }
        }
        byName.forEach((name, uses) -> difference(name, uses).ifPresent(reason -> unshared.put(name, reason)));
    }

    /**
     * Under the version that it had.
     *
     * @param shownAs its name among the mirror's tables
     * @param awaited the slots that must stay, since a transaction that has not been placed may use them
     * @param renewed the slots whose earlier entries in the feed are wrong from this position on
     */
    TableSchema derive(List<String> shownAs, Set<Integer> awaited, Set<Integer> renewed, Position position) {
        List<Integer> key = members.isEmpty()
                ? before.keyColumnIds()
                : Stream.concat(members.getFirst().keySlots().stream(), Stream.of(TableSchema.SHARD.id()))
                        .toList();
        List<Column> columns = new ArrayList<>();
        bySlot.forEach((slot, uses) -> {
            if (slot != TableSchema.ROW_ID.id()) {
                columns.add(column(slot, uses, key.contains(slot), renewed.contains(slot) ? position.value() : 0));
            }
        });
        before.columns().stream()
                .filter(old -> old.id() < TableSchema.SHARD.id() && !bySlot.containsKey(old.id()))
                .filter(old -> awaited.contains(old.id()) || key.contains(old.id()))
                .map(old -> old.isUnshared() ? old : hidden(old, key.contains(old.id())))
                .forEach(columns::add);
        if (key.contains(TableSchema.ROW_ID.id())) {
            columns.add(TableSchema.ROW_ID);
        }
        columns.add(TableSchema.SHARD);
        return new TableSchema(
                before.id(),
                before.version(),
                shownAs.getFirst(),
                shownAs.getLast(),
                columns,
                key,
                attributes(shownAs));
    }

    private Optional<String> difference(String name, List<Use> uses) {
        Use first = uses.getFirst();
        Optional<String> absence = members.stream()
                .filter(member -> member.own().column(name).isEmpty())
                .findFirst()
                .map(member -> "%s has it, and %s does not".formatted(shardOf(first.member), shardOf(member)));
        if (absence.isPresent()) {
            return absence;
        }
        boolean fits = SharedTypes.widest(types(uses)).isPresent();
        for (Use use : uses.subList(1, uses.size())) {
            String both = "%s and %s".formatted(shardOf(first.member), shardOf(use.member));
            Optional<String> type = facts.unlikeType(first.column.type(), first.member.shard(), use.member.shard());
            if (!fits && !use.column.type().equals(first.column.type())) {
                return Optional.of("it is %s in %s, and %s in %s"
                        .formatted(
                                SharedTypes.name(first.column.type()),
                                shardOf(first.member),
                                SharedTypes.name(use.column.type()),
                                shardOf(use.member)));
            } else if (type.isPresent()) {
                return Optional.of("the type %s differs between %s".formatted(type.get(), both));
            } else if (!facts.collation(first.member.shard(), first.column)
                    .equals(facts.collation(use.member.shard(), use.column))) {
                return Optional.of("its collation differs between " + both);
            } else if (slotOf(use) != slotOf(first)) {
                return Optional.of("its values in %s are still being brought together".formatted(both));
            }
        }
        return Optional.empty();
    }

    private Column column(int slot, List<Use> uses, boolean isKey, long renewedAt) {
        Use first = uses.getFirst();
        Optional<Column> old = before.column(slot);
        ColumnType shown = SharedTypes.widest(types(uses)).orElse(first.column.type());
        ColumnType type = old.map(Column::type)
                .filter(stored -> SharedTypes.isTooWide(stored, shown))
                .orElse(shown);
        long since = Math.max(renewedAt, old.map(Shards::feedSince).orElse(0L));
        Attributes attributes = Attributes.NONE.with(
                Shards.FEED_SINCE, Optional.of(Long.toString(since)).filter(_ -> since > 0));
        var column = new Column(
                slot,
                first.column.name(),
                type,
                uses.stream().anyMatch(use -> use.column.nullable()),
                first.member.slot(first.column.id()).fallback().map(value -> Values.widen(value, type)),
                attributes);
        if (unshared.containsKey(column.name())) {
            return hidden(column, isKey);
        }
        column = new Column(
                slot, column.name(), type, column.nullable(), column.initialDefault(), shared(uses, attributes));
        return uses.stream().anyMatch(use -> Refill.since(use.column).isPresent()) ? Refill.marked(column, 0) : column;
    }

    private static Column hidden(Column column, boolean isKey) {
        return new Column(
                column.id(),
                column.name() + "$" + column.id(),
                column.type(),
                !isKey,
                column.initialDefault(),
                Attributes.of(Map.of(Column.UNSHARED, ""))
                        .with(Shards.FEED_SINCE, column.attributes().get(Shards.FEED_SINCE)));
    }

    private Attributes shared(List<Use> uses, Attributes kept) {
        Use first = uses.getFirst();
        Map<String, String> all = new HashMap<>();
        uses.reversed().forEach(use -> all.putAll(use.column.attributes().values()));
        all.keySet().removeIf(name -> name.startsWith("former.") || name.startsWith("refill."));
        all.computeIfPresent(
                "collation",
                (_, id) -> Long.toString(TableRenaming.collation(shardOf(first.member), Long.parseLong(id))));
        if (uses.stream()
                        .map(use -> use.column.attributes().get("modifier"))
                        .distinct()
                        .count()
                > 1) {
            all.remove("modifier");
        }
        all.put(Column.NUMBER, Integer.toString(first.column.number()));
        uses.stream()
                .filter(use -> use.column.number() != first.column.number())
                .forEach(use ->
                        all.put(Shards.NUMBERS + "." + use.member.shard(), Integer.toString(use.column.number())));
        all.putAll(kept.values());
        return Attributes.of(all);
    }

    private Attributes attributes(List<String> shownAs) {
        Map<String, String> all = new HashMap<>();
        Stream.of(Shards.NEXT_COLUMN, Shards.RETIRED, Grants.FIRST_ID)
                .forEach(name -> before.attributes().get(name).ifPresent(value -> all.put(name, value)));
        for (ShardTable member : members) {
            Attributes own = member.own().attributes();
            CATCHING.forEach(name -> own.get(name).ifPresent(value -> all.putIfAbsent(name, value)));
            SourceView.oidOf(member.own())
                    .ifPresent(oid -> all.put(
                            Shards.OIDS + "." + member.shard(),
                            Long.toString(shardOf(member).oid(oid))));
        }
        members.stream().findFirst().ifPresent(lead -> {
            TableSchema first = lead.shard() == 0 ? lead.own() : new TableRenaming(shardOf(lead)).inMirror(lead.own());
            LEADING.forEach(name -> first.attributes().get(name).ifPresent(value -> all.put(name, value)));
            if (MaterializedViews.isOne(first.attributes())) {
                all.put("materialized", "populated");
            }
            List<GeneratedColumn> generated = sharedGenerations(first);
            if (!generated.isEmpty()) {
                all.put(GENERATED, Json.text(generated));
            }
        });
        Map<String, String> closed = new TreeMap<>();
        shards.values()
                .forEach(shard -> obstacle(shard, shownAs).ifPresent(reason -> closed.put(shard.name(), reason)));
        return Gap.listedIn(
                        Attributes.of(all),
                        closed.keySet().stream().map(Shards::gapOf).toList())
                .withTopic(Shards.CLOSED, Attributes.of(closed))
                .withTopic(Shards.UNSHARED, Attributes.of(unshared));
    }

    /** Notes the others as unshared. */
    private List<GeneratedColumn> sharedGenerations(TableSchema first) {
        for (ShardTable member : members) {
            GeneratedDoubts doubts = GeneratedDoubts.of(member.own());
            for (GeneratedColumn column : GeneratedColumn.of(member.own().attributes())) {
                members.stream()
                        .filter(other -> GeneratedColumn.of(other.own().attributes()).stream()
                                .noneMatch(it -> it.name().equals(column.name())
                                        && it.type().equals(column.type())
                                        && it.expression().equals(column.expression())))
                        .findFirst()
                        .ifPresent(other -> unshared.put(
                                column.name(),
                                "%s generates it, and %s does not do so alike"
                                        .formatted(shardOf(member), shardOf(other))));
                if (doubts.unchecked().contains(column.id())
                        || doubts.differing().contains(column.id())) {
                    unshared.put(
                            column.name(),
                            "its expression is not known to give the values that %s has stored"
                                    .formatted(shardOf(member)));
                }
            }
        }
        return GeneratedColumn.of(first.attributes()).stream()
                .filter(column -> !unshared.containsKey(column.name()))
                .toList();
    }

    private Optional<String> obstacle(SourceScope shard, List<String> shownAs) {
        String table = "table \"%s\"".formatted(shownAs.getLast());
        ShardTable member = members.stream()
                .filter(it -> it.shard() == shard.number())
                .findAny()
                .orElse(null);
        if (member == null) {
            return Optional.of(
                    "%s lacks the rows of %s, which has no such table with the same key, or has yet to bring them"
                            .formatted(table, shard));
        } else if (!member.name().equals(shownAs)) {
            return Optional.of("%s is called \"%s\" in %s".formatted(table, String.join(".", member.name()), shard));
        } else if (member.copying() || !Gap.of(member.own()).isEmpty()) {
            return Optional.of("%s is still being copied from %s, or checked".formatted(table, shard));
        } else if (MaterializedViews.isUnpopulated(member.own())) {
            return Optional.of(
                    "materialized view \"%s\" has not been populated in %s".formatted(shownAs.getLast(), shard));
        }
        return member.own()
                .column(TableSchema.SHARD.name())
                .map(column -> "%s has a column %s of its own in %s".formatted(table, column.name(), shard));
    }

    private static List<ColumnType> types(List<Use> uses) {
        return uses.stream().map(use -> use.column.type()).toList();
    }

    private static int slotOf(Use use) {
        return use.member.slot(use.column.id()).id();
    }

    private SourceScope shardOf(ShardTable member) {
        return requireNonNull(shards.get(member.shard()));
    }
}
