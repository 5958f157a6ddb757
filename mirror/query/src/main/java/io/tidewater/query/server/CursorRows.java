package io.tidewater.query.server;

import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Result;
import java.util.List;

/** A result that a cursor can go through. */
interface CursorRows extends Result.Rows {
    List<Field> fields();

    /** Passes over a row, or returns false at the end. */
    boolean skip();

    /** Called before each FETCH or MOVE. */
    void beginFetch();
}
