package io.tidewater.scan.column;

import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.LoneBlock;
import io.tidewater.table.page.PackedNumbers;
import io.tidewater.table.vector.Bits;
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
            int count = packed.stretches(0, space.values, space.rows);
            int used = markFirst(count, space.marks);
            if (set instanceof LongSet intervals && column.isSorted()) {
                new Merge(intervals, least).retain(space.values, space.marks, 0, used);
            } else {
                NumberTests.retain(set, space.values, space.marks, 0, used);
            }
            clearUnmarked(count, block * Blocks.ROWS, selection, space);
        } else if (flat && column.isSorted() && intervals(set, least, greatest) <= selected / ROWS_PER_SEARCH) {
            new Search(space.block, Blocks.rows(column.size(), block), least, greatest)
                    .retain(set, block * Blocks.ROWS, selection);
        } else if (flat && selected < Blocks.ROWS / ROWS_PER_PICK) {
            retainPicked(packed, set, selection, from, to, space);
        } else {
            packed.unpack(0, space.values, 0);
            if (column.isSorted()
                    && set instanceof LongSet many
                    && many.lows.length > Blocks.ROWS
                    && many.bitmap() == null) {
                new Merge(many, least).retain(space.values, words, from, to);
            } else {
                NumberTests.retain(set, space.values, words, from, to);
            }
        }
    }

    /** At least how many of the set's intervals meet the bounds. */
    private static int intervals(ValueSet set, long least, long greatest) {
        return set instanceof LongSet intervals
                ? intervals.firstAbove(greatest) - intervals.firstReaching(least)
                : ((RankBitmap) set).countWithin(least, greatest);
    }

    /** Sets so many bits, and returns their words. */
    private static int markFirst(int count, long[] marks) {
        int used = Math.ceilDiv(count, Long.SIZE);
        Arrays.fill(marks, 0, used, -1);
        marks[used - 1] = -1L >>> -count;
        return used;
    }

    /** Of so many stretches, whose ends are the workspace's rows. It takes neighbours together, since most fare alike. */
    private static void clearUnmarked(int count, int firstRow, Selection selection, Workspace space) {
        int start = 0;
        for (int i = 0; (i = Bits.nextSet(space.marks, i, count)) < count; ) {
            selection.clear(firstRow + start, firstRow + (i == 0 ? 0 : space.rows[i - 1]));
            for (int passed = Long.SIZE; passed > 0 && i < count; i += passed) {
                passed = Long.numberOfTrailingZeros(~(space.marks[i >>> 6] >>> i));
            }
            start = space.rows[i - 1];
        }
        selection.clear(firstRow + start, firstRow + space.rows[count - 1]);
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
        int used = markFirst(count, passed);
        NumberTests.retain(set, space.values, passed, 0, used);
        for (int i = 0; i < count; i++) {
            rows[i] += from << 6;
        }
        selection.retainAmong(rows, count, passed);
    }

    /** Tests ranks that ascend. A large set is so read in order, where its sieve and its searches would miss the processor's cache. */
    private static final class Merge {
        /** Beyond so many intervals it searches. */
        private static final int MOST_STEPS = 8;

        private final LongSet set;
        private int next;

        Merge(LongSet set, long least) {
            this.set = set;
            next = set.firstReaching(least);
        }

        private boolean test(long rank) {
            long[] highs = set.highs;
            if (next + MOST_STEPS < highs.length && highs[next + MOST_STEPS] < rank) {
                next = set.firstReaching(rank);
            }
            while (next < highs.length && highs[next] < rank) {
                next++;
            }
            return next < highs.length && set.lows[next] <= rank;
        }

        void retain(long[] ranks, long[] words, int from, int to) {
            for (int w = from; w < to; w++) {
                long passed = 0;
                for (long rest = words[w]; rest != 0; rest &= rest - 1) {
                    passed |= test(ranks[((w - from) << 6) + Long.numberOfTrailingZeros(rest)]) ? rest & -rest : 0;
                }
                words[w] = passed;
            }
        }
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
