package io.tidewater.scan.column;

import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Integers just as they were decoded, for a column that is read once, which packing it would not repay. */
record UnpackedColumn(LongVector vector) implements DecodedColumn {
    @Override
    public void retain(ValueSet values, Selection selection) {
        LongSet set = (LongSet) values;
        long[] all = vector.values();
        selection.remove(vector.nulls());
        if (set.lows.length != 1) {
            selection.retainIf(row -> set.contains(all[row]));
            return;
        }
        long low = set.lows[0];
        long width = set.highs[0] - low;
        long[] words = selection.words;
        for (int w = 0; w < words.length; w++) {
            if (words[w] != 0) {
                words[w] &= ~outside(all, w << 6, Math.min(Long.SIZE, all.length - (w << 6)), low, width);
            }
        }
    }

    /** A bit for each value that is more than {@code width} above {@code low}, unsigned: the borrow of that subtraction, with no branch. */
    private static long outside(long[] all, int from, int count, long low, long width) {
        long bits = 0;
        for (int i = 0; i < count; i++) {
            long above = all[from + i] - low;
            bits = bits >>> 1 | (((~width & above) | (~(width ^ above) & (width - above))) & Long.MIN_VALUE);
        }
        return bits >>> (Long.SIZE - count);
    }

    @Override
    public LongVector take(int[] rows) {
        return vector.take(rows);
    }

    @Override
    public @Nullable Value value(int row) {
        return vector.isNull(row) ? null : new Value.OfLong(vector.get(row));
    }

    @Override
    public int[] hashes() {
        int[] hashes = new int[size()];
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = LongSet.hash(vector.get(row));
        }
        return hashes;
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
