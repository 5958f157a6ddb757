package io.tidewater.executor.key;

import com.google.common.math.LongMath;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a join's two sides as one long for each row.
 *
 * @param least of the other side's
 * @param span from that to their greatest. It is negative if it overflows.
 */
@SuppressWarnings("ArrayRecordComponent") // For speed.
record JoinedLongs(long[] probing, long[] others, long least, long span) {
    /** Null unless all keys are longs without nulls, and fit one long together. */
    static @Nullable JoinedLongs of(List<Vector> probing, List<Vector> others) {
        JoinedLongs all = null;
        for (int i = 0; i < others.size(); i++) {
            if (!(others.get(i) instanceof LongValues built
                    && probing.get(i) instanceof LongValues probe
                    && built.scale() == probe.scale()
                    && built.nulls() == null
                    && probe.nulls() == null)) {
                return null;
            }
            JoinedLongs next = of(RowOrder.ranks(probe), RowOrder.ranks(built), built.size());
            all = all == null ? next : all.and(next, probe.size(), built.size());
            if (all == null) {
                return null;
            }
        }
        return all;
    }

    private static JoinedLongs of(long[] probing, long[] others, int size) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            least = Math.min(least, others[row]);
            greatest = Math.max(greatest, others[row]);
        }
        return new JoinedLongs(probing, others, least, size == 0 ? -1 : greatest - least);
    }

    private @Nullable JoinedLongs and(JoinedLongs next, int probingRows, int otherRows) {
        long product = LongMath.saturatedMultiply(LongMath.saturatedAdd(span, 1), LongMath.saturatedAdd(next.span, 1));
        return span < 0 || next.span < 0 || product == Long.MAX_VALUE
                ? null
                : new JoinedLongs(
                        pairs(probing, next, next.probing, probingRows),
                        pairs(others, next, next.others, otherRows),
                        0,
                        product - 1);
    }

    private long[] pairs(long[] firsts, JoinedLongs next, long[] seconds, int size) {
        long[] pairs = new long[size];
        for (int row = 0; row < size; row++) {
            long first = place(firsts[row]);
            long second = next.place(seconds[row]);
            pairs[row] = (first | second) < 0 ? -1 : first * (next.span + 1) + second;
        }
        return pairs;
    }

    /** For a span that fits an int. */
    int[] places(long[] values, int size) {
        int[] places = new int[size];
        for (int row = 0; row < size; row++) {
            places[row] = (int) place(values[row]);
        }
        return places;
    }

    /** Within the span, or else -1. */
    private long place(long value) {
        return Long.compareUnsigned(value - least, span) <= 0 ? value - least : -1;
    }
}
