package io.tidewater.executor.vector;

import io.tidewater.dialect.value.Intervals;
import io.tidewater.pgsql.codec.Interval;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps of {@link Vector#hashInto}. All bits of a hash are usable. */
public final class Hashes {
    static final long OF_NULL = 0x5bd1e9955bd1e995L;

    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Hashes() {}

    public static long mix(long hash, long value) {
        long mixed = (hash + value) * MULTIPLIER;
        mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
        return mixed ^ (mixed >>> 29);
    }

    public static long ofBytes(byte[] data, int from, int to) {
        long hash = (long) to - from;
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            hash = mix(hash, (long) WORDS.get(data, at));
        }
        long tail = 0;
        if (at + Long.BYTES <= data.length) {
            tail = (long) WORDS.get(data, at) & ((1L << (Byte.SIZE * (to - at))) - 1);
        } else {
            for (int i = to - 1; i >= at; i--) {
                tail = tail << Byte.SIZE | (data[i] & 0xff);
            }
        }
        return hash * MULTIPLIER + tail;
    }

    /** The digits without their trailing zeros, which no scale changes. */
    static long ofDecimal(long unscaled) {
        long digits = unscaled;
        while (digits != 0 && digits % 10 == 0) {
            digits /= 10;
        }
        return digits;
    }

    static long ofBoxed(@Nullable Object value) {
        return switch (value) {
            case null -> OF_NULL;
            case BigDecimal exact -> exact.stripTrailingZeros().unscaledValue().longValue();
            case Double number -> Double.doubleToLongBits(number + 0.0);
            case Interval interval -> Intervals.span(interval);
            case List<?> values -> {
                long hash = values.size();
                for (Object each : values) {
                    hash = mix(hash, ofBoxed(each));
                }
                yield hash;
            }
            default -> value.hashCode();
        };
    }
}
