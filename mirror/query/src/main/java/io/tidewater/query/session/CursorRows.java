package io.tidewater.query.session;

import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Result;
import java.util.List;

/** A result that a cursor can go through. */
public interface CursorRows extends Result.Rows {
    List<Field> fields();

    /** Passes over a row, or returns false at the end. */
    boolean skip();

    /** Makes sure that the remaining rows are those of the settings as they are now, or throws. */
    void followSettings();

    /** Tells the client the position of these rows. */
    void announcePosition();

    @Override
    default void resume() {
        followSettings();
        announcePosition();
    }
}
