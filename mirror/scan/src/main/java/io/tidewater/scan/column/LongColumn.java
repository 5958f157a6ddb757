package io.tidewater.scan.column;

import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Scratch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Longs as their {@linkplain ValueOrder#rank ranks}, each stored as its distance from the lowest in as few whole bytes
 * as the greatest needs, with the bounds of every zone of 1,024 rows.
 */
final class LongColumn implements DecodedColumn {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int ZONE_SHIFT = 10;
    private static final int ZONE_ROWS = 1 << ZONE_SHIFT;

    /** Testing all 64 rows of a word beats visiting the selected ones when it has this many. */
    private static final int CROWDED_WORD = 40;

    private static final int CROWDED_FOR_BITMAP = 24;

    /** The same for each byte of a value, where {@link Lanes} test them. */
    private static final int CROWDED_LANES = 4;

    /** A binary search costs about as much as testing this many rows. */
    private static final int ROWS_PER_SEARCH = 96;

    /** The same for a search that starts at a good guess. */
    private static final int ROWS_PER_LEAP = 32;

    private static final int ROWS_PER_RUN = 8;
    private static final int MAX_INTERVALS_IN_LANES = 6;

    private final ValueOrder order;
    private final int size;
    private final long @Nullable [] nulls;
    private final long min;
    private final long max;
    private final boolean sorted;

    /** Where each value starts, and the size, if it is sorted and most values repeat, as a parent's key does. */
    private final int @Nullable [] runs;

    private final long[] zoneBounds;
    private final int width;
    private final long widthMask;
    private final byte[] packed;

    LongColumn(LongVector vector, ValueOrder order, Scratch scratch) {
        this.order = order;
        size = vector.size();
        nulls = vector.nulls();
        long[] ranks = ranks(vector, order, scratch);
        zoneBounds = new long[2 * Math.ceilDiv(size, ZONE_ROWS)];
        long lowest = size == 0 ? 0 : ranks[0];
        long highest = lowest;
        for (int from = 0, at = 0; from < size; from += ZONE_ROWS, at += 2) {
            noteZone(ranks, from, Math.min(size, from + ZONE_ROWS), at);
            lowest = Math.min(lowest, zoneBounds[at]);
            highest = Math.max(highest, zoneBounds[at + 1]);
        }
        min = lowest;
        max = highest;
        sorted = ascends(ranks);
        runs = sorted ? runs(ranks) : null;
        width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE);
        widthMask = width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1;
        packed = pack(ranks, min, width);
    }

    /** A null row borrows a neighbour's rank, so that it widens no bounds. */
    private static long[] ranks(LongVector vector, ValueOrder order, Scratch scratch) {
        if (order == ValueOrder.INTEGERS && vector.nulls() == null) {
            return vector.values();
        }
        long[] ranks = scratch.longs(vector.size());
        int first = 0;
        while (first < ranks.length - 1 && vector.isNull(first)) {
            first++;
        }
        for (int row = 0, source = first; row < ranks.length; row++) {
            source = vector.isNull(row) ? source : row;
            ranks[row] = order.rank(vector.get(source));
        }
        return ranks;
    }

    private void noteZone(long[] ranks, int from, int to, int at) {
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int row = from; row < to; row++) {
            lowest = Math.min(lowest, ranks[row]);
            highest = Math.max(highest, ranks[row]);
        }
        zoneBounds[at] = lowest;
        zoneBounds[at + 1] = highest;
    }

    private static boolean ascends(long[] ranks) {
        for (int row = 1; row < ranks.length; row++) {
            if (ranks[row] < ranks[row - 1]) {
                return false;
            }
        }
        return true;
    }

    private static int @Nullable [] runs(long[] ranks) {
        int[] starts = new int[ranks.length / ROWS_PER_RUN + 1];
        int count = 0;
        for (int row = 0; row < ranks.length; row++) {
            if (row == 0 || ranks[row] != ranks[row - 1]) {
                if (count == starts.length - 1) {
                    return null;
                }
                starts[count++] = row;
            }
        }
        starts[count] = ranks.length;
        return Arrays.copyOf(starts, count + 1);
    }

    /** Padded, so that a whole word can be read at every row of the last group of 64. */
    private static byte[] pack(long[] ranks, long min, int width) {
        byte[] packed = new byte[(ranks.length + Long.SIZE) * width + Long.BYTES];
        if (width > 0) {
            for (int row = 0; row < ranks.length; row++) {
                WORD.set(packed, row * width, ranks[row] - min);
            }
        }
        return packed;
    }

    long rank(int row) {
        return min + ((long) WORD.get(packed, row * width) & widthMask);
    }

    @Override
    public void retain(ValueSet values, Selection selection) {
        selection.remove(nulls);
        if (!(values instanceof RankBitmap bitmap)) {
            retainIntervals((LongSet) values, selection);
        } else if (sorted
                && max < Long.MAX_VALUE
                && bitmap.countWithin(min, max) <= selection.count() / ROWS_PER_LEAP) {
            retainByLeaps(bitmap, selection);
        } else if (runs != null) {
            retainByRuns(runs, bitmap, selection);
        } else {
            retainDense(bitmap, selection.words, 0, selection.words.length);
        }
    }

    private void retainIntervals(LongSet set, Selection selection) {

        int first = set.firstReaching(min);
        int end = set.firstAbove(max);
        if (first >= end) {
            selection.clear();
        } else if (runs != null && end - first > runs.length / ROWS_PER_RUN) {
            retainByRuns(runs, set, first, selection);
        } else if (sorted && end - first <= size / ROWS_PER_SEARCH) {
            retainBySearch(set, first, end, selection);
        } else if (width == 1 && set.lows.length > 1 && end - first <= MAX_INTERVALS_IN_LANES) {
            retainFewIntervals(set, first, end, selection.words);
        } else {
            retainByZones(set, selection.words);
        }
    }

    private void retainFewIntervals(LongSet set, int first, int end, long[] words) {
        long[] candidates = words.clone();
        Arrays.fill(words, 0);
        for (int interval = first; interval < end; interval++) {
            long[] passed = candidates.clone();
            retainBetween(set.lows[interval], set.highs[interval], passed, 0, passed.length);
            for (int w = 0; w < words.length; w++) {
                words[w] |= passed[w];
            }
        }
    }

    @Override
    public boolean isKnownToLack(ValueSet values) {
        if (!sorted || !(values instanceof LongSet set) || set.lows.length != 1) {
            return false;
        }
        int row = firstAtLeast(set.lows[0], 0);
        return row == size || rank(row) > set.highs[0];
    }

    private void retainByRuns(int[] starts, LongSet set, int first, Selection selection) {
        int keptTo = 0;
        for (int run = 0, interval = first; run < starts.length - 1; run++) {
            long rank = rank(starts[run]);
            while (interval < set.highs.length && set.highs[interval] < rank) {
                interval++;
            }
            if (interval < set.lows.length && set.lows[interval] <= rank) {
                selection.clear(keptTo, starts[run]);
                keptTo = starts[run + 1];
            }
        }
        selection.clear(keptTo, size);
    }

    private void retainByRuns(int[] starts, RankBitmap set, Selection selection) {
        for (int run = 0; run < starts.length - 1; run++) {
            if (set.bit(rank(starts[run])) == 0) {
                selection.clear(starts[run], starts[run + 1]);
            }
        }
    }

    private void retainBySearch(LongSet set, int first, int end, Selection selection) {
        int row = 0;
        for (int interval = first; interval < end; interval++) {
            int start = firstAtLeast(set.lows[interval], row);
            selection.clear(row, start);
            row = set.highs[interval] >= max ? size : firstAtLeast(set.highs[interval] + 1, start);
        }
        selection.clear(row, size);
    }

    private void retainByLeaps(RankBitmap set, Selection selection) {
        double rowsPerRank = size / ((double) max - (double) min + 1);
        int row = 0;
        while (row < size) {
            OptionalLong next = set.next(rank(row), max);
            if (next.isEmpty()) {
                break;
            }
            long rank = next.getAsLong();
            int start = leapTo(rank, row, row + (int) Math.clamp((rank - rank(row)) * rowsPerRank, 0, size - 1 - row));
            selection.clear(row, start);
            row = leapTo(rank + 1, start, start);
        }
        selection.clear(row, size);
    }

    /** As {@link #firstAtLeast}, in steps that double from a guess. */
    private int leapTo(long rank, int from, int guess) {
        int low = guess;
        int high = guess;
        for (int step = 2; low > from && rank(low - 1) >= rank; step *= 2) {
            high = low - 1;
            low = Math.max(from, low - step);
        }
        for (int step = 2; high < size && rank(high) < rank; step *= 2) {
            low = high + 1;
            high = Math.min(size, high + step);
        }
        return firstAtLeast(rank, low, high);
    }

    private int firstAtLeast(long rank, int from) {
        return firstAtLeast(rank, from, size);
    }

    private int firstAtLeast(long rank, int from, int to) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rank(middle) < rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void retainByZones(LongSet set, long[] words) {
        int wordsPerZone = ZONE_ROWS / Long.SIZE;
        RankBitmap bitmap = set.bitmap();
        for (int from = 0, at = 0; from < words.length; from += wordsPerZone, at += 2) {
            int to = Math.min(words.length, from + wordsPerZone);
            while (to > from && words[to - 1] == 0) {
                to--;
            }
            Verdict verdict = to == from ? Verdict.ALL : set.covers(zoneBounds[at], zoneBounds[at + 1]);
            if (verdict == Verdict.NONE) {
                Arrays.fill(words, from, to, 0);
            } else if (verdict == Verdict.SOME && set.lows.length == 1) {
                retainBetween(set.lows[0], set.highs[0], words, from, to);
            } else if (verdict == Verdict.SOME && bitmap != null) {
                retainDense(bitmap, words, from, to);
            } else if (verdict == Verdict.SOME) {
                retainMembers(set, words, from, to);
            }
        }
    }

    /** These loops have no branch on the data, whose outcome could not be predicted. */
    private void retainBetween(long low, long high, long[] words, int from, int to) {
        long least = Math.max(low, min) - min;
        long most = Math.min(high, max) - min;
        for (int w = from; w < to; w++) {
            long word = words[w];
            int base = w << 6;
            long failed = 0;
            if (width <= Short.BYTES && Long.bitCount(word) >= CROWDED_LANES * width) {
                failed = ~(width == 1
                        ? Lanes.bytesBetween(packed, base, least, most, max - min <= Byte.MAX_VALUE)
                        : Lanes.shortsBetween(packed, 2 * base, least, most, max - min <= Short.MAX_VALUE));
            } else if (Long.bitCount(word) >= CROWDED_WORD) {
                for (int bit = 0; bit < Long.SIZE; bit++) {
                    failed = failed >>> 1 | LongSet.exceeds(rank(base + bit) - low, high - low);
                }
            } else {
                for (long rest = word; rest != 0; rest &= rest - 1) {
                    long rank = rank(base + Long.numberOfTrailingZeros(rest));
                    failed |= (LongSet.exceeds(rank - low, high - low) >> 63) & rest & -rest;
                }
            }
            words[w] = word & ~failed;
        }
    }

    private void retainDense(RankBitmap set, long[] words, int from, int to) {
        for (int w = from; w < to; w++) {
            if (Long.bitCount(words[w]) >= CROWDED_FOR_BITMAP) {
                words[w] &= set.bitsOfPacked(packed, (w << 6) * width, width, min);
                continue;
            }
            long passed = 0;
            for (long rest = words[w]; rest != 0; rest &= rest - 1) {
                int bit = Long.numberOfTrailingZeros(rest);
                passed |= set.bit(rank((w << 6) + bit)) << bit;
            }
            words[w] = passed;
        }
    }

    private void retainMembers(LongSet set, long[] words, int from, int to) {
        for (int w = from; w < to; w++) {
            long passed = 0;
            for (long rest = words[w]; rest != 0; rest &= rest - 1) {
                int bit = Long.numberOfTrailingZeros(rest);
                passed |= set.mayContain(rank((w << 6) + bit)) << bit;
            }
            for (long rest = passed; rest != 0; rest &= rest - 1) {
                if (!set.contains(rank((w << 6) + Long.numberOfTrailingZeros(rest)))) {
                    passed &= ~Long.lowestOneBit(rest);
                }
            }
            words[w] = passed;
        }
    }

    @Override
    public LongVector take(int[] rows, int count, VectorBuffer buffer) {
        long[] values = buffer.longs(count);
        int first = rows[0];
        if (rows[count - 1] - first == count - 1) {
            unpack(first, count, values);
        } else {
            gather(rows, count, values);
        }
        return restore(values, count, Bits.take(nulls, rows, count));
    }

    private void gather(int[] rows, int count, long[] ranks) {
        byte[] bytes = packed;
        long least = min;
        switch (width) {
            case 0 -> Arrays.fill(ranks, 0, count, least);
            case 1 -> {
                for (int i = 0; i < count; i++) {
                    ranks[i] = least + Byte.toUnsignedInt(bytes[rows[i]]);
                }
            }
            case 2 -> {
                for (int i = 0; i < count; i++) {
                    ranks[i] = least + (char) CHAR.get(bytes, 2 * rows[i]);
                }
            }
            default -> {
                int step = width;
                long mask = widthMask;
                for (int i = 0; i < count; i++) {
                    ranks[i] = least + ((long) WORD.get(bytes, step * rows[i]) & mask);
                }
            }
        }
    }

    /** The same for the codes of a dictionary, at the first so many of some rows. */
    void gatherCodes(int[] rows, int count, int[] codes) {
        byte[] bytes = packed;
        int least = (int) min;
        switch (width) {
            case 1 -> {
                for (int i = 0; i < count; i++) {
                    codes[i] = least + Byte.toUnsignedInt(bytes[rows[i]]);
                }
            }
            case 2 -> {
                for (int i = 0; i < count; i++) {
                    codes[i] = least + (char) CHAR.get(bytes, 2 * rows[i]);
                }
            }
            default -> {
                for (int i = 0; i < count; i++) {
                    codes[i] = (int) rank(rows[i]);
                }
            }
        }
    }

    private void unpack(int first, int count, long[] ranks) {
        // With a constant width, the compiler checks the bounds once.
        switch (width) {
            case 1 -> unpack(packed, first, 1, min, count, ranks);
            case 2 -> unpack(packed, first, 2, min, count, ranks);
            case 3 -> unpack(packed, first, 3, min, count, ranks);
            case 4 -> unpack(packed, first, 4, min, count, ranks);
            case 5 -> unpack(packed, first, 5, min, count, ranks);
            default -> {
                for (int i = 0; i < count; i++) {
                    ranks[i] = rank(first + i);
                }
            }
        }
    }

    private static void unpack(byte[] packed, int first, int width, long min, int count, long[] ranks) {
        long mask = (1L << (Byte.SIZE * width)) - 1;
        int start = first * width;
        for (int i = 0; i < count; i++) {
            ranks[i] = min + ((long) WORD.get(packed, start + i * width) & mask);
        }
    }

    @Override
    public LongVector take(int[] rows) {
        long[] values = new long[rows.length];
        gather(rows, rows.length, values);
        return restore(values, values.length, Bits.take(nulls, rows));
    }

    @Override
    public LongVector vector() {
        long[] values = new long[size];
        unpack(0, size, values);
        return restore(values, size, nulls);
    }

    private LongVector restore(long[] ranks, int count, long @Nullable [] nullRows) {
        for (int i = 0; order != ValueOrder.INTEGERS && i < count; i++) {
            ranks[i] = order.unrank(ranks[i]);
        }
        for (int w = 0; nullRows != null && w < nullRows.length; w++) {
            for (long rest = nullRows[w]; rest != 0; rest &= rest - 1) {
                ranks[(w << 6) + Long.numberOfTrailingZeros(rest)] = 0;
            }
        }
        return new LongVector(ranks, nullRows);
    }

    @Override
    public @Nullable Value value(int row) {
        return nulls != null && Bits.get(nulls, row) ? null : new Value.OfLong(order.unrank(rank(row)));
    }

    @Override
    public int[] hashes() {
        int[] hashes = new int[size];
        for (int row = 0; row < size; row++) {
            hashes[row] = LongSet.hash(rank(row));
        }
        return hashes;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long @Nullable [] nulls() {
        return nulls;
    }

    @Override
    public boolean isSorted() {
        return sorted;
    }

    @Override
    public long retainedBytes() {
        return 128
                + (runs == null ? 0 : (long) Integer.BYTES * runs.length)
                + packed.length
                + (long) Long.BYTES * (zoneBounds.length + (nulls == null ? 0 : nulls.length));
    }
}
