package io.tidewater.pgsql.codec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;

/** smallint, integer, bigint and oid. */
final class Integers {
    private Integers() {}

    static long parse(PgType type, byte[] bytes, int from, int to) {
        int at = from;
        while (at < to && Strings.isSpace(bytes[at])) {
            at++;
        }
        boolean negative = at < to && bytes[at] == '-';
        int first = at < to && (negative || bytes[at] == '+') ? ++at : at;
        long negated = 0;
        boolean fits = true;
        for (; at < to && Strings.isDigit(bytes[at]); at++) {
            fits &= negated >= Long.MIN_VALUE / 10;
            negated = negated * 10 - (bytes[at] - '0');
            fits &= negated <= 0;
        }
        boolean hasDigits = at > first;
        while (at < to && Strings.isSpace(bytes[at])) {
            at++;
        }
        if (fits && (!hasDigits || at < to)) {
            throw Strings.invalid(type, bytes, from, to);
        }
        long value = negative ? negated : -negated;
        if (!fits || (!negative && value < 0) || !fits(type, value)) {
            throw new PgException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value " + Strings.shown(bytes, from, to) + " is out of range for type " + type.sqlName());
        }
        return value;
    }

    static long checked(PgType type, long value) {
        if (!fits(type, value)) {
            throw outOfRange(type);
        }
        return value;
    }

    static PgException outOfRange(PgType type) {
        return new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.sqlName() + " out of range");
    }

    private static boolean fits(PgType type, long value) {
        return switch (type) {
            case INT2 -> value == (short) value;
            case INT4 -> value == (int) value;
            case OID -> value >>> 32 == 0;
            default -> true;
        };
    }
}
