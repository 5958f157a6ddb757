package io.tidewater.scan.column;

import io.tidewater.table.vector.BulkLoops;
import org.jspecify.annotations.Nullable;

/**
 * Tests unpacked ranks against a set, and clears the bits of those that fail. The first rank is that of the first word's lowest
 * bit. These loops have no branch on the data, whose outcome could not be predicted.
 */
final class NumberTests {
    private static final int MOST_COMPARED_INTERVALS = 4;

    private NumberTests() {}

    static void retain(ValueSet set, long[] ranks, long[] words, int from, int to) {
        RankBitmap bitmap = bitmapOf(set);
        for (int w = from, base = 0; w < to; w++, base += Long.SIZE) {
            long word = words[w];
            if (set instanceof LongSet few && few.lows.length <= MOST_COMPARED_INTERVALS) {
                words[w] = word == 0 ? 0 : word & within(few, ranks, base);
            } else if (bitmap != null) {
                words[w] = word == -1 ? bitmap.bits(ranks, base) : members(bitmap, ranks, base, word);
            } else {
                words[w] = members((LongSet) set, ranks, base, word);
            }
        }
    }

    static Verdict covers(ValueSet set, long least, long greatest) {
        return set instanceof LongSet intervals
                ? intervals.covers(least, greatest)
                : ((RankBitmap) set).covers(least, greatest);
    }

    private static @Nullable RankBitmap bitmapOf(ValueSet set) {
        return set instanceof LongSet intervals ? intervals.bitmap() : (RankBitmap) set;
    }

    private static long within(LongSet set, long[] ranks, int base) {
        int count = Math.min(Long.SIZE, ranks.length - base);
        long passed = 0;
        for (int i = 0; i < set.lows.length; i++) {
            passed |= BulkLoops.best().within(ranks, base, count, set.lows[i], set.highs[i] - set.lows[i]);
        }
        return passed;
    }

    private static long members(RankBitmap set, long[] ranks, int base, long word) {
        long passed = 0;
        for (long rest = word; rest != 0; rest &= rest - 1) {
            int bit = Long.numberOfTrailingZeros(rest);
            passed |= set.bit(ranks[base + bit]) << bit;
        }
        return passed;
    }

    private static long members(LongSet set, long[] ranks, int base, long word) {
        long passed = 0;
        for (long rest = word; rest != 0; rest &= rest - 1) {
            int bit = Long.numberOfTrailingZeros(rest);
            passed |= set.mayContain(ranks[base + bit]) << bit;
        }
        for (long rest = passed; rest != 0; rest &= rest - 1) {
            if (!set.contains(ranks[base + Long.numberOfTrailingZeros(rest)])) {
                passed &= ~Long.lowestOneBit(rest);
            }
        }
        return passed;
    }
}
