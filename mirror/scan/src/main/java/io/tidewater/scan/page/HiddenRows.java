package io.tidewater.scan.page;

import io.tidewater.table.page.Blocks;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BulkLoops;
import java.util.Arrays;

/** The rows of one block that have been ruled out. */
final class HiddenRows {
    static final int BYTES = Blocks.ROWS / Byte.SIZE;

    private final long[] words = Bits.allocate(Blocks.ROWS);

    void setAll(boolean areHidden) {
        Arrays.fill(words, areHidden ? -1 : 0);
    }

    void hide(int row) {
        Bits.set(words, row);
    }

    void show(int row) {
        words[row >>> 6] &= ~(1L << row);
    }

    int count() {
        return Bits.count(words);
    }

    /** Moves the others of the first so many rows, which ascend, to the front. Returns their number. */
    int retainOthers(int[] rows, int count) {
        if (count() == 0) {
            return count;
        }
        int first = rows[0];
        int end = rows[count - 1] + 1;
        int kept = 0;
        if (end - first == count) {
            for (int word = first >>> 6; word <= (end - 1) >>> 6; word++) {
                kept = BulkLoops.best().rowsOf(~words[word] & within(word, first, end), word * Long.SIZE, rows, kept);
            }
            return kept;
        }
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += (int) (~words[row >>> 6] >>> row) & 1;
        }
        return kept;
    }

    /** The bits of a word that stand for {@code [first, end)}, which it meets. */
    private static long within(int word, int first, int end) {
        return (word == first >>> 6 ? -1L << first : -1) & (word == (end - 1) >>> 6 ? -1L >>> -end : -1);
    }
}
