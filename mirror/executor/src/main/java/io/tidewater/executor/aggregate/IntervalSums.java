package io.tidewater.executor.aggregate;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;

/** Sums intervals field by field. The microseconds are added in two halves, so that only a result can overflow. */
final class IntervalSums extends Totals {
    private final long[] counts = longForEachGroup();
    private final long[] months = longForEachGroup();
    private final long[] days = longForEachGroup();
    private final long[] highMicros = longForEachGroup();
    private final long[] lowMicros = longForEachGroup();

    IntervalSums(int groups) {
        super(SqlType.INTERVAL, groups);
    }

    @Override
    public void change(int group, List<Vector> arguments, int row, int sign) {
        if (arguments.getFirst().get(row) instanceof Interval term) {
            counts[group] += sign;
            months[group] += sign * (long) term.months();
            days[group] += sign * (long) term.days();
            highMicros[group] += sign * (term.micros() >> Integer.SIZE);
            lowMicros[group] += sign * lowHalf(term.micros());
        }
    }

    @Override
    public void merge(Totals totals, int[] groupOf) {
        var other = (IntervalSums) totals;
        mergeLongs(other.counts, counts, groupOf);
        mergeLongs(other.months, months, groupOf);
        mergeLongs(other.days, days, groupOf);
        mergeLongs(other.highMicros, highMicros, groupOf);
        mergeLongs(other.lowMicros, lowMicros, groupOf);
    }

    @Override
    public void writeTo(ByteOutput out, int count) {
        List.of(counts, months, days, highMicros, lowMicros).forEach(field -> StateCodec.writeLongs(out, field, count));
    }

    @Override
    public void readFrom(ByteInput in) {
        List.of(counts, months, days, highMicros, lowMicros).forEach(field -> StateCodec.readLongs(in, field));
    }

    @Override
    public void appendResult(int group, Appender results) {
        results.add(counts[group] == 0 ? null : sum(group));
    }

    private Interval sum(int group) {
        try {
            long high = Math.toIntExact(highMicros[group] + (lowMicros[group] >> Integer.SIZE));
            return new Interval(
                    Math.toIntExact(months[group]),
                    Math.toIntExact(days[group]),
                    (high << Integer.SIZE) | lowHalf(lowMicros[group]));
        } catch (ArithmeticException e) {
            throw ValueRange.outOfRange(type, e);
        }
    }

    private static long lowHalf(long value) {
        return Integer.toUnsignedLong((int) value);
    }
}
