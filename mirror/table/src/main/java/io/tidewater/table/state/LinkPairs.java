package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An immutable set of pairs of a {@link Labels#LINK link} and a label, sorted by both. */
public final class LinkPairs {
    public static final LinkPairs NONE = new LinkPairs(new long[0], new long[0]);

    public interface Test {
        boolean passes(long link, long label);
    }

    /** Takes pairs in any order, and any of them repeatedly. */
    public static final class Builder {
        private long[] links = new long[16];
        private long[] labels = new long[16];
        private int size;

        public Builder add(long link, long label) {
            if (size == links.length) {
                links = Arrays.copyOf(links, 2 * size);
                labels = Arrays.copyOf(labels, 2 * size);
            }
            if (size == 0 || links[size - 1] != link || labels[size - 1] != label) {
                links[size] = link;
                labels[size++] = label;
            }
            return this;
        }

        public Builder addAll(LinkPairs pairs) {
            for (int i = 0; i < pairs.size(); i++) {
                add(pairs.links[i], pairs.labels[i]);
            }
            return this;
        }

        /** At least the number of different pairs. */
        public int size() {
            return size;
        }

        public LinkPairs build() {
            long[] sorted = Arrays.copyOf(links, size);
            Arrays.sort(sorted);
            // Each link's labels go to its stretch of the sorted links, and are then sorted there.
            long[] placed = new long[size];
            int[] taken = new int[size];
            for (int i = 0; i < size; i++) {
                int first = lowerBound(sorted, links[i]);
                placed[first + taken[first]++] = labels[i];
            }
            var distinct = new Builder();
            for (int i = 0; i < size; i++) {
                Arrays.sort(placed, i, i + taken[i]);
                distinct.add(sorted[i], placed[i]);
            }
            return distinct.inOrder();
        }

        private LinkPairs inOrder() {
            return size == 0 ? NONE : new LinkPairs(Arrays.copyOf(links, size), Arrays.copyOf(labels, size));
        }
    }

    private final long[] links;
    private final long[] labels;

    private LinkPairs(long[] links, long[] labels) {
        this.links = links;
        this.labels = labels;
    }

    public int size() {
        return links.length;
    }

    public boolean isEmpty() {
        return links.length == 0;
    }

    public long link(int place) {
        return links[place];
    }

    public long label(int place) {
        return labels[place];
    }

    /** The place of the first pair whose link is not below this one. */
    public int placeOf(long link) {
        return lowerBound(links, link);
    }

    public boolean hasLink(long link) {
        return hasLinkWithin(link, link);
    }

    public boolean hasLinkWithin(long least, long most) {
        int place = placeOf(least);
        return place < size() && links[place] <= most;
    }

    public boolean contains(long link, long label) {
        int from = placeOf(link);
        return Arrays.binarySearch(labels, from, end(from, link), label) >= 0;
    }

    public long[] labelsOf(long link) {
        int from = placeOf(link);
        int to = end(from, link);
        return from == to ? NONE.labels : Arrays.copyOfRange(labels, from, to);
    }

    public LinkPairs plus(LinkPairs other) {
        return other.isEmpty() ? this : new Builder().addAll(this).addAll(other).build();
    }

    public LinkPairs minus(LinkPairs other) {
        return other.isEmpty() ? this : filter((link, label) -> !other.contains(link, label));
    }

    public LinkPairs filter(Test test) {
        var kept = new Builder();
        for (int i = 0; i < size(); i++) {
            if (test.passes(links[i], labels[i])) {
                kept.add(links[i], labels[i]);
            }
        }
        return kept.inOrder();
    }

    /** The pairs from one place up to another, or to the end. */
    public LinkPairs slice(int from, int to) {
        int end = Math.min(to, size());
        return new LinkPairs(Arrays.copyOfRange(links, from, end), Arrays.copyOfRange(labels, from, end));
    }

    private int end(int from, long link) {
        int to = from;
        while (to < size() && links[to] == link) {
            to++;
        }
        return to;
    }

    private static int lowerBound(long[] sorted, long value) {
        int low = 0;
        int high = sorted.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void writeTo(ByteOutput out) {
        out.writeVarLong(size());
        for (int i = 0; i < size(); i++) {
            out.writeZigZag(links[i] - (i == 0 ? 0 : links[i - 1]));
            out.writeLong(labels[i]);
        }
    }

    static LinkPairs readFrom(ByteInput in) {
        var pairs = new Builder();
        long link = 0;
        for (int left = in.readVarInt(); left > 0; left--) {
            link += in.readZigZag();
            pairs.add(link, in.readLong());
        }
        return pairs.inOrder();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof LinkPairs pairs
                && Arrays.equals(links, pairs.links)
                && Arrays.equals(labels, pairs.labels);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(links) + Arrays.hashCode(labels);
    }

    @Override
    public String toString() {
        return IntStream.range(0, size())
                .mapToObj(i -> links[i] + " under " + labels[i])
                .collect(Collectors.joining(", ", "[", "]"));
    }
}
