package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.Scratch;
import java.util.Arrays;

/** Parquet's {@code PLAIN} for every type, and {@code DELTA_LENGTH_BYTE_ARRAY}, which keeps strings end to end. */
final class PlainCodec {
    private PlainCodec() {}

    static void encode(long[] values, PhysicalType type, ByteOutput out) {
        if (type == PhysicalType.BOOLEAN) {
            BitPacking.pack(values, 0, values.length, 1, out);
            return;
        }
        for (long value : values) {
            switch (type) {
                case INT32 -> out.writeInt((int) value);
                case FLOAT -> out.writeInt(Float.floatToRawIntBits((float) Double.longBitsToDouble(value)));
                default -> out.writeLong(value);
            }
        }
    }

    /** Fills the start of {@code values}, and returns it. */
    static long[] decodeLongs(ByteInput in, int count, PhysicalType type, long[] values) {
        byte[] bytes = in.array();
        int start = in.position();
        switch (type) {
            case BOOLEAN -> {
                for (int i = 0; i < count; i++) {
                    values[i] = (bytes[start + (i >>> 3)] >> (i & 7)) & 1;
                }
            }
            case INT32 -> {
                for (int i = 0; i < count; i++) {
                    values[i] = Words.littleInt(bytes, start + i * Integer.BYTES);
                }
            }
            case FLOAT -> {
                for (int i = 0; i < count; i++) {
                    values[i] = Double.doubleToRawLongBits(
                            Float.intBitsToFloat(Words.littleInt(bytes, start + i * Float.BYTES)));
                }
            }
            default -> {
                for (int i = 0; i < count; i++) {
                    values[i] = Words.littleLong(bytes, start + i * Long.BYTES);
                }
            }
        }
        return values;
    }

    static void encode(BytesVector values, PhysicalType type, ByteOutput out) {
        for (int row = 0; row < values.size(); row++) {
            int length = values.length(row);
            if (type == PhysicalType.BYTE_ARRAY) {
                out.writeInt(length);
                out.write(values.data(), values.start(row), length);
            } else {
                encodeFixed(values.data(), values.start(row), length, type.width, out);
            }
        }
    }

    /** In memory every such value has 16 bytes. Those that a narrower type leaves out only repeat the sign. */
    private static void encodeFixed(byte[] data, int start, int length, int width, ByteOutput out) {
        if (length != Values.WIDE_BYTES) {
            throw new IllegalArgumentException("A UUID or wide numeric has %d bytes".formatted(length));
        }
        int first = start + length - width;
        for (int at = start; at < first; at++) {
            if (data[at] != signOf(data[first])) {
                throw new IllegalArgumentException("A wide numeric is too large for its type");
            }
        }
        out.write(data, first, width);
    }

    private static byte signOf(byte first) {
        return (byte) (first >> 7);
    }

    /** Whether {@link #decodeBytes} returns the page's own array. */
    static boolean leavesInPage(PhysicalType type) {
        return type.width == Values.WIDE_BYTES;
    }

    private static BytesVector decodeFixed(ByteInput in, int count, PhysicalType type, int[] offsets, Scratch scratch) {
        int width = type.width;
        byte[] stored = in.array();
        int start = in.skip(count * width);
        if (leavesInPage(type)) {
            Arrays.setAll(offsets, i -> start + i * width);
            return new BytesVector(stored, offsets, null, null);
        }
        byte[] data = scratch.atLeastBytes(count * Values.WIDE_BYTES);
        Arrays.setAll(offsets, i -> i * Values.WIDE_BYTES);
        for (int i = 0; i < count; i++) {
            Arrays.fill(data, offsets[i], offsets[i + 1] - width, signOf(stored[start + i * width]));
            System.arraycopy(stored, start + i * width, data, offsets[i + 1] - width, width);
        }
        return new BytesVector(data, offsets, null, null);
    }

    /** Only the first {@code count} rows of the result mean anything. */
    static BytesVector decodeBytes(ByteInput in, int count, PhysicalType type, int[] offsets, Scratch scratch) {
        if (type != PhysicalType.BYTE_ARRAY) {
            return decodeFixed(in, count, type, offsets, scratch);
        }
        offsets[0] = 0;
        byte[] data = scratch.atLeastBytes(in.remaining() - count * Integer.BYTES);
        for (int i = 0; i < count; i++) {
            int length = in.readInt();
            System.arraycopy(in.array(), in.skip(length), data, offsets[i], length);
            offsets[i + 1] = offsets[i] + length;
        }
        return new BytesVector(data, offsets, null, null);
    }

    static void encodeDeltaLength(BytesVector values, ByteOutput out) {
        BytesVector flat = values.flatten();
        int[] offsets = flat.offsets();
        long[] lengths = new long[flat.size()];
        for (int i = 0; i < lengths.length; i++) {
            lengths[i] = (long) offsets[i + 1] - offsets[i];
        }
        DeltaCodec.encode(lengths, true, out);
        out.write(flat.data(), offsets[0], offsets[lengths.length] - offsets[0]);
    }

    /** @param room for the lengths, while it works */
    static BytesVector decodeDeltaLength(ByteInput in, int count, long[] room, int[] offsets) {
        long[] lengths = DeltaCodec.decode(in, count, true, room);
        offsets[0] = in.position();
        for (int i = 0; i < count; i++) {
            offsets[i + 1] = offsets[i] + (int) lengths[i];
        }
        in.check(offsets[count] - offsets[0] == in.remaining(), "its strings do not fill their page");
        return new BytesVector(in.array(), offsets, null, null);
    }
}
