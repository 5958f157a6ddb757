package io.tidewater.pgsql.copy;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import org.jspecify.annotations.Nullable;

/** Finds the lines in COPY data that arrives in arbitrary pieces. The first line ending sets the style for the rest. */
final class LineSplitter {
    private static final int MAX_LINE_BYTES = 256 << 20;

    /** Receives a line without its ending, and may overwrite it. */
    interface Lines {
        void accept(byte[] bytes, int from, int to);
    }

    private enum Ending {
        LF,
        CR,
        CRLF
    }

    private final CopyOptions options;
    private final Lines lines;
    private final Buffer pending = new Buffer(1 << 12);
    private int scanned;
    private boolean quoted;
    private @Nullable Ending ending;

    LineSplitter(CopyOptions options, Lines lines) {
        this.options = options;
        this.lines = lines;
    }

    void add(byte[] bytes, int offset, int length) {
        pending.put(bytes, offset, length);
    }

    int unfinishedBytes() {
        return pending.size();
    }

    void splitFinished() {
        // A byte's meaning may depend on the next one, unless it is a newline.
        boolean endsLine = pending.size() > 0 && pending.array()[pending.size() - 1] == '\n';
        split(endsLine ? pending.size() : pending.size() - 1);
        if (pending.size() > MAX_LINE_BYTES) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a line of COPY data may not exceed 256 MB");
        }
    }

    void finish() {
        split(pending.size());
        if (pending.size() > 0) {
            lines.accept(pending.array(), 0, pending.size());
        }
    }

    private void split(int limit) {
        byte[] bytes = pending.array();
        int size = pending.size();
        int quote = options.csv() ? options.quote() : Integer.MAX_VALUE;
        int escape = options.csv() ? options.escape() : '\\';
        int start = 0;
        int at = scanned;
        while (at < limit) {
            byte c = bytes[at++];
            if (c == escape
                    && (!options.csv() || (quoted && at < size && (bytes[at] == quote || bytes[at] == escape)))) {
                at++;
            } else if (c == quote) {
                quoted = !quoted;
            } else if ((c == '\n' || c == '\r') && !quoted) {
                Ending found = c == '\n' ? Ending.LF : at < size && bytes[at] == '\n' ? Ending.CRLF : Ending.CR;
                checkStyle(found);
                lines.accept(bytes, start, at - 1);
                at += found == Ending.CRLF ? 1 : 0;
                start = at;
            }
        }
        if (start > 0) {
            pending.clear();
            pending.put(bytes, start, size - start);
        }
        scanned = at - start;
    }

    private void checkStyle(Ending found) {
        if (ending != null && ending != found) {
            String what = found == Ending.LF ? "newline" : "carriage return";
            throw new PgException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    (options.csv() ? "unquoted " : "literal ") + what + " found in data");
        }
        ending = found;
    }
}
