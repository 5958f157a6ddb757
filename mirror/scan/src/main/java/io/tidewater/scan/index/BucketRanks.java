package io.tidewater.scan.index;

import io.tidewater.table.state.Labels;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** For each hash bucket of tenants, whether a node owns it, would own it if one other node failed, or neither. */
public final class BucketRanks {
    static final int OWN = 0;
    /** Its owner has just gone, and this node stands in. */
    static final int ORPHANED = 1;

    static final int SECOND = 2;
    static final int OTHER = 3;

    public static final BucketRanks ALL = new BucketRanks(_ -> 0);
    public static final BucketRanks NONE = new BucketRanks(_ -> Integer.MAX_VALUE);

    private final byte[] ranks = new byte[Labels.BUCKETS];

    /** @param rivals for a bucket, how many nodes come before this one */
    public BucketRanks(IntUnaryOperator rivals) {
        for (int bucket = 0; bucket < ranks.length; bucket++) {
            ranks[bucket] = (byte)
                    switch (rivals.applyAsInt(bucket)) {
                        case 0 -> OWN;
                        case 1 -> SECOND;
                        default -> OTHER;
                    };
        }
    }

    /** @param amongServing the ranks without the nodes that have just gone */
    public BucketRanks standingIn(BucketRanks amongServing) {
        var both = new BucketRanks(_ -> 0);
        for (int bucket = 0; bucket < ranks.length; bucket++) {
            both.ranks[bucket] = ranks[bucket] != OWN && amongServing.ranks[bucket] == OWN ? ORPHANED : ranks[bucket];
        }
        return both;
    }

    /** The best rank among the buckets of a range of labels. Any tenant's query may need the rows that have no tenant. */
    int of(long leastLabel, long greatestLabel) {
        if (leastLabel <= Labels.NULL_TENANT && !equals(NONE)) {
            return OWN;
        }
        int best = OTHER;
        for (int bucket = Labels.bucket(leastLabel); best > OWN && bucket <= Labels.bucket(greatestLabel); bucket++) {
            best = Math.min(best, ranks[bucket]);
        }
        return best;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof BucketRanks that && Arrays.equals(ranks, that.ranks);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ranks);
    }
}
