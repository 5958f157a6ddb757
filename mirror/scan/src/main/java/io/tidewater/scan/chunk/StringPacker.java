package io.tidewater.scan.chunk;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;

/** Joins vectors of strings into one that keeps little else alive, and has a dictionary if its values repeat. */
final class StringPacker {
    /** Each entry's number plus one, by open addressing. */
    private final int[] slots;

    private final int[] offsets;
    private final ByteOutput data = new ByteOutput();
    private int entries;

    private StringPacker(int rows) {
        slots = new int[4 * Integer.highestOneBit(rows)];
        offsets = new int[rows + 1];
    }

    static BytesVector join(List<ColumnVector> parts, int rows) {
        if (rows >= Chunk.SETTLED_ROWS
                && parts.size() == 1
                && parts.getFirst() instanceof BytesVector only
                && only.entryCount() <= rows
                && only.offsets()[only.entryCount()] - only.offsets()[0] >= only.data().length / 2) {
            return only;
        }
        var packer = new StringPacker(rows);
        int[] codes = new int[rows];
        long[] nulls = null;
        long valueBytes = 0;
        int at = 0;
        for (ColumnVector part : parts) {
            var strings = (BytesVector) part;
            packer.encode(strings, codes, at);
            valueBytes += strings.valueBytes(0, strings.size());
            for (int row = 0; strings.nulls() != null && row < strings.size(); row++) {
                if (strings.isNull(row)) {
                    nulls = nulls == null ? Bits.allocate(rows) : nulls;
                    Bits.set(nulls, at + row);
                }
            }
            at += strings.size();
        }
        var packed = new BytesVector(
                packer.data.toByteArray(),
                Arrays.copyOf(packer.offsets, packer.entries + 1),
                packer.entries == rows ? null : codes,
                nulls);
        return valueBytes < 2L * packer.data.size() ? packed.flatten() : packed;
    }

    private void encode(BytesVector strings, int[] codes, int at) {
        int[] known = strings.entryCount() < strings.size() ? new int[strings.entryCount()] : null;
        for (int row = 0; row < strings.size(); row++) {
            int code = known == null ? 0 : known[strings.entry(row)];
            if (code == 0) {
                code = entryOf(strings.data(), strings.start(row), strings.end(row));
                if (known != null) {
                    known[strings.entry(row)] = code;
                }
            }
            codes[at + row] = code - 1;
        }
    }

    /** Counted from one. */
    private int entryOf(byte[] bytes, int from, int to) {
        int slot = (int) (Words.hash(bytes, from, to) >>> Integer.SIZE) & (slots.length - 1);
        for (int entry; (entry = slots[slot]) != 0; slot = (slot + 1) & (slots.length - 1)) {
            if (Arrays.equals(bytes, from, to, data.array(), offsets[entry - 1], offsets[entry])) {
                return entry;
            }
        }
        data.write(bytes, from, to - from);
        offsets[++entries] = data.size();
        slots[slot] = entries;
        return entries;
    }
}
