package io.tidewater.executor.vector;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects {@link WideDecimals}. */
public final class WideAppender extends Appender {
    private long @Nullable [] highs;
    private long[] lows;
    private int[] scales;
    private @Nullable Object @Nullable [] boxed;
    private long boxedBytes;

    public WideAppender(int expectedRows) {
        super(Representation.DECIMAL);
        lows = new long[expectedRows];
        scales = new int[expectedRows];
    }

    public void addDecimal(Decimal128 value) {
        addDigits(value.signedHigh(), value.signedLow(), value.scale, value.shown);
    }

    /** In two's complement. */
    void addDigits(long high, long low, int scale, int shown) {
        reserve();
        if (highs == null && high != low >> 63) {
            highs = Arrays.stream(lows).map(each -> each >> 63).toArray();
        }
        if (highs != null) {
            highs[size] = high;
        }
        lows[size] = low;
        scales[size++] = WideDecimals.scales(scale, shown);
    }

    @Override
    public void add(@Nullable Object value) {
        reserve();
        if (value == null) {
            markNull(size++);
        } else if (value instanceof BigDecimal exact
                && exact.scale() >= 0
                && exact.scale() <= Decimal128.MAX_SHOWN
                && exact.precision() <= SqlType.MAX_FIXED_DIGITS) {
            BigInteger digits = exact.unscaledValue();
            addDigits(digits.shiftRight(Long.SIZE).longValue(), digits.longValue(), exact.scale(), exact.scale());
        } else {
            if (boxed == null) {
                boxed = new Object[lows.length];
            }
            boxed[size++] = value;
            boxedBytes += Footprint.of(value);
        }
    }

    @Override
    public void add(Vector from, int row) {
        var value = new Decimal128();
        if (!from.isNull(row) && value.load(from, row)) {
            addDecimal(value);
        } else {
            add(from.get(row));
        }
    }

    private void reserve() {
        if (size == lows.length) {
            lows = Arrays.copyOf(lows, grown(size, size + 1));
            scales = Arrays.copyOf(scales, lows.length);
            highs = highs == null ? null : Arrays.copyOf(highs, lows.length);
            if (boxed != null) {
                boxed = Arrays.copyOf(boxed, lows.length);
            }
        }
    }

    @Override
    public WideDecimals vector() {
        return new WideDecimals(
                size,
                highs,
                lows,
                scales,
                boxed == null ? null : new BoxedValues(representation, size, boxed, null),
                nullsFor(size));
    }

    /** As {@link LongValues} if they fit, which may take a copy. */
    public Vector narrowest() {
        return vector().narrowed();
    }

    @Override
    public long retainedBytes() {
        return (long) WideDecimals.ROW_BYTES * lows.length + boxedBytes;
    }
}
