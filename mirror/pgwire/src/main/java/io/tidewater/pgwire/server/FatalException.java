package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.io.IOException;

/** An error after which the connection cannot go on. The client is told why before it is closed. */
final class FatalException extends IOException {
    private static final long serialVersionUID = 1;

    final PgException error;

    FatalException(SqlState state, String message) {
        this(new PgException(state, message));
    }

    FatalException(PgException error) {
        super(error.getMessage(), error);
        this.error = error;
    }
}
