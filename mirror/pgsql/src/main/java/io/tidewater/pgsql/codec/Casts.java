package io.tidewater.pgsql.codec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;

/** PostgreSQL's conversions between two different types. */
final class Casts {
    private Casts() {}

    static boolean isAssignable(PgType from, PgType to) {
        return from == to
                || from == PgType.UNKNOWN
                || to.isString()
                || (from.isNumber() && to.isNumber())
                || (isDated(from) && isDated(to))
                || (isJson(from) && isJson(to))
                || (from.isArray() && to.isArray() && isAssignable(from.element(), to.element()));
    }

    /** Converts a value in place. A pair that has no rule of its own goes through text. */
    static void convert(PgType from, DataType to, ZoneId zone, Datum value) {
        if (from.isInteger() && to.base().isNumber()) {
            fromInteger(value.asLong(), to, value);
        } else if (from.isFloat() && to.base().isNumber()) {
            fromFloat(from, Double.longBitsToDouble(value.asLong()), to, value);
        } else if (from == PgType.NUMERIC && to.base().isInteger()) {
            value.setLong(rounded(value.asString(), to.base()));
        } else if (isDated(from) && isDated(to.base())) {
            fromDated(from, to, zone, value);
        } else if (from == PgType.BOOL && to.base().isString()) {
            Codecs.parse(Boolean.toString(value.asLong() != 0), to, zone, value);
        } else if (from == PgType.BPCHAR) {
            int end = Strings.withoutTrailingSpaces(value.array(), value.offset(), value.offset() + value.length());
            Input.text(to, value.array(), value.offset(), end, zone, value);
        } else {
            Codecs.parse(Codecs.format(DataType.of(from), value, zone), to, zone, value);
        }
    }

    private static void fromInteger(long number, DataType to, Datum into) {
        switch (to.base()) {
            case NUMERIC -> Numerics.store(to, number, 0, into);
            case FLOAT4 -> into.setLong(Double.doubleToLongBits((float) number));
            case FLOAT8 -> into.setLong(Double.doubleToLongBits((double) number));
            default -> into.setLong(Integers.checked(to.base(), number));
        }
    }

    private static void fromFloat(PgType from, double number, DataType to, Datum into) {
        if (to.base().isFloat()) {
            into.setLong(Double.doubleToLongBits(to.base() == PgType.FLOAT4 ? Floats.narrow(number) : number));
        } else if (to.base().isInteger()) {
            double whole = Math.rint(number);
            if (!(whole >= -0x1p63 && whole < 0x1p63)) {
                throw Integers.outOfRange(to.base());
            }
            into.setLong(Integers.checked(to.base(), (long) whole));
        } else if (Double.isFinite(number)) {
            var digits = new MathContext(from == PgType.FLOAT4 ? 6 : 15, RoundingMode.HALF_EVEN);
            Numerics.store(to, new BigDecimal(number, digits).stripTrailingZeros(), into);
        } else {
            Numerics.storeSpecial(to, Double.toString(number), into);
        }
    }

    private static long rounded(String numeric, PgType to) {
        if (Floats.special(numeric).isPresent()) {
            throw new PgException(SqlState.FEATURE_NOT_SUPPORTED, "cannot convert " + numeric + " to " + to.sqlName());
        }
        BigInteger whole =
                new BigDecimal(numeric).setScale(0, RoundingMode.HALF_UP).toBigInteger();
        if (whole.bitLength() >= Long.SIZE) {
            throw Integers.outOfRange(to);
        }
        return Integers.checked(to, whole.longValue());
    }

    private static void fromDated(PgType from, DataType to, ZoneId zone, Datum value) {
        long number = value.asLong();
        long local = switch (from) {
            case DATE ->
                Math.abs(number) == DateTimes.DATE_INFINITY
                        ? Long.signum(number) * DateTimes.TIMESTAMP_INFINITY
                        : DateTimes.timestamp(number, 0);
            case TIMESTAMPTZ -> DateTimes.toLocal(number, zone);
            default -> number;
        };
        if (to.base() != PgType.DATE) {
            Input.storeTimestamp(to, to.base() == PgType.TIMESTAMP ? local : DateTimes.toInstant(local, zone), value);
        } else if (DateTimes.isFinite(local)) {
            value.setLong(Math.floorDiv(local, DateTimes.MICROS_PER_DAY));
        } else {
            value.setLong(Long.signum(local) * DateTimes.DATE_INFINITY);
        }
    }

    private static boolean isDated(PgType type) {
        return type == PgType.DATE || type == PgType.TIMESTAMP || type == PgType.TIMESTAMPTZ;
    }

    private static boolean isJson(PgType type) {
        return type == PgType.JSON || type == PgType.JSONB;
    }
}
