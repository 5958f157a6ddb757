package io.tidewater.scan.slice;

import io.tidewater.scan.cache.BoundedCache;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Shares one cache's shelter among slices, so that as many tenants as possible have theirs. A reserve stays free for new slices
 * and for growth, and the largest slices go to keep it so. See journal/tenants-at-full-size.md.
 */
final class SliceRoom {
    /** A slice up to this size is loaded even if it pushes another out. */
    static final int SMALL_BYTES = 256 << 10;

    private static final int RESERVE_SHARE = 32;

    private final BoundedCache cache;
    private final int shareOfFree;
    private final ToLongFunction<KeptSlice> size;
    private volatile long largestKept = Long.MAX_VALUE;

    /** @param shareOfFree a new slice takes at most one in so many of the free bytes */
    SliceRoom(BoundedCache cache, int shareOfFree, ToLongFunction<KeptSlice> size) {
        this.cache = cache;
        this.shareOfFree = shareOfFree;
        this.size = size;
    }

    /** The most for a new slice. Only one that is well below the largest may use the reserve, since it will not be the next to go. */
    long allowedBytes() {
        long free = cache.roomInShelter();
        return Math.max((free - 2 * reserve()) / shareOfFree, Math.min(free / shareOfFree, largestKept / 4 * 3));
    }

    /** Whether {@link #restoreReserve} would drop anything. */
    boolean isCrowded() {
        return cache.roomInShelter() < reserve() && largestKept > SMALL_BYTES;
    }

    void restoreReserve(List<KeptSlice> slices) {
        if (cache.roomInShelter() < reserve()) {
            List<KeptSlice> largestFirst = slices.stream()
                    .map(slice -> Map.entry(slice, size.applyAsLong(slice)))
                    .filter(sized -> sized.getValue() > SMALL_BYTES)
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .map(Map.Entry::getKey)
                    .toList();
            for (int next = 0; next < largestFirst.size() && cache.roomInShelter() < reserve(); next++) {
                largestFirst.get(next).drop();
            }
        }
        largestKept = slices.stream().mapToLong(size).max().orElse(Long.MAX_VALUE);
    }

    private long reserve() {
        return cache.shelterBytes() / RESERVE_SHARE;
    }
}
