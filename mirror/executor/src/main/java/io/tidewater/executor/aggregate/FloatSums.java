package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ExactSum;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Selections;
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

    private static final int FRACTION_BITS = Double.PRECISION - 1;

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
        if (terms.nulls() == null) {
            addPresent(terms, batch);
        } else {
            int[] present = Selections.without(Selections.all(batch.size), terms.nulls());
            addPresent((LongValues) terms.take(present), batch.take(present));
        }
    }

    private void addPresent(LongValues terms, BatchGroups batch) {
        int[] groupOfRow = batch.ofRows;
        long[] bits = terms.values();
        // The bits of magnitudes are ordered as those are. Less one, a zero's are the greatest.
        long greatest = 0;
        long least = Long.MAX_VALUE;
        long signs = 0;
        for (int row = 0, size = batch.size; row < size; row++) {
            long magnitude = bits[row] & Long.MAX_VALUE;
            greatest = Math.max(greatest, magnitude);
            least = Math.min(least, (magnitude - 1) & Long.MAX_VALUE);
            signs |= bits[row] & (magnitude - 1);
        }
        boolean hasMinusZero = signs < 0;
        if (hasMinusZero || greatest > Double.doubleToRawLongBits(FloatAggregates.HUGE)) {
            for (int row = 0; row < batch.size; row++) {
                change(groupOfRow[row], terms, row, 1);
            }
            return;
        }
        batch.countInto(counts);
        int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(batch.size - 1);
        long span = (greatest >>> FRACTION_BITS) - (least >>> FRACTION_BITS);
        if (batch.hasManyRowsForEach() && span + 2L * rowBits <= FRACTION_BITS) {
            addInHalves(
                    bits, batch, Math.scalb(1.5, Math.getExponent(Double.longBitsToDouble(greatest)) + rowBits + 2));
            return;
        }
        for (int row = 0; row < batch.size; row++) {
            addUsual(groupOfRow[row], Double.longBitsToDouble(bits[row]));
        }
    }

    /**
     * Adding the splitter rounds each term to the same unit. That leaves room above for the carries of all rows, and so do the
     * remainders below it. So plain sums of either half are exact.
     */
    private void addInHalves(long[] bits, BatchGroups batch, double splitter) {
        int[] groupOfRow = batch.ofRows;
        int shift = batch.laneBits();
        int lane = (1 << shift) - 1;
        long[] halves = Arena.zeroLongs(batch.count << (shift + 1));
        for (int row = 0, size = batch.size; row < size; row++) {
            double term = Double.longBitsToDouble(bits[row]);
            double high = (term + splitter) - splitter;
            int at = 2 * (groupOfRow[row] << shift | (row & lane));
            halves[at] = Double.doubleToRawLongBits(Double.longBitsToDouble(halves[at]) + high);
            halves[at + 1] = Double.doubleToRawLongBits(Double.longBitsToDouble(halves[at + 1]) + (term - high));
        }
        for (int at = 0; at < batch.count << (shift + 1); at++) {
            if (halves[at] != 0) {
                addUsual(at >> (shift + 1), Double.longBitsToDouble(halves[at]));
            }
        }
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
