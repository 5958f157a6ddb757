package io.tidewater.postgres.slot;

import com.google.common.base.Utf8;
import io.tidewater.pgsql.SqlState;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.Twins;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Converts text from a database's encoding to UTF-8. Java's tables differ from PostgreSQL's, so PostgreSQL is asked once
 * for each character. Not thread-safe.
 */
final class ServerEncoding {
    // In the EUC encodings, which are the only ones besides UTF-8 with several bytes to a character.
    private static final byte SHIFT_2 = (byte) 0x8e;
    private static final byte SHIFT_3 = (byte) 0x8f;

    /** Takes the converted text in pieces. */
    interface Sink {
        void put(byte[] bytes, int offset, int length);
    }

    private final SourceConnection link;
    private final String name;

    /** By a character's bytes, as one number. */
    private final Map<Integer, byte[]> characters = new HashMap<>();

    private ServerEncoding(SourceConnection link, String name) {
        this.link = link;
        this.name = name;
    }

    /** Empty if the database has UTF-8. */
    static Optional<ServerEncoding> of(SourceConnection link) {
        String name = link.one("SHOW server_encoding", row -> row.getString(1));
        return name.equals("UTF8") ? Optional.empty() : Optional.of(new ServerEncoding(link, name));
    }

    /** @throws SQLException as PostgreSQL would, if the text has no form of its own in UTF-8 */
    void convert(byte[] text, int offset, int length, Sink sink) throws SQLException {
        if (name.equals("SQL_ASCII")) { // It holds whatever bytes it was given.
            if (!Utf8.isWellFormed(text, offset, length)) {
                throw new SQLException("Text is not valid UTF-8.", SqlState.CHARACTER_NOT_IN_REPERTOIRE.code());
            }
            sink.put(text, offset, length);
            return;
        }
        int end = offset + length;
        for (int at = offset, next; at < end; at = next) {
            if (text[at] >= 0) {
                for (next = at + 1; next < end && text[next] >= 0; ) {
                    next++;
                }
                sink.put(text, at, next - at);
            } else {
                next = Math.min(end, at + lengthOfCharacter(text[at]));
                byte[] converted = character(text, at, next);
                sink.put(converted, 0, converted.length);
            }
        }
    }

    private int lengthOfCharacter(byte first) {
        if (!name.startsWith("EUC_")) {
            return 1;
        }
        return first == SHIFT_2 && name.equals("EUC_TW") ? 4 : first == SHIFT_3 ? 3 : 2;
    }

    private byte[] character(byte[] text, int from, int to) throws SQLException {
        int code = 0;
        for (int at = from; at < to; at++) {
            code = code << Byte.SIZE | Byte.toUnsignedInt(text[at]);
        }
        try {
            return characters.computeIfAbsent(
                    code,
                    _ -> link.one(
                            "SELECT convert_to(%s, 'UTF8') FROM convert_from(?, getdatabaseencoding()) t"
                                    .formatted(Twins.refusing("t")),
                            row -> row.getBytes(1),
                            Arrays.copyOfRange(text, from, to)));
        } catch (DatabaseException e) {
            if (e.getCause() instanceof SQLException cause) {
                throw cause;
            }
            throw e;
        }
    }
}
