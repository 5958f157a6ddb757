package io.tidewater.postgres.rows;

import io.tidewater.pgsql.PgException;
import io.tidewater.postgres.schema.SourceColumn;

/** A value that its column's type cannot hold in the mirror: NaN in a fixed numeric, or a timestamp past 294247. */
public final class UnfitValueException extends RuntimeException {
    private final int columnNumber;

    UnfitValueException(SourceColumn column, PgException cause) {
        super("column %s must be held as text (%s)".formatted(column.name(), cause.getMessage()), cause);
        this.columnNumber = column.number();
    }

    public int columnNumber() {
        return columnNumber;
    }
}
