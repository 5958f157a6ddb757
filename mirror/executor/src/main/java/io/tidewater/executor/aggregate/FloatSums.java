package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ExactSum;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums floats exactly, and rounds once. Each group has two doubles: the rounded sum, and the sum of what the roundings lost.
 * Only where that rounds too, because the terms span over 100 bits, does an {@link ExactSum} take the rest.
 */
final class FloatSums extends Totals {
    /** Kinds of terms. Huge ones stay out of the two doubles, which therefore never overflow. */
    private static final int MINUS_ZERO = 0;

    private static final int HUGE = 1;

    private final boolean averages;
    private final long[] counts = longForEachGroup();
    private final Tallies unusual = new Tallies(this);
    private final double[] rounded;
    private final double[] lost;
    private @Nullable ExactSum @Nullable [] rests;

    FloatSums(SqlType type, int groups, boolean averages) {
        super(type, groups);
        this.averages = averages;
        Work.charge(2L * Double.BYTES * groups);
        rounded = new double[groups];
        lost = new double[groups];
    }

    @Override
    void add(List<Vector> arguments, BatchGroups batch) {
        var terms = (LongValues) arguments.getFirst();
        int[] groupOfRow = batch.ofRows;
        if (terms.nulls() != null || !areUsual(terms)) {
            for (int row = 0; row < batch.size; row++) {
                change(groupOfRow[row], terms, row, 1);
            }
            return;
        }
        batch.countInto(counts);
        long[] bits = terms.values();
        for (int row = 0; row < batch.size; row++) {
            addUsual(groupOfRow[row], Double.longBitsToDouble(bits[row]));
        }
    }

    /** Whether none is huge, not finite, or minus zero. The bits of magnitudes are ordered as those are. */
    private static boolean areUsual(LongValues terms) {
        long[] bits = terms.values();
        long huge = Double.doubleToRawLongBits(FloatAggregates.HUGE);
        long signs = 0;
        for (int row = 0, size = terms.size(); row < size; row++) {
            long magnitude = bits[row] & Long.MAX_VALUE;
            signs |= (huge - magnitude) | (bits[row] & (magnitude - 1));
        }
        return signs >= 0;
    }

    @Override
    public void change(int group, List<Vector> arguments, int row, int sign) {
        change(group, (LongValues) arguments.getFirst(), row, sign);
    }

    private void change(int group, LongValues terms, int row, int sign) {
        if (terms.isNull(row)) {
            return;
        }
        counts[group] += sign;
        double term = terms.getDouble(row);
        if (Math.abs(term) <= FloatAggregates.HUGE && terms.values()[row] != Long.MIN_VALUE) {
            addUsual(group, sign * term);
        } else if (Double.isFinite(term)) {
            unusual.of(term == 0 ? MINUS_ZERO : HUGE)[group] += sign;
            addRest(group, ExactSum.of(sign * term));
        } else {
            unusual.of(Tallies.kindOf(term))[group] += sign;
        }
    }

    private void addUsual(int group, double term) {
        double sum = rounded[group] + term;
        double error = roundingError(rounded[group], term, sum);
        double errors = lost[group] + error;
        double rest = roundingError(lost[group], error, errors);
        rounded[group] = sum;
        lost[group] = errors;
        if (rest != 0) {
            addRest(group, ExactSum.of(rest));
        }
    }

    /** Exactly what the sum of two doubles lacks, by Knuth's method. */
    static double roundingError(double first, double second, double sum) {
        double ofSecond = sum - first;
        return (first - (sum - ofSecond)) + (second - ofSecond);
    }

    private void addRest(int group, ExactSum more) {
        if (rests == null) {
            Work.charge((long) Long.BYTES * groups);
            rests = new ExactSum[groups];
        }
        ExactSum before = rests[group];
        if (before == null) {
            Work.charge(4 * Footprint.OBJECT);
        }
        rests[group] = before == null ? more : before.plus(more);
    }

    private @Nullable ExactSum rest(int group) {
        return rests == null ? null : rests[group];
    }

    @Override
    public void merge(Totals totals, int[] groupOf) {
        var other = (FloatSums) totals;
        mergeLongs(other.counts, counts, groupOf);
        unusual.merge(other.unusual, groupOf);
        for (int group = 0; group < Math.min(other.groups, groupOf.length); group++) {
            addUsual(groupOf[group], other.rounded[group]);
            addUsual(groupOf[group], other.lost[group]);
            ExactSum rest = other.rest(group);
            if (rest != null) {
                addRest(groupOf[group], rest);
            }
        }
    }

    @Override
    public void writeTo(ByteOutput out, int count) {
        StateCodec.writeLongs(out, counts, count);
        unusual.writeTo(out, count);
        StateCodec.writeDoubles(out, rounded, count);
        StateCodec.writeDoubles(out, lost, count);
        out.writeVarLong(rests == null ? 0 : count);
        for (int group = 0; rests != null && group < count; group++) {
            StateCodec.writeSum(out, rest(group));
        }
    }

    @Override
    public void readFrom(ByteInput in) {
        StateCodec.readLongs(in, counts);
        unusual.readFrom(in);
        StateCodec.readDoubles(in, rounded);
        StateCodec.readDoubles(in, lost);
        for (int group = 0, count = in.readVarInt(); group < count; group++) {
            ExactSum rest = StateCodec.readSum(in);
            if (rest.units().signum() != 0) {
                addRest(group, rest);
            }
        }
    }

    @Override
    public void appendResult(int group, Appender results) {
        results.add(counts[group] == 0 ? null : Double.valueOf(result(group)));
    }

    private double result(int group) {
        double nonFinite = unusual.nonFiniteSum(group);
        if (nonFinite != 0) {
            return nonFinite;
        } else if (!averages) {
            return unusual.count(MINUS_ZERO, group) == counts[group] ? -0.0 : sum(group);
        } else if (counts[group] > 1 && unusual.count(HUGE, group) > 0) {
            throw PgException.unsupported(FloatAggregates.HUGE_AVERAGE);
        }
        return sum(group) / counts[group];
    }

    private double sum(int group) {
        ExactSum rest = rest(group);
        boolean real = type.is(Kind.FLOAT4);
        if (rest == null && !real) {
            return rounded[group] + lost[group];
        }
        ExactSum sum = ExactSum.of(rounded[group]).plus(ExactSum.of(lost[group]));
        return (rest == null ? sum : sum.plus(rest)).toFloat(real);
    }
}
