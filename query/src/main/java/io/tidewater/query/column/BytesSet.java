package io.tidewater.query.column;

import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter.Bound;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

    /** For a list, the hashes of its values. */
    private final int @Nullable [] hashes;

    /** For a list, a bit for each hash, which spares most strangers the search. */
    private final long @Nullable [] hashBits;

    private BytesSet(ValueOrder order, List<byte[]> edges, boolean startsInside, int @Nullable [] hashes) {
        this.order = order;
        this.edges = edges.toArray(byte[][]::new);
        this.startsInside = startsInside;
        this.hashes = hashes;
        this.hashBits = hashes == null || hashes.length < 2 ? null : bitsOf(hashes);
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
        int[] hashes = new int[sorted.length];
        for (int i = 0; i < sorted.length; i++) {
            byte[] value = sorted[i];
            hashes[i] = hash(value, 0, value.length);
            if (i > 0 && Arrays.equals(value, sorted[i - 1])) {
                continue;
            }
            if (i > 0 && Arrays.equals(value, edges.getLast())) {
                edges.removeLast();
            } else {
                edges.add(value);
            }
            edges.add(successor(value));
        }
        return new BytesSet(order, edges, false, hashes);
    }

    static int hash(byte[] data, int from, int to) {
        return (int) (Words.hash(data, from, to) >>> 32);
    }

    boolean contains(byte[] data, int from, int to) {
        if (hashBits != null && !Bits.get(hashBits, hashBit(hash(data, from, to), hashBits))) {
            return false;
        }
        if (hashes != null && hashes.length == 1) {
            return Arrays.equals(data, from, to, edges[0], 0, edges[0].length);
        }
        return isInsideAfter(edgesUpTo(data, from, to));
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
    public BytesSet complement() {
        return new BytesSet(order, Arrays.asList(edges), !startsInside, null);
    }

    @Override
    public int @Nullable [] hashes() {
        return hashes != null && hashes.length <= MAX_INDEX_PROBES ? hashes : null;
    }

    @Override
    public int listed() {
        return hashes == null ? -1 : hashes.length;
    }

    private static long[] bitsOf(int[] hashes) {
        long[] bits = new long[hashes.length];
        for (int hash : hashes) {
            Bits.set(bits, hashBit(hash, bits));
        }
        return bits;
    }

    private static int hashBit(int hash, long[] bits) {
        return (int) ((Integer.toUnsignedLong(hash) * bits.length) >>> 26);
    }

    private static int compare(ValueOrder order, byte[] left, byte[] right) {
        return order.compare(left, 0, left.length, right);
    }

    private static byte[] successor(byte[] value) {
        return Arrays.copyOf(value, value.length + 1);
    }
}
