package io.tidewater.iceberg;

import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import java.net.HttpURLConnection;
import java.util.UUID;
import java.util.regex.Pattern;

/** Lists the types whose values an engine compares and computes with as PostgreSQL does. Any other is unlike. */
enum LikeTypes {
    EXACT,
    /** The operator accepts that engines order text by its bytes. Equality must still be the source's. */
    BUT_FOR_TEXT_ORDER;

    private static final Pattern PADDED = Pattern.compile("character\\(\\d+\\)|bpchar");

    static boolean isPadded(ColumnType type) {
        return PADDED.matcher(type.sourceName()).matches();
    }

    static boolean isNumberAsText(ColumnType type) {
        return type.sourceName().equals("numeric");
    }

    /** Once {@link ColumnConversions} has converted it, and unless it holds a value that Iceberg lacks. */
    boolean include(Column column, Attributes database) {
        ColumnType type = column.type();
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, BYTEA, DATE, TIMESTAMP, TIMESTAMPTZ, UUID ->
                true;
            case JSON -> true; // It is its text, and PostgreSQL does not compare it.
            case TEXT, VARCHAR -> column.equals(ChangeColumns.OPERATION) || collatesAlike(column, database);
            case OTHER -> isNumberAsText(type) || (isPadded(type) && collatesAlike(column, database));
        };
    }

    private boolean collatesAlike(Column column, Attributes database) {
        try {
            Collation collation = CollationAttributes.of(database)
                    .get(CollationAttributes.of(column).orElse(Collations.DEFAULT));
            return collation.isDeterministic() && (this == BUT_FOR_TEXT_ORDER || collation.ordersByBytes());
        } catch (PgException e) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "CollationIsNotKnown",
                    "Try again in a few seconds: %s.".formatted(e.getMessage()));
        }
    }
}
