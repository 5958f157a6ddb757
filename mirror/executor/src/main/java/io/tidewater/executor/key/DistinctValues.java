package io.tidewater.executor.key;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BulkLoops;
import org.jspecify.annotations.Nullable;

/** Which values each group has had. It has a bit for each value in each group, for as long as that takes less than listing them. */
public final class DistinctValues {
    /** A listed pair takes about four times as many. */
    private static final int BITS_PER_ROW = 32;

    private static final int FREE_BITS = 1 << 16;
    private static final int MOST_BITS = 1 << 28;

    private static final int WORD_SHIFT = 6;

    private interface PairAction {
        void accept(int value, int group);
    }

    private final ColumnNumbering values;
    private long rows;

    /** A bit's number is that of the value, above so many bits for the group. */
    private int shift;

    private long[] bits = {};
    private @Nullable PairNumbering listed;

    public DistinctValues(Representation representation) {
        values = ColumnNumbering.of(representation, new Density(0, 0));
    }

    /** @param groups how many there are so far */
    public void add(Vector added, int[] groupOfRow, int groups) {
        int[] firsts = Arena.atLeastInts(added.size());
        int count = findStretches(added, groupOfRow, groups, firsts);
        int[] numbers = Arena.atLeastInts(count);
        boolean all = count == added.size();
        values.add(all ? added : added.take(firsts, count), numbers);
        add(numbers, all ? groupOfRow : Selections.compose(groupOfRow, firsts, count), count, groups);
    }

    /** Counts the rows that differ from the one before, and lists them unless they are all. Children repeat their parent's values. */
    private static int findStretches(Vector added, int[] groupOfRow, int groups, int[] firsts) {
        int size = added.size();
        if (size <= Long.SIZE
                || !(added instanceof LongValues longs)
                || longs.nulls() != null
                || Long.bitCount(BulkLoops.best().breaks(longs.values(), 1, Long.SIZE, 0)) > Long.SIZE / 2) {
            return size;
        }
        firsts[0] = 0;
        int count = 1;
        for (int row = 1; row < size; row += Long.SIZE) {
            int some = Math.min(Long.SIZE, size - row);
            long breaks = BulkLoops.best().breaks(longs.values(), row, some, 0);
            for (int i = 0; groups > 1 && i < some; i++) {
                int change = groupOfRow[row + i] ^ groupOfRow[row + i - 1];
                breaks |= (long) ((change | -change) >>> 31) << i;
            }
            count = BulkLoops.best().rowsOf(breaks, row, firsts, count);
        }
        return count;
    }

    private void add(int[] numbers, int[] groupOfRow, int size, int groups) {
        rows += size;
        if (listed == null
                && (groups > 1L << shift || (long) values.count() << shift > (long) Long.SIZE * bits.length)) {
            arrange(groups);
        }
        if (listed != null) {
            listed.add(numbers, values.count(), groupOfRow, groups, size);
            return;
        }
        long[] words = bits;
        int low = shift;
        for (int row = 0; row < size; row++) {
            int bit = numbers[row] << low | groupOfRow[row];
            words[bit >>> 6] |= 1L << bit;
        }
    }

    private void arrange(int groups) {
        int wanted = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(groups - 1, 0));
        long needed = (long) values.count() << wanted;
        if (needed > Math.min(FREE_BITS + BITS_PER_ROW * rows, MOST_BITS)) {
            var pairs = new PairNumbering(new Density(0, 0));
            int[][] known = pairs();
            pairs.add(known[0], values.count(), known[1], groups, known[0].length);
            listed = pairs;
            bits = new long[0];
        } else if (wanted == shift) {
            bits = Loans.grown(bits, Math.ceilDiv(2 * (int) needed, Long.SIZE));
        } else {
            long[] wider = Loans.zeroLongs(Math.ceilDiv(2 * (int) needed, Long.SIZE));
            forEach((value, group) -> Bits.set(wider, value << wanted | group));
            bits = wider;
            shift = wanted;
        }
    }

    private void forEach(PairAction action) {
        for (int pair = 0; listed != null && pair < listed.count(); pair++) {
            action.accept(listed.first(pair), listed.second(pair));
        }
        for (int word = 0; word < bits.length; word++) {
            for (long rest = bits[word]; rest != 0; rest &= rest - 1) {
                int bit = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
                action.accept(bit >>> shift, bit & ((1 << shift) - 1));
            }
        }
    }

    /** The numbers of the values, and their groups. */
    private int[][] pairs() {
        int[][] pairs = new int[2][listed != null ? listed.count() : Bits.count(bits)];
        int[] filled = {0};
        forEach((value, group) -> {
            pairs[0][filled[0]] = value;
            pairs[1][filled[0]++] = group;
        });
        return pairs;
    }

    /** @param groupOf for each of the other's groups, the one here */
    public void addAll(DistinctValues other, int[] groupOf, int groups) {
        int[] numberOf = new int[other.values.count()];
        values.add(other.values.values(), numberOf);
        if (listed == null && other.listed == null && groups <= Long.SIZE && other.shift <= WORD_SHIFT) {
            rows += other.rows;
            add(numberOf, groupOf, 0, groups);
            if (listed == null) {
                addBits(other, numberOf, groupOf);
                return;
            }
            rows -= other.rows;
        }
        int[][] pairs = other.pairs();
        for (int pair = 0; pair < pairs[0].length; pair++) {
            pairs[0][pair] = numberOf[pairs[0][pair]];
            pairs[1][pair] = groupOf[pairs[1][pair]];
        }
        rows += other.rows - pairs[0].length;
        add(pairs[0], pairs[1], pairs[0].length, groups);
    }

    /** Each value's groups lie within a word on both sides, and are renumbered eight at a time. */
    private void addBits(DistinctValues other, int[] numberOf, int[] groupOf) {
        int width = 1 << other.shift;
        long[] ofBytes = new long[Math.ceilDiv(width, Byte.SIZE) << Byte.SIZE];
        for (int at = 0; at < ofBytes.length; at++) {
            int group = (at >>> Byte.SIZE) * Byte.SIZE + Integer.numberOfTrailingZeros(at & 0xff);
            ofBytes[at] =
                    (at & 0xff) == 0 || group >= groupOf.length ? 0 : ofBytes[at & (at - 1)] | (1L << groupOf[group]);
        }
        for (int value = 0; value < numberOf.length; value++) {
            int from = value << other.shift;
            long theirs = (other.bits[from >>> WORD_SHIFT] >>> from) & (-1L >>> -width);
            long ours = 0;
            for (int table = 0; table < ofBytes.length; table += 1 << Byte.SIZE, theirs >>>= Byte.SIZE) {
                ours |= ofBytes[table + (int) (theirs & 0xff)];
            }
            int to = numberOf[value] << shift;
            bits[to >>> WORD_SHIFT] |= ours << to;
        }
    }

    public void writeTo(ByteOutput out) {
        StateCodec.writeVector(out, values.values());
        out.writeVarLong(rows);
        out.writeBoolean(listed != null);
        if (listed != null) {
            for (int[] numbers : pairs()) {
                StateCodec.writeInts(out, numbers, numbers.length);
            }
        } else {
            out.write(shift);
            StateCodec.writeLongs(out, bits, Math.min(bits.length, Math.ceilDiv(values.count() << shift, Long.SIZE)));
        }
    }

    /** Makes a new one equal to the one that was written. */
    public void readFrom(ByteInput in, int groups) {
        Vector known = StateCodec.readVector(in);
        values.add(known, new int[known.size()]);
        rows = in.readVarLong();
        if (in.readBoolean()) {
            int[] numbers = StateCodec.readInts(in);
            rows -= numbers.length;
            add(numbers, StateCodec.readInts(in), numbers.length, groups);
        } else {
            shift = in.readByte();
            bits = StateCodec.readLongs(in);
        }
    }

    /** For each group, how many of them are not null. */
    public long[] counts(int groups) {
        long[] counts = new long[groups];
        int ofNull = values.numberOfNull();
        forEach((value, group) -> counts[group] += value == ofNull ? 0 : 1);
        return counts;
    }

    public long retainedBytes() {
        return values.retainedBytes() + (long) Long.BYTES * bits.length + (listed == null ? 0 : listed.retainedBytes());
    }
}
