package io.tidewater.iceberg;

import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What the catalog lists as a table: a target table, or the applied part of its change feed. */
record Relation(int tableId, boolean feed) {
    private static final String FEED_SUFFIX = "$changes";

    /** For Trino, which keeps names with a dollar sign for its own tables. */
    private static final String PLAIN_FEED_SUFFIX = "__changes";

    /**
     * A table whose own name ends like a feed's comes first. Trino asks for every name in lower case, so that spelling
     * finds a table too, unless several share it.
     */
    static Optional<Relation> named(MirrorState state, String namespace, String name) {
        return Stream.<UnaryOperator<String>>of(UnaryOperator.identity(), Relation::folded)
                .flatMap(spelling -> Stream.of("", FEED_SUFFIX, PLAIN_FEED_SUFFIX)
                        .map(suffix -> state.tables().values().stream()
                                .map(TableState::schema)
                                .filter(table -> (namespace.equals(table.namespace())
                                                || namespace.equals(spelling.apply(table.namespace())))
                                        && name.equals(spelling.apply(table.name()) + suffix))
                                .map(table -> new Relation(table.id(), !suffix.isEmpty()))
                                .toList()))
                .filter(found -> !found.isEmpty())
                .findFirst()
                .filter(found -> found.size() == 1)
                .map(List::getFirst);
    }

    static String folded(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    String name(MirrorState state) {
        TableSchema table = state.table(tableId).schema();
        return table.namespace() + "." + table.name() + (feed ? FEED_SUFFIX : "");
    }
}
