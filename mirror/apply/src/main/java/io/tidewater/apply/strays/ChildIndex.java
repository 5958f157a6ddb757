package io.tidewater.apply.strays;

import io.tidewater.table.state.Change;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Strays;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An index that can have strays, as one version has it. */
record ChildIndex(TableState table, TableIndex index, List<Edge> edges) {
    record Name(int tableId, long indexId) {}

    static Stream<ChildIndex> all(MirrorState state) {
        return state.tables().values().stream()
                .flatMap(table -> table.indexes().values().stream().flatMap(index -> of(state, table, index).stream()));
    }

    static Optional<ChildIndex> find(MirrorState state, Name name) {
        TableState table = state.tables().get(name.tableId);
        return table == null || !table.indexes().containsKey(name.indexId)
                ? Optional.empty()
                : of(state, table, table.index(name.indexId));
    }

    private static Optional<ChildIndex> of(MirrorState state, TableState table, TableIndex index) {
        List<Edge> edges = Edge.of(state.tables(), table.id(), index.definition());
        return edges.isEmpty() ? Optional.empty() : Optional.of(new ChildIndex(table, index, edges));
    }

    Name name() {
        return new Name(table.id(), index.id());
    }

    Strays strays() {
        return index.strays();
    }

    Change change(Strays.Edit edit) {
        return new Change.StraysEdited(table.id(), index.id(), edit);
    }
}
