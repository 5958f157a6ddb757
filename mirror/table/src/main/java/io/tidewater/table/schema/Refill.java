package io.tidewater.table.schema;

import io.tidewater.table.filter.Gap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Marks a column whose values changed at the source without row events, while capture brings them as updates. Until it
 * has, that column cannot be read, and the table's others can.
 */
public final class Refill {
    private static final String TOPIC = "refill";
    private static final String SINCE = "since";
    private static final String ATTRIBUTE = TOPIC + "." + SINCE;

    private Refill() {}

    /** The version of its table at which the column's values last became wrong, if they are. */
    public static Optional<Integer> since(Column column) {
        return column.attributes().get(ATTRIBUTE).map(Integer::valueOf);
    }

    /** Whether a column awaits its values, or a {@link Gap} its rows. */
    public static boolean isAwaitedIn(TableSchema table) {
        return table.columns().stream().anyMatch(it -> since(it).isPresent())
                || !Gap.of(table).isEmpty();
    }

    /** Meanwhile older rows may lack a value. */
    public static Column marked(Column column, int version) {
        return with(column, true, Attributes.of(Map.of(SINCE, Integer.toString(version))));
    }

    public static Column cleared(Column column, boolean nullable) {
        return with(column, nullable, Attributes.NONE);
    }

    /** For a reader that wants the stored values, right or not. */
    public static TableSchema ignoredIn(TableSchema table) {
        return new TableSchema(
                table.id(),
                table.version(),
                table.namespace(),
                table.name(),
                table.columns().stream().map(it -> cleared(it, it.nullable())).toList(),
                table.keyColumnIds(),
                MaterializedViews.asTable(Gap.listedIn(Gap.trusting(table).attributes(), List.of())));
    }

    private static Column with(Column column, boolean nullable, Attributes mark) {
        return new Column(
                column.id(),
                column.name(),
                column.type(),
                nullable,
                column.initialDefault(),
                column.attributes().withTopic(TOPIC, mark));
    }
}
