package io.tidewater.pgwire.server;

import io.tidewater.pgwire.Field;
import io.tidewater.pgwire.PgType;
import io.tidewater.pgwire.session.SessionCommand;
import java.util.List;

/** A parsed statement: the session's, a {@link SessionCommand}, or the empty one. */
sealed interface Prepared {
    List<PgType> parameterTypes();

    /** The columns as they were when the statement was parsed, which is what the client may rely on. */
    List<Field> fields();

    record OfSession(Statement statement, List<PgType> parameterTypes, List<Field> fields) implements Prepared {}

    record Command(SessionCommand command, List<PgType> parameterTypes, List<Field> fields) implements Prepared {}

    record Empty(List<PgType> parameterTypes, List<Field> fields) implements Prepared {}

    default boolean runsInFailedTransaction() {
        return this instanceof Empty
                || (this instanceof Command it
                        && (it.command() instanceof SessionCommand.End
                                || it.command() instanceof SessionCommand.RollbackTo));
    }
}
