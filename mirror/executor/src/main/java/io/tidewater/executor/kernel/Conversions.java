package io.tidewater.executor.kernel;

import com.google.common.math.DoubleMath;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.TimeSteps;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Unscaled;
import io.tidewater.executor.vector.Vector;
import java.math.RoundingMode;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Casts between the types that are held as longs, and the ranges of those: what {@link ValueRange#fit} does to boxed values. */
final class Conversions {
    /** Up to here an integer is exact as a double, and so its quotient by a power of ten is rounded once. */
    static final long EXACT_AS_DOUBLE = 1L << Double.PRECISION;

    private Conversions() {}

    /** Whether every vector of one type is, as it stands, a vector of the same values in the other. */
    static boolean isNeedless(SqlType from, SqlType to) {
        var representation = Representation.of(to);
        if (Representation.of(from) != representation) {
            return false;
        }
        return switch (representation) {
            case INTEGER ->
                from.kind() == to.kind()
                        || to.is(Kind.INT8)
                        || (from.is(Kind.INT2) && to.is(Kind.INT4))
                        || (from.kind().isDateTime() && to.kind().isDateTime());
            case FLOAT -> from.kind() == to.kind() || to.is(Kind.FLOAT8);
            case DECIMAL ->
                to.isFree() || (from.isFixed() && from.scale() == to.scale() && from.precision() <= to.precision());
            case BOOLEAN, DATE, TEXT, UUID, BYTEA, BOXED -> true;
        };
    }

    /** The longs that bodies take, which for a date are microseconds. */
    static LongValues asBoxed(Vector operand) {
        var values = (LongValues) operand;
        return values.representation() == Representation.DATE
                ? mapped(Representation.INTEGER, values, Timestamps::ofDay)
                : values;
    }

    static @Nullable Vector convert(LongValues values, SqlType type) {
        Representation from = values.representation();
        LongValues converted = switch (Representation.of(type)) {
            case INTEGER, DATE ->
                switch (from) {
                    case DATE -> asBoxed(values);
                    case FLOAT ->
                        mapped(
                                Representation.INTEGER,
                                values,
                                bits -> DoubleMath.roundToLong(Double.longBitsToDouble(bits), RoundingMode.HALF_EVEN));
                    case DECIMAL ->
                        relabelled(Representation.INTEGER, DecimalKernels.round(values, 0, RoundingMode.HALF_UP));
                    default -> relabelled(Representation.INTEGER, values);
                };
            case DECIMAL ->
                from == Representation.DECIMAL
                        ? values
                        : from == Representation.INTEGER ? relabelled(Representation.DECIMAL, values) : null;
            case FLOAT -> type.is(Kind.FLOAT8) && from != Representation.FLOAT ? toDoubles(values) : null;
            default -> null;
        };
        return converted == null ? null : fit(converted, type);
    }

    private static LongValues toDoubles(LongValues values) {
        double unit = (double) Unscaled.powerOfTen(values.scale());
        if (values.scale() > 0 && values.magnitude() >= EXACT_AS_DOUBLE) {
            return mapped(
                    Representation.FLOAT,
                    values,
                    digits ->
                            Double.doubleToRawLongBits((double) DecimalKernels.below(EXACT_AS_DOUBLE, digits) / unit));
        }
        long[] digits = values.values();
        long[] bits = Arena.longs(values.size());
        // The compiler makes vector instructions of this loop.
        for (int row = 0, size = values.size(); row < size; row++) {
            bits[row] = Double.doubleToRawLongBits((double) digits[row] / unit);
        }
        return new LongValues(Representation.FLOAT, values.size(), bits, values.nulls());
    }

    /** A kernel's result in the form of its type. Null if it may be out of range. */
    static @Nullable Vector fit(LongValues result, SqlType type) {
        if (type.isFixed()) {
            LongValues scaled = DecimalKernels.round(result, type.scale(), RoundingMode.HALF_UP);
            if (type.precision() > LongValues.MAX_SCALE) {
                return scaled;
            }
            long most = Unscaled.powerOfTen(type.precision()) - 1;
            return within(scaled, -most, most);
        }
        return switch (type.kind()) {
            case INT2 -> within(result, Short.MIN_VALUE, Short.MAX_VALUE);
            case INT4 -> within(result, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case TIMESTAMP, TIMESTAMPTZ -> areTimestamps(result) ? result : null;
            case DATE -> areTimestamps(result) ? mapped(Representation.DATE, result, new TimeSteps.Day()) : null;
            case INT8, NUMERIC, FLOAT4, FLOAT8, TIME -> result;
            default -> null;
        };
    }

    private static boolean areTimestamps(LongValues result) {
        return within(result, Timestamps.FIRST_DAY * Timestamps.DAY, Long.MAX_VALUE) != null;
    }

    private static @Nullable LongValues within(LongValues result, long least, long most) {
        long[] values = result.values();
        // The compiler makes vector instructions of this loop.
        long outside = 0;
        for (int row = 0, size = result.size(); row < size; row++) {
            outside |= (values[row] - least) | (most - values[row]);
        }
        for (int row = 0; outside < 0 && row < result.size(); row++) {
            if ((values[row] < least || values[row] > most) && !result.isNull(row)) {
                return null;
            }
        }
        return result;
    }

    private static LongValues mapped(Representation to, LongValues values, LongUnaryOperator function) {
        return new LongValues(to, values.size(), Loops.map(values, function), values.nulls());
    }

    private static LongValues relabelled(Representation to, LongValues values) {
        return new LongValues(to, values.size(), values.values(), values.nulls());
    }
}
