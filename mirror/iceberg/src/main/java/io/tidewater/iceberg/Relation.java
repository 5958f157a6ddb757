package io.tidewater.iceberg;

import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import java.util.Optional;
import java.util.stream.Stream;

/** What the catalog lists as a table: a target table, or the applied part of its change feed. */
record Relation(int tableId, boolean feed) {
    private static final String FEED_SUFFIX = "$changes";

    /** A table whose own name ends like a feed's comes first. */
    static Optional<Relation> named(MirrorState state, String namespace, String name) {
        return Stream.of(false, true)
                .flatMap(feed -> state.tables().values().stream()
                        .filter(table -> table.schema().namespace().equals(namespace)
                                && name.equals(table.schema().name() + (feed ? FEED_SUFFIX : "")))
                        .map(table -> new Relation(table.id(), feed)))
                .findFirst();
    }

    String name(MirrorState state) {
        TableSchema table = state.table(tableId).schema();
        return table.namespace() + "." + table.name() + (feed ? FEED_SUFFIX : "");
    }
}
