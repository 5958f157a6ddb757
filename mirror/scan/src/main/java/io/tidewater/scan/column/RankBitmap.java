package io.tidewater.scan.column;

import com.google.common.base.Suppliers;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Integers as one bit for each in their span. Unlike a {@link LongSet}, it is made without sorting them. */
public final class RankBitmap implements ValueSet {
    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int MAX_WORDS_PER_VALUE = 16;
    private static final int MAX_WORDS = 1 << 22;
    private static final int BLOCK_BITS = 4096;

    /** So few values are tested faster as ranges. */
    private static final int FEW = 64;

    private final long lowest;
    /** The last word is empty, and stands for all that lie outside. */
    private final long[] words;

    private final long highest;
    private final Supplier<int[]> firstFromBlock = Suppliers.memoize(this::firstFromEachBlock);
    private int listed = -1;

    /** Empty, until it is {@linkplain #add added} to. That must end before it is read. */
    public RankBitmap(long lowest, long highest) {
        this.lowest = lowest;
        this.highest = highest;
        words = new long[(int) ((highest - lowest) >>> 6) + 2];
    }

    /** The numbers of the selected rows. */
    static ValueSet of(Selection selection) {
        var set = new RankBitmap(0, (long) selection.words.length * Long.SIZE);
        System.arraycopy(selection.words, 0, set.words, 0, selection.words.length);
        return set.listed() <= FEW ? set.within(set.lowest, set.highest) : set;
    }

    /** Whether so many values between these bounds are close enough together. */
    public static boolean suits(long lowest, long highest, long count) {
        return lowest <= highest && (highest - lowest) >>> 6 < Math.min(MAX_WORDS_PER_VALUE * count + 64, MAX_WORDS);
    }

    void add(long rank) {
        Bits.set(words, (int) (rank - lowest));
    }

    /** Adds the first so many values. Any number of threads may do so at once. */
    public void addAll(LongVector values, int count) {
        int word = 0;
        long bits = 0;
        for (int row = 0; row < count; row++) {
            if (!values.isNull(row)) {
                long offset = values.get(row) - lowest;
                if (offset >>> 6 != word) {
                    merge(word, bits);
                    word = (int) (offset >>> 6);
                    bits = 0;
                }
                bits |= 1L << offset;
            }
        }
        merge(word, bits);
    }

    /** Of one with the same bounds. */
    public void addAll(RankBitmap other) {
        for (int word = 0; word < words.length; word++) {
            words[word] |= other.words[word];
        }
    }

    private void merge(int word, long bits) {
        if ((bits & ~words[word]) != 0) {
            WORD.getAndBitwiseOr(words, word, bits);
        }
    }

    /** 1 if it holds the rank, and otherwise 0, with no branch. */
    long bit(long rank) {
        long offset = rank - lowest;
        long beyond = (offset >>> 6) - (words.length - 1);
        return (words[words.length - 1 + (int) (beyond & (beyond >> 63))] >>> offset) & 1;
    }

    /** The {@link #bit} of 64 ranks. */
    long bits(long[] ranks, int from) {
        long passed = 0;
        for (int i = Long.SIZE - 1; i >= 0; i--) {
            passed = 2 * passed + bit(ranks[from + i]);
        }
        return passed;
    }

    /** Its least value from one on that is at most {@code max}, or else empty. */
    OptionalLong next(long from, long max) {
        if (max < lowest || from > highest || from > max) {
            return OptionalLong.empty();
        }
        int end = offsetOf(max) + 1;
        int found = Bits.nextSet(words, offsetOf(from), end);
        return found < end ? OptionalLong.of(lowest + found) : OptionalLong.empty();
    }

    Verdict covers(long min, long max) {
        if (max < lowest || min > highest || !hasAny(offsetOf(min), offsetOf(max) + 1)) {
            return Verdict.NONE;
        }
        return min == max ? Verdict.ALL : Verdict.SOME;
    }

    /** Each page of a table may ask, about a span that is nearly empty, so this must not take longer for a wide one. */
    private boolean hasAny(int from, int to) {
        int nextBlock = from / BLOCK_BITS + 1;
        int near = Math.min(to, nextBlock * BLOCK_BITS);
        return Bits.nextSet(words, from, near) < near
                || (near < to && firstFromBlock.get()[nextBlock] < to);
    }

    private int[] firstFromEachBlock() {
        int bits = words.length * Long.SIZE;
        int[] first = new int[Math.ceilDiv(bits, BLOCK_BITS)];
        for (int block = 0, found = -1; block < first.length; block++) {
            found = found >= block * BLOCK_BITS ? found : Bits.nextSet(words, block * BLOCK_BITS, bits);
            first[block] = found;
        }
        return first;
    }

    int countWithin(long min, long max) {
        if (max < lowest || min > highest) {
            return 0;
        }
        int from = offsetOf(min);
        int last = offsetOf(max);
        int count =
                -Long.bitCount(words[from >>> 6] & ~(-1L << from)) - Long.bitCount(words[last >>> 6] >>> last >>> 1);
        for (int w = from >>> 6; w <= last >>> 6; w++) {
            count += Long.bitCount(words[w]);
        }
        return count;
    }

    /** Its values from {@code min} to {@code max}, as intervals. */
    LongSet within(long min, long max) {
        long[] values = new long[countWithin(min, max)];
        for (int i = 0, at = offsetOf(min); i < values.length; i++, at++) {
            at = Bits.nextSet(words, at, Integer.MAX_VALUE);
            values[i] = lowest + at;
        }
        return LongSet.of(ValueOrder.INTEGERS, values);
    }

    private int offsetOf(long rank) {
        return (int) (Math.clamp(rank, lowest, highest) - lowest);
    }

    @Override
    public Verdict covers(Value min, Value max) {
        return covers(ValueOrder.number(min), ValueOrder.number(max));
    }

    @Override
    public void writeTo(ByteOutput out) {
        within(lowest, highest).writeTo(out);
    }

    @Override
    public ValueSet complement() {
        return within(lowest, highest).complement();
    }

    @Override
    public ValueSet codes() {
        return this;
    }

    @Override
    public int @Nullable [] hashes() {
        return null;
    }

    @Override
    public int listed() {
        int known = listed;
        if (known < 0) {
            known = Bits.count(words);
            listed = known;
        }
        return known;
    }
}
