package io.tidewater.dialect.value;

import com.google.common.math.DoubleMath;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Brings the result of a computation into the form, range and precision of its type. */
public final class ValueRange {
    private static final long MAX_OID = 0xffff_ffffL;

    private ValueRange() {}

    public static Object fit(Object value, SqlType type) {
        return switch (type.kind()) {
            case INT2 -> within(whole(value), Short.MIN_VALUE, Short.MAX_VALUE);
            case INT4 -> within(whole(value), Integer.MIN_VALUE, Integer.MAX_VALUE);
            case OID -> within(whole(value), 0, MAX_OID);
            case INT8 -> whole(value);
            case FLOAT4 -> (double) ((Number) value).floatValue();
            case FLOAT8 -> ((Number) value).doubleValue();
            case NUMERIC -> numeric(number(value), type);
            case DATE -> Timestamps.ofDay(Timestamps.day(Timestamps.checked((Long) value)));
            case TIMESTAMP, TIMESTAMPTZ -> Timestamps.checked((Long) value);
            default -> value;
        };
    }

    public static PgException outOfRange(SqlType type, @Nullable Throwable cause) {
        boolean temporal = type.kind().isDateTime() || type.is(Kind.INTERVAL) || type.is(Kind.TIME);
        return new PgException(
                temporal ? SqlState.DATETIME_FIELD_OVERFLOW : SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                (temporal || type.kind().isNumber() ? type.identity().sqlName() : "value") + " out of range",
                cause);
    }

    private static long whole(Object value) {
        return switch (value) {
            case Boolean truth -> truth ? 1 : 0;
            case String digits -> Long.parseLong(digits);
            case BigDecimal exact -> exact.setScale(0, RoundingMode.HALF_UP).longValueExact();
            case Double number -> DoubleMath.roundToLong(number, RoundingMode.HALF_EVEN);
            default -> ((Number) value).longValue();
        };
    }

    private static Number number(Object value) {
        return switch (value) {
            case Long whole -> BigDecimal.valueOf(whole);
            case String printed -> Numerics.parse(printed);
            default -> (Number) value;
        };
    }

    private static long within(long value, long min, long max) {
        if (value < min || value > max) {
            throw new ArithmeticException();
        }
        return value;
    }

    public static PgException tooManyDigits() {
        return PgException.unsupported(
                "computing with numeric(p,s) values beyond " + SqlType.MAX_FIXED_DIGITS + " digits");
    }

    private static Number numeric(Number value, SqlType type) {
        if (type.precision() == SqlType.MAX_FIXED_DIGITS
                && value instanceof BigDecimal exact
                && exact.setScale(type.scale(), RoundingMode.HALF_UP).precision() > type.precision()) {
            throw tooManyDigits();
        }
        return type.isFixed() ? Numerics.fixed(value, type.precision(), type.scale()) : Numerics.checked(value);
    }
}
