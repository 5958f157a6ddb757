package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;

/** Builds the dictionary as strings arrive, so a repeated one is never copied. Once nearly all differ it only appends them. */
final class BytesChunkBuffer extends ChunkBuffer {
    private static final int MOST_ENTRIES = ParquetWriter.ROW_GROUP_ROWS / 2;
    /** A slot holds its entry's number plus one in these bits, and the top of the entry's hash in the others. */
    private static final int ENTRY_BITS = 0xFFFF;

    private static final int KEPT_BYTES = 1 << 20;
    private static final int ENTRIES_PER_LOOKUP = 16;

    private ByteOutput data = new ByteOutput();
    private int[] offsets = new int[16];
    private int[] codes = {};
    private int entries;
    /** Open-addressed, and at most half full. */
    private int[] slots = new int[16];

    private boolean distinct = true;
    /** Values that come with a dictionary are looked up once an entry. By block and entry, the code plus one, or 0. */
    private int[][] codeOfEntry = {};

    /** A dictionary with more entries would cost more to set that up for than it saves. */
    private int mostRemembered;

    void add(byte[] source, int start, int length) {
        reserveCodes(1);
        codes[count] = entryFor(source, start, length);
        count++;
    }

    @Override
    void expect(int blocks, int more) {
        codeOfEntry = new int[blocks][];
        mostRemembered = ENTRIES_PER_LOOKUP * more / blocks;
        reserveCodes(more);
    }

    @Override
    void addValues(int block, ColumnVector column, int from, int to) {
        BytesVector vector = (BytesVector) column;
        int[] given = vector.codes();
        if (given == null || vector.entryCount() > mostRemembered) {
            for (int row = from; row < to; row++) {
                add(vector.data(), vector.start(row), vector.length(row));
            }
            return;
        }
        if (codeOfEntry[block] == null) {
            codeOfEntry[block] = new int[vector.entryCount()];
        }
        int[] known = codeOfEntry[block];
        for (int row = from; row < to; row++) {
            if (known[given[row]] == 0) {
                known[given[row]] = entryFor(vector.data(), vector.start(row), vector.length(row)) + 1;
            }
            codes[count++] = known[given[row]] - 1;
        }
    }

    @Override
    BytesVector values() {
        // Entries are numbered as they first appear, so with one for each value they are the values.
        int[] exact = entries == count ? null : Arrays.copyOf(codes, count);
        return new BytesVector(data.array(), Arrays.copyOf(offsets, entries + 1), exact, null);
    }

    @Override
    EncodedValues encode(Column column) {
        return EncodedValues.ofBytes(column, values(), distinct, nullCount());
    }

    @Override
    void clear() {
        super.clear();
        data = data.size() > KEPT_BYTES ? new ByteOutput() : data;
        data.resize(0);
        entries = 0;
        distinct = true;
        Arrays.fill(slots, 0);
    }

    private void reserveCodes(int more) {
        if (count + more > codes.length) {
            codes = Arrays.copyOf(codes, grown(count + more - 1));
        }
    }

    private int entryFor(byte[] source, int start, int length) {
        if (!distinct) {
            return append(source, start, length);
        }
        int tag = (int) (Words.quickHash(source, start, length) >>> Integer.SIZE) & ~ENTRY_BITS;
        int slot = firstSlot(tag);
        for (int held; (held = slots[slot]) != 0; slot = nextSlot(slot)) {
            int entry = (held & ENTRY_BITS) - 1;
            if ((held & ~ENTRY_BITS) == tag
                    && offsets[entry + 1] - offsets[entry] == length
                    && Words.equal(source, start, data.array(), offsets[entry], length)) {
                return entry;
            }
        }
        distinct = entries < MOST_ENTRIES && !Dictionary.isHopeless(entries, count);
        slots[slot] = tag | (entries + 1);
        if (distinct && 2 * (entries + 1) > slots.length) {
            growSlots();
        }
        return append(source, start, length);
    }

    private int append(byte[] source, int start, int length) {
        if (entries + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        data.write(source, start, length);
        offsets[entries + 1] = data.size();
        return entries++;
    }

    private void growSlots() {
        int[] old = slots;
        slots = new int[4 * old.length];
        for (int held : old) {
            if (held != 0) {
                int slot = firstSlot(held);
                while (slots[slot] != 0) {
                    slot = nextSlot(slot);
                }
                slots[slot] = held;
            }
        }
    }

    private int firstSlot(int tag) {
        return (tag >>> Short.SIZE) & (slots.length - 1);
    }

    private int nextSlot(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
