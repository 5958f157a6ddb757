package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;

/** Parquet's mix of run-length encoding and bit packing, which holds dictionary codes and definition levels. */
final class RunLengthCodec {
    /** Values are packed eight at a time. */
    private static final int GROUP = 8;
    /** Some readers keep a packed run's header in one byte. */
    private static final int MAX_GROUPS = 63;

    private RunLengthCodec() {}

    static void encode(int[] values, int width, ByteOutput out) {
        int shortestRun = width > 2 ? GROUP : 3 * GROUP;
        long[] literals = new long[Math.min(MAX_GROUPS * GROUP, values.length + GROUP)];
        int pending = 0;
        for (int at = 0; at < values.length; ) {
            int runEnd = at + 1;
            if (mayStartRun(values, at, shortestRun)) {
                while (runEnd < values.length && values[runEnd] == values[at]) {
                    runEnd++;
                }
            }
            if (runEnd - at >= shortestRun) {
                writeLiterals(literals, pending, width, out);
                pending = 0;
                writeRun(values[at], runEnd - at, width, out);
                at = runEnd;
                continue;
            }
            for (int i = 0; i < GROUP; i++, at++) {
                literals[pending++] = at < values.length ? values[at] : 0;
            }
            if (pending == MAX_GROUPS * GROUP) {
                writeLiterals(literals, pending, width, out);
                pending = 0;
            }
        }
        writeLiterals(literals, pending, width, out);
    }

    /** One test that scattered codes nearly always fail, where looking for the run's end would often be mispredicted. */
    private static boolean mayStartRun(int[] values, int at, int length) {
        if (at + length > values.length) {
            return false;
        }
        int first = values[at];
        return ((values[at + 1] ^ first) | (values[at + length / 2] ^ first) | (values[at + length - 1] ^ first)) == 0;
    }

    static void writeRun(int value, int length, int width, ByteOutput out) {
        out.writeVarLong((long) length << 1);
        for (int shift = 0; shift < width; shift += Byte.SIZE) {
            out.write(value >>> shift);
        }
    }

    private static void writeLiterals(long[] literals, int count, int width, ByteOutput out) {
        if (count > 0) {
            out.writeVarLong((long) (count / GROUP) << 1 | 1);
            BitPacking.pack(literals, 0, count, width, out);
        }
    }

    static void decode(ByteInput in, int count, int width, int[] values) {
        for (int at = 0; at < count; ) {
            int header = in.readVarInt();
            int length = header >>> 1;
            if ((header & 1) == 0) {
                int value = (int) BitPacking.get(in.array(), in.skip(BitPacking.packedBytes(1, width)), 0, width);
                Arrays.fill(values, at, at + length, value);
                at += length;
            } else {
                byte[] packed = in.array();
                int start = in.skip(length * width);
                int literals = Math.min(length * GROUP, count - at);
                BitPacking.unpack(packed, start, width, values, at, literals);
                at += literals;
            }
        }
    }

    /** Decodes values of one bit, and returns as {@link Bits} which of them are 0. */
    static long[] decodeZeros(ByteInput in, int count) {
        long[] zeros = Bits.allocate(count);
        byte[] packed = in.array();
        for (int at = 0; at < count; ) {
            int header = in.readVarInt();
            int length = header >>> 1;
            boolean repeats = (header & 1) == 0;
            int start = in.skip(repeats ? 1 : length);
            int end = at + Math.min(repeats ? length : length * GROUP, count - at);
            for (int first = at; at < end; ) {
                int taken = Math.min(Math.min(end - at, BitPacking.ONE_WORD_WIDTH), Long.SIZE - (at & 63));
                long ones = repeats ? -(packed[start] & 1) : BitPacking.wordAt(packed, start, at - first);
                zeros[at >>> 6] |= (~ones & ((1L << taken) - 1)) << at;
                at += taken;
            }
        }
        return zeros;
    }
}
