package io.tidewater.iceberg;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.tidewater.scan.ScanRequest.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What the catalog lists as a table: a target table, the applied part of its change feed, or its history. */
record Relation(int tableId, Kind kind) {
    /** The forms without a dollar sign are for Trino and Spark, which keep some such names for their own tables. */
    private static final Map<String, Kind> SUFFIXES = ImmutableMap.of(
            "",
            Kind.ROWS,
            "$changes",
            Kind.FEED,
            "__changes",
            Kind.FEED,
            "$history",
            Kind.HISTORY,
            "__history",
            Kind.HISTORY);

    Relation(int tableId, boolean feed) {
        this(tableId, feed ? Kind.FEED : Kind.ROWS);
    }

    boolean feed() {
        return kind == Kind.FEED;
    }

    /**
     * A table whose own name ends like a feed's comes first. Trino asks for every name in lower case, so that spelling
     * finds a table too, unless several share it.
     */
    static Optional<Relation> named(MirrorState state, String namespace, String name) {
        return Stream.<UnaryOperator<String>>of(UnaryOperator.identity(), Relation::folded)
                .flatMap(spelling -> SUFFIXES.keySet().stream()
                        .map(suffix -> state.tables().values().stream()
                                .map(TableState::schema)
                                .filter(table -> (namespace.equals(table.namespace())
                                                || namespace.equals(spelling.apply(table.namespace())))
                                        && name.equals(spelling.apply(table.name()) + suffix))
                                .filter(table -> SUFFIXES.get(suffix) != Kind.HISTORY
                                        || state.histories().of(table).isPresent())
                                .map(table -> new Relation(table.id(), requireNonNull(SUFFIXES.get(suffix))))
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
        return table.namespace() + "." + table.name()
                + switch (kind) {
                    case ROWS -> "";
                    case FEED -> "$changes";
                    case HISTORY -> "$history";
                };
    }
}
