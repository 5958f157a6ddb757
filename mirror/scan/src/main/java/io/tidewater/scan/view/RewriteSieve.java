package io.tidewater.scan.view;

import com.google.common.collect.Lists;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.split.Part;
import io.tidewater.table.codec.Words;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells which segments of rewrites may have a key in a range. Each batch's spans nearly all keys, though few of them meet any one old
 * row group.
 *
 * @param leads the distinct {@link Keys#lead leads} of each segment, all in one order
 * @param owners for each of those, its segment's place
 */
record RewriteSieve(List<Part.Identity> segments, long[] leads, int[] owners) implements Weighed {
    static final RewriteSieve EMPTY = new RewriteSieve(List.of(), new long[0], new int[0]);
    static final int BYTES_PER_LEAD = Long.BYTES + Integer.BYTES;

    /** With so many leads for each segment, a range is taken to meet them all. */
    private static final int LEADS_PER_SEGMENT = 4;

    /**
     * The sieve as one list of segments needs it.
     *
     * @param places for each of the sieve's segments its place in that list, or -1
     * @param unknown the places of those that the sieve lacks
     */
    record Bound(RewriteSieve sieve, int[] places, BitSet unknown) {
        /** Removes from some places those of segments that have no key in the range. */
        void narrow(KeyRange range, BitSet suspects) {
            long[] leads = sieve.leads;
            long last = leadOf(range.max());
            long least = leadOf(range.min());
            int first = Rewrites.firstThat(leads.length, i -> leads[i] >= least);
            int most = first + LEADS_PER_SEGMENT * suspects.cardinality();
            if (most < leads.length && leads[most] <= last) {
                return;
            }
            var met = (BitSet) unknown.clone();
            for (int i = first; i < leads.length && leads[i] <= last; i++) {
                if (places[sieve.owners[i]] >= 0) {
                    met.set(places[sieve.owners[i]]);
                }
            }
            suspects.and(met);
        }
    }

    Bound boundTo(List<Part.Pending> listed) {
        Map<Part.Identity, Integer> byIdentity = new HashMap<>();
        listed.forEach(segment -> byIdentity.put(segment.identity(), byIdentity.size()));
        int[] places = segments.stream()
                .mapToInt(segment -> byIdentity.getOrDefault(segment, -1))
                .toArray();
        var unknown = new BitSet();
        unknown.set(0, listed.size());
        IntStream.of(places).filter(place -> place >= 0).forEach(unknown::clear);
        return new Bound(this, places, unknown);
    }

    /** One for just these segments. It asks only for the keys of those that it lacks. */
    RewriteSieve of(List<Part.Pending> listed, Function<Part.Pending, Iterable<Keys>> keysOf) {
        Bound bound = boundTo(listed);
        LongStream.Builder allLeads = LongStream.builder();
        IntStream.Builder allOwners = IntStream.builder();
        for (int i = 0; i < leads.length; i++) {
            if (bound.places[owners[i]] >= 0) {
                allLeads.add(leads[i]);
                allOwners.add(bound.places[owners[i]]);
            }
        }
        bound.unknown.stream()
                .forEach(place -> keysOf.apply(listed.get(place)).forEach(keys -> {
                    for (int row = 0; row < keys.size(); row++) {
                        if (row == 0 || keys.lead(row) != keys.lead(row - 1)) {
                            allLeads.add(keys.lead(row));
                            allOwners.add(place);
                        }
                    }
                }));
        LongVector unsorted = LongVector.of(allLeads.build().toArray());
        int[] unsortedOwners = allOwners.build().toArray();
        int[] order = KeyOrder.sort(Keys.of(List.of(unsorted)));
        long[] sorted = unsorted.take(order).values();
        Arrays.setAll(order, i -> unsortedOwners[order[i]]);
        return new RewriteSieve(List.copyOf(Lists.transform(listed, Part::identity)), sorted, order);
    }

    private static long leadOf(Key key) {
        return Words.bigLong(Arrays.copyOf(key.bytes(), Long.BYTES), 0) ^ Long.MIN_VALUE;
    }

    @Override
    public long retainedBytes() {
        return (long) BYTES_PER_LEAD * leads.length + 64L * segments.size();
    }
}
