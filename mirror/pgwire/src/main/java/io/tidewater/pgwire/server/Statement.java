package io.tidewater.pgwire.server;

import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import java.util.List;
import java.util.Map;

/** A prepared statement, which may run many times and have several results open at once. */
public interface Statement {
    /** One type for each parameter: the declared type where there was one, otherwise the inferred type. */
    List<PgType> parameterTypes();

    /** By index, the real types of the parameters that have none among {@link PgType}, and so are text there. */
    default Map<Integer, Field.Printed> printedParameters() {
        return Map.of();
    }

    /**
     * The columns of its {@link Result.Rows}; empty for a statement that returns none, and for COPY. They may change
     * in {@link #execute}, which fails the statement if the client relies on the earlier ones.
     */
    List<Field> fields();

    /** Runs the statement. The parameters stay valid until it has completed, or its rows have been closed. */
    Result execute(Values parameters);

    /** False for one that returns the rows of whatever cursor or statement has some name when it runs. */
    default boolean hasOwnColumns() {
        return true;
    }

    /**
     * True for a query, which reads as of its Bind message. Then {@link #execute} must change nothing, since the client may never ask
     * for the rows.
     */
    default boolean startsWhenBound() {
        return false;
    }

    /** Whether it keeps little more than its text alive, since its plan is in a cache with a limit. */
    default boolean sharesPlan() {
        return false;
    }

    /** False for one that runs before {@link Session#begin}, and so leaves the transaction's mode open. */
    default boolean isQuery() {
        return true;
    }

    /** It was prepared in a block that keeps one snapshot, and has perhaps not run. In PostgreSQL a query then takes that snapshot. */
    default void fixSnapshot() {}
}
