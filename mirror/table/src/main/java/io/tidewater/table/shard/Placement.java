package io.tidewater.table.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Chooses where one shard's tables and columns lie. A new one joins its namesakes of other shards at once if that moves no value.
 * Otherwise it gets a place of its own, and is {@linkplain #moves moved} later. A rename alone moves nothing, since the others follow it.
 */
final class Placement {
    /** What a placement needs of the united tables. */
    interface Tables {
        Optional<TableSchema> schema(int table);

        int newTable();

        int newSlot(int table, int preferred);
    }

    /** @param others how many other shards have the item's namesake there */
    private record Choice<T, P>(T item, P place, long others, boolean isPresent) {}

    private final int shard;
    private final ShardTables claimed;
    private final Tables tables;
    private final IntPredicate isBarred;

    /** @param isBarred of the united tables that no new table may join */
    Placement(int shard, ShardTables claimed, Tables tables, IntPredicate isBarred) {
        this.shard = shard;
        this.claimed = claimed;
        this.tables = tables;
        this.isBarred = isBarred;
    }

    /** For a table that has no rows yet. */
    ShardTable ofNew(TableSchema own) {
        Map<Integer, Long> votes = votesForTable(own);
        // Only a new copy may share a place with another table of its shard, since the same commit drops that.
        votes.keySet()
                .removeIf(table -> isBarred.test(table)
                        || claimed.in(table).stream()
                                .anyMatch(
                                        it -> it.shard() == shard && Grants.firstId(it.own()) != Grants.firstId(own)));
        return in(best(votes).orElseGet(tables::newTable), own, Map.of());
    }

    /** The same in a table that it has been told. */
    ShardTable in(int table, TableSchema own, Map<Integer, ShardTable.Slot> present) {
        Map<Integer, ShardTable.Slot> slots = new HashMap<>();
        claimed.in(table).stream()
                .findFirst()
                .ifPresent(other -> Streams.forEachPair(
                        own.keyColumnIds().stream(),
                        other.own().keyColumnIds().stream().map(other::slot),
                        slots::put));
        if (own.hasRowId()) {
            slots.put(TableSchema.ROW_ID.id(), new ShardTable.Slot(TableSchema.ROW_ID.id(), Optional.empty()));
        }
        own.keyColumns().forEach(column -> slots.computeIfAbsent(column.id(), _ -> fresh(table, column)));
        Set<ShardTable.Slot> keys = Set.copyOf(slots.values());
        List<Column> others = own.columns().stream()
                .filter(column -> !slots.containsKey(column.id()))
                .toList();
        Map<Column, ShardTable.Slot> chosen = assign(
                others,
                column -> Optional.ofNullable(present.get(column.id())).filter(it -> !isTooWide(table, it, column)),
                column -> Maps.filterKeys(votesForSlot(table, column), slot -> !keys.contains(slot)),
                Comparator.comparingInt(ShardTable.Slot::id),
                column -> fresh(table, column));
        chosen.forEach((column, slot) -> slots.put(column.id(), slot));
        return new ShardTable(shard, own, false, table, slots);
    }

    /** With a slot for each column of a later or earlier version of its table. */
    ShardTable extended(ShardTable member, TableSchema own) {
        Map<Integer, ShardTable.Slot> slots = new HashMap<>(member.slots());
        for (Column column : own.columns()) {
            if (!slots.containsKey(column.id())) {
                ShardTable.Slot slot = votesForSlot(member.table(), column).keySet().stream()
                        .filter(it -> it.fallback().equals(column.initialDefault()) && !slots.containsValue(it))
                        .min(Comparator.comparingInt(ShardTable.Slot::id))
                        .orElseGet(() -> fresh(member.table(), column));
                slots.put(column.id(), slot);
            }
        }
        return new ShardTable(
                shard,
                own.version() < member.own().version() ? member.own() : own,
                member.copying(),
                member.table(),
                slots);
    }

    /** Where those of the shard's tables belong whose rows must be written again to lie with their namesakes'. */
    List<ShardTable> moves() {
        List<ShardTable> own = claimed.ofShard(shard);
        Map<ShardTable, Integer> homes = assign(
                own,
                member -> Optional.of(member.table()).filter(table -> !isRetired(table)),
                member -> Maps.filterKeys(votesForTable(member.own(), false), table -> !isRetired(table)),
                Comparator.<Integer>naturalOrder(),
                _ -> tables.newTable());
        List<ShardTable> moves = new ArrayList<>();
        for (ShardTable member : own) {
            int home = requireNonNull(homes.get(member));
            ShardTable moved = in(home, member.own(), home == member.table() ? member.slots() : Map.of());
            if (home != member.table()
                    || !member.slots().entrySet().containsAll(moved.slots().entrySet())) {
                moves.add(moved.with(member.own(), member.copying()));
            }
        }
        return moves;
    }

    /** No two get the same place. The choices that would unite most shards come first, and all shards break ties alike. */
    private static <T, P> Map<T, P> assign(
            List<T> items,
            Function<T, Optional<P>> present,
            Function<T, Map<P, Long>> votesOfOthers,
            Comparator<P> order,
            Function<T, P> fresh) {
        List<Choice<T, P>> choices = new ArrayList<>();
        for (T item : items) {
            Optional<P> own = present.apply(item);
            Map<P, Long> votes = new HashMap<>(votesOfOthers.apply(item));
            own.ifPresent(place -> votes.putIfAbsent(place, 0L));
            votes.forEach(
                    (place, others) -> choices.add(new Choice<>(item, place, others, own.equals(Optional.of(place)))));
        }
        choices.sort(Comparator.<Choice<T, P>>comparingLong(it -> -it.others - (it.isPresent ? 1 : 0))
                .thenComparing(Choice::place, order)
                .thenComparing(Choice::isPresent));
        var places = new IdentityHashMap<T, P>();
        Set<P> taken = new HashSet<>();
        for (Choice<T, P> choice : choices) {
            if (!places.containsKey(choice.item) && taken.add(choice.place)) {
                places.put(choice.item, choice.place);
            }
        }
        items.forEach(item -> places.computeIfAbsent(item, fresh));
        return places;
    }

    private static Optional<Integer> best(Map<Integer, Long> votes) {
        return votes.keySet().stream()
                .min(Comparator.<Integer>comparingLong(table -> -requireNonNull(votes.get(table)))
                        .thenComparing(Comparator.naturalOrder()));
    }

    private Map<Integer, Long> votesForTable(TableSchema own) {
        Map<Integer, Long> votes = votesForTable(own, true);
        votes.keySet().removeIf(this::isRetired);
        return votes;
    }

    private Map<Integer, Long> votesForTable(TableSchema own, boolean withOwnShard) {
        return claimed.named(List.of(own.namespace(), own.name())).stream()
                .filter(other -> (withOwnShard || other.shard() != shard) && hasKeyOf(other.own(), own))
                .collect(Collectors.groupingBy(ShardTable::table, HashMap::new, Collectors.counting()));
    }

    private static boolean hasKeyOf(TableSchema one, TableSchema other) {
        return one.keyColumnIds().size() == other.keyColumnIds().size()
                && one.hasRowId() == other.hasRowId()
                && Streams.zip(
                                one.keyColumns().stream(),
                                other.keyColumns().stream(),
                                (a, b) -> a.name().equals(b.name()) && SharedTypes.areKin(a.type(), b.type()))
                        .allMatch(Boolean::booleanValue);
    }

    private Map<ShardTable.Slot, Long> votesForSlot(int table, Column column) {
        return claimed.in(table).stream()
                .filter(other -> other.shard() != shard)
                .flatMap(other -> other
                        .own()
                        .column(column.name())
                        .filter(it -> SharedTypes.areKin(it.type(), column.type()))
                        .map(it -> other.slot(it.id()))
                        .filter(slot -> !other.keySlots().contains(slot.id()))
                        .stream())
                .collect(Collectors.groupingBy(slot -> slot, Collectors.counting()))
                .entrySet()
                .stream()
                .filter(votes -> !isTooWide(table, votes.getKey(), column))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Whether it is stored in a wider type than any shard still has, which queries would then see for good. */
    private boolean isTooWide(int table, ShardTable.Slot slot, Column column) {
        return tables.schema(table)
                .flatMap(united -> united.column(slot.id()))
                .filter(stored -> SharedTypes.isTooWide(stored.type(), column.type()))
                .filter(stored -> claimed.in(table).stream()
                        .flatMap(other -> other.own().columns().stream()
                                .filter(it -> other.slot(it.id()).equals(slot)))
                        .allMatch(it -> SharedTypes.isTooWide(stored.type(), it.type())))
                .isPresent();
    }

    private boolean isRetired(int table) {
        return tables.schema(table).filter(Shards::isRetired).isPresent();
    }

    private ShardTable.Slot fresh(int table, Column column) {
        return new ShardTable.Slot(tables.newSlot(table, column.number()), column.initialDefault());
    }
}
