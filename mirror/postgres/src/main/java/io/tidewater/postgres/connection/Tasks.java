package io.tidewater.postgres.connection;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for work on the database that another thread does. */
public final class Tasks {
    private Tasks() {}

    /** Throws what the task threw, with a {@link SQLException} as a {@link DatabaseException}. */
    @CanIgnoreReturnValue
    public static <T> T await(Future<T> task) throws InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new DatabaseException((SQLException) cause);
        }
    }
}
