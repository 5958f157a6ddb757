package io.tidewater.pgsql.type;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;

/**
 * A type with its modifier, such as {@code numeric(12,2)}. It also decides how a value is held in a {@link Datum}:
 *
 * <ul>
 *   <li>As a long: boolean (0 or 1), integers, oid, date (days since 1970), both timestamps (microseconds since
 *       1970), numeric of up to 18 digits (unscaled), real and double precision (the bits of a double).
 *   <li>As bytes: bytea, uuid (16 bytes), numeric of 19 to 38 digits (unscaled, 16 bytes, big-endian), and every
 *       other type as the UTF-8 text that PostgreSQL prints for it.
 * </ul>
 *
 * <p>The infinities are plus and minus {@link Integer#MAX_VALUE} for dates and {@link Long#MAX_VALUE} for timestamps. An
 * unscaled numeric cannot be NaN.
 *
 * @param typmod the modifier as PostgreSQL encodes it, or -1 for none
 */
public record DataType(PgType base, int typmod) {
    public static final int MAX_LONG_PRECISION = 18;
    public static final int MAX_FIXED_PRECISION = 38;

    private static final int HEADER = 4;
    private static final ImmutableList<DataType> PLAIN =
            Arrays.stream(PgType.values()).map(type -> new DataType(type, -1)).collect(ImmutableList.toImmutableList());

    public static DataType of(PgType base) {
        return PLAIN.get(base.ordinal());
    }

    public static DataType numeric(int precision, int scale) {
        return new DataType(PgType.NUMERIC, ((precision << 16) | (scale & 0x7ff)) + HEADER);
    }

    public static DataType varchar(int length) {
        return new DataType(PgType.VARCHAR, length + HEADER);
    }

    public static DataType bpchar(int length) {
        return new DataType(PgType.BPCHAR, length + HEADER);
    }

    public boolean hasModifier() {
        return typmod >= 0;
    }

    /** The digits of a numeric with a modifier. */
    public int precision() {
        return (typmod - HEADER) >> 16;
    }

    /** The scale of a numeric with a modifier, which may be negative. */
    public int scale() {
        return (((typmod - HEADER) & 0x7ff) ^ 1024) - 1024;
    }

    /** The characters of a varchar or bpchar with a modifier. */
    public int length() {
        return typmod - HEADER;
    }

    /** Whether this is a numeric that is held as an unscaled integer rather than as text. */
    public boolean isFixedNumeric() {
        return base == PgType.NUMERIC
                && hasModifier()
                && precision() <= MAX_FIXED_PRECISION
                && scale() >= 0
                && scale() <= precision();
    }

    public boolean isLong() {
        return switch (base) {
            case BOOL, INT2, INT4, INT8, OID, FLOAT4, FLOAT8, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            case NUMERIC -> isFixedNumeric() && precision() <= MAX_LONG_PRECISION;
            default -> false;
        };
    }

    /** As {@code format_type} prints it. */
    @Override
    public String toString() {
        if (!hasModifier()) {
            return base.sqlName();
        }
        if (base.isArray()) {
            return new DataType(base.element(), typmod) + "[]";
        }
        return switch (base) {
            case NUMERIC -> "numeric(" + precision() + "," + scale() + ")";
            case VARCHAR, BPCHAR -> base.sqlName() + "(" + length() + ")";
            case TIME, TIMESTAMP, TIMESTAMPTZ -> base.sqlName().replaceFirst(" ", "(" + typmod + ") ");
            default -> base.sqlName();
        };
    }
}
