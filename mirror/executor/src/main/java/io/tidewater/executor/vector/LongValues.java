package io.tidewater.executor.vector;

import com.google.common.math.LongMath;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BulkLoops;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A long for each row, which its {@link Representation} gives a meaning. A null row holds any long.
 *
 * <p>Numerics are all unscaled at {@link #scale}, which may differ between two vectors of one column. If they print with
 * different scales, {@link #shownScales} has each row's.
 */
public final class LongValues extends Vector {
    /** Two scales then never differ by a power of ten that is beyond a long. */
    public static final int MAX_SCALE = 18;

    private final long[] values;
    private final int scale;
    private final byte @Nullable [] shownScales;

    public LongValues(Representation representation, int size, long[] values, long @Nullable [] nulls) {
        this(representation, size, values, nulls, 0, null);
    }

    LongValues(
            Representation representation,
            int size,
            long[] values,
            long @Nullable [] nulls,
            int scale,
            byte @Nullable [] shownScales) {
        super(representation, size, nulls);
        this.values = values;
        this.scale = scale;
        this.shownScales = shownScales;
    }

    /** @param scale from 0 to {@link #MAX_SCALE} */
    public static LongValues decimals(
            int size, long[] unscaled, long @Nullable [] nulls, int scale, byte @Nullable [] shownScales) {
        return new LongValues(Representation.DECIMAL, size, unscaled, nulls, scale, shownScales);
    }

    public long[] values() {
        return values;
    }

    public double getDouble(int row) {
        return Double.longBitsToDouble(values[row]);
    }

    public boolean isTrue(int row) {
        return values[row] != 0 && !isNull(row);
    }

    public int scale() {
        return scale;
    }

    /** Null if all equal {@link #scale}. A row that shows more decimals has zeros there. */
    public byte @Nullable [] shownScales() {
        return shownScales;
    }

    public int shownScale(int row) {
        return shownScales == null ? scale : shownScales[row];
    }

    /** No less than that of any of its longs, and at most twice the greatest. It is too small only for the least long. */
    public long magnitude() {
        long bits = 0;
        for (int row = 0; row < size; row++) {
            bits |= values[row] ^ (values[row] >> (Long.SIZE - 1));
        }
        return LongMath.saturatedAdd(bits, 1);
    }

    /** A long that is ordered and equal, within this vector, as the row's value is. */
    public long rank(int row) {
        return representation == Representation.FLOAT ? ValueOrder.rank(getDouble(row)) : values[row];
    }

    /** The {@link #rank} of each row, in an array that may be longer and must not be written to. */
    public long[] ranks() {
        if (representation != Representation.FLOAT) {
            return values;
        }
        long[] bits = values;
        long[] ranks = Arena.longs(size);
        for (int row = 0, count = size; row < count; row++) {
            ranks[row] = ValueOrder.rank(Double.longBitsToDouble(bits[row]));
        }
        return ranks;
    }

    @Override
    public @Nullable Object get(int row) {
        if (isNull(row)) {
            return null;
        }
        long value = values[row];
        return switch (representation) {
            case BOOLEAN -> Boolean.valueOf(value != 0);
            case DATE -> Long.valueOf(Timestamps.ofDay(value));
            case FLOAT -> Double.valueOf(getDouble(row));
            case DECIMAL -> BigDecimal.valueOf(value, scale).setScale(shownScale(row), RoundingMode.UNNECESSARY);
            default -> Long.valueOf(value);
        };
    }

    @Override
    public LongValues repeat(int row, int times) {
        if (size == 1 && times == 1) {
            return this;
        }
        long[] repeated = Arena.longs(times);
        if (isNull(row)) {
            return new LongValues(representation, times, repeated, Bits.allSet(times));
        }
        int shown = shownScale(row);
        if (shown > scale) {
            byte[] allShown = new byte[times];
            Arrays.fill(allShown, (byte) shown);
            Arrays.fill(repeated, 0, times, values[row]);
            return decimals(times, repeated, null, scale, allShown);
        }
        Arrays.fill(
                repeated, 0, times, shown == scale ? values[row] : values[row] / Unscaled.powerOfTen(scale - shown));
        return new LongValues(representation, times, repeated, null, shown, null);
    }

    /** The first row of each stretch of equal longs. Null if it has nulls, or its first rows do not mostly repeat as the keys of children do. */
    public int @Nullable [] stretches() {
        if (size <= Long.SIZE
                || nulls != null
                || Long.bitCount(BulkLoops.best().breaks(values, 1, Long.SIZE, 0)) > Long.SIZE / 4) {
            return null;
        }
        int[] starts = Arena.atLeastInts(size);
        starts[0] = 0;
        int count = 1;
        for (int row = 1; row < size; row += Long.SIZE) {
            count = BulkLoops.best()
                    .rowsOf(
                            BulkLoops.best().breaks(values, row, Math.min(Long.SIZE, size - row), 0),
                            row,
                            starts,
                            count);
        }
        return Selections.first(starts, count);
    }

    static long[] gather(long[] values, int[] rows, int count) {
        long[] taken = Arena.longs(count);
        for (int i = 0; i < count; i++) {
            taken[i] = values[rows[i]];
        }
        return taken;
    }

    @Override
    LongValues take(int[] rows, int count, long @Nullable [] newNulls) {
        long[] taken = gather(values, rows, count);
        byte[] shown = null;
        if (shownScales != null) {
            shown = new byte[count];
            for (int i = 0; i < count; i++) {
                shown[i] = shownScales[rows[i]];
            }
        }
        return new LongValues(representation, count, taken, newNulls, scale, shown);
    }

    @Override
    public void hashInto(long[] hashes) {
        boolean decimal = representation == Representation.DECIMAL;
        for (int row = 0; row < size; row++) {
            long value = isNull(row) ? Hashes.OF_NULL : decimal ? Hashes.ofDecimal(values[row]) : rank(row);
            hashes[row] = Hashes.mix(hashes[row], value);
        }
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        return other instanceof LongValues longs && scale == longs.scale
                ? Long.compare(rank(row), longs.rank(otherRow))
                : WideDecimals.order(this, row, other, otherRow);
    }

    @Override
    public long retainedBytes() {
        return Footprint.OBJECT + (Long.BYTES + 1L) * values.length;
    }
}
