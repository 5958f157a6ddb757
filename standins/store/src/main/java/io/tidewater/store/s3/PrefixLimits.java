package io.tidewater.store.s3;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tidewater.base.Environment;
import io.tidewater.store.namespace.Membership;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The request rates that S3 promises for one prefix, taken here to be a key's folder. Clients spread their requests over
 * the nodes, so each node admits its share of the rate. One object's reads go to its holders, so a node saves up enough for its
 * part of a second's burst on one object.
 */
final class PrefixLimits {
    private static final int READS_PER_SECOND = 5500;
    private static final int WRITES_PER_SECOND = 3500;
    private static final long SECOND_NANOS = 1_000_000_000;

    private record Kind(String prefix, boolean read) {}

    private final Environment environment;
    private final int nodes;
    private final long savedNanos;

    /** The time by which the requests so far would have been sent at the allowed rate. */
    private final LoadingCache<Kind, AtomicLong> paidUntil;

    PrefixLimits(Environment environment, int nodes) {
        this.environment = environment;
        this.nodes = nodes;
        savedNanos = Math.max(SECOND_NANOS, SECOND_NANOS * nodes / Membership.COPIES);
        paidUntil = CacheBuilder.newBuilder()
                .maximumSize(10_000)
                .build(CacheLoader.from(() -> new AtomicLong(environment.nanoTime())));
    }

    boolean admits(String key, boolean read) {
        long cost = SECOND_NANOS * nodes / (read ? READS_PER_SECOND : WRITES_PER_SECOND);
        AtomicLong paid = paidUntil.getUnchecked(new Kind(key.substring(0, key.lastIndexOf('/') + 1), read));
        long now = environment.nanoTime();
        return paid.getAndUpdate(until -> until - now < savedNanos ? now + Math.max(0, until - now) + cost : until)
                        - now
                < savedNanos;
    }
}
