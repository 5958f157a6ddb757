package io.tidewater.iceberg;

import io.tidewater.table.schema.ColumnType;

/**
 * What some of a column's values need of their type in Iceberg.
 *
 * @param scale the most digits after the point, without trailing zeros
 * @param special whether one is NaN or infinite
 */
record ValueSurvey(int wholeDigits, int scale, boolean special, boolean padded) {
    static final ValueSurvey NONE = new ValueSurvey(0, 0, false, false);
    static final ValueSurvey SPECIAL = new ValueSurvey(0, 0, true, false);
    static final ValueSurvey PADDED = new ValueSurvey(0, 0, false, true);

    /** The product of two such numbers is still exact. */
    private static final int LEAST_DIGITS = 18;

    private static final long SPARE_DIGITS = 4;

    /** Of a numeric as PostgreSQL prints it. */
    static ValueSurvey ofNumber(String text) {
        int last = text.length() - 1;
        if (text.charAt(last) > '9') {
            return SPECIAL;
        }
        int point = text.indexOf('.');
        int first = text.charAt(0) == '-' ? 1 : 0;
        while (point >= 0 && text.charAt(last) == '0') {
            last--;
        }
        return new ValueSurvey(
                text.charAt(first) == '0' ? 0 : (point < 0 ? text.length() : point) - first,
                point < 0 ? 0 : last - point,
                false,
                false);
    }

    ValueSurvey and(ValueSurvey other) {
        return new ValueSurvey(
                Math.max(wholeDigits, other.wholeDigits),
                Math.max(scale, other.scale),
                special || other.special,
                padded || other.padded);
    }

    boolean fits(ColumnType decimal) {
        return !special && scale <= decimal.scale() && wholeDigits <= decimal.precision() - decimal.scale();
    }

    /** Spark rounds where a result needs over 38 digits, and PyIceberg fails on a constant that the type cannot hold. */
    ColumnType fittingType() {
        return ColumnType.numeric(
                Math.clamp(wholeDigits + scale + SPARE_DIGITS, LEAST_DIGITS, ColumnType.MAX_DIGITS), scale);
    }

    boolean fitsSomeType() {
        return !special && wholeDigits + scale <= ColumnType.MAX_DIGITS;
    }
}
