package io.tidewater.scan.column;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter.Bound;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Intervals of byte strings, held as the ascending edges at which membership flips. A value at an edge lies beyond it,
 * and a value's successor is itself with a zero byte appended.
 */
final class BytesSet implements ValueSet {
    final ValueOrder order;
    final byte[][] edges;

    /** Whether the values below the first edge belong to the set. */
    final boolean startsInside;

    private final @Nullable Listed listed;

    /** Which of a table's first so many strings it holds, and the same for the tables that it met before. */
    private record Codes(
            StringTable table,
            int entries,
            ValueSet accepted,
            @Nullable Codes others) {}

    private volatile @Nullable Codes known;

    /** Counted without a lock: a lost update only delays {@link #known}. */
    private long rowsWithoutCodes;

    /** The values of a list, in a hash table with open addressing. */
    private static final class Listed {
        final List<byte[]> values;
        final int[] hashes;

        /** A value's hash in the high half and its index plus one in the low half; a quarter full at most. */
        private final long[] slots;

        private final int shift;

        /** A bit for each value's {@link #sketch}: small enough to stay in the processor's cache, unlike the slots. */
        private final long[] sieve;

        Listed(List<byte[]> values) {
            this.values = values;
            hashes = values.stream()
                    .mapToInt(value -> hash(value, 0, value.length))
                    .toArray();
            slots = new long[8 * Integer.highestOneBit(Math.max(1, hashes.length))];
            shift = Integer.numberOfLeadingZeros(slots.length) + 1;
            sieve = new long[slots.length / 8];
            for (int i = 0; i < hashes.length; i++) {
                Bits.set(sieve, sketch(values.get(i), 0, values.get(i).length));
                int slot = hashes[i] >>> shift;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = ((long) hashes[i] << 32) | (i + 1L);
            }
        }

        /** Drops most rows that are not listed, with no branch on the data. */
        void sift(byte[] data, int[] offsets, long[] words) {
            for (int w = 0; w < words.length; w++) {
                long passed = 0;
                for (long rest = words[w]; rest != 0; rest &= rest - 1) {
                    int row = (w << 6) + Long.numberOfTrailingZeros(rest);
                    int bit = sketch(data, offsets[row], offsets[row + 1]);
                    passed |= ((sieve[bit >>> 6] >>> bit) & 1) << row;
                }
                words[w] = passed;
            }
        }

        /** A cheap hash of the value's two ends, as the number of a bit in the sieve. */
        private int sketch(byte[] data, int from, int to) {
            long ends = to - from < Long.BYTES
                    ? Words.hash(data, from, to)
                    : Words.bigLong(data, from) * 0xC2B2AE3D27D4EB4FL + Words.bigLong(data, to - Long.BYTES);
            return LongSet.hash(ends) >>> (shift - 3);
        }

        boolean contains(byte[] data, int from, int to) {
            if (hashes.length == 1) {
                return matches(0, data, from, to);
            }
            int hash = hash(data, from, to);
            for (int slot = hash >>> shift; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
                if ((int) (slots[slot] >> 32) == hash && matches((int) slots[slot] - 1, data, from, to)) {
                    return true;
                }
            }
            return false;
        }

        private boolean matches(int index, byte[] data, int from, int to) {
            byte[] value = values.get(index);
            return Arrays.equals(data, from, to, value, 0, value.length);
        }
    }

    private BytesSet(ValueOrder order, List<byte[]> edges, boolean startsInside, @Nullable Listed listed) {
        this.order = order;
        this.edges = edges.toArray(byte[][]::new);
        this.startsInside = startsInside;
        this.listed = listed;
    }

    static BytesSet range(ValueOrder order, @Nullable Bound lower, @Nullable Bound upper) {
        List<byte[]> edges = new ArrayList<>();
        if (lower != null) {
            byte[] value = ValueOrder.bytes(lower.value());
            edges.add(lower.inclusive() ? value : successor(value));
        }
        if (upper != null) {
            byte[] value = ValueOrder.bytes(upper.value());
            edges.add(upper.inclusive() ? successor(value) : value);
        }
        if (edges.size() == 2 && compare(order, edges.get(0), edges.get(1)) >= 0) {
            edges.clear();
        }
        return new BytesSet(order, edges, lower == null, null);
    }

    static BytesSet ranges(ValueOrder order, List<Value> edges, boolean startsInside) {
        return new BytesSet(order, edges.stream().map(ValueOrder::bytes).toList(), startsInside, null);
    }

    static BytesSet ofVectors(ValueOrder order, List<ColumnVector> vectors) {
        List<byte[]> values = new ArrayList<>();
        for (ColumnVector vector : vectors) {
            for (int row = 0; row < vector.size(); row++) {
                if (!vector.isNull(row)) {
                    values.add(((BytesVector) vector).get(row));
                }
            }
        }
        return of(order, values);
    }

    static BytesSet of(ValueOrder order, List<byte[]> values) {
        byte[][] sorted = values.toArray(byte[][]::new);
        Arrays.sort(sorted, (left, right) -> compare(order, left, right));
        List<byte[]> edges = new ArrayList<>();
        List<byte[]> distinct = new ArrayList<>();
        for (int i = 0; i < sorted.length; i++) {
            byte[] value = sorted[i];
            if (i > 0 && Arrays.equals(value, sorted[i - 1])) {
                continue;
            }
            if (i > 0 && Arrays.equals(value, edges.getLast())) {
                edges.removeLast();
            } else {
                edges.add(value);
            }
            edges.add(successor(value));
            distinct.add(value);
        }
        return new BytesSet(order, edges, false, new Listed(distinct));
    }

    static BytesSet readFrom(ByteInput in, ValueOrder order) {
        boolean isList = in.readBoolean();
        boolean startsInside = in.readBoolean();
        List<byte[]> values = in.readList(in::readSized);
        return isList ? of(order, values) : new BytesSet(order, values, startsInside, null);
    }

    @Override
    public void writeTo(ByteOutput out) {
        out.writeBoolean(listed != null);
        out.writeBoolean(startsInside);
        out.writeList(listed != null ? listed.values : Arrays.asList(edges), out::writeSized);
    }

    static int hash(byte[] data, int from, int to) {
        return (int) (Words.hash(data, from, to) >>> 32);
    }

    boolean contains(byte[] data, int from, int to) {
        return listed != null ? listed.contains(data, from, to) : isInsideAfter(edgesUpTo(data, from, to));
    }

    /** Removes from the selection the entries that are not in the set. */
    void retain(byte[] data, int[] offsets, Selection selection) {
        if (listed != null) {
            listed.sift(data, offsets, selection.words);
        }
        selection.retainIf(entry -> contains(data, offsets[entry], offsets[entry + 1]));
    }

    /**
     * The codes of its values among at least the table's first so many. Null until so many rows have been tested one by one that
     * testing the table's strings repays.
     */
    @Nullable
    ValueSet codesIn(StringTable table, int entries, int rows) {
        Codes before = known;
        for (Codes each = before; each != null; each = each.others) {
            if (each.table.equals(table) && each.entries >= entries) {
                return each.accepted;
            }
        }
        int size = table.size();
        boolean looksUp = listed != null && listed() < size / 2;
        rowsWithoutCodes += rows;
        if (rowsWithoutCodes < (looksUp ? listed() : size)) {
            return null;
        }
        rowsWithoutCodes = 0;
        ValueSet accepted;
        if (listed != null && looksUp) {
            accepted = LongSet.of(
                    ValueOrder.INTEGERS,
                    listed.values.stream()
                            .mapToLong(value -> table.find(value, 0, value.length))
                            .filter(code -> code != StringTable.NONE)
                            .toArray());
        } else {
            BytesVector strings = table.entries();
            Selection passed = Selection.all(strings.size());
            retain(strings.data(), strings.offsets(), passed);
            accepted = RankBitmap.of(passed);
        }
        known = new Codes(table, size, accepted, before != null && before.table.equals(table) ? before.others : before);
        return accepted;
    }

    /** The number of edges at or below the value. */
    int edgesUpTo(byte[] data, int from, int to) {
        int low = 0;
        int high = edges.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (order.compare(data, from, to, edges[middle]) >= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    boolean isInsideAfter(int edgesPassed) {
        return startsInside == (edgesPassed % 2 == 0);
    }

    @Override
    public Verdict covers(Value min, Value max) {
        byte[] low = ValueOrder.bytes(min);
        int passed = edgesUpTo(low, 0, low.length);
        if (passed < edges.length && compare(order, ValueOrder.bytes(max), edges[passed]) >= 0) {
            return Verdict.SOME;
        }
        return isInsideAfter(passed) ? Verdict.ALL : Verdict.NONE;
    }

    @Override
    public ValueSet codes() {
        return LongSet.of(
                ValueOrder.INTEGERS,
                Objects.requireNonNull(listed).values.stream()
                        .mapToLong(value -> Labels.code(new Value.OfBytes(value)))
                        .toArray());
    }

    @Override
    public BytesSet complement() {
        return new BytesSet(order, Arrays.asList(edges), !startsInside, null);
    }

    @Override
    public int @Nullable [] hashes() {
        return listed != null && listed() <= MAX_INDEX_PROBES ? listed.hashes : null;
    }

    @Override
    public boolean isStriped() {
        return listed == null && edges.length > 4;
    }

    @Override
    public int listed() {
        return listed == null ? -1 : listed.hashes.length;
    }

    private static int compare(ValueOrder order, byte[] left, byte[] right) {
        return order.compare(left, 0, left.length, right);
    }

    private static byte[] successor(byte[] value) {
        return Arrays.copyOf(value, value.length + 1);
    }
}
