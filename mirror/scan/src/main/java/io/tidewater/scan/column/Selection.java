package io.tidewater.scan.column;

import io.tidewater.table.page.Blocks;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BulkLoops;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The rows of one row group that are still candidates. Filters and masks only ever remove rows from it. */
public final class Selection {
    final long[] words;
    private final int size;

    private Selection(long[] words, int size) {
        this.words = words;
        this.size = size;
    }

    public static Selection all(int size) {
        return new Selection(Bits.allSet(size), size);
    }

    public static Selection none(int size) {
        return new Selection(Bits.allocate(size), size);
    }

    public static Selection of(int[] rows, int size) {
        Selection selection = none(size);
        for (int row : rows) {
            Bits.set(selection.words, row);
        }
        return selection;
    }

    public Selection copy() {
        return new Selection(words.clone(), size);
    }

    public int count() {
        return Bits.count(words);
    }

    public boolean isEmpty() {
        for (long word : words) {
            if (word != 0) {
                return false;
            }
        }
        return true;
    }

    public void clear() {
        Arrays.fill(words, 0);
    }

    /** Removes the rows from {@code from} up to but not including {@code to}. */
    void clear(int from, int to) {
        if (from >= to) {
            return;
        }
        int first = from >>> 6;
        int last = (to - 1) >>> 6;
        long head = -1L << from;
        long tail = -1L >>> -to;
        if (first == last) {
            words[first] &= ~(head & tail);
        } else {
            words[first] &= ~head;
            Arrays.fill(words, first + 1, last, 0);
            words[last] &= ~tail;
        }
    }

    /** Keeps the rows whose bit is set; null stands for no bits. */
    public void retain(long @Nullable [] bits) {
        if (bits == null) {
            clear();
            return;
        }
        for (int i = 0; i < words.length; i++) {
            words[i] &= bits[i];
        }
    }

    /** Removes the rows whose bit is set; null stands for no bits. */
    public void remove(long @Nullable [] bits) {
        if (bits != null) {
            for (int i = 0; i < words.length; i++) {
                words[i] &= ~bits[i];
            }
        }
    }

    public void remove(int row) {
        words[row >>> 6] &= ~(1L << row);
    }

    public void remove(Selection other) {
        remove(other.words);
    }

    public void set(Selection other) {
        System.arraycopy(other.words, 0, words, 0, words.length);
    }

    public boolean hasAll(Selection other) {
        long lacking = 0;
        for (int i = 0; i < words.length; i++) {
            lacking |= other.words[i] & ~words[i];
        }
        return lacking == 0;
    }

    public void retain(Selection other) {
        retain(other.words);
    }

    public void add(Selection other) {
        for (int i = 0; i < words.length; i++) {
            words[i] |= other.words[i];
        }
    }

    /** Removes those of the first so many rows whose bit, by their place, is clear. */
    void retainAmong(int[] rows, int count, long[] passed) {
        for (int i = 0; i < count; i++) {
            words[rows[i] >>> 6] &= ~(((~passed[i >>> 6] >>> i) & 1) << rows[i]);
        }
    }

    public void retainIf(IntPredicate passes) {
        for (int w = 0; w < words.length; w++) {
            for (long rest = words[w]; rest != 0; rest &= rest - 1) {
                if (!passes.test((w << 6) + Long.numberOfTrailingZeros(rest))) {
                    words[w] &= ~Long.lowestOneBit(rest);
                }
            }
        }
    }

    /** Copies the values of the selected rows from one to another, out of those of the block that has both. */
    void keep(int first, int last, long[] ofBlock, long[] into, int at) {
        for (int w = first >>> 6, next = at; w <= last >>> 6; w++) {
            long word = words[w] & (w == first >>> 6 ? -1L << first : -1) & (w == last >>> 6 ? -1L >>> ~last : -1);
            next = BulkLoops.best().keep(word, ofBlock, (w << 6) % Blocks.ROWS, into, next);
        }
    }

    /** How many rows there are, selected or not. */
    public int size() {
        return size;
    }

    /** Its first row and its last. There must be one. */
    public int[] ends() {
        int last = words.length - 1;
        while (words[last] == 0) {
            last--;
        }
        return new int[] {
            Bits.nextSet(words, 0, size), (last << 6) + Long.SIZE - 1 - Long.numberOfLeadingZeros(words[last])
        };
    }

    /** The selected rows, ascending. */
    public int[] rows() {
        int[] rows = new int[count()];
        var _ = rowsFrom(0, rows);
        return rows;
    }

    /** Fills the array with the selected rows from one on, as far as there are any, and returns their number. */
    public int rowsFrom(int first, int[] rows) {
        int next = 0;
        for (int w = first >>> 6; w < words.length && next < rows.length; w++) {
            long rest = w == first >>> 6 ? words[w] & (-1L << first) : words[w];
            int room = rows.length - next;
            next = BulkLoops.best()
                    .rowsOf(room < Long.SIZE ? Long.expand((1L << room) - 1, rest) : rest, w << 6, rows, next);
        }
        return next;
    }
}
