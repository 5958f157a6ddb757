package io.tidewater.scan.column;

import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings and their codes just as they were decoded, for a column that is read once.
 *
 * @param lastingData the entries' bytes, for vectors that may outlive it
 */
record UnpackedDictionary(BytesVector vector, Supplier<byte[]> lastingData) implements DecodedColumn {
    @Override
    public void retain(ValueSet values, Selection selection) {
        BytesSet set = (BytesSet) values;
        selection.remove(nulls());
        if (selection.count() < vector.entryCount()) {
            selection.retainIf(row -> set.contains(vector.data(), vector.start(row), vector.end(row)));
            return;
        }
        Selection accepted = Selection.all(vector.entryCount());
        set.retain(vector.data(), vector.offsets(), accepted);
        retainCodes(accepted.words, selection.words);
    }

    private void retainCodes(long[] accepted, long[] words) {
        int[] codes = codes();
        for (int w = 0; w < words.length; w++) {
            long passed = 0;
            for (long rest = words[w]; rest != 0; rest &= rest - 1) {
                int bit = Long.numberOfTrailingZeros(rest);
                int code = codes[(w << 6) + bit];
                passed |= ((accepted[code >>> 6] >>> code) & 1) << bit;
            }
            words[w] = passed;
        }
    }

    private int[] codes() {
        return Objects.requireNonNull(vector.codes());
    }

    @Override
    public BytesVector take(int[] rows) {
        return take(rows, rows.length, new int[rows.length], lastingData.get());
    }

    @Override
    public BytesVector take(int[] rows, int count, VectorBuffer buffer) {
        return take(rows, count, buffer.codes(count), vector.data());
    }

    private BytesVector take(int[] rows, int count, int[] taken, byte[] data) {
        int[] codes = codes();
        for (int i = 0; i < count; i++) {
            taken[i] = codes[rows[i]];
        }
        return new BytesVector(data, vector.offsets(), taken, Bits.take(nulls(), rows, count));
    }

    @Override
    public @Nullable Value value(int row) {
        return vector.value(row);
    }

    @Override
    public int[] hashes() {
        int[] offsets = vector.offsets();
        int[] byEntry = new int[vector.entryCount()];
        Arrays.setAll(byEntry, entry -> BytesSet.hash(vector.data(), offsets[entry], offsets[entry + 1]));
        return Arrays.stream(codes()).map(code -> byEntry[code]).toArray();
    }

    @Override
    public int size() {
        return vector.size();
    }

    @Override
    public long @Nullable [] nulls() {
        return vector.nulls();
    }

    @Override
    public boolean isSorted() {
        return false;
    }

    @Override
    public long retainedBytes() {
        return vector.retainedBytes();
    }
}
