package io.tidewater.query.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One session's SQL cursors. Each is one read, fixed by its DECLARE, and moves only forward. */
public final class Cursors {
    private static final int MAX_CURSORS = 1000;

    private enum Life {
        TRANSACTION,
        SESSION_IF_COMMITTED,
        SESSION
    }

    private static final class Cursor {
        final CursorRows result;
        final long number;
        final boolean noScroll;
        final Runnable release;
        Life life;
        /** The number of the row that it is on, which is one more than the last once it has passed that. */
        long position;

        boolean ended;
        /** A FETCH or MOVE ended in an error, perhaps after it took rows. */
        boolean failed;
        /** The last FETCH that has begun to send rows. */
        @Nullable
        Fetched sending;

        Cursor(CursorRows result, long number, Command.Declare declare, Runnable release) {
            this.result = result;
            this.release = release;
            this.number = number;
            noScroll = declare.noScroll();
            life = declare.withHold() ? Life.SESSION_IF_COMMITTED : Life.TRANSACTION;
        }

        void checkRunnable() {
            if (failed) {
                throw new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "a cursor that has failed cannot be run");
            }
        }

        /** One that has outlived its transaction keeps the settings of that. */
        void resume() {
            failed = true; // Unless this returns.
            if (life != Life.SESSION && !ended) {
                result.followSettings();
            }
            result.announcePosition();
            failed = false;
        }

        /** Goes to the next row, if taking it succeeds. */
        boolean advance(BooleanSupplier take) {
            if (!ended) {
                failed = true; // Unless that returns.
                ended = !take.getAsBoolean();
                failed = false;
                position++;
                if (ended) {
                    result.close();
                }
            }
            return !ended;
        }

        long skip(long rows) {
            long skipped = 0;
            while (skipped < rows && advance(result::skip)) {
                skipped++;
            }
            return skipped;
        }
    }

    /** The rows of one FETCH, which a client may take in parts. */
    private static final class Fetched implements Result.Rows {
        private final Cursor cursor;
        private long remaining;
        private boolean overtaken;

        Fetched(Cursor cursor, long rows) {
            this.cursor = cursor;
            remaining = rows;
        }

        @Override
        public void resume() {
            cursor.result.announcePosition();
        }

        @Override
        public boolean next(RowWriter row) {
            if (overtaken) {
                throw PgException.unsupported("going on with a FETCH after its cursor has moved on or closed");
            }
            cursor.checkRunnable();
            if (remaining == 0) {
                return false;
            }
            remaining--;
            cursor.sending = this;
            return cursor.advance(() -> cursor.result.next(row));
        }

        /** As in PostgreSQL, a FETCH moves its cursor all the way, however few rows the client took. */
        void passOver() {
            overtaken = cursor.skip(remaining) > 0;
            remaining = 0;
        }

        @Override
        public Result.Done done(long rowsSent) {
            return new Result.Done("FETCH", rowsSent);
        }

        @Override
        public void fail() {
            cursor.failed = true;
        }
    }

    private final Map<String, Cursor> open = new HashMap<>();
    private final Client client;
    private long declared;

    Cursors(Client client) {
        this.client = client;
    }

    boolean has(String name) {
        return open.containsKey(name);
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    public Result declare(Command.Declare declare, Supplier<CursorRows> query) {
        if (!declare.withHold() && !client.inTransactionBlock()) {
            throw new PgException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks");
        }
        if (has(declare.cursor()) || client.hasPortal(declare.cursor())) {
            throw new PgException(SqlState.DUPLICATE_CURSOR, "cursor \"" + declare.cursor() + "\" already exists");
        }
        if (open.size() == MAX_CURSORS) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a session may have " + MAX_CURSORS + " open cursors");
        }
        Runnable release = client.keep("this cursor", Client.OPEN_RESULT_BYTES);
        try {
            open.put(declare.cursor(), new Cursor(query.get(), ++declared, declare, release));
        } catch (RuntimeException e) {
            release.run();
            throw e;
        }
        return Result.Done.of("DECLARE CURSOR");
    }

    /** None if there is no such cursor, which is an error only once the FETCH runs. */
    List<Field> fields(String name) {
        Cursor cursor = open.get(name);
        return cursor == null ? List.of() : cursor.result.fields();
    }

    Result fetch(Command.Fetch fetch) {
        Cursor cursor = find(fetch.cursor());
        cursor.checkRunnable();
        if (cursor.sending != null) {
            cursor.sending.passOver();
            cursor.sending = null;
        }
        long distance = fetch.way() == Command.Way.ABSOLUTE && fetch.count() >= 0
                ? fetch.count() - cursor.position
                : fetch.count();
        boolean onRow = cursor.position > 0 && !cursor.ended;
        if (distance == 0 && fetch.move() && fetch.way() != Command.Way.ABSOLUTE) {
            return new Result.Done("MOVE", onRow ? 1 : 0);
        } else if (distance < 0 || (distance == 0 && onRow)) {
            throw cursor.noScroll
                    ? new PgException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
                    : PgException.unsupported("moving a cursor backward");
        }
        cursor.resume();
        long rows = fetch.way() == Command.Way.FORWARD ? distance : Math.min(distance, 1);
        var _ = cursor.skip(distance - rows);
        return fetch.move() ? new Result.Done("MOVE", cursor.skip(rows)) : new Fetched(cursor, rows);
    }

    /** Closes one cursor, or with null all of them. */
    @CanIgnoreReturnValue
    Result close(@Nullable String name) {
        if (name == null) {
            closeAll();
            client.closePortals(_ -> true);
            return Result.Done.of("CLOSE CURSOR ALL");
        } else if (client.hasPortal(name)) {
            client.closePortals(name::equals);
            if (client.hasPortal(name)) {
                throw new PgException(SqlState.INVALID_CURSOR_STATE, "cannot drop active portal \"" + name + "\"");
            }
        } else {
            closeIf(find(name)::equals);
        }
        return Result.Done.of("CLOSE CURSOR");
    }

    void closeAll() {
        closeIf(_ -> true);
    }

    /** PostgreSQL computes the rest of a cursor WITH HOLD just before its transaction commits. */
    void prepareCommit() {
        open.values().stream()
                .filter(cursor -> cursor.life == Life.SESSION_IF_COMMITTED && !cursor.failed && !cursor.ended)
                .forEach(cursor -> cursor.result.followSettings());
    }

    /** Returns what closes the cursors that are declared from now on. */
    Runnable savepoint() {
        long earlier = declared;
        return () -> closeIf(cursor -> cursor.number > earlier);
    }

    void endTransaction(boolean committed) {
        closeIf(cursor -> cursor.life == Life.TRANSACTION || (cursor.life == Life.SESSION_IF_COMMITTED && !committed));
        open.values().forEach(cursor -> cursor.life = Life.SESSION);
    }

    private void closeIf(Predicate<Cursor> ends) {
        open.values().removeIf(cursor -> {
            boolean ending = ends.test(cursor);

            if (ending) {
                if (cursor.sending != null) {
                    cursor.sending.overtaken = cursor.sending.remaining > 0 && !cursor.ended;
                }
                cursor.release.run();
                if (!cursor.ended) {
                    cursor.result.close();
                }
            }
            return ending;
        });
    }

    private Cursor find(String name) {
        Cursor cursor = open.get(name);
        if (cursor == null && client.hasPortal(name)) {
            throw PgException.unsupported("FETCH or MOVE for a portal of a Bind message")
                    .withHint("Use an Execute message.");
        } else if (cursor == null) {
            throw new PgException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
        }
        return cursor;
    }
}
