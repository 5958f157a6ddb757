package io.tidewater.executor.key;

import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.BulkLoops;

/**
 * Which integers each group has had. Each group has a bit for each of them, for as long as that takes less than listing them. A list
 * is only appended to, and loses its repeats whenever it has tripled. So no row waits for a hash table.
 */
final class DistinctPairs {
    /** A listed value takes four times as many. */
    private static final int BITS_PER_ROW = 32;

    private static final int FREE_BITS = 1 << 16;
    private static final int MOST_BITS = 1 << 28;
    private static final int FIRST_LIST = 1 << 15;
    static final int BATCH = 2048;

    interface Batches {
        /** It may write to the arrays. */
        void accept(long[] values, int[] groupOfRow, int size);
    }

    /** Those that have not repeated the value before them. */
    private long rows;

    private int groupCount;
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;

    /** So many words for each of so many groups, from the value of the base on. There are none while pairs are listed. */
    private long[] bits = {};

    private int width;
    private int height;
    private long base;

    private PairList listed = new PairList();
    private long longestList = FIRST_LIST;

    /** @param groups how many there are so far */
    void add(long[] values, int[] groupOfRow, int count, int groups) {
        long low = least;
        long high = greatest;
        for (int row = 0; row < count; row++) {
            low = Math.min(low, values[row]);
            high = Math.max(high, values[row]);
        }
        if (count > 0) {
            int stretches = 1;
            for (int row = 1; row < count; row += Long.SIZE) {
                stretches += Long.bitCount(BulkLoops.best().breaks(values, row, Math.min(Long.SIZE, count - row), 0));
            }
            prepare(low, high, stretches, groups);
            put(values, groupOfRow, count);
        }
    }

    private void prepare(long low, long high, long moreRows, int groups) {
        least = low;
        greatest = high;
        rows += moreRows;
        groupCount = groups;
        boolean fits = groups <= height && has(least) && has(greatest);
        if (fits || (listed.size() > 0 && listed.size() + moreRows <= longestList)) {
            return;
        }
        long span = greatest - least;
        if (span >= 0 && span < Math.min(FREE_BITS + BITS_PER_ROW * rows, MOST_BITS) / groups - Long.SIZE) {
            toBits(span, groups);
        } else if (width > 0) {
            moved().forEach(this::put);
        } else {
            listed.dropRepeats();
        }
        longestList = Math.max(longestList, 3L * listed.size());
    }

    private boolean has(long value) {
        return Long.compareUnsigned(value - base, (long) Long.SIZE * width) < 0;
    }

    /** Gives its pairs to another, and is left with an empty list. */
    private DistinctPairs moved() {
        var other = new DistinctPairs();
        other.bits = bits;
        other.width = width;
        other.height = height;
        other.base = base;
        other.listed = listed;
        bits = new long[0];
        listed = new PairList();
        width = 0;
        height = 0;
        return other;
    }

    private void toBits(long span, int groups) {
        DistinctPairs before = moved();
        // Places wrap around with the longs, so room beyond their ends does no harm.
        base = (least - span / 4) & -Long.SIZE;
        width = (int) ((greatest + span / 4 - base) / Long.SIZE) + 1;
        height = groups + groups / 2;
        bits = Loans.zeroLongs(width * height);
        if (before.width == 0) {
            before.forEach(this::put);
        }
        for (int group = 0; group < Math.min(before.height, groups); group++) {
            addBits(before, group, group);
        }
    }

    /** Both have bits, and it has room for all that are set in the other. */
    private void addBits(DistinctPairs other, int from, int to) {
        int shift = (int) ((other.base - base) / Long.SIZE);
        for (int word = Math.max(0, -shift), end = Math.min(other.width, width - shift); word < end; word++) {
            bits[to * width + shift + word] |= other.bits[from * other.width + word];
        }
    }

    private void put(long[] values, int[] groupOfRow, int count) {
        if (width > 0) {
            long[] words = bits;
            long first = base;
            int each = width;
            for (int row = 0; row < count; row++) {
                int place = (int) (values[row] - first);
                words[groupOfRow[row] * each + (place >>> 6)] |= 1L << place;
            }
            return;
        }
        listed.add(values, groupOfRow, count, groupCount);
    }

    /** Some may come twice. */
    void forEach(Batches action) {
        if (width == 0) {
            listed.forEach(action);
            return;
        }
        int room = (int) Math.min(BATCH, (long) Long.SIZE * width * height);
        long[] values = new long[room];
        int[] groups = new int[room];
        int count = 0;
        for (int word = 0; word < width * height; word++) {
            if (count + Long.SIZE > room) {
                action.accept(values, groups, count);
                count = 0;
            }
            for (long rest = bits[word]; rest != 0; rest &= rest - 1) {
                values[count] = base + (long) Long.SIZE * (word % width) + Long.numberOfTrailingZeros(rest);
                groups[count++] = word / width;
            }
        }
        action.accept(values, groups, count);
    }

    /**
     * @param other is of no use afterwards
     * @param groupOf for each of its groups, the one here
     */
    void addAll(DistinctPairs other, int[] groupOf, int groups) {
        if (other.rows == 0) {
            return;
        }
        prepare(Math.min(least, other.least), Math.max(greatest, other.greatest), other.rows, groups);
        if (width > 0 && other.width > 0) {
            for (int group = 0; group < Math.min(other.height, groupOf.length); group++) {
                addBits(other, group, groupOf[group]);
            }
        } else if (width == 0 && other.width == 0) {
            listed.addAll(other.listed, groupOf, groups);
        } else {
            other.forEach((values, groupOfRow, count) -> put(values, regrouped(groupOfRow, count, groupOf), count));
        }
    }

    static int[] regrouped(int[] groupOfRow, int count, int[] groupOf) {
        for (int row = 0; row < count; row++) {
            groupOfRow[row] = groupOf[groupOfRow[row]];
        }
        return groupOfRow;
    }

    long[] counts(int groups) {
        long[] counts = new long[groups];
        listed.countInto(counts);
        for (int group = 0; group < Math.min(height, groups); group++) {
            for (int word = 0; word < width; word++) {
                counts[group] += Long.bitCount(bits[group * width + word]);
            }
        }
        return counts;
    }

    void writeTo(ByteOutput out, int groups) {
        int used = Math.min(height, groups);
        StateCodec.writeLongs(out, new long[] {rows, least, greatest, base, width, used}, 6);
        StateCodec.writeLongs(out, bits, width * used);
        listed.writeTo(out);
    }

    /** Makes a new one equal to the one that was written. */
    void readFrom(ByteInput in) {
        long[] head = StateCodec.readLongs(in);
        rows = head[0];
        least = head[1];
        greatest = head[2];
        base = head[3];
        width = (int) head[4];
        height = (int) head[5];
        bits = StateCodec.readLongs(in);
        listed.readFrom(in);
    }

    long retainedBytes() {
        return (long) Long.BYTES * bits.length + listed.retainedBytes();
    }
}
