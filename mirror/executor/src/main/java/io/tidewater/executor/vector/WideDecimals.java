package io.tidewater.executor.vector;

import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numerics that do not all fit a long at one scale. Each has 128 bits and scales of its own, or is boxed if even that will not do. */
public final class WideDecimals extends Vector {
    static final int ROW_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** Null if each would only repeat the sign of its low word. */
    private final long @Nullable [] highs;

    private final long[] lows;

    /** See {@link #scales(int, int)}. */
    private final int[] scales;

    /** Null in all rows but those that are boxed. */
    private final @Nullable BoxedValues boxed;

    WideDecimals(
            int size,
            long @Nullable [] highs,
            long[] lows,
            int[] scales,
            @Nullable BoxedValues boxed,
            long @Nullable [] nulls) {
        super(Representation.DECIMAL, size, nulls);
        this.highs = highs;
        this.lows = lows;
        this.scales = scales;
        this.boxed = boxed;
    }

    static int scales(int ofDigits, int shown) {
        return ofDigits << Short.SIZE | shown;
    }

    private int scale(int row) {
        return scales[row] >>> Short.SIZE;
    }

    private int shown(int row) {
        return (short) scales[row];
    }

    private long high(int row) {
        return highs == null ? lows[row] >> 63 : highs[row];
    }

    private @Nullable Object boxed(int row) {
        return boxed == null ? null : boxed.get(row);
    }

    private boolean fitsLong(int row) {
        return high(row) == lows[row] >> 63 && boxed(row) == null;
    }

    boolean copyTo(Decimal128 register, int row) {
        register.set(high(row), lows[row], scale(row), shown(row));
        return boxed(row) == null;
    }

    /** The same values as {@link LongValues}, if they fit. */
    Vector narrowed() {
        if (highs != null || boxed != null) {
            return this;
        }
        // A null row has zeros.
        int greatest = 0;
        for (int row = 0; row < size; row++) {
            greatest = Math.max(greatest, scales[row]);
        }
        int scale = greatest >>> Short.SIZE;
        int alike = 0;
        while (alike < size && (scales[alike] == scales(scale, scale) || isNull(alike))) {
            alike++;
        }
        if (scale > LongValues.MAX_SCALE) {
            return this;
        } else if (alike == size) {
            return LongValues.decimals(size, lows, nulls, scale, null);
        }
        long[] unscaled = new long[size];
        byte[] shown = new byte[size];
        for (int row = 0; row < size; row++) {
            long factor = Unscaled.powerOfTen(scale - scale(row));
            if (!Unscaled.productFits(lows[row], factor) || shown(row) > Byte.MAX_VALUE) {
                return this;
            }
            unscaled[row] = lows[row] * factor;
            shown[row] = (byte) shown(row);
        }
        return LongValues.decimals(size, unscaled, nulls, scale, shown);
    }

    @Override
    public @Nullable Object get(int row) {
        if (isNull(row)) {
            return null;
        } else if (boxed(row) != null) {
            return boxed(row);
        }
        BigDecimal value = fitsLong(row)
                ? BigDecimal.valueOf(lows[row], scale(row))
                : new BigDecimal(
                        new BigInteger(ByteBuffer.allocate(2 * Long.BYTES)
                                .putLong(high(row))
                                .putLong(lows[row])
                                .array()),
                        scale(row));
        return value.setScale(shown(row), RoundingMode.UNNECESSARY);
    }

    @Override
    public Vector repeat(int row, int times) {
        int[] rows = Arena.ints(times);
        Arrays.fill(rows, row);
        return take(rows);
    }

    @Override
    WideDecimals take(int[] rows, int count, long @Nullable [] newNulls) {
        return new WideDecimals(
                count,
                highs == null ? null : LongValues.gather(highs, rows, count),
                LongValues.gather(lows, rows, count),
                Selections.compose(scales, rows, count),
                boxed == null ? null : boxed.take(rows, count, null),
                newNulls);
    }

    @Override
    public void hashInto(long[] hashes) {
        for (int row = 0; row < size; row++) {
            hashes[row] = Hashes.mix(
                    hashes[row],
                    !isNull(row) && fitsLong(row) ? Hashes.ofDecimal(lows[row]) : Hashes.ofBoxed(get(row)));
        }
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        return order(this, row, other, otherRow);
    }

    /** Of two numerics in vectors of either class. */
    static int order(Vector first, int row, Vector second, int otherRow) {
        var left = new Decimal128();
        var right = new Decimal128();
        return left.load(first, row) && right.load(second, otherRow)
                ? left.order(right)
                : ValueOrder.compare(first.get(row), second.get(otherRow));
    }

    @Override
    public long retainedBytes() {
        return Footprint.OBJECT + (long) ROW_BYTES * lows.length + (boxed == null ? 0 : boxed.retainedBytes());
    }
}
