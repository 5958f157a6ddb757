package io.tidewater.apply.indexes;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which indexes exist, from the requests of query nodes and users. It alone defines and drops them. */
public final class IndexChooser {
    private static final Logger LOG = LoggerFactory.getLogger(IndexChooser.class);
    private static final int REQUESTS_AT_ONCE = 100;
    private static final Duration KEPT_UNUSED = Duration.ofDays(7);
    private static final Duration USE_PRECISION = Duration.ofHours(1);

    /** Indexes may pass the budget by this factor before one is dropped, so that a low estimate does not build it over and over. */
    private static final double SLACK = 1.25;

    private record Placed(TableState table, TableIndex index) {
        Change drop() {
            return new Change.IndexDropped(table.id(), index.id());
        }
    }

    private final Workbench bench;
    private final Committer committer;
    private final double budgetShare;

    /** @param budgetShare of the tables' bytes, for the indexes that no user asked for */
    public IndexChooser(Workbench bench, Committer committer, double budgetShare) {
        this.bench = bench;
        this.committer = committer;
        this.budgetShare = budgetShare;
    }

    public void step() {
        for (String key : bench.list(IndexRequests.PREFIX, "", REQUESTS_AT_ONCE)) {
            try {
                bench.get(key).map(IndexRequest::decode).ifPresent(this::takeUp);
            } catch (CorruptDataException e) {
                LOG.warn("Ignoring {}: {}", key, e.getMessage());
            }
            bench.delete(List.of(key));
        }
        committer.commit(CommandedIndexes::followColumns);
        committer.commit(
                now -> all(now).filter(this::isUseless).map(Placed::drop).toList());
        MirrorState state = committer.state();
        if (chosen(state).findAny().isPresent()
                && chosen(state).mapToLong(placed -> placed.index.bytes()).sum() > SLACK * budget(state)) {
            committer.commit(now -> chosen(now)
                    .min(Comparator.comparingLong(
                            placed -> placed.index.definition().usedMillis()))
                    .map(Placed::drop)
                    .stream()
                    .toList());
        }
    }

    private void takeUp(IndexRequest request) {
        TableState table = committer.state().tables().get(request.tableId());
        if (table == null || table.schema().columns().stream().noneMatch(column -> column.id() == request.columnId())) {
            return;
        }
        switch (request.kind()) {
            case WANT -> want(table, request);
            case USE -> noteUse(table, request);
            case CREATE -> define(table, request, held(table.schema(), request, request.heldColumnIds()), true);
            case DROP -> edit(table, now -> on(now, request).map(index -> new Placed(now, index).drop()));
            case REPAIR ->
                edit(
                        table,
                        now -> on(now, request)
                                .flatMap(index -> index.runs().values().stream()
                                        .filter(run -> run.objects().anyMatch(request.damagedObject()::equals))
                                        .map(run -> new Change.IndexRunRemoved(now.id(), index.id(), run.id()))));
        }
    }

    private void noteUse(TableState table, IndexRequest request) {
        long clock = committer.clockMillis();
        edit(
                table,
                now -> on(now, request)
                        .map(TableIndex::definition)
                        .filter(index -> clock - index.usedMillis() >= USE_PRECISION.toMillis())
                        .map(index -> new Change.IndexDefined(
                                table.id(),
                                new IndexDefinition(
                                        index.id(),
                                        index.columnId(),
                                        index.heldColumnIds(),
                                        index.commanded(),
                                        clock))));
    }

    /** One index serves all queries on its column, so it grows by the columns of each. Failing that, it holds only pointers. */
    private void want(TableState table, IndexRequest request) {
        TableSchema schema = table.schema();
        List<Integer> needed = held(schema, request, request.heldColumnIds());
        List<IndexDefinition> existing =
                on(table, request).map(TableIndex::definition).toList();
        if (table.files().isEmpty()
                || existing.stream().anyMatch(index -> index.heldColumnIds().containsAll(needed))) {
            return;
        }
        IndexSample sample = IndexSample.take(bench, table, schema.columns().get(schema.indexOf(request.columnId())));
        if (!sample.isSelective(bench.limits().indexedGroupBytes())) {
            return;
        }
        MirrorState state = committer.state();
        long room = budget(state)
                - chosen(state)
                        .filter(other -> other.table.id() != table.id()
                                || other.index.definition().columnId() != request.columnId())
                        .mapToLong(this::bytesWhenBuilt)
                        .sum();
        List<Integer> covering = held(
                schema,
                request,
                Stream.concat(
                                needed.stream(),
                                existing.stream()
                                        .filter(index -> !index.commanded())
                                        .flatMap(index -> index.heldColumnIds().stream()))
                        .toList());
        Stream.of(covering, held(schema, request, List.of()))
                .limit(existing.isEmpty() ? 2 : 1)
                .filter(columns -> sample.estimatedBytes(columns) <= room)
                .findFirst()
                .ifPresent(columns -> define(table, request, columns, false));
    }

    private long bytesWhenBuilt(Placed placed) {
        long covered = placed.index.liveRows(placed.table);
        IndexDefinition index = placed.index.definition();
        TableSchema schema = placed.table.schema();
        if (covered > 0) {
            return (long) ((double) placed.index.bytes() * placed.table.liveRows() / covered);
        }
        return placed.table.files().isEmpty() || !index.fits(schema)
                ? 0
                : IndexSample.take(bench, placed.table, schema.columns().get(schema.indexOf(index.columnId())))
                        .estimatedBytes(index.heldColumnIds());
    }

    private void define(TableState table, IndexRequest request, List<Integer> held, boolean commanded) {
        Optional<Long> same = on(table, request)
                .filter(index -> index.definition().heldColumnIds().equals(held))
                .map(TableIndex::id)
                .findFirst();
        long clock = committer.clockMillis();
        edit(
                table,
                _ -> Stream.of(new Change.IndexDefined(
                        table.id(),
                        new IndexDefinition(
                                same.orElse(committer.state().version().next().value()),
                                request.columnId(),
                                held,
                                commanded,
                                clock))));
        LOG.info(
                "Indexing column {} of {}, with the values of columns {}",
                request.columnId(),
                table.schema().name(),
                held);
    }

    private boolean isUseless(Placed placed) {
        TableState table = placed.table;
        IndexDefinition index = placed.index.definition();
        if (!index.fits(table.schema())) {
            return !CommandedIndexes.stays(index, table.schema());
        }
        return !index.commanded()
                && (committer.clockMillis() - index.usedMillis() > KEPT_UNUSED.toMillis()
                        || table.indexes().tailMap(index.id(), false).values().stream()
                                .anyMatch(newer -> newer.definition().columnId() == index.columnId()
                                        && newer.definition()
                                                .heldColumns(table.schema())
                                                .containsAll(index.heldColumns(table.schema()))
                                        && newer.liveRows(table) >= placed.index.liveRows(table)));
    }

    private long budget(MirrorState state) {
        return (long) (budgetShare
                * state.tables().values().stream()
                        .flatMap(table -> table.files().values().stream())
                        .mapToLong(file -> file.file().length())
                        .sum());
    }

    private void edit(TableState table, Function<TableState, Stream<Change>> changes) {
        committer.commit(now ->
                Stream.ofNullable(now.tables().get(table.id())).flatMap(changes).toList());
    }

    /** The indexed column, the key, and those of the others that the table has. */
    private static List<Integer> held(TableSchema table, IndexRequest request, Collection<Integer> others) {
        return table.columns().stream()
                .map(Column::id)
                .filter(id -> id == request.columnId() || table.keyColumnIds().contains(id) || others.contains(id))
                .toList();
    }

    private static Stream<TableIndex> on(TableState table, IndexRequest request) {
        return table.indexes().values().stream()
                .filter(index -> index.definition().columnId() == request.columnId());
    }

    private static Stream<Placed> all(MirrorState state) {
        return state.tables().values().stream()
                .flatMap(table -> table.indexes().values().stream().map(index -> new Placed(table, index)));
    }

    private static Stream<Placed> chosen(MirrorState state) {
        return all(state).filter(placed -> !placed.index.definition().commanded());
    }
}
