package io.tidewater.table.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.table.access.Grants;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.MissedChanges;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The united tables of a mirror, during one epoch of capture. Rows are encoded before their commits get positions, so a shard's table is
 * first <em>claimed</em> a place, which other shards then go by. It is <em>under way</em> from its commit, and <em>placed</em> once that
 * has a position. Only placed members shape a schema, but a table or column stays while any member may use it, since an id that has been
 * dropped must not come back. Any thread may call.
 */
public final class UnitedTables {
    private static final String NEXT_TABLE = SourceAttributes.TOPIC + ".next_table";

    private final ShardTables claimed = new ShardTables();
    private final List<ShardTable> underWay = new ArrayList<>();
    private final ShardTables placed = new ShardTables();
    private final Map<Integer, TableSchema> schemas = new TreeMap<>();
    private final Set<Integer> memberless = new TreeSet<>();
    private final Set<Integer> copying = new HashSet<>();
    private final Map<Integer, Integer> nextSlots = new HashMap<>();
    private final Map<TableSchema, TableSchema> layouts = new HashMap<>();
    private final Placement.Tables numbers = new Numbers();
    private Attributes database;
    private ShardFacts facts;
    private int nextTable;
    private int nextLayout;
    private long generation;

    public UnitedTables(StoredShards.Catalog stored) {
        database = stored.database();
        facts = new ShardFacts(database);
        nextTable = database.get(NEXT_TABLE).map(Integer::valueOf).orElse(SourceScope.FIRST_UNITED_ID);
        for (ShardTable member : ShardTable.all(database)) {
            claimed.put(member);
            placed.put(member);
        }
        for (TableSchema table :
                stored.tables().stream().filter(TableSchema::isSharded).toList()) {
            schemas.put(table.id(), table);
            table.attributes()
                    .get(Shards.NEXT_COLUMN)
                    .ifPresent(next -> nextSlots.put(table.id(), Integer.valueOf(next)));
            if (isCopying(table.id())) {
                copying.add(table.id());
            }
            if (placed.in(table.id()).isEmpty()) {
                memberless.add(table.id());
            }
        }
    }

    /** The own ids of a shard's tables. */
    public synchronized List<Integer> tablesOf(SourceScope shard) {
        return placed.ofShard(shard.number()).stream()
                .map(member -> member.own().id())
                .toList();
    }

    /** Rises whenever some shard may have something new to {@link #claimMoves move}. */
    public synchronized long generation() {
        return generation;
    }

    /** For a shard that resumes once all that it has handed over is placed. Returns its tables. */
    public synchronized List<ShardTable> resume(int shard) {
        underWay.removeIf(member -> member.shard() == shard);
        claimed.ofShard(shard).forEach(member -> claimed.remove(member.own().id()));
        List<ShardTable> members = placed.ofShard(shard);
        members.forEach(claimed::put);
        generation++;
        return members;
    }

    /** Gives a version of a shard's table a place for all its columns. */
    public synchronized ShardTable claim(int shard, TableSchema own, IntPredicate isBarred) {
        var placement = new Placement(shard, claimed, numbers, isBarred);
        ShardTable member = claimed.get(own.id())
                .map(known -> placement.extended(known, own))
                .orElseGet(() -> placement.ofNew(own));
        claimed.put(member);
        return member;
    }

    /** Returns the claim that it has ended. */
    public synchronized Optional<ShardTable> withdraw(int ownTable) {
        Optional<ShardTable> ended = claimed.get(ownTable);
        claimed.remove(ownTable);
        generation++;
        return ended;
    }

    /** Claims again what a transaction that has failed had changed. */
    public synchronized void restore(ShardTable member) {
        claimed.put(member);
        generation++;
    }

    /** The shard's tables whose rows lie apart from their namesakes', as they will be once those are written again.
     * Empty if one of them may not move now. */
    public synchronized Optional<List<ShardTable>> claimMoves(int shard, IntPredicate mayMove) {
        List<ShardTable> moves = new Placement(shard, claimed, numbers, _ -> false).moves();
        if (!moves.stream().allMatch(member -> mayMove.test(member.own().id()))) {
            return Optional.empty();
        }
        moves.forEach(claimed::put);
        return Optional.of(moves);
    }

    /** Shards whose rows have the same layout get the same version of it, and so share segments. */
    public synchronized TableSchema layout(ShardTable member, TableSchema version) {
        return layouts.computeIfAbsent(
                member.layout(version),
                it -> new TableSchema(
                        it.id(), nextLayout++, it.namespace(), it.name(), it.columns(), it.keyColumnIds()));
    }

    /** The result must be applied once, in the order of the positions. */
    public synchronized Function<Position, List<SchemaChange>> commit(ShardCommit commit) {
        underWay.addAll(commit.defined());
        return position -> place(commit, position);
    }

    private synchronized List<SchemaChange> place(ShardCommit commit, Position position) {
        commit.defined().forEach(underWay::remove);
        List<SchemaChange> changes = new ArrayList<>();
        Set<Integer> touched =
                new TreeSet<>(Sets.union(memberless, commit.missed().keySet()));
        commit.described().forEach(change -> describe(change, position, changes));
        if (!commit.described().isEmpty()) {
            var now = new ShardFacts(database);
            if (!now.isLike(facts)) {
                facts = now;
                touched.addAll(schemas.keySet());
            }
        }
        List<ShardTable> former = Stream.concat(
                        commit.dropped().stream(),
                        commit.defined().stream().map(it -> it.own().id()))
                .flatMap(id -> placed.get(id).stream())
                .toList();
        List<ShardTable> involved =
                Stream.concat(former.stream(), commit.defined().stream()).toList();
        involved.forEach(member -> touched.addAll(withNamesakes(member.table())));
        commit.dropped().forEach(placed::remove);
        commit.defined().forEach(placed::put);
        involved.forEach(member -> touched.addAll(withNamesakes(member.table())));
        if (!involved.isEmpty()) {
            describe(record(commit), position, changes);
            generation++;
        }
        // A name is given up before it is taken.
        Comparator<Integer> takersLast = Comparator.comparing(
                table -> nameOf(table).equals(ownName(table).orElse(null)));
        Map<Integer, TableSchema> bases = Maps.toMap(touched, table -> base(table, commit, former));
        for (int table : touched.stream().sorted(takersLast).toList()) {
            redefine(requireNonNull(bases.get(table)), commit, former, position, changes);
        }
        return changes;
    }

    private void describe(AttributeChange change, Position position, List<SchemaChange> changes) {
        database = change.applyTo(database);
        changes.add(new SchemaChange.OfDatabase(position, change));
    }

    private AttributeChange record(ShardCommit commit) {
        Map<String, String> set = new HashMap<>(Map.of(NEXT_TABLE, Integer.toString(nextTable)));
        commit.defined()
                .forEach(member -> set.put(ShardTable.attributeName(member.own().id()), member.encode()));
        return new AttributeChange(
                Attributes.of(set),
                Optional.of(
                        commit.dropped().stream().map(ShardTable::attributeName).toList()));
    }

    private Set<Integer> withNamesakes(int table) {
        return Stream.concat(
                        Stream.of(table),
                        ownName(table).stream()
                                .flatMap(name -> placed.named(name).stream())
                                .map(ShardTable::table))
                .collect(Collectors.toSet());
    }

    /** Its last schema, with what capture notes of it. One that stands in for another has its grants. */
    private TableSchema base(int table, ShardCommit commit, List<ShardTable> former) {
        TableSchema known = schemas.getOrDefault(table, new TableSchema(table, -1, "", "", List.of(), List.of()));
        Attributes noted = known.attributes()
                .with(
                        Shards.NEXT_COLUMN,
                        Optional.ofNullable(nextSlots.get(table)).map(String::valueOf));
        if (commit.lost().contains(table)) {
            noted = noted.with(Shards.RETIRED, Optional.of(""));
        }
        if (known.columns().isEmpty()) {
            noted = noted.with(
                    Grants.FIRST_ID,
                    former.stream()
                            .filter(old -> ownName(table).equals(Optional.of(old.name())))
                            .flatMap(old -> Stream.ofNullable(schemas.get(old.table())))
                            .map(old -> Integer.toString(Grants.firstId(old)))
                            .findFirst());
        }
        return known.with(known.version(), noted);
    }

    private void redefine(
            TableSchema base,
            ShardCommit commit,
            List<ShardTable> former,
            Position position,
            List<SchemaChange> changes) {
        int table = base.id();
        List<ShardTable> members = placed.in(table);
        List<ShardTable> coming = Stream.concat(
                        claimed.in(table).stream(), underWay.stream().filter(member -> member.table() == table))
                .toList();
        memberless.remove(table);
        if (members.isEmpty() && coming.isEmpty()) {
            if (schemas.remove(table) != null) {
                changes.add(new SchemaChange.Drop(position, table));
            }
            copying.remove(table);
            nextSlots.remove(table);
            layouts.keySet().removeIf(it -> it.id() == table);
            return;
        } else if (members.isEmpty()) {
            memberless.add(table);
        }
        checkState(
                members.stream().map(ShardTable::shard).distinct().count() == members.size(),
                "Two tables of one shard lie in table %s",
                table);
        Set<Integer> awaited =
                coming.stream().flatMap(it -> it.slotsInUse().stream()).collect(Collectors.toSet());
        TableSchema derived = new UnitedSchema(Shards.of(database), facts, base, members)
                .derive(nameOf(table), awaited, renewed(table, commit, former), position);
        if (!derived.equals(schemas.get(table))) {
            define(derived, derived.attributes(), position, changes);
        }
        for (MissedChanges missed : commit.missed().get(table)) {
            define(derived, missed.markedIn(derived.attributes()), position, changes);
            define(derived, derived.attributes(), position, changes);
        }
        if (isCopying(table) ? copying.add(table) : copying.remove(table)) {
            changes.add(new SchemaChange.Copying(position, table, copying.contains(table)));
        }
    }

    private void define(TableSchema table, Attributes attributes, Position position, List<SchemaChange> changes) {
        int version = Optional.ofNullable(schemas.get(table.id()))
                .map(last -> last.version() + 1)
                .orElse(1);
        TableSchema next = table.with(version, attributes);
        schemas.put(table.id(), next);
        changes.add(new SchemaChange.Define(position, next));
    }

    /** The slots that take over a shard's values of one name from another slot. */
    private static Set<Integer> renewed(int table, ShardCommit commit, List<ShardTable> former) {
        Set<Integer> slots = new HashSet<>();
        for (ShardTable now :
                commit.defined().stream().filter(it -> it.table() == table).toList()) {
            for (ShardTable old :
                    former.stream().filter(it -> it.table() == table).toList()) {
                for (Column column : now.own().columns()) {
                    int slot = now.slot(column.id()).id();
                    boolean hadValues = old.own().columns().stream()
                            .anyMatch(it ->
                                    it.number() == column.number() || it.name().equals(column.name()));
                    if (hadValues && !old.slotsInUse().contains(slot)) {
                        slots.add(slot);
                    } else if (old.own().column(column.id()).isPresent()
                            && old.slot(column.id()).id() != slot) {
                        slots.add(slot);
                    }
                }
            }
        }
        return slots;
    }

    /** Whether no shard has all its rows there. */
    private boolean isCopying(int table) {
        return placed.in(table).stream().allMatch(ShardTable::copying);
    }

    private Optional<List<String>> ownName(int table) {
        return placed.in(table).stream().findFirst().map(ShardTable::name);
    }

    /** Of several that have one name in different shards, the fullest is shown under it. The others get their ids added. */
    private List<String> nameOf(int table) {
        List<String> name = ownName(table)
                .or(() -> Optional.ofNullable(schemas.get(table))
                        .map(last -> List.of(last.namespace(), last.name().replace("$" + table, ""))))
                .orElse(List.of("", ""));
        List<Integer> rivals = placed.named(name).stream()
                .map(ShardTable::table)
                .filter(other -> ownName(other).equals(Optional.of(name)))
                .toList();
        Optional<Integer> holder = rivals.stream()
                .min(Comparator.<Integer>comparingInt(other -> -Collections.frequency(rivals, other))
                        .thenComparing(Comparator.naturalOrder()));
        return holder.equals(Optional.of(table)) ? name : List.of(name.getFirst(), name.getLast() + "$" + table);
    }

    private final class Numbers implements Placement.Tables {
        @Override
        public Optional<TableSchema> schema(int table) {
            return Optional.ofNullable(schemas.get(table));
        }

        @Override
        public int newTable() {
            if (!SourceScope.isUnited(nextTable)) {
                throw new UserError("The mirror has used up the ids for its shards' tables. Make a new mirror.");
            }
            return nextTable++;
        }

        @Override
        public int newSlot(int table, int preferred) {
            int slot = Math.max(preferred, nextSlots.getOrDefault(table, 1));
            if (slot >= TableSchema.SHARD.id()) {
                throw new UserError("A table has used up the ids for its columns. Make a new mirror.");
            }
            nextSlots.put(table, slot + 1);
            return slot;
        }
    }
}
