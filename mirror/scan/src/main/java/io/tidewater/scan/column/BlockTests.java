package io.tidewater.scan.column;

import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.LoneBlock;
import io.tidewater.table.page.PackedNumbers;
import java.util.Arrays;
import java.util.OptionalLong;

/** Tests one block of packed numbers against a set, in the way that touches the fewest of them. */
final class BlockTests {
    /** A binary search costs about as much as testing this many rows. */
    private static final int ROWS_PER_SEARCH = 48;

    /** Picking a row costs about as much as unpacking and testing so many. */
    private static final int ROWS_PER_PICK = 8;

    private BlockTests() {}

    static void retain(NumberColumn column, int block, ValueSet set, Selection selection, Workspace space) {
        long[] words = selection.words;
        int from = block * Workspace.WORDS;
        int to = Math.min(words.length, from + Workspace.WORDS);
        int selected = 0;
        for (int w = from; w < to; w++) {
            selected += Long.bitCount(words[w]);
        }
        long least = column.least(block);
        long greatest = column.greatest(block);
        Verdict verdict = selected == 0 ? Verdict.ALL : NumberTests.covers(set, least, greatest);
        if (verdict == Verdict.NONE) {
            Arrays.fill(words, from, to, 0);
        }
        if (verdict != Verdict.SOME) {
            return;
        }
        PackedNumbers packed = column.open(block, space);
        boolean flat = !packed.hasStretches(0);
        if (!flat && packed.step(0) == 0) {
            retainStretches(packed, set, block * Blocks.ROWS, selection, space);
        } else if (flat && column.isSorted() && intervals(set, least, greatest) <= selected / ROWS_PER_SEARCH) {
            new Search(space.block, Blocks.rows(column.size(), block), least, greatest)
                    .retain(set, block * Blocks.ROWS, selection);
        } else if (flat && selected < Blocks.ROWS / ROWS_PER_PICK) {
            retainPicked(packed, set, selection, from, to, space);
        } else {
            packed.unpack(0, space.values, 0);
            NumberTests.retain(set, space.values, words, from, to);
        }
    }

    /** At least how many of the set's intervals meet the bounds. */
    private static int intervals(ValueSet set, long least, long greatest) {
        return set instanceof LongSet intervals
                ? intervals.firstAbove(greatest) - intervals.firstReaching(least)
                : ((RankBitmap) set).countWithin(least, greatest);
    }

    private static void retainStretches(
            PackedNumbers packed, ValueSet set, int firstRow, Selection selection, Workspace space) {
        int count = packed.stretches(0, space.values, space.rows);
        for (int i = 0, start = 0; i < count; start = space.rows[i++]) {
            if (!NumberTests.holds(set, space.values[i])) {
                selection.clear(firstRow + start, firstRow + space.rows[i]);
            }
        }
    }

    private static void retainPicked(
            PackedNumbers packed, ValueSet set, Selection selection, int from, int to, Workspace space) {
        long[] words = selection.words;
        int[] rows = space.rows;
        int count = 0;
        for (int w = from; w < to; w++) {
            for (long rest = words[w]; rest != 0; rest &= rest - 1) {
                rows[count++] = ((w - from) << 6) + Long.numberOfTrailingZeros(rest);
            }
        }
        packed.gather(0, rows, count, space.values, 0);
        long[] passed = space.marks;
        int used = Math.ceilDiv(count, Long.SIZE);
        Arrays.fill(passed, 0, used, -1);
        passed[used - 1] = -1L >>> -count;
        NumberTests.retain(set, space.values, passed, 0, used);
        for (int i = 0; i < count; i++) {
            rows[i] += from << 6;
        }
        selection.retainAmong(rows, count, passed);
    }

    /** In an open block whose values ascend. */
    private record Search(LoneBlock block, int rows, long least, long greatest) {
        void retain(ValueSet set, int firstRow, Selection selection) {
            int row = 0;
            if (set instanceof LongSet intervals) {
                for (int i = intervals.firstReaching(least), end = intervals.firstAbove(greatest); i < end; i++) {
                    row = keep(intervals.lows[i], intervals.highs[i], row, firstRow, selection);
                }
            } else {
                while (row < rows) {
                    OptionalLong next = ((RankBitmap) set).next(get(row), greatest);
                    if (next.isEmpty()) {
                        break;
                    }
                    row = keep(next.getAsLong(), next.getAsLong(), row, firstRow, selection);
                }
            }
            selection.clear(firstRow + row, firstRow + rows);
        }

        /** Clears the rows before the interval, and returns the first beyond it. */
        private int keep(long low, long high, int row, int firstRow, Selection selection) {
            int start = firstAtLeast(low, row);
            selection.clear(firstRow + row, firstRow + start);
            return high >= greatest ? rows : firstAtLeast(high + 1, start);
        }

        private int firstAtLeast(long rank, int from) {
            int low = from;
            int high = rows;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (get(middle) < rank) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        private long get(int row) {
            return block.get(row, least, greatest);
        }
    }
}
