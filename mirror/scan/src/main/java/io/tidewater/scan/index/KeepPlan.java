package io.tidewater.scan.index;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Directory;
import io.tidewater.table.state.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which pages of indexes by tenant a node keeps: those of the smallest tenants in its buckets, as far as it has room. Tenants visit
 * about equally often, so the smallest spare the most misses for their bytes. Keeping the last used has nine times as many slow
 * queries with room for half: see journal/keeping-pages.md.
 *
 * <p>A page's <em>weight</em> is the bytes of all its tenant's pages, and more if the node only comes second for that tenant.
 */
final class KeepPlan {
    /** That of a page of another node's buckets. */
    static final long UNWANTED = Long.MAX_VALUE;

    /** So a tenant whose owner may fail is kept before an own one of this many times its size. */
    private static final int SECOND_FACTOR = 16;

    /** A tenant that shares pages counts as this large, whatever it has in other runs. */
    private static final int SHARING_TENANT_BYTES = 16 << 10;

    /** A cold node first fetches the smallest tenants that have this share of its bytes. */
    private static final int FIRST_SHARE = 4;

    /** A part, with the range of its labels. */
    record Candidate(StoredPart part, long leastLabel, long greatestLabel) {
        boolean isOfOneTenant() {
            return leastLabel == greatestLabel;
        }
    }

    private final BucketRanks ranks;
    private final long[] labels;
    private final long[] bytesOfLabels;
    private final long mostWeight;
    private final long firstWeight;

    /** The parts that lacked none of its pages, with the bytes that they then kept. */
    private final Map<StoredPart, Long> fulfilled = new ConcurrentHashMap<>();

    private KeepPlan(BucketRanks ranks, long[] labels, long[] bytesOfLabels, long mostWeight, long firstWeight) {
        this.ranks = ranks;
        this.labels = labels;
        this.bytesOfLabels = bytesOfLabels;
        this.mostWeight = mostWeight;
        this.firstWeight = firstWeight;
    }

    /** For a node that has room for all that it owns or comes second for. */
    static KeepPlan all(BucketRanks ranks) {
        return new KeepPlan(ranks, new long[0], new long[0], UNWANTED - 1, UNWANTED - 1);
    }

    /** @param parts those that have several tenants must be listed */
    static KeepPlan within(long roomBytes, BucketRanks ranks, List<Candidate> parts) {
        Map<Long, Long> own = new TreeMap<>();
        long[] shared = new long[BucketRanks.OTHER + 1];
        for (Candidate candidate : parts) {
            if (candidate.isOfOneTenant()) {
                own.merge(candidate.leastLabel, (long) candidate.part.file().indexOffset(), Long::sum);
            } else {
                count(candidate.part.directory(), ranks, own, shared);
            }
        }
        record Share(long weight, long bytes) {}
        List<Share> shares = new ArrayList<>();
        own.forEach((label, bytes) -> shares.add(new Share(weight(ranks.of(label, label), bytes), bytes)));
        for (int rank = BucketRanks.OWN; rank < BucketRanks.OTHER; rank++) {
            shares.add(new Share(weight(rank, SHARING_TENANT_BYTES), shared[rank]));
        }
        shares.removeIf(share -> share.weight == UNWANTED);
        shares.sort(Comparator.comparingLong(Share::weight));
        long wanted =
                Math.min(roomBytes, shares.stream().mapToLong(Share::bytes).sum());
        long most = UNWANTED;
        long first = UNWANTED;
        long total = 0;
        for (Share share : shares) {
            total += share.bytes;
            most = total > roomBytes ? Math.min(most, share.weight) : most;
            first = total > wanted / FIRST_SHARE ? Math.min(first, share.weight) : first;
        }
        return new KeepPlan(
                ranks,
                own.keySet().stream().mapToLong(Long::longValue).toArray(),
                own.values().stream().mapToLong(Long::longValue).toArray(),
                most - 1,
                Math.min(first, most - 1));
    }

    private static void count(Directory directory, BucketRanks ranks, Map<Long, Long> own, long[] shared) {
        BoundsOfPages.Integers bounds = labelsOf(directory);
        for (int page = 0; page < directory.pageCount(); page++) {
            int rank = ranks.of(bounds.least(page), bounds.greatest(page));
            if (bounds.least(page) != bounds.greatest(page)) {
                shared[rank] += directory.length(page);
            } else if (rank != BucketRanks.OTHER) {
                own.merge(bounds.least(page), (long) directory.length(page), Long::sum);
            }
        }
    }

    private static long weight(int rank, long bytes) {
        return switch (rank) {
            case BucketRanks.OWN -> bytes;
            case BucketRanks.SECOND -> SECOND_FACTOR * bytes;
            default -> UNWANTED;
        };
    }

    static BoundsOfPages.Integers labelsOf(Directory directory) {
        return requireNonNull(directory.integerBounds(Labels.LABEL.id()));
    }

    BucketRanks ranks() {
        return ranks;
    }

    /** Spares a look at each page of a part that is as it was. At billions of rows those are a million for each version. */
    boolean isFulfilledBy(StoredPart part, long keptBytes) {
        return fulfilled.getOrDefault(part, -1L) == keptBytes;
    }

    void noteFulfilled(StoredPart part, long keptBytes) {
        fulfilled.put(part, keptBytes);
    }

    /** Whether it may want any page of the part. */
    boolean concerns(Candidate part) {
        return part.isOfOneTenant()
                ? wants(part.leastLabel, part.greatestLabel, part.part.file().indexOffset())
                : ranks.of(part.leastLabel, part.greatestLabel) != BucketRanks.OTHER;
    }

    /** For a page or a part with these labels and so many bytes. */
    boolean wants(long leastLabel, long greatestLabel, long bytes) {
        return weightOf(leastLabel, greatestLabel, bytes) <= mostWeight;
    }

    /** The same for those that come first. */
    boolean wantsFirst(long leastLabel, long greatestLabel, long bytes) {
        return weightOf(leastLabel, greatestLabel, bytes) <= firstWeight;
    }

    private long weightOf(long leastLabel, long greatestLabel, long bytes) {
        int rank = ranks.of(leastLabel, greatestLabel);
        if (leastLabel != greatestLabel || rank == BucketRanks.OTHER) {
            return weight(rank, SHARING_TENANT_BYTES);
        }
        int known = Arrays.binarySearch(labels, leastLabel);
        return weight(rank, known >= 0 ? bytesOfLabels[known] : bytes);
    }
}
