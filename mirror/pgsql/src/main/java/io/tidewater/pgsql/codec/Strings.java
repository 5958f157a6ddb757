package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.util.Arrays;
import java.util.HexFormat;

/** Text, bytea, uuid and boolean, and the errors that all input shares. */
public final class Strings {
    private static final String HEX_DIGITS = "0123456789abcdef";
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long LOW_BITS = 0x0101010101010101L;

    private Strings() {}

    /** @throws PgException 22021 unless the bytes are UTF-8 without a zero */
    public static void checkUtf8(byte[] bytes, int from, int to) {
        int at = from;
        while (at + 8 <= to) {
            long word = Buffer.longAt(bytes, at);
            if (((word | (word - LOW_BITS)) & HIGH_BITS) != 0) {
                break;
            }
            at += 8;
        }
        while (at < to && bytes[at] > 0) {
            at++;
        }
        boolean valid = at == to || Utf8.isWellFormed(bytes, at, to - at);
        for (; valid && at < to; at++) {
            valid = bytes[at] != 0;
        }
        if (!valid) {
            throw new PgException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        }
    }

    /** Checks the encoding and the length. Spaces past the length are cut, and a bpchar is padded to it. */
    static void readString(DataType type, byte[] bytes, int from, int to, Datum into) {
        checkUtf8(bytes, from, to);
        boolean padded = type.base() == PgType.BPCHAR;
        if (!type.hasModifier() || (!padded && to - from <= type.length())) {
            into.setBytes(bytes, from, to - from);
            return;
        }
        int end = from;
        int missing = type.length();
        for (; missing > 0 && end < to; missing--) {
            do {
                end++;
            } while (end < to && (bytes[end] & 0xc0) == 0x80);
        }
        if (withoutTrailingSpaces(bytes, end, to) > end) {
            throw new PgException(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
        }
        if (padded && missing > 0) {
            byte[] full = Arrays.copyOfRange(bytes, from, end + missing);
            Arrays.fill(full, end - from, full.length, (byte) ' ');
            into.setBytes(full);
        } else {
            into.setBytes(bytes, from, end - from);
        }
    }

    static int withoutTrailingSpaces(byte[] bytes, int from, int to) {
        int end = to;
        while (end > from && bytes[end - 1] == ' ') {
            end--;
        }
        return end;
    }

    static long parseBoolean(byte[] bytes, int from, int to) {
        if (to - from == 1 && (bytes[from] == 't' || bytes[from] == 'f')) {
            return bytes[from] == 't' ? 1 : 0;
        }
        String word = Ascii.toLowerCase(trimmed(bytes, from, to));
        boolean yes = "true".startsWith(word) || "yes".startsWith(word) || "on".startsWith(word) || word.equals("1");
        boolean no = "false".startsWith(word) || "no".startsWith(word) || "off".startsWith(word) || word.equals("0");
        if (yes == no) {
            throw invalid(PgType.BOOL, bytes, from, to);
        }
        return yes ? 1 : 0;
    }

    static void parseBytea(byte[] bytes, int from, int to, Datum into) {
        if (to - from >= 2 && bytes[from] == '\\' && bytes[from + 1] == 'x') {
            parseHex(bytes, from + 2, to, into);
            return;
        }
        byte[] value = into.scratch(to - from);
        int size = 0;
        int at = from;
        while (at < to) {
            if (bytes[at] != '\\') {
                value[size++] = bytes[at++];
            } else if (at + 1 < to && bytes[at + 1] == '\\') {
                value[size++] = '\\';
                at += 2;
            } else if (at + 3 < to
                    && bytes[at + 1] >> 2 == '0' >> 2
                    && isOctal(bytes[at + 2])
                    && isOctal(bytes[at + 3])) {
                value[size++] = (byte) ((bytes[at + 1] & 7) << 6 | (bytes[at + 2] & 7) << 3 | (bytes[at + 3] & 7));
                at += 4;
            } else {
                throw invalid(PgType.BYTEA, bytes, from, to);
            }
        }
        into.setBytes(value, 0, size);
    }

    private static void parseHex(byte[] bytes, int from, int to, Datum into) {
        byte[] value = into.scratch((to - from) / 2);
        int size = 0;
        for (int at = from; at < to; at += isSpace(bytes[at]) ? 1 : 2) {
            if (!isSpace(bytes[at])) {
                int pair = hexPair(bytes, at, to);
                if (pair < 0) {
                    throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data");
                }
                value[size++] = (byte) pair;
            }
        }
        into.setBytes(value, 0, size);
    }

    static void formatBytea(byte[] bytes, int from, int to, Buffer out) {
        out.putAscii("\\x");
        putHex(bytes, from, to, out);
    }

    static void parseUuid(byte[] bytes, int from, int to, Datum into) {
        int braces = to - from > 2 && bytes[from] == '{' && bytes[to - 1] == '}' ? 1 : 0;
        int at = from + braces;
        byte[] value = into.scratch(16);
        for (int i = 0; i < 16; i++) {
            int pair = hexPair(bytes, at, to);
            if (pair < 0) {
                throw invalid(PgType.UUID, bytes, from, to);
            }
            value[i] = (byte) pair;
            at += i % 2 == 1 && i < 15 && at + 2 < to && bytes[at + 2] == '-' ? 3 : 2;
        }
        if (at != to - braces) {
            throw invalid(PgType.UUID, bytes, from, to);
        }
        into.setBytes(value, 0, 16);
    }

    static void formatUuid(byte[] bytes, int from, Buffer out) {
        putHex(bytes, from, from + 4, out);
        for (int at = from + 4; at <= from + 10; at += 2) {
            out.put('-');
            putHex(bytes, at, at + 2, out);
        }
        putHex(bytes, from + 12, from + 16, out);
    }

    private static void putHex(byte[] bytes, int from, int to, Buffer out) {
        int target = out.extend(2 * (to - from));
        byte[] text = out.array();
        for (int at = from; at < to; at++) {
            text[target++] = (byte) HEX_DIGITS.charAt(bytes[at] >> 4 & 15);
            text[target++] = (byte) HEX_DIGITS.charAt(bytes[at] & 15);
        }
    }

    /** The byte that two hexadecimal digits spell, or -1. */
    private static int hexPair(byte[] bytes, int at, int to) {
        return at + 1 < to && HexFormat.isHexDigit(bytes[at]) && HexFormat.isHexDigit(bytes[at + 1])
                ? HexFormat.fromHexDigit(bytes[at]) << 4 | HexFormat.fromHexDigit(bytes[at + 1])
                : -1;
    }

    private static boolean isOctal(byte c) {
        return c >= '0' && c <= '7';
    }

    static boolean isDigit(int c) {
        return c >= '0' && c <= '9';
    }

    static boolean isSpace(int c) {
        return c == ' ' || (c >= '\t' && c <= '\r');
    }

    static String trimmed(byte[] bytes, int from, int to) {
        int start = from;
        int end = to;
        while (start < end && isSpace(bytes[start])) {
            start++;
        }
        while (end > start && isSpace(bytes[end - 1])) {
            end--;
        }
        return new String(bytes, start, end - start, UTF_8);
    }

    /** The input in quotes, cut short enough for an error message. */
    static String shown(byte[] bytes, int from, int to) {
        return '"' + new String(bytes, from, Math.min(to - from, 200), UTF_8) + (to - from > 200 ? "...\"" : "\"");
    }

    static PgException invalid(PgType type, byte[] bytes, int from, int to) {
        SqlState state = switch (type) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlState.INVALID_DATETIME_FORMAT;
            default -> SqlState.INVALID_TEXT_REPRESENTATION;
        };
        return new PgException(
                state, "invalid input syntax for type " + type.sqlName() + ": " + shown(bytes, from, to));
    }

    static PgException invalidBinary(PgType type) {
        return new PgException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type.sqlName());
    }
}
