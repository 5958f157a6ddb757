package io.tidewater.table.schema;

import io.tidewater.pgsql.type.PgType;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Releases up to 0.5.0 kept no record of the fields that composite types lost. So later ones mark each column that holds such a type
 * with the time before which its values may have a dropped field. The mark stays with the stored values when the column takes another
 * type or the table is copied again. Values that were left behind without one are never trusted.
 */
public final class DroppedFields {
    public static final long NEVER = 0;
    public static final long ALWAYS = Long.MAX_VALUE;

    private static final String MARK = "dropped_fields_before";

    /** By itself, or within an array or a range. */
    private static final Pattern START_OF_ROW = Pattern.compile("(^|[{\\[,\"])\\(");

    private DroppedFields() {}

    public static boolean isMarked(Column column) {
        return column.attributes().get(MARK).isPresent();
    }

    public static Column marked(Column column, long time) {
        return new Column(
                column.id(),
                column.name(),
                column.type(),
                column.nullable(),
                column.initialDefault(),
                column.attributes().with(MARK, Optional.of(Long.toString(time))));
    }

    /** With the later of the two marks. */
    static Attributes keptIn(Attributes next, Column column) {
        return isMarked(column)
                ? next.with(MARK, Optional.of(Long.toString(Math.max(mark(next), mark(column.attributes())))))
                : next;
    }

    /**
     * The time before which the column's values may have a dropped field.
     *
     * @param former gives the column that another's values are converted from, if they are
     */
    public static long before(Column column, Function<Column, Optional<FormerColumn>> former) {
        return Math.max(
                mark(column.attributes()),
                former.apply(column)
                        .map(it -> mayBeUnwatched(it) ? ALWAYS : before(it.column(), former))
                        .orElse(NEVER));
    }

    public static boolean mayBeIn(String value) {
        return START_OF_ROW.matcher(value).find();
    }

    private static boolean mayBeUnwatched(FormerColumn former) {
        return isUnmarkedText(former.column()) && former.conversion().from().base() == PgType.TEXT;
    }

    private static boolean isUnmarkedText(Column column) {
        return column.type().kind() == ColumnType.Kind.OTHER && !isMarked(column);
    }

    private static long mark(Attributes attributes) {
        return attributes.get(MARK).map(Long::valueOf).orElse(NEVER);
    }
}
