package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An index with its table. */
record PlacedIndex(TableState table, TableIndex index) {
    static Stream<PlacedIndex> all(MirrorState state) {
        return state.tables().values().stream().flatMap(PlacedIndex::all);
    }

    static Stream<PlacedIndex> all(TableState table) {
        return table.indexes().values().stream().map(index -> new PlacedIndex(table, index));
    }

    static Optional<PlacedIndex> find(MirrorState state, int tableId, long indexId) {
        return Optional.ofNullable(state.tables().get(tableId))
                .filter(table -> table.indexes().containsKey(indexId))
                .map(table ->
                        new PlacedIndex(table, requireNonNull(table.indexes().get(indexId))));
    }

    /** Whether its table and its ancestors still have the columns that it goes by. */
    boolean fits(MirrorState state) {
        return Ancestry.of(state, table, definition()).isPresent();
    }

    /** A child's first run waits for the copies of its ancestors, without which its rows would find no tenant. */
    boolean isBuildable(MirrorState state) {
        return Ancestry.of(state, table, definition())
                .filter(ancestry -> !ancestry.isBeingCopied() || !index.runs().isEmpty())
                .isPresent();
    }

    /** Those that the table still has. */
    List<TargetFile> filesAmong(List<Long> fileIds) {
        return fileIds.stream()
                .filter(table.files()::containsKey)
                .map(table::file)
                .toList();
    }

    Loads loads(Limits limits) {
        return new Loads(limits, table.schema(), definition());
    }

    IndexDefinition definition() {
        return index.definition();
    }

    long coveredRows() {
        return index.liveRows(table);
    }

    /** Without the entries of rows that have gone, which merging will remove. */
    long liveBytes() {
        return (long) index.runs().values().stream()
                .mapToDouble(run -> run.bytes() * Math.min(1, run.liveRows(table) / (run.entries() + 1.0)))
                .sum();
    }

    /** Whether it is the kind of index that is asked for, whichever columns it holds. */
    boolean answers(IndexRequest request) {
        return table.id() == request.tableId()
                && definition().columnId() == request.columnId()
                && definition().ancestors().isEmpty() == request.ancestors().isEmpty();
    }

    /** The newer indexes that do all that this one does, once they are built. */
    Stream<PlacedIndex> successors() {
        IndexDefinition own = definition();
        return all(table)
                .filter(other -> other.index.id() > own.id()
                        && other.definition().columnId() == own.columnId()
                        && other.definition().isChild() == own.isChild()
                        && (other.definition().ancestors().equals(own.ancestors())
                                || other.definition().origin() == IndexDefinition.Origin.POLICY)
                        && (!other.definition().commanded() || own.origin() != IndexDefinition.Origin.POLICY)
                        && other.definition().heldColumns(table.schema()).containsAll(own.heldColumns(table.schema())));
    }

    boolean isSuperseded() {
        return !definition().commanded() && successors().findAny().isPresent();
    }

    /** For those of the runs that it still has. */
    Stream<Change> remove(List<IndexRun> runs) {
        return runs.stream()
                .filter(run -> run.equals(index.runs().get(run.id())))
                .map(run -> new Change.IndexRunRemoved(table.id(), index.id(), run.id()));
    }

    Stream<Change> removeEmptied() {
        return remove(index.runs().values().stream()
                .filter(run -> run.fileIds().stream().noneMatch(table.files()::containsKey))
                .toList());
    }

    Change drop() {
        return new Change.IndexDropped(table.id(), index.id());
    }

    Change define(IndexDefinition.Origin origin, long usedMillis) {
        return new Change.IndexDefined(table.id(), definition().with(origin, usedMillis));
    }
}
