package io.tidewater.apply.indexes;

import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.stream.Stream;

/** An index with its table. */
record PlacedIndex(TableState table, TableIndex index) {
    static Stream<PlacedIndex> all(MirrorState state) {
        return state.tables().values().stream().flatMap(PlacedIndex::all);
    }

    static Stream<PlacedIndex> all(TableState table) {
        return table.indexes().values().stream().map(index -> new PlacedIndex(table, index));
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

    Change drop() {
        return new Change.IndexDropped(table.id(), index.id());
    }

    Change define(IndexDefinition.Origin origin, long usedMillis) {
        return new Change.IndexDefined(table.id(), definition().with(origin, usedMillis));
    }
}
