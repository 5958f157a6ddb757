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
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the one or two values that a percentile needs by selection, in linear time. Only keys that are no longs are sorted. */
record Percentile(Aggregate call) implements GroupedFunction {
    @Override
    public Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        if (groupOfRow.length == 0 || !(inputs.get(1).get(0) instanceof Double fraction && isFraction(fraction))) {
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
            double place = place(fraction, end - start);
            int below = start + (int) place;
            int low = grouped.rows[find(ranks, start, Selecting.select(shuffled, start, end, below))];
            if (place == Math.floor(place)) {
                results.add(values, low);
            } else {
                int high = grouped.rows[find(ranks, start, Selecting.least(shuffled, below + 1, end))];
                results.add(between(
                        Objects.requireNonNull(values.get(low)),
                        Objects.requireNonNull(values.get(high)),
                        place - Math.floor(place)));
            }
        }
        return results.vector();
    }

    /** The plan raises the error for any other. */
    static boolean isFraction(@Nullable Object value) {
        return value instanceof Double fraction && fraction >= 0 && fraction <= 1;
    }

    /** Among so many sorted values. */
    double place(double fraction, int count) {
        return call.function() == AggregateFunction.PERCENTILE_CONT
                ? fraction * (count - 1)
                : Math.max(0, Math.ceil(fraction * count) - 1);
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

    private static int find(long[] values, int from, long wanted) {
        int at = from;
        while (values[at] != wanted) {
            at++;
        }
        return at;
    }

    static Object between(Object low, Object high, double share) {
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
