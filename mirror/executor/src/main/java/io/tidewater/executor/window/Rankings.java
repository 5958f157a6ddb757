package io.tidewater.executor.window;

import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import org.jspecify.annotations.Nullable;

/** The window functions that go only by a row's place in its partition. Results are in the order of the rows. */
final class Rankings {
    private interface OfPlace {
        long at(int place, int partitionStart, int partitionEnd);
    }

    private Rankings() {}

    static Vector rank(AggregateFunction function, SortedRows sorted) {
        if (function == AggregateFunction.ROW_NUMBER) {
            return each(sorted, Representation.INTEGER, null, (place, from, _) -> place - from + 1L);
        }
        SortedRows.Peers peers = sorted.peers();
        return switch (function) {
            case RANK -> each(sorted, Representation.INTEGER, null, (place, from, _) -> peers.start(place) - from + 1L);
            case DENSE_RANK ->
                each(
                        sorted,
                        Representation.INTEGER,
                        null,
                        (place, from, _) -> peers.runOfPlace[place] - peers.runOfPlace[from] + 1L);
            case PERCENT_RANK ->
                each(
                        sorted,
                        Representation.FLOAT,
                        null,
                        (place, from, to) -> share(peers.start(place) - from, Math.max(1, to - from - 1)));
            case CUME_DIST ->
                each(
                        sorted,
                        Representation.FLOAT,
                        null,
                        (place, from, to) -> share(peers.end(place) - from, to - from));
            default -> throw new IllegalArgumentException("No ranking: " + function);
        };
    }

    /** @param counts of buckets, the same throughout a partition. The first buckets each take one of the rows that are left over. */
    static Vector ntile(SortedRows sorted, LongValues counts) {
        return each(sorted, Representation.INTEGER, counts.nulls(), (place, from, to) -> {
            long buckets = Math.max(1, counts.values()[sorted.rows[place]]);
            long small = (to - from) / buckets;
            long large = (to - from) % buckets;
            int index = place - from;
            return 1 + (index < large * (small + 1) ? index / (small + 1) : (index - large) / small);
        });
    }

    private static long share(int part, int whole) {
        return Double.doubleToRawLongBits((double) part / whole);
    }

    private static Vector each(
            SortedRows sorted, Representation representation, long @Nullable [] nulls, OfPlace function) {
        long[] results = new long[sorted.size()];
        for (int partition = 0; partition < sorted.partitions(); partition++) {
            int from = sorted.partitionStarts[partition];
            int to = sorted.partitionStarts[partition + 1];
            for (int place = from; place < to; place++) {
                results[sorted.rows[place]] = function.at(place, from, to);
            }
        }
        return new LongValues(representation, results.length, results, nulls);
    }
}
