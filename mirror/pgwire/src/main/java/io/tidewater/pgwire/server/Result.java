package io.tidewater.pgwire.server;

import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgsql.type.Values;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What running a statement yields. */
public sealed interface Result {
    /** The statement has finished. {@code rows} is negative for commands whose tag has no count. */
    record Done(String command, long rows) implements Result {
        /** A tag such as {@code CREATE TABLE}. */
        public static Done of(String command) {
            return new Done(command, -1);
        }

        public static Done inserted(long rows) {
            return new Done("INSERT 0", rows);
        }

        public static Done updated(long rows) {
            return new Done("UPDATE", rows);
        }

        public static Done deleted(long rows) {
            return new Done("DELETE", rows);
        }
    }

    /** Rows that the server pulls as fast as the client reads, perhaps over several Execute messages. */
    non-sealed interface Rows extends Result, AutoCloseable {
        /** Called each time that the client asks for rows. Other statements may have run since the last time, or since the start. */
        default void resume() {}

        /** Writes all cells of the next row, or returns false at the end without writing any. */
        boolean next(RowWriter row);

        /** Takes the next rows, at least one and at most the limit, for any thread to write. Null if it cannot just now. */
        default @Nullable Run detach(long limit) {
            return null;
        }

        /** The completion tag. */
        default Done done(long rowsSent) {
            return new Done("SELECT", rowsSent);
        }

        /** Called before {@link #close} if the statement ends in an error, so the client drops what it has got. */
        default void fail() {}

        /** Called once: at the end, on an error, or when the portal goes, and before the transaction ends. */
        @Override
        default void close() {}

        /** Rows given as text, with null for NULL. */
        static Rows ofText(List<? extends List<@Nullable String>> rows) {
            var remaining = rows.iterator();
            return row -> {
                if (!remaining.hasNext()) {
                    return false;
                }
                remaining.next().forEach(row::writeText);
                return true;
            };
        }
    }

    /** Some rows of a result, of a few megabytes at most. They need no closing. */
    record Run(int size, Rows rows) {}

    /** {@code COPY … TO STDOUT}. */
    record CopyOut(List<Field> fields, CopyOptions options, Rows rows) implements Result {}

    /** {@code COPY … FROM STDIN}. Each row is valid only during the call that receives it. */
    record CopyIn(String table, List<Field> fields, CopyOptions options, Consumer<Values> rows, Runnable atEnd)
            implements Result {}

    /** {@code COPY … FROM STDIN}, for a session that reads the format itself. Each part is valid only during its call. */
    record CopyBytes(int columns, boolean binary, Consumer<ByteBuffer> parts, Supplier<Done> atEnd) implements Result {}
}
