package io.tidewater.executor.vector;

import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects numerics: unscaled at the greatest scale so far while all fit a long, and from then on as {@link WideDecimals}. */
public final class DecimalAppender extends Appender {
    private long[] unscaled;
    private int scale;
    private boolean hasValue;
    private byte @Nullable [] shownScales;
    private @Nullable WideAppender wide;

    public DecimalAppender(int expectedRows) {
        super(Representation.DECIMAL);
        unscaled = Loans.longs(expectedRows);
    }

    /** Adds {@code digits} times ten to the power of {@code -shownScale}. */
    public void addUnscaled(long digits, int shownScale) {
        if (!tryAdd(digits, shownScale, shownScale)) {
            addWide(BigDecimal.valueOf(digits, shownScale));
        }
    }

    @Override
    public void add(@Nullable Object value) {
        if (wide != null) {
            addWide(value);
        } else if (value == null) {
            reserve(1);
            unscaled[size] = 0;
            markNull(size++);
        } else if (value instanceof BigDecimal exact && exact.precision() <= LongValues.MAX_SCALE) {
            addUnscaled(exact.scaleByPowerOfTen(exact.scale()).longValue(), exact.scale());
        } else {
            addWide(value);
        }
    }

    @Override
    public void add(Vector from, int row) {
        if (from.isNull(row)) {
            add(null);
        } else if (!(from instanceof LongValues longs
                ? tryAdd(longs.values()[row], longs.scale(), longs.shownScale(row))
                : tryNarrow(from, row))) {
            widened().add(from, row);
            size++;
        }
    }

    private boolean tryNarrow(Vector from, int row) {
        var value = new Decimal128();
        return value.load(from, row)
                && value.fitsLong()
                && value.shown <= Byte.MAX_VALUE
                && tryAdd(value.signedLow(), value.scale, value.shown);
    }

    @Override
    public void addAll(Vector from) {
        if (wide == null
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
        if (wide != null || digitsScale < 0 || digitsScale > LongValues.MAX_SCALE) {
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

    private void addWide(@Nullable Object value) {
        widened().add(value);
        size++;
    }

    private WideAppender widened() {
        if (wide == null) {
            Vector soFar = vector();
            wide = new WideAppender(unscaled.length);
            wide.addAll(soFar);
        }
        return wide;
    }

    private void reserve(int more) {
        if (size + more > unscaled.length) {
            unscaled = Loans.grown(unscaled, grown(unscaled.length, size + more));
            shownScales = shownScales == null ? null : Arrays.copyOf(shownScales, unscaled.length);
        }
    }

    @Override
    public Vector vector() {
        return wide != null ? wide.vector() : LongValues.decimals(size, unscaled, nullsFor(size), scale, shownScales);
    }

    @Override
    public long retainedBytes() {
        return wide != null ? wide.retainedBytes() : vector().retainedBytes();
    }
}
