package io.tidewater.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.table.access.Grants;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.MissedChanges;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.ShardCommit;
import io.tidewater.table.shard.ShardTable;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.shard.StoredShards;
import io.tidewater.table.shard.UnitedTables;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one shard's changes into the {@link UnitedTables}. The shard's reader takes its tables for the mirror's own, and this translates:
 * a row gains its shard, and a truncation or a drop becomes a delete of each row that the mirror has of that shard. Only this shard waits
 * while those are read.
 */
final class ShardSink implements ChangeSink {
    private static final Logger LOG = LoggerFactory.getLogger(ShardSink.class);

    /** No source gives its transactions these numbers. */
    private static final long ERASURE = Long.MIN_VALUE;

    private static final long MOVE = Long.MIN_VALUE + 1;

    /**
     * What the shards of one epoch share.
     */
    record Shared(UnitedTables tables, StoredShards stored) {}

    private record Layout(TableSchema own, TableSchema stored) {}

    /** What an open transaction has done, by the tables' own ids. */
    private static final class Draft {
        final Set<Integer> touched = new HashSet<>();
        final Map<Integer, TableSchema> defined = new TreeMap<>();
        final Map<Integer, Boolean> copying = new TreeMap<>();
        final Set<Integer> dropped = new TreeSet<>();
        /** The united tables of those. */
        final Set<Integer> vacated = new HashSet<>();

        final SetMultimap<Integer, MissedChanges> missed = LinkedHashMultimap.create();
        final List<AttributeChange> described = new ArrayList<>();

        boolean hasOnlyRows() {
            return defined.isEmpty() && copying.isEmpty() && dropped.isEmpty() && described.isEmpty();
        }

        void append(Draft later) {
            touched.addAll(later.touched);
            defined.putAll(later.defined);
            copying.putAll(later.copying);
            dropped.addAll(later.dropped);
            vacated.addAll(later.vacated);
            missed.putAll(later.missed);
            described.addAll(later.described);
        }
    }

    private final SourceScope shard;
    private final Transactions sink;
    private final UnitedTables tables;
    private final StoredShards stored;
    private final Runnable awaitRoom;
    private final Consumer<List<String>> voidObjects;
    private final ShardRows rows;
    private final Map<Long, Draft> open = new HashMap<>();
    private final Map<Integer, Layout> layouts = new HashMap<>();

    /** As of its last commit. */
    private final Map<Integer, ShardTable> committed = new HashMap<>();

    private long movedAt = -1;

    /** @param awaitRoom returns once more chunks may be uploaded */
    ShardSink(
            SourceScope shard,
            Transactions sink,
            Shared shared,
            Runnable awaitRoom,
            Consumer<List<String>> voidObjects) {
        this.shard = shard;
        this.sink = sink;
        this.tables = shared.tables;
        this.stored = shared.stored;
        this.awaitRoom = awaitRoom;
        this.voidObjects = voidObjects;
        rows = new ShardRows(Shards.valueOf(shard));
        tables.resume(shard.number())
                .forEach(member -> committed.put(member.own().id(), member));
    }

    @Override
    public void row(long transaction, TableSchema table, Operation operation, byte[] row, int offset, int length) {
        Draft draft = draftOf(transaction);
        if (draft.dropped.contains(table.id())) {
            return;
        }
        draft.touched.add(table.id());
        rows.extend(row, offset, length, table.columns().size());
        sink.row(transaction, layoutOf(table, draft), table.id(), operation, rows.buffer(), 0, rows.length());
    }

    @SuppressWarnings("ReferenceEquality") // A source keeps one object for each version.
    private TableSchema layoutOf(TableSchema table, Draft draft) {
        Layout known = layouts.get(table.id());
        if (known == null || (known.own != table && !known.own.equals(table))) {
            known = new Layout(table, tables.layout(claim(table, draft), table));
            layouts.put(table.id(), known);
        }
        return known.stored;
    }

    private ShardTable claim(TableSchema table, Draft draft) {
        if (!shard.hasId(table.id()) || SourceScope.isUnited(table.id())) {
            throw new UserError("It has used up the ids for its tables. Make a new mirror.");
        }
        boolean isNewCopy = Grants.firstId(table) != table.id() && !committed.containsKey(table.id());
        Set<Integer> lost = isNewCopy && !layouts.containsKey(table.id()) ? stored.lostTables() : Set.of();
        // What another open transaction has dropped may keep its place.
        Set<Integer> vacating = open.values().stream()
                .filter(other -> !other.equals(draft))
                .flatMap(other -> other.vacated.stream())
                .collect(Collectors.toSet());
        return tables.claim(shard.number(), table, Sets.union(lost, vacating)::contains);
    }

    @Override
    public void truncate(long transaction, TableSchema table) {
        draftOf(transaction).touched.add(table.id());
        sink.truncate(transaction, table);
    }

    @Override
    public void defineTable(long transaction, TableSchema table) {
        Draft draft = draftOf(transaction);
        draft.touched.add(table.id());
        draft.defined.put(table.id(), table);
        MissedChanges.of(table).ifPresent(missed -> draft.missed.put(table.id(), missed));
        if (table.attributes().get(LostLog.OF_TABLE).isPresent()) {
            draft.missed.put(table.id(), MissedChanges.WHILE_UNWATCHED);
        }
        var _ = layoutOf(table, draft);
    }

    @Override
    public void dropTable(long transaction, int tableId) {
        Draft draft = draftOf(transaction);
        draft.touched.add(tableId);
        draft.dropped.add(tableId);
        layouts.remove(tableId);
        tables.withdraw(tableId).ifPresent(member -> draft.vacated.add(member.table()));
    }

    /** The united table keeps its feed anyway. */
    @Override
    public void succeedTable(long transaction, int tableId, int predecessorId, Predecessor predecessor) {}

    @Override
    public void setCopying(long transaction, int tableId, boolean copying) {
        draftOf(transaction).copying.put(tableId, copying);
    }

    @Override
    public void describeDatabase(long transaction, AttributeChange change) {
        draftOf(transaction).described.add(sink.inMirror(change));
    }

    @Override
    public void noteReplicatedCommit(long sourceNowMicros) {
        sink.noteReplicatedCommit(sourceNowMicros);
    }

    @Override
    public void noteRestart(long startMicros) {
        sink.noteRestart(startMicros);
    }

    @Override
    public void commit(long transaction, Position position, long commitTimeMicros, Supplier<SourceCursor> cursor) {
        Draft draft = draftOf(transaction);
        OpenTransaction changes = sink.changesOf(transaction);
        if (!draft.hasOnlyRows() || changes.hasChunks() || !changes.truncated().isEmpty()) {
            finish(transaction, draft, changes);
        }
        open.remove(transaction);
        sink.commit(transaction, position, commitTimeMicros, cursor);
    }

    private void finish(long transaction, Draft draft, OpenTransaction changes) {
        List<ShardTable> defined = Sets.union(draft.defined.keySet(), draft.copying.keySet()).stream()
                .filter(id -> !draft.dropped.contains(id))
                .map(id -> definedBy(draft, id))
                .toList();
        List<ShardTable> emptied = Stream.concat(changes.truncated().stream(), draft.dropped.stream())
                .distinct()
                .flatMap(id -> Stream.ofNullable(committed.get(id)))
                .toList();
        Set<Integer> lost =
                emptied.stream().anyMatch(it -> draft.dropped.contains(it.own().id())) ? stored.lostTables() : Set.of();
        Map<Boolean, List<ShardTable>> byLoss = emptied.stream()
                .collect(Collectors.partitioningBy(it -> lost.contains(it.table())
                        && draft.dropped.contains(it.own().id())));
        CompletableFuture<List<TableSteps>> deletes = erase(byLoss.getOrDefault(false, List.of()));
        SetMultimap<Integer, MissedChanges> missed = missedBy(draft, defined);

        draft.dropped.forEach(committed::remove);
        defined.forEach(member -> committed.put(member.own().id(), member));
        if (changes.hasChunks() || !changes.truncated().isEmpty() || !draft.dropped.isEmpty()) {
            gather(transaction, draft.touched, deletes);
        }
        if (!draft.hasOnlyRows()) {
            Set<Integer> retired = byLoss.getOrDefault(true, List.of()).stream()
                    .map(ShardTable::table)
                    .collect(Collectors.toSet());
            changes.changeSchemas(
                    tables.commit(new ShardCommit(defined, draft.dropped, missed, retired, draft.described)));
        }
    }

    private ShardTable definedBy(Draft draft, int id) {
        ShardTable last = committed.get(id);
        TableSchema own = draft.defined.containsKey(id)
                ? draft.defined.get(id)
                : requireNonNull(last).own();
        return tables.claim(shard.number(), own, _ -> false)
                .with(own, draft.copying.getOrDefault(id, last != null && last.copying()));
    }

    /** After a loss of its log, all tables that the shard copies again lack changes. */
    private SetMultimap<Integer, MissedChanges> missedBy(Draft draft, List<ShardTable> defined) {
        SetMultimap<Integer, MissedChanges> missed = LinkedHashMultimap.create();
        boolean copiesAll = draft.described.stream()
                .anyMatch(change -> !change.set().topic(LostLog.TOPIC).values().isEmpty());
        for (int id : draft.touched) {
            Stream.concat(defined.stream().filter(it -> it.own().id() == id), Stream.ofNullable(committed.get(id)))
                    .forEach(member -> {
                        missed.putAll(member.table(), draft.missed.get(id));
                        if (copiesAll && draft.dropped.contains(id)) {
                            missed.put(member.table(), MissedChanges.WHILE_UNWATCHED);
                        }
                    });
        }
        return missed;
    }

    /** The deletes of all rows that the mirror has of these tables. */
    private CompletableFuture<List<TableSteps>> erase(List<ShardTable> members) {
        if (members.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        sink.drain();
        sink.changesOf(ERASURE).countDown();
        members.forEach(member -> rewrite(ERASURE, member, member.table(), Operation.DELETE));
        CompletableFuture<List<TableSteps>> steps = sink.takeSteps(ERASURE);
        sink.abort(ERASURE);
        return steps;
    }

    /** Writes a change for each row that the mirror has of a table. */
    private void rewrite(long transaction, ShardTable to, int origin, Operation operation) {
        TableSchema own = to.own();
        TableSchema layout = tables.layout(to, own);
        List<Integer> ids =
                operation == Operation.DELETE ? own.keyColumnIds() : Lists.transform(own.columns(), Column::id);
        int[] sources = own.columns().stream()
                .mapToInt(column -> ids.indexOf(column.id()))
                .toArray();
        long count = 0;
        for (Iterator<RowBlock> blocks = stored.rows(shard, own.id(), ids); blocks.hasNext(); ) {
            RowBlock block = blocks.next();
            awaitRoom.run();
            for (int row = 0; row < block.size(); row++) {
                rows.take(block, row, sources);
                sink.row(transaction, layout, origin, operation, rows.buffer(), 0, rows.length());
            }
            count += block.size();
        }
        LOG.info("Wrote {} for {} rows of {} in {}", operation, count, own.name(), shard);
    }

    /** Puts the deletes first, leaves out what a truncation or a drop has voided, and lists the rest under the united tables. */
    private void gather(long transaction, Set<Integer> touched, CompletableFuture<List<TableSteps>> deletes) {
        Map<Integer, Integer> homes = touched.stream()
                .flatMap(id -> Stream.ofNullable(committed.get(id)))
                .collect(Collectors.toMap(member -> member.own().id(), ShardTable::table));
        CompletableFuture<List<TableSteps>> steps = sink.takeSteps(transaction).thenCombine(deletes, (own, first) -> {
            Map<Integer, List<Step>> kept = new TreeMap<>();
            for (TableSteps table :
                    own.stream().filter(it -> homes.containsKey(it.tableId())).toList()) {
                List<Step> since = kept.computeIfAbsent(table.tableId(), _ -> new ArrayList<>());
                for (Step step : table.steps()) {
                    if (step instanceof Truncation) {
                        since.clear();
                    } else {
                        since.add(step);
                    }
                }
            }
            List<TableSteps> all = new ArrayList<>(first);
            kept.forEach((id, since) -> all.add(new TableSteps(requireNonNull(homes.get(id)), since)));
            all.removeIf(table -> table.steps().isEmpty());
            voidObjects.accept(List.copyOf(Sets.difference(objectsOf(own), objectsOf(all))));
            return all;
        });
        sink.changesOf(transaction).putChunks(steps);
    }

    private static Set<String> objectsOf(List<TableSteps> steps) {
        return steps.stream()
                .flatMap(table -> table.segments().stream())
                .map(segment -> segment.file().object())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * Between the source's calls, writes again the rows that lie apart from their namesakes in other shards, as a commit of its own.
     *
     * @param last gives the cursor of the shard's last commit, once that is published
     */
    void move(Supplier<SourceCursor> last) {
        long generation = tables.generation();
        if (generation == movedAt || open.values().stream().anyMatch(draft -> !draft.hasOnlyRows())) {
            return;
        }
        Set<Integer> busy =
                open.values().stream().flatMap(draft -> draft.touched.stream()).collect(Collectors.toSet());
        Optional<List<ShardTable>> claimed =
                tables.claimMoves(shard.number(), id -> committed.containsKey(id) && !busy.contains(id));
        if (claimed.isEmpty()) {
            return;
        }
        List<ShardTable> moves = readable(claimed.get());
        movedAt = moves.size() == claimed.get().size() ? generation : -1;
        if (moves.isEmpty()) {
            return;
        }
        sink.drain();
        List<ShardTable> leaving = moves.stream()
                .map(this::before)
                .filter(old ->
                        moves.stream().anyMatch(it -> it.own().id() == old.own().id() && it.table() != old.table()))
                .toList();
        CompletableFuture<List<TableSteps>> deletes = erase(leaving);
        for (ShardTable member : moves) {
            rewrite(
                    MOVE,
                    member,
                    member.own().id(),
                    leaving.contains(before(member)) ? Operation.INSERT : Operation.UPDATE);
            committed.put(member.own().id(), member);
        }
        layouts.clear();
        gather(MOVE, moves.stream().map(member -> member.own().id()).collect(Collectors.toSet()), deletes);
        sink.changesOf(MOVE).changeSchemas(tables.commit(ShardCommit.moving(moves)));
        sink.commitBeside(MOVE, last.get());
    }

    /** A table that has lost a file stays where it is, until it is copied again. So do the others, which may need its place. */
    private List<ShardTable> readable(List<ShardTable> claimed) {
        List<ShardTable> moves = claimed.stream()
                .map(it -> it.with(before(it).own(), before(it).copying()))
                .toList();
        Set<Integer> lost = moves.isEmpty() ? Set.of() : stored.lostTables();
        if (moves.stream().noneMatch(member -> lost.contains(before(member).table()))) {
            return moves;
        }
        moves.forEach(member -> revert(member.own().id()));
        return List.of();
    }

    private ShardTable before(ShardTable moved) {
        return requireNonNull(committed.get(moved.own().id()));
    }

    private void revert(int ownTable) {
        Optional.ofNullable(committed.get(ownTable)).ifPresentOrElse(tables::restore, () -> tables.withdraw(ownTable));
        layouts.remove(ownTable);
    }

    @Override
    public void drain() {
        sink.drain();
    }

    @Override
    public void abort(long transaction) {
        Draft draft = open.remove(transaction);
        if (draft != null) {
            draft.touched.stream()
                    .filter(id -> open.values().stream().noneMatch(other -> other.touched.contains(id)))
                    .forEach(this::revert);
        }
        sink.abort(transaction);
    }

    @Override
    public long savepoint(long transaction) {
        return sink.savepoint(transaction);
    }

    @Override
    public void rollBack(long transaction, long savepoint) {
        sink.rollBack(transaction, savepoint);
    }

    @Override
    public void merge(long from, long into) {
        Draft first = draftOf(from);
        first.append(draftOf(into));
        open.remove(from);
        open.put(into, first);
        sink.merge(from, into);
    }

    private Draft draftOf(long transaction) {
        return open.computeIfAbsent(transaction, _ -> new Draft());
    }
}
