package io.tidewater.query.owner;

import static java.util.stream.Collectors.toSet;

import io.tidewater.scan.slice.Tenants;
import io.tidewater.scan.snapshot.Snapshot;
import java.util.Set;

/** An index that {@linkplain Tenants#isBuilt is built}. */
record BuiltIndex(int table, long id, int column) {

    static Set<BuiltIndex> allIn(Snapshot snapshot) {
        return snapshot.tables().stream()
                .flatMap(schema -> snapshot.target(schema.id()).stream())
                .flatMap(table -> table.indexes().values().stream()
                        .filter(index -> Tenants.isBuilt(index, table))
                        .map(index -> new BuiltIndex(
                                table.id(), index.id(), index.definition().columnId())))
                .collect(toSet());
    }
}
