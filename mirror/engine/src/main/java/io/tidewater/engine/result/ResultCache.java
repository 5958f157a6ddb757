package io.tidewater.engine.result;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.engine.Job;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Small results by query and the contents of its tables. Reads that shared a head check start at the same instant, so a query also waits
 * for an equal one that is under way.
 */
public final class ResultCache {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

    private record Key(Job.Call call, Weighed scanned) {
        int bytes() {
            long text = call.query().sql().length()
                    + call.parameters().stream()
                            .mapToLong(value -> String.valueOf(value).length())
                            .sum();
            return (int) Math.min(1024 + 2 * text + scanned.retainedBytes(), 1 << 30);
        }
    }

    private final boolean enabled;
    private final Cache<Key, HeldRows> results;
    private final Map<Key, CountDownLatch> underWay = new ConcurrentHashMap<>();
    private final LongAdder hits = new LongAdder();

    public ResultCache(long bytes) {
        enabled = bytes > 0;
        results = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(bytes)
                .<Key, HeldRows>weigher((key, rows) -> key.bytes() + rows.bytes())
                // A busy table soon changes, and then its answers will never be asked for again.
                .expireAfterAccess(Duration.ofSeconds(15))
                .build();
    }

    public Outcome get(Job job, RunningQuery query, Supplier<Outcome> compute) {
        if (!enabled || job.scanned() == null) {
            return compute.get();
        }
        var key = new Key(job.call(), job.scanned());
        var done = new CountDownLatch(1);
        CountDownLatch other = underWay.putIfAbsent(key, done);
        try {
            while (other != null && !Uninterruptibles.awaitUninterruptibly(other, CHECK_INTERVAL)) {
                query.check();
                query.noteSlow();
            }
            HeldRows known = results.getIfPresent(key);
            if (known != null) {
                hits.increment();
                return known;
            }
            Outcome outcome = compute.get();
            if (outcome instanceof HeldRows rows) {
                results.put(key, rows);
            }
            return outcome;
        } finally {
            underWay.remove(key, done);
            done.countDown();
        }
    }

    public long hits() {
        return hits.sum();
    }
}
