package io.tidewater.table.schema;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Ordering, widening and storing single values. */
public final class Values {
    /** The size of a UUID, and of a numeric too wide for a long. */
    public static final int WIDE_BYTES = 16;

    private static final int NULL = 0;
    private static final int LONG = 1;
    private static final int BYTES = 2;

    private Values() {}

    public static boolean isFloating(ColumnType type) {
        return type.kind() == ColumnType.Kind.REAL || type.kind() == ColumnType.Kind.DOUBLE;
    }

    /** No value of the type sorts before it. */
    public static Value least(ColumnType type) {
        if (type.isLong()) {
            return new Value.OfLong(
                    isFloating(type) ? Double.doubleToLongBits(Double.NEGATIVE_INFINITY) : Long.MIN_VALUE);
        }
        if (type.kind() != ColumnType.Kind.NUMERIC) {
            return new Value.OfBytes(new byte[0]);
        }
        byte[] wide = new byte[WIDE_BYTES];
        wide[0] = Byte.MIN_VALUE;
        return new Value.OfBytes(wide);
    }

    /** A value that was stored under an earlier, narrower type, in the form that it has under this one. */
    public static Value widen(Value value, ColumnType type) {
        if (!type.isLong() && value instanceof Value.OfLong(long unscaled)) {
            byte[] wide = new byte[WIDE_BYTES];
            putWide(wide, 0, unscaled);
            return new Value.OfBytes(wide);
        }
        return value;
    }

    /** An unscaled numeric in its 16-byte form. */
    public static Value wide(BigInteger unscaled) {
        byte[] least = unscaled.toByteArray();
        byte[] wide = new byte[WIDE_BYTES];
        Arrays.fill(wide, (byte) (unscaled.signum() < 0 ? -1 : 0));
        System.arraycopy(least, 0, wide, wide.length - least.length, least.length);
        return new Value.OfBytes(wide);
    }

    /** Writes an unscaled numeric in its 16-byte form. */
    public static void putWide(byte[] target, int at, long unscaled) {
        Words.putBigLong(target, at, unscaled >> 63);
        Words.putBigLong(target, at + Long.BYTES, unscaled);
    }

    public static void write(ByteOutput out, @Nullable Value value) {
        switch (value) {
            case null -> out.write(NULL);
            case Value.OfLong(long number) -> {
                out.write(LONG);
                out.writeZigZag(number);
            }
            case Value.OfBytes(byte[] bytes) -> {
                out.write(BYTES);
                out.writeSized(bytes);
            }
        }
    }

    public static @Nullable Value read(ByteInput in) {
        int tag = in.readByte();
        in.check(tag <= BYTES, "a value has an unknown tag");
        return switch (tag) {
            case LONG -> new Value.OfLong(in.readZigZag());
            case BYTES -> new Value.OfBytes(in.readSized());
            default -> null;
        };
    }
}
