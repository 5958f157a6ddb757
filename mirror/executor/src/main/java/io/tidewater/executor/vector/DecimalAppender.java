package io.tidewater.executor.vector;

import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects numerics: unscaled at the greatest scale so far while all fit a long, and from then on boxed. */
public final class DecimalAppender extends Appender {
    private long[] unscaled;
    private int scale;
    private boolean hasValue;
    private byte @Nullable [] shownScales;
    private @Nullable BoxedAppender boxed;

    public DecimalAppender(int expectedRows) {
        super(Representation.DECIMAL);
        unscaled = new long[expectedRows];
    }

    /** Adds {@code digits} times ten to the power of {@code -shownScale}. */
    public void addUnscaled(long digits, int shownScale) {
        if (!tryAdd(digits, shownScale, shownScale)) {
            addBoxed(BigDecimal.valueOf(digits, shownScale));
        }
    }

    @Override
    public void add(@Nullable Object value) {
        if (boxed != null) {
            addBoxed(value);
        } else if (value == null) {
            reserve(1);
            markNull(size++);
        } else if (value instanceof BigDecimal exact && exact.precision() <= LongValues.MAX_SCALE) {
            addUnscaled(exact.scaleByPowerOfTen(exact.scale()).longValue(), exact.scale());
        } else {
            addBoxed(value);
        }
    }

    @Override
    public void add(Vector from, int row) {
        if (from.isNull(row)
                || !(from instanceof LongValues longs
                        && tryAdd(longs.values()[row], longs.scale(), longs.shownScale(row)))) {
            add(from.get(row));
        }
    }

    @Override
    public void addAll(Vector from) {
        if (boxed == null
                && shownScales == null
                && from instanceof LongValues longs
                && longs.shownScales() == null
                && (!hasValue || longs.scale() == scale)) {
            reserve(from.size);
            markNulls(from);
            System.arraycopy(longs.values(), 0, unscaled, size, from.size);
            size += from.size;
            scale = longs.scale();
            for (int row = 0; row < from.size && !hasValue; row++) {
                hasValue = !from.isNull(row);
            }
        } else {
            super.addAll(from);
        }
    }

    private boolean tryAdd(long digits, int digitsScale, int shownScale) {
        if (boxed != null || digitsScale < 0 || digitsScale > LongValues.MAX_SCALE) {
            return false;
        }
        if (!hasValue) {
            scale = digitsScale;
            hasValue = true;
        } else if (digitsScale > scale && !tryRaiseScale(digitsScale)) {
            return false;
        }
        long factor = Unscaled.powerOfTen(scale - digitsScale);
        if (!Unscaled.productFits(digits, factor)) {
            return false;
        }
        reserve(1);
        if (shownScales != null || shownScale != scale) {
            shownScales()[size] = (byte) shownScale;
        }
        unscaled[size++] = digits * factor;
        return true;
    }

    private boolean tryRaiseScale(int raised) {
        long factor = Unscaled.powerOfTen(raised - scale);
        long[] scaled = new long[unscaled.length];
        for (int row = 0; row < size; row++) {
            if (!Unscaled.productFits(unscaled[row], factor)) {
                return false;
            }
            scaled[row] = unscaled[row] * factor;
        }
        shownScales = shownScales();
        unscaled = scaled;
        scale = raised;
        return true;
    }

    private byte[] shownScales() {
        if (shownScales == null) {
            shownScales = new byte[unscaled.length];
            Arrays.fill(shownScales, 0, size, (byte) scale);
        }
        return shownScales;
    }

    private void addBoxed(@Nullable Object value) {
        if (boxed == null) {
            Vector soFar = vector();
            boxed = new BoxedAppender(representation, unscaled.length);
            boxed.addAll(soFar);
        }
        boxed.add(value);
        size++;
    }

    private void reserve(int more) {
        if (size + more > unscaled.length) {
            unscaled = Arrays.copyOf(unscaled, grown(unscaled.length, size + more));
            shownScales = shownScales == null ? null : Arrays.copyOf(shownScales, unscaled.length);
        }
    }

    @Override
    public Vector vector() {
        return boxed != null ? boxed.vector() : LongValues.decimals(size, unscaled, nullsFor(size), scale, shownScales);
    }

    @Override
    public long retainedBytes() {
        return boxed != null ? boxed.retainedBytes() : vector().retainedBytes();
    }
}
