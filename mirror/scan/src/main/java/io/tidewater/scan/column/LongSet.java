package io.tidewater.scan.column;

import com.google.common.primitives.Longs;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.filter.Filter.Bound;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Inclusive intervals of {@linkplain ValueOrder#rank ranks}. */
final class LongSet implements ValueSet {
    /** So many stand for all in a guess. */
    private static final int SAMPLED_INTERVALS = 8;

    final long[] lows;
    final long[] highs;
    private final ValueOrder order;
    private final int listed;
    private int @Nullable [] hashes;

    /** The ranks of a list, if they lie close together. */
    private @Nullable RankBitmap bitmap;
    /** For any other list, a superset of their hashes. */
    private long @Nullable [] sieve;

    private LongSet(ValueOrder order, long[] lows, long[] highs, int listed) {
        this.order = order;
        this.lows = lows;
        this.highs = highs;
        this.listed = listed;
    }

    static LongSet range(ValueOrder order, @Nullable Bound lower, @Nullable Bound upper) {
        long low = Long.MIN_VALUE;
        long high = Long.MAX_VALUE;
        boolean empty = false;
        if (lower != null) {
            long value = ValueOrder.number(lower.value());
            low = lower.inclusive() ? order.lowestRank(value) : order.highestRank(value) + 1;
            empty = !lower.inclusive() && low == Long.MIN_VALUE;
        }
        if (upper != null) {
            long value = ValueOrder.number(upper.value());
            high = upper.inclusive() ? order.highestRank(value) : order.lowestRank(value) - 1;
            empty |= !upper.inclusive() && high == Long.MAX_VALUE;
        }
        return empty || low > high
                ? of(order, new long[0])
                : new LongSet(order, new long[] {low}, new long[] {high}, -1);
    }

    static LongSet ranges(List<Value> edges, boolean startsInside) {
        long[] lows = new long[Math.ceilDiv(edges.size(), 2)];
        long[] highs = new long[lows.length];
        for (int i = 0; i < lows.length; i++) {
            lows[i] = ValueOrder.number(edges.get(2 * i));
            highs[i] = 2 * i + 1 < edges.size() ? ValueOrder.number(edges.get(2 * i + 1)) - 1 : Long.MAX_VALUE;
        }
        var fromFirstEdge = new LongSet(ValueOrder.INTEGERS, lows, highs, -1);
        return startsInside ? fromFirstEdge.complement() : fromFirstEdge;
    }

    static LongSet ofVectors(ValueOrder order, List<ColumnVector> vectors) {
        long[] values = new long
                [vectors.stream().mapToInt(v -> v.size() - v.nullCount()).sum()];
        int next = 0;
        for (ColumnVector vector : vectors) {
            for (int row = 0; row < vector.size(); row++) {
                if (!vector.isNull(row)) {
                    values[next++] = ((LongVector) vector).get(row);
                }
            }
        }
        return of(order, values);
    }

    /** Takes over the array. */
    static LongSet of(ValueOrder order, long[] values) {
        long[] ranks = values;
        if (order == ValueOrder.FLOATS) {
            ranks = new long[2 * values.length];
            for (int i = 0; i < values.length; i++) {
                ranks[2 * i] = order.lowestRank(values[i]);
                ranks[2 * i + 1] = order.highestRank(values[i]);
            }
        }
        Arrays.sort(ranks);
        long[] lows = new long[ranks.length];
        long[] highs = new long[ranks.length];
        int intervals = 0;
        int distinct = 0;
        for (long rank : ranks) {
            distinct += intervals == 0 || rank != highs[intervals - 1] ? 1 : 0;
            if (intervals == 0 || Long.compareUnsigned(rank - highs[intervals - 1], 1) > 0) {
                lows[intervals++] = rank;
            }
            highs[intervals - 1] = rank;
        }
        var set = new LongSet(order, Arrays.copyOf(lows, intervals), Arrays.copyOf(highs, intervals), distinct);
        if (ranks.length <= MAX_INDEX_PROBES) {
            set.hashes = Arrays.stream(ranks).mapToInt(LongSet::hash).toArray();
        }
        if (intervals > 1) {
            set.noteMembers(ranks);
        }
        return set;
    }

    static LongSet readFrom(ByteInput in, ValueOrder order) {
        boolean isList = in.readBoolean();
        long[] lows = Longs.toArray(in.readList(in::readZigZag));
        long[] highs = Longs.toArray(in.readList(in::readZigZag));
        return isList
                ? of(
                        order,
                        IntStream.range(0, lows.length)
                                .boxed()
                                .flatMapToLong(i -> LongStream.rangeClosed(lows[i], highs[i]))
                                .map(order::unrank)
                                .toArray())
                : new LongSet(order, lows, highs, -1);
    }

    @Override
    public void writeTo(ByteOutput out) {
        out.writeBoolean(listed >= 0);
        out.writeList(Longs.asList(lows), out::writeZigZag);
        out.writeList(Longs.asList(highs), out::writeZigZag);
    }

    private void noteMembers(long[] ranks) {
        if (RankBitmap.suits(ranks[0], ranks[ranks.length - 1], ranks.length)) {
            bitmap = new RankBitmap(ranks[0], ranks[ranks.length - 1]);
            for (long rank : ranks) {
                bitmap.add(rank);
            }
        } else {
            sieve = new long[Integer.highestOneBit(ranks.length)];
            for (long rank : ranks) {
                Bits.set(sieve, hashBit(rank, sieve));
            }
        }
    }

    private static int hashBit(long rank, long[] bits) {
        return (int) ((Integer.toUnsignedLong(hash(rank)) * bits.length) >>> 26);
    }

    /** Its high bits are the well-mixed ones. */
    static int hash(long rank) {
        return (int) ((rank * 0x9E3779B97F4A7C15L) >>> 32);
    }

    @Nullable
    RankBitmap bitmap() {
        return bitmap;
    }

    /** 1 for the ranks that it holds and, if it is a list, 0 for most others, with no branch on the rank. */
    long mayContain(long rank) {
        long[] bits = sieve;
        if (bits == null) {
            return 1;
        }
        int bit = hashBit(rank, bits);
        return (bits[bit >>> 6] >>> bit) & 1;
    }

    /** The sign bit if {@code above} exceeds {@code width}, unsigned: the borrow of that subtraction, with no branch. */
    static long exceeds(long above, long width) {
        return ((~width & above) | ((~width | above) & (width - above))) & Long.MIN_VALUE;
    }

    boolean contains(long rank) {

        int interval = firstReaching(rank);
        return interval < lows.length && lows[interval] <= rank;
    }

    /** The first interval that ends at or above the rank, or the number of intervals. */
    int firstReaching(long rank) {
        int found = Arrays.binarySearch(highs, rank);
        return found >= 0 ? found : -found - 1;
    }

    /** The first interval that starts above the rank, or the number of intervals. */
    int firstAbove(long rank) {
        int found = Arrays.binarySearch(lows, rank);
        return found >= 0 ? found + 1 : -found - 1;
    }

    Verdict covers(long minRank, long maxRank) {
        int interval = firstReaching(minRank);
        if (interval == lows.length || lows[interval] > maxRank) {
            return Verdict.NONE;
        }
        return lows[interval] <= minRank && highs[interval] >= maxRank ? Verdict.ALL : Verdict.SOME;
    }

    @Override
    public Verdict covers(Value min, Value max) {
        return covers(order.lowestRank(ValueOrder.number(min)), order.highestRank(ValueOrder.number(max)));
    }

    @Override
    public ValueSet codes() {
        return this;
    }

    @Override
    public LongSet complement() {
        int count = lows.length;
        long[] gapLows = new long[count + 1];
        long[] gapHighs = new long[count + 1];
        gapLows[0] = Long.MIN_VALUE;
        gapHighs[count] = Long.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            gapHighs[i] = lows[i] - 1;
            gapLows[i + 1] = highs[i] + 1;
        }
        int from = count > 0 && lows[0] == Long.MIN_VALUE ? 1 : 0;
        int to = count > 0 && highs[count - 1] == Long.MAX_VALUE ? count : count + 1;
        return new LongSet(order, Arrays.copyOfRange(gapLows, from, to), Arrays.copyOfRange(gapHighs, from, to), -1);
    }

    @Override
    public int @Nullable [] hashes() {
        return hashes;
    }

    @Override
    public boolean isStriped() {
        return listed < 0 && lows.length > 2;
    }

    @Override
    public int listed() {
        return listed;
    }

    @Override
    public double share(Value min, Value max) {
        if (order != ValueOrder.INTEGERS) {
            return ValueSet.super.share(min, max);
        }
        long low = ValueOrder.number(min);
        long high = ValueOrder.number(max);
        int first = firstReaching(low);
        int end = Math.min(firstAbove(high), first + SAMPLED_INTERVALS);
        double held = 0;
        for (int i = first; i < end; i++) {
            held += (double) Math.min(high, highs[i]) - (double) Math.max(low, lows[i]) + 1;
        }
        double last = (double) (end < lows.length ? Math.min(high, lows[end] - 1) : high);
        return held == 0 ? 0 : Math.clamp(held / (last - (double) low + 1), 0, 1);
    }
}
