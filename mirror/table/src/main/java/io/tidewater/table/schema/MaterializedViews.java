package io.tidewater.table.schema;

import java.util.Optional;

/** What a table's attributes say if it stands for a materialized view of the source. */
public final class MaterializedViews {
    private static final String ATTRIBUTE = "materialized";
    private static final Optional<String> UNPOPULATED = Optional.of("unpopulated");

    private MaterializedViews() {}

    public static boolean isOne(Attributes table) {
        return table.get(ATTRIBUTE).isPresent();
    }

    /** Whether it was made or last refreshed {@code WITH NO DATA}, so that reading it is an error. */
    public static boolean isUnpopulated(TableSchema table) {
        return table.attributes().get(ATTRIBUTE).equals(UNPOPULATED);
    }

    static Attributes asTable(Attributes table) {
        return table.with(ATTRIBUTE, Optional.empty());
    }
}
