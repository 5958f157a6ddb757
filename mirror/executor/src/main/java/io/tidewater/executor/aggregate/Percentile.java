package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.codec.Interval;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Finds the one or two values that a percentile needs by selection, in linear time. Only keys that are no longs are sorted. */
record Percentile(Aggregate call) implements GroupedFunction {
    private static final int FEW = 16;

    @Override
    public Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        if (groupOfRow.length == 0
                || !(inputs.get(1).get(0) instanceof Double fraction && fraction >= 0 && fraction <= 1)) {
            // The plan raises the error for a bad fraction.
            return Vector.repeat(call.type(), null, groups);
        }
        Vector values = inputs.getFirst();
        var grouped = new GroupedRows(groupOfRow, groups, values.nulls());
        Work.charge(2L * Long.BYTES * groupOfRow.length);
        long[] ranks = ranks(inputs.getLast(), grouped.rows);
        long[] shuffled = ranks.clone();
        var results = Appender.of(call.type(), groups);
        for (int group = 0; group < groups; group++) {
            int start = grouped.start(group);
            int end = grouped.end(group);
            if (start == end) {
                results.add(null);
                continue;
            }
            double place = call.function() == AggregateFunction.PERCENTILE_CONT
                    ? fraction * (end - start - 1)
                    : Math.max(0, Math.ceil(fraction * (end - start)) - 1);
            int below = start + (int) place;
            int low = grouped.rows[find(ranks, start, select(shuffled, start, end, below))];
            if (place == Math.floor(place)) {
                results.add(values, low);
            } else {
                int high = grouped.rows[find(ranks, start, least(shuffled, below + 1, end))];
                results.add(between(
                        Objects.requireNonNull(values.get(low)),
                        Objects.requireNonNull(values.get(high)),
                        place - Math.floor(place)));
            }
        }
        return results.vector();
    }

    /** For each of the rows, a long that is ordered as the call orders them. */
    private long[] ranks(Vector keys, int[] rows) {
        long[] ranks = new long[rows.length];
        if (keys instanceof LongValues longs) {
            long reversal = call.order().getFirst().descending() ? -1 : 0;
            for (int at = 0; at < rows.length; at++) {
                ranks[at] = longs.rank(rows[at]) ^ reversal;
            }
        } else {
            int[] sorted = new RowOrder(call.order(), _ -> keys.take(rows)).sorted(rows.length);
            for (int rank = 0; rank < sorted.length; rank++) {
                ranks[sorted[rank]] = rank;
            }
        }
        return ranks;
    }

    /** What a sort would put at a place. No less is left after it. */
    private static long select(long[] values, int start, int end, int place) {
        int from = start;
        int to = end;
        // Bad pivots end in a sort, so that no input takes quadratic time.
        for (int rounds = 0; to - from > FEW && rounds < Long.SIZE; rounds++) {
            long first = values[from];
            long last = values[to - 1];
            long pivot = Math.clamp(values[(from + to) >>> 1], Math.min(first, last), Math.max(first, last));
            int less = moveToFront(values, from, to, pivot);
            if (place < less) {
                to = less;
            } else if (less > from) {
                from = less;
            } else {
                from = pivot == Long.MAX_VALUE ? to : moveToFront(values, from, to, pivot + 1);
                if (place < from) {
                    return pivot;
                }
            }
        }
        Arrays.sort(values, from, to);
        return values[place];
    }

    /** Of the values below a limit, and gives their end. It has no branch, which half of the values would mispredict. */
    private static int moveToFront(long[] values, int from, int to, long limit) {
        int end = from;
        for (int at = from; at < to; at++) {
            long value = values[at];
            values[at] = values[end];
            values[end] = value;
            long difference = value - limit;
            end += (int) ((difference ^ ((value ^ limit) & (difference ^ value))) >>> 63);
        }
        return end;
    }

    private static long least(long[] values, int from, int to) {
        long least = Long.MAX_VALUE;
        for (int at = from; at < to; at++) {
            least = Math.min(least, values[at]);
        }
        return least;
    }

    private static int find(long[] values, int from, long wanted) {
        int at = from;
        while (values[at] != wanted) {
            at++;
        }
        return at;
    }

    private static Object between(Object low, Object high, double share) {
        if (low instanceof Double number) {
            return number + share * ((Double) high - number);
        }
        try {
            Interval distance = Intervals.add((Interval) high, Intervals.negate((Interval) low));
            return Intervals.add((Interval) low, Intervals.scale(distance, part -> part * share));
        } catch (ArithmeticException e) {
            throw ValueRange.outOfRange(SqlType.INTERVAL, e);
        }
    }
}
