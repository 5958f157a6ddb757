package io.tidewater.engine.worker;

import io.tidewater.engine.Failures;
import io.tidewater.engine.Tenant;
import io.tidewater.engine.lane.Lane;
import io.tidewater.engine.result.Outcome;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The worker's results that are read in part. They keep their hash tables in the heavy lane's memory for as long as their
 * clients like, so a tenant who finds no room there may end those of others, until they hold only a quarter of it.
 */
final class PausedResults {
    /** A result that is being read pauses too. */
    private static final Duration PAUSE = Duration.ofSeconds(2);

    final class Result implements AutoCloseable {
        private final Tenant tenant;
        private final Outcome.Streaming rows;
        private final long bytes;
        private final Lock inUse = new ReentrantLock();
        private volatile long usedNanos = System.nanoTime();
        private boolean closed;

        private Result(Tenant tenant, Outcome.Streaming rows, long bytes) {
            this.tenant = tenant;
            this.rows = rows;
            this.bytes = bytes;
        }

        <T> T read(Function<Outcome.Streaming, T> reader) {
            inUse.lock();
            try {
                if (closed) {
                    throw Failures.resultEnded();
                }
                return reader.apply(rows);
            } finally {
                usedNanos = System.nanoTime();
                inUse.unlock();
            }
        }

        @Override
        public void close() {
            inUse.lock();
            try {
                if (!closed) {
                    closed = true;
                    open.remove(this);
                    rows.close();
                }
            } finally {
                inUse.unlock();
            }
        }

        private boolean endIfPaused() {
            if (System.nanoTime() - usedNanos < PAUSE.toNanos() || !inUse.tryLock()) {
                return false;
            }
            try {
                close();
                return true;
            } finally {
                inUse.unlock();
            }
        }
    }

    private final Lane lane;
    private final long shareBytes;
    private final Set<Result> open = ConcurrentHashMap.newKeySet();

    PausedResults(Lane lane, long laneBytes) {
        this.lane = lane;
        shareBytes = laneBytes / 4;
    }

    /** @param bytes by how much the lane's memory grew while it started, which other queries can distort */
    Result add(Tenant tenant, Outcome.Streaming rows, long bytes) {
        var result = new Result(tenant, rows, Math.max(0, bytes));
        open.add(result);
        return result;
    }

    /**
     * For a tenant whose query has run out of memory. Returns whether it ended any result.
     *
     * @param alone whether no query is at work in the lane, so that open results hold all that is used
     */
    synchronized boolean makeRoomFor(Tenant tenant, boolean alone) {
        Map<Tenant, Long> byTenant = open.stream()
                .collect(
                        Collectors.groupingBy(result -> result.tenant, Collectors.summingLong(result -> result.bytes)));
        List<Result> others = open.stream()
                .filter(result -> !result.tenant.equals(tenant))
                .sorted(Comparator.<Result>comparingLong(result -> byTenant.getOrDefault(result.tenant, 0L))
                        .thenComparingLong(result -> result.bytes)
                        .reversed())
                .toList();
        long estimate = others.stream().mapToLong(result -> result.bytes).sum();
        boolean ended = false;
        for (Result result : others) {
            long counted = lane.measure() - byTenant.getOrDefault(tenant, 0L);
            if ((alone ? counted : Math.min(counted, estimate)) <= shareBytes) {
                break;
            }
            if (result.endIfPaused()) {
                ended = true;
                estimate -= result.bytes;
            }
        }
        return ended;
    }
}
