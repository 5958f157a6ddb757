package io.tidewater.query.owner;

import static java.util.stream.Collectors.toSet;

import io.tidewater.scan.slice.Tenants;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.Set;

/** An index that covers enough of its table, in few enough runs, for tenants to be loaded from it. */
record BuiltIndex(int table, long id, int column) {
    private static final double LEAST_COVERAGE = 0.95;

    static Set<BuiltIndex> allIn(Snapshot snapshot) {
        return snapshot.tables().stream()
                .flatMap(schema -> snapshot.target(schema.id()).stream())
                .flatMap(table -> table.indexes().values().stream()
                        .filter(index -> isBuilt(index, table))
                        .map(index -> new BuiltIndex(
                                table.id(), index.id(), index.definition().columnId())))
                .collect(toSet());
    }

    static boolean isBuilt(TableIndex index, TableState table) {
        return index.liveRows(table) >= LEAST_COVERAGE * table.liveRows()
                && index.runs().size() <= Tenants.MOST_RUNS;
    }
}
