package io.tidewater.dialect.value;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;

/** {@code width_bucket} of numerics and of floats, with PostgreSQL 15's roundings. */
public final class Buckets {
    private Buckets() {}

    public static long of(Number value, Number from, Number to, long count) {
        if (count <= 0
                || (value instanceof Double special && special.isNaN())
                || !isFinite(from)
                || !isFinite(to)
                || compare(from, to) == 0) {
            throw new PgException(
                    SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
                    "width_bucket needs a number, two different finite bounds and a count above zero");
        }
        int direction = compare(to, from);
        if (compare(value, from) == -direction) {
            return 0;
        } else if (compare(to, value) != direction) {
            return count + 1;
        } else if (from instanceof BigDecimal) {
            return Numerics.divide(
                                    Numerics.multiply(Numerics.subtract(value, from), BigDecimal.valueOf(count)),
                                    Numerics.subtract(to, from))
                            .longValue()
                    + 1;
        }
        double bucket =
                count * (value.doubleValue() - from.doubleValue()) / (to.doubleValue() - from.doubleValue()) + 1;
        if (!(bucket <= Integer.MAX_VALUE)) {
            throw PgException.unsupported("width_bucket of floats whose distance overflows");
        }
        return (long) bucket;
    }

    private static boolean isFinite(Number value) {
        return value instanceof BigDecimal || Double.isFinite(value.doubleValue());
    }

    private static int compare(Number left, Number right) {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return first.compareTo(second);
        }
        return Integer.signum(
                left instanceof Double && right instanceof Double
                        ? ValueOrder.compare(left, right)
                        : Numerics.key(left).compareTo(Numerics.key(right)));
    }
}
