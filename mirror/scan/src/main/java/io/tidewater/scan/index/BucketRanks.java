package io.tidewater.scan.index;

import io.tidewater.table.state.Labels;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** For each hash bucket of tenants, whether a node owns it, would own it if one other node failed, or neither. */
public final class BucketRanks {
    public static final int OWN = 0;
    public static final int SECOND = 1;
    public static final int OTHER = 2;

    public static final BucketRanks ALL = new BucketRanks(_ -> OWN);
    public static final BucketRanks NONE = new BucketRanks(_ -> OTHER);

    private final byte[] ranks = new byte[Labels.BUCKETS];

    /** @param rivals for a bucket, how many nodes come before this one */
    public BucketRanks(IntUnaryOperator rivals) {
        for (int bucket = 0; bucket < ranks.length; bucket++) {
            ranks[bucket] = (byte) Math.min(rivals.applyAsInt(bucket), OTHER);
        }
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
