package io.tidewater.executor.aggregate;

import com.google.common.math.LongMath;
import io.tidewater.base.Work;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Decimal128;
import io.tidewater.executor.vector.DecimalAppender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Unscaled;
import io.tidewater.executor.vector.Vector;
import io.tidewater.executor.vector.WideDecimals;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sums integers and numerics. Each group has a long, and a big number for what overflows that or never fitted one. A sum shows
 * the greatest scale of its terms, so the terms of each scale are counted.
 */
final class NumberSums extends Totals {
    private static final int PIECES = 4;
    private static final int ROWS_PER_WIDE_SUM = 16;

    private final long[] unscaled = longForEachGroup();
    private final Tallies scales = new Tallies(this);

    /** Of {@link #unscaled}. */
    private int scale;

    /** No less than the magnitude of any of them. */
    private long bound;

    private @Nullable BigDecimal @Nullable [] overflows;

    NumberSums(SqlType type, int groups) {
        super(type, groups);
    }

    @Override
    void add(List<Vector> arguments, BatchGroups batch) {
        int[] groupOfRow = batch.ofRows;
        if (arguments.getFirst() instanceof WideDecimals wide && batch.count <= batch.size / ROWS_PER_WIDE_SUM) {
            addWide(wide, batch.exactly(), batch.count);
            return;
        }
        if (!(arguments.getFirst() instanceof LongValues terms) || terms.shownScales() != null) {
            super.add(arguments, batch);
            return;
        }
        useScale(terms.scale());
        long[] values = terms.values();
        long[] counts = scales.of(scale);
        long[] nulls = terms.nulls();
        if (nulls == null && makeRoomFor(terms)) {
            batch.sumInto(unscaled, values);
            batch.countInto(counts);
            return;
        }
        for (int row = 0; row < batch.size; row++) {
            long present = nulls == null ? 1 : (~nulls[row / Long.SIZE] >>> row) & 1;
            counts[groupOfRow[row]] += present;
            addUnscaled(groupOfRow[row], values[row] & -present);
        }
    }

    /**
     * Adds plain terms without counting them, if they are such. Before anything else is done, {@link #countOnce} must make up for that.
     *
     * @param isFirst whether it has had no terms, whose scale these would have to share
     */
    boolean addUncounted(Vector values, BatchGroups batch, boolean isFirst) {
        if (!(values instanceof LongValues terms)
                || terms.shownScales() != null
                || terms.nulls() != null
                || (!isFirst && terms.scale() != scale)
                || !makeRoomFor(terms)) {
            return false;
        }
        scale = terms.scale();
        batch.sumInto(unscaled, terms.values());
        return true;
    }

    /** Whether its sums can take the other's and still be plain longs. */
    boolean canTakeUncounted(NumberSums other) {
        return scale == other.scale && LongMath.saturatedAdd(bound, other.bound) < Long.MAX_VALUE;
    }

    /** Says that the first so many groups have had terms that were not counted. None of those can then be subtracted. */
    void countOnce(int count) {
        long[] counts = scales.of(scale);
        for (int group = 0; group < count; group++) {
            counts[group]++;
        }
    }

    /** Of the first so many groups, all of which have had terms, and only such as were not counted. */
    Vector uncountedResults(int count) {
        return Representation.of(type) == Representation.DECIMAL
                ? LongValues.decimals(count, unscaled, null, scale, null)
                : new LongValues(Representation.INTEGER, count, unscaled, null);
    }

    /** Whether no sum can overflow, whichever groups these terms go to. */
    private boolean makeRoomFor(LongValues terms) {
        long more = LongMath.saturatedMultiply(terms.magnitude(), terms.size());
        if (LongMath.saturatedAdd(bound, more) == Long.MAX_VALUE && groups <= terms.size()) {
            bound = new LongValues(Representation.INTEGER, groups, unscaled, null).magnitude();
        }
        bound = LongMath.saturatedAdd(bound, more);
        return bound < Long.MAX_VALUE;
    }

    /** Adds up the terms of each scale in four pieces of 32 bits, which no number of rows in one array can overflow. */
    private void addWide(WideDecimals terms, int[] groupOfRow, int count) {
        List<Vector> arguments = List.of(terms);
        long[][] piecesByScale = new long[SqlType.MAX_FIXED_DIGITS + 1][];
        var term = new Decimal128();
        for (int row = 0; row < groupOfRow.length; row++) {
            if (terms.isNull(row) || !term.load(terms, row) || term.scale() >= piecesByScale.length) {
                change(groupOfRow[row], arguments, row, 1);
                continue;
            }
            scales.of(term.shownScale())[groupOfRow[row]]++;
            if (piecesByScale[term.scale()] == null) {
                piecesByScale[term.scale()] = new long[PIECES * count];
            }
            long[] pieces = piecesByScale[term.scale()];
            int at = PIECES * groupOfRow[row];
            long high = term.signedHigh();
            long low = term.signedLow();
            pieces[at] += high >> Integer.SIZE;
            pieces[at + 1] += Integer.toUnsignedLong((int) high);
            pieces[at + 2] += low >>> Integer.SIZE;
            pieces[at + 3] += Integer.toUnsignedLong((int) low);
        }
        for (int ofPieces = 0; ofPieces < piecesByScale.length; ofPieces++) {
            for (int group = 0; piecesByScale[ofPieces] != null && group < count; group++) {
                BigInteger digits = BigInteger.ZERO;
                for (int at = PIECES * group; at < PIECES * (group + 1); at++) {
                    digits = digits.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(piecesByScale[ofPieces][at]));
                }
                if (digits.signum() != 0) {
                    addBig(group, new BigDecimal(digits, ofPieces));
                }
            }
        }
    }

    @Override
    public void change(int group, List<Vector> arguments, int row, int sign) {
        Vector terms = arguments.getFirst();
        if (terms.isNull(row)) {
            return;
        }
        if (terms instanceof LongValues longs && longs.values()[row] != Long.MIN_VALUE) {
            useScale(longs.scale());
            scales.of(longs.shownScale(row))[group] += sign;
            addUnscaled(group, sign * longs.values()[row]);
            return;
        }
        Object term = Objects.requireNonNull(terms.get(row));
        if (term instanceof Double nonFinite) {
            scales.of(Tallies.kindOf(nonFinite))[group] += sign;
        } else {
            BigDecimal exact = term instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) term;
            scales.of(Math.max(exact.scale(), 0))[group] += sign;
            addBig(group, sign > 0 ? exact : exact.negate());
        }
    }

    @Override
    public void merge(Totals totals, int[] groupOf) {
        var other = (NumberSums) totals;
        useScale(other.scale);
        scales.merge(other.scales, groupOf);
        for (int group = 0; group < Math.min(other.groups, groupOf.length); group++) {
            addUnscaled(groupOf[group], other.unscaled[group]);
            BigDecimal overflow = other.overflow(group);
            if (overflow != null) {
                addBig(groupOf[group], overflow);
            }
        }
    }

    private void useScale(int wanted) {
        if (wanted != scale) {
            for (int group = 0; group < groups; group++) {
                if (unscaled[group] != 0) {
                    restart(group, 0);
                }
            }
            scale = wanted;
        }
    }

    private void addUnscaled(int group, long term) {
        long before = unscaled[group];
        long sum = before + term;
        if (((before ^ sum) & (term ^ sum)) < 0 || sum == Long.MIN_VALUE) {
            restart(group, term);
            bound = Long.MAX_VALUE;
        } else {
            unscaled[group] = sum;
            bound = Math.max(bound, Math.abs(sum));
        }
    }

    private void restart(int group, long term) {
        addBig(group, BigDecimal.valueOf(unscaled[group], scale));
        unscaled[group] = term;
    }

    private void addBig(int group, BigDecimal term) {
        if (overflows == null) {
            Work.charge((long) Long.BYTES * groups);
            overflows = new BigDecimal[groups];
        }
        BigDecimal before = overflows[group];
        if (before == null) {
            Work.charge(Footprint.of(term));
        }
        overflows[group] = before == null ? term : before.add(term);
    }

    private @Nullable BigDecimal overflow(int group) {
        return overflows == null ? null : overflows[group];
    }

    @Override
    public void writeTo(ByteOutput out, int count) {
        out.writeZigZag(scale);
        out.writeVarLong(bound);
        StateCodec.writeLongs(out, unscaled, count);
        scales.writeTo(out, count);
        out.writeVarLong(overflows == null ? 0 : count);
        for (int group = 0; overflows != null && group < count; group++) {
            StateCodec.writeValue(out, overflow(group));
        }
    }

    @Override
    public void readFrom(ByteInput in) {
        scale = (int) in.readZigZag();
        bound = in.readVarLong();
        StateCodec.readLongs(in, unscaled);
        scales.readFrom(in);
        for (int group = 0, count = in.readVarInt(); group < count; group++) {
            if (StateCodec.readValue(in) instanceof BigDecimal overflow) {
                addBig(group, overflow);
            }
        }
    }

    @Override
    public void appendResult(int group, Appender results) {
        double nonFinite = scales.nonFiniteSum(group);
        int shown = scales.greatestKind(group);
        BigDecimal overflow = overflow(group);
        if (nonFinite != 0) {
            results.add(nonFinite);
        } else if (shown < 0) {
            results.add(null);
        } else if (overflow != null || shown > scale) {
            BigDecimal sum = Objects.requireNonNullElse(overflow, BigDecimal.ZERO)
                    .add(BigDecimal.valueOf(unscaled[group], scale));
            Work.charge(Footprint.of(sum));
            results.add(ValueRange.fit(sum.setScale(shown, RoundingMode.UNNECESSARY), type));
        } else if (results instanceof DecimalAppender decimals) {
            decimals.addUnscaled(
                    shown == scale ? unscaled[group] : unscaled[group] / Unscaled.powerOfTen(scale - shown), shown);
        } else {
            results.add(unscaled[group]);
        }
    }
}
