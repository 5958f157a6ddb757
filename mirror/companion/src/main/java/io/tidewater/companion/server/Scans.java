package io.tidewater.companion.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Result;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mirror, as one statement of the companion reads it. */
public interface Scans {
    /** Between statements. */
    Scans NONE = (_, _) -> {
        throw new PgException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "no statement is reading the mirror");
    };

    record Opened(List<Field> fields, Result.Rows rows) {}

    /** @param query some columns of one table, with simple conditions */
    Opened open(String query, List<@Nullable String> parameters);

    /** Sees the body of each DataRow message before it is sent, and may throw. */
    default void admit(ByteBuffer row) {}
}
