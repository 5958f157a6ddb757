package io.tidewater.scan.index;

import com.google.common.primitives.Ints;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.ByteRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Some of a part's bytes. */
final class ByteSet {
    static final ByteSet NONE = new Builder().build();

    /** Takes ranges in the order of their starts. */
    static final class Builder {
        private int[] edges = new int[8];
        private int size;

        Builder add(int from, int to) {
            if (size > 0 && from <= edges[size - 1]) {
                edges[size - 1] = Math.max(to, edges[size - 1]);
            } else if (from < to) {
                edges = Ints.ensureCapacity(edges, size + 2, size);
                edges[size++] = from;
                edges[size++] = to;
            }
            return this;
        }

        ByteSet build() {
            return new ByteSet(Arrays.copyOf(edges, size));
        }
    }

    private interface Rule {
        boolean holds(boolean inOne, boolean inOther);
    }

    /** Each range's start and end, strictly ascending. */
    private final int[] edges;

    private final int bytes;

    private ByteSet(int[] edges) {
        this.edges = edges;
        int sum = 0;
        for (int i = 0; i < edges.length; i += 2) {
            sum += edges[i + 1] - edges[i];
        }
        bytes = sum;
    }

    static ByteSet of(int from, int to) {
        return new Builder().add(from, to).build();
    }

    int bytes() {
        return bytes;
    }

    boolean holds(int from, int to) {
        int next = edgeAfter(from);
        return next % 2 == 1 && to <= edges[next];
    }

    boolean meets(int from, int to) {
        int next = edgeAfter(from);
        return next % 2 == 1 || (next < edges.length && edges[next] < to);
    }

    private int edgeAfter(int offset) {
        return Math.abs(Arrays.binarySearch(edges, offset) + 1);
    }

    ByteSet with(ByteSet other) {
        return merged(other, Boolean::logicalOr);
    }

    ByteSet within(ByteSet other) {
        return merged(other, Boolean::logicalAnd);
    }

    ByteSet without(ByteSet other) {
        return bytes == 0 ? this : merged(other, (inThis, inOther) -> inThis && !inOther);
    }

    private ByteSet merged(ByteSet other, Rule rule) {
        var merged = new Builder();
        for (int i = 0, j = 0, from = 0; i < edges.length || j < other.edges.length; ) {
            int to = Math.min(edge(i), other.edge(j));
            if (rule.holds(i % 2 == 1, j % 2 == 1)) {
                merged.add(from, to);
            }
            i += edge(i) == to ? 1 : 0;
            j += other.edge(j) == to ? 1 : 0;
            from = to;
        }
        return merged.build();
    }

    private int edge(int i) {
        return i < edges.length ? edges[i] : Integer.MAX_VALUE;
    }

    /** Ascending. One that would be longer is cut evenly. */
    List<ByteRange> ranges(int mostBytes) {
        List<ByteRange> ranges = new ArrayList<>();
        for (int i = 0; i < edges.length; i += 2) {
            for (int from = edges[i];
                    from < edges[i + 1];
                    from = ranges.getLast().to()) {
                int left = edges[i + 1] - from;
                ranges.add(new ByteRange(from, from + Math.ceilDiv(left, Math.ceilDiv(left, mostBytes))));
            }
        }
        return ranges;
    }

    void writeTo(ByteOutput out) {
        out.writeList(Ints.asList(edges), edge -> out.writeVarLong(edge));
    }

    static ByteSet readFrom(ByteInput in) {
        return new ByteSet(Ints.toArray(in.readList(in::readVarInt)));
    }
}
