package io.tidewater.pgsql.type;

import io.tidewater.pgsql.PgException;
import org.jspecify.annotations.Nullable;

/** The parameters of a statement or one row of a COPY, still in the client's encoding. Indexes count from 0. */
public interface Values {
    int size();

    /** The type in which the client sent the value. */
    PgType type(int index);

    boolean isNull(int index);

    /**
     * Decodes a value as PostgreSQL would assign it to a column of type {@code target}: rounded to its scale and
     * checked against its range or length. The common types need no allocation.
     *
     * @throws PgException if the value is malformed or does not fit
     */
    void read(int index, DataType target, Datum into);

    /** The value as PostgreSQL prints it, in the session's time zone, or null for NULL. */
    @Nullable
    String text(int index);

    /** The same values, which stay valid after their statement. */
    Values copy();
}
