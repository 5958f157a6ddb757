package io.tidewater.dialect.pushdown;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Drift;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Filters on one column, for values that may be finer or larger than any that the column can hold. */
record ColumnFilters(int id, SqlType type) {
    private static final int WIDE_BYTES = 16;
    private static final Pattern PRINTED_UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    /**
     * The greatest value of the column's form that is at most the one given.
     *
     * @param value null if there is none
     * @param exact whether it is the one given
     */
    private record Floor(@Nullable Value value, boolean exact) {}

    /** Whether the column's stored form has the order, or for an enum the equality, that the type has. A plan trims a {@code char(n)} where that matters. */
    static boolean canFilter(SqlType type) {
        return switch (type.kind()) {
            case BOOL,
                    INT2,
                    INT4,
                    INT8,
                    OID,
                    FLOAT4,
                    FLOAT8,
                    DATE,
                    TIMESTAMP,
                    TIMESTAMPTZ,
                    TEXT,
                    VARCHAR,
                    BPCHAR,
                    NAME,
                    ENUM,
                    UUID,
                    BYTEA -> true;
            default -> type.isFixed();
        };
    }

    static boolean haveOneForm(SqlType first, SqlType second) {
        return canFilter(first) && canFilter(second) && form(first).equals(form(second));
    }

    private static SqlType form(SqlType type) {
        if (type.isFixed()) {
            return SqlType.numeric(isWide(type) ? ColumnType.MAX_DIGITS : ColumnType.MAX_LONG_DIGITS, type.scale());
        }
        return type.kind().isInteger() ? SqlType.INT8 : type.kind().isString() ? SqlType.TEXT : type;
    }

    private static boolean isWide(SqlType type) {
        return type.precision() > ColumnType.MAX_LONG_DIGITS;
    }

    /** Rows in which the comparison can hold of a value within {@code drift} of the column's. */
    Filter compare(Comparison comparison, Object value, Drift drift) {
        if (drift.equals(Drift.NONE)) {
            return compare(comparison, value);
        }
        Filter from = compare(Comparison.AT_LEAST, LongMath.saturatedSubtract((Long) value, drift.after()));
        Filter to = compare(Comparison.AT_MOST, LongMath.saturatedAdd((Long) value, drift.before()));
        return switch (comparison) {
            case GREATER, AT_LEAST -> from;
            case LESS, AT_MOST -> to;
            case EQUAL -> Filter.and(from, to);
            case NOT_EQUAL -> Filter.notNull(id);
        };
    }

    private Filter compare(Comparison comparison, Object value) {
        Floor floor = floor(value);
        Value bound = floor.value;
        return switch (comparison) {
            case EQUAL, NOT_EQUAL -> among(List.of(value), comparison == Comparison.NOT_EQUAL);
            case LESS, AT_MOST ->
                bound == null
                        ? Filter.FALSE
                        : Filter.below(id, bound, comparison == Comparison.AT_MOST || !floor.exact);
            case GREATER, AT_LEAST ->
                bound == null
                        ? Filter.notNull(id)
                        : Filter.above(id, bound, comparison == Comparison.AT_LEAST && floor.exact);
        };
    }

    Filter among(List<? extends @Nullable Object> candidates, boolean negated) {
        List<Value> values = new ArrayList<>();
        for (Object candidate : candidates) {
            if (candidate == null && negated) {
                return Filter.FALSE;
            }
            if (candidate != null && floor(candidate) instanceof Floor(Value value, boolean exact) && exact) {
                values.add(Objects.requireNonNull(value));
            }
        }
        if (values.isEmpty()) {
            return negated ? Filter.notNull(id) : Filter.FALSE;
        }
        return negated ? new Filter.NotIn(id, values) : new Filter.In(id, values);
    }

    Filter startingWith(String prefix) {
        return Filter.startsWith(id, prefix.getBytes(StandardCharsets.UTF_8));
    }

    /** Keeps at least the rows whose value is that of an integer or a UUID which is printed so. */
    Filter printedAs(String text) {
        Object value = type.is(Kind.UUID) ? (PRINTED_UUID.matcher(text).matches() ? text : null) : Longs.tryParse(text);
        return value == null ? Filter.FALSE : among(List.of(value), false);
    }

    private Floor floor(Object value) {
        return switch (type.kind()) {
            case BOOL -> exactly((Boolean) value ? 1 : 0);
            case FLOAT4, FLOAT8 -> exactly(Double.doubleToLongBits((Double) value));
            case OID, TIMESTAMP, TIMESTAMPTZ -> exactly((Long) value);
            case DATE -> day((Long) value);
            case INT2, INT4, INT8, NUMERIC ->
                unscaled(value instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) value);
            case UUID -> exactly(HexFormat.of().parseHex(((String) value).replace("-", "")));
            case BYTEA -> exactly(ValueText.bytes((String) value));
            default -> exactly(((String) value).getBytes(StandardCharsets.UTF_8));
        };
    }

    private static Floor day(long micros) {
        if (!Timestamps.isFinite(micros)) {
            return exactly((long) Long.signum(micros) * Integer.MAX_VALUE);
        }
        return new Floor(new Value.OfLong(Math.floorDiv(micros, Timestamps.DAY)), micros % Timestamps.DAY == 0);
    }

    private Floor unscaled(BigDecimal number) {
        BigDecimal rounded = number.setScale(type.scale(), RoundingMode.FLOOR);
        BigInteger digits = rounded.unscaledValue();
        boolean exact = rounded.compareTo(number) == 0;
        int bits = (isWide(type) ? WIDE_BYTES : Long.BYTES) * Byte.SIZE - 1;
        if (digits.bitLength() > bits) {
            if (digits.signum() < 0) {
                return new Floor(null, false);
            }
            digits = BigInteger.ONE.shiftLeft(bits).subtract(BigInteger.ONE);
            exact = false;
        }
        if (!isWide(type)) {
            return new Floor(new Value.OfLong(digits.longValue()), exact);
        }
        ByteBuffer wide = ByteBuffer.allocate(WIDE_BYTES)
                .putLong(digits.shiftRight(Long.SIZE).longValue())
                .putLong(digits.longValue());
        return new Floor(new Value.OfBytes(wide.array()), exact);
    }

    private static Floor exactly(long number) {
        return new Floor(new Value.OfLong(number), true);
    }

    private static Floor exactly(byte[] bytes) {
        return new Floor(new Value.OfBytes(bytes), true);
    }
}
