package io.tidewater.postgres.facts;

import com.google.common.util.concurrent.MoreExecutors;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a large catalog is worth reading again, at a cost that does not grow with it. The event triggers leave a
 * row for each command, the tripwires tell of DDL that fired none, and the newest relation of a table that came so.
 * The rest, such as a comment under {@code event_triggers = off}, waits for a sweep. A small catalog is swept at every tick.
 */
public final class CatalogChanges {
    /** Of {@code pg_class}, of which about 420 are PostgreSQL's own. A table has about four. */
    static final int FEW_ROWS = 2500;

    /** Sweeping a row takes about a hundredth of this. */
    private static final Duration SWEEP_PER_ROW = Duration.ofMillis(10);

    private final SourceConnections links;
    private final Executor inTurn;
    private final AtomicLong version = new AtomicLong();
    private final AtomicInteger queued = new AtomicInteger();

    /** Used only {@link #inTurn}. */
    private @Nullable SourceConnection shared;

    private List<Long> signs = List.of();
    private long sweptNanos;
    private long rows;

    CatalogChanges(SourceConnections links) {
        this.links = links;
        this.inTurn = MoreExecutors.newSequentialExecutor(
                links.database().environment().io());
    }

    /** Any thread may call it. */
    public void note() {
        version.incrementAndGet();
    }

    /** @param access changes with roles and privileges */
    void poll(SourceConnection link, long access) {
        if (link.test(
                "WITH told AS (DELETE FROM @mirror@.findings WHERE relation = 0 RETURNING 1) SELECT count(*) > 0 FROM told")) {
            note();
        }
        List<Long> now = List.of(
                access,
                link.number(
                        "SELECT oid::bigint FROM pg_class WHERE relpersistence <> 't' ORDER BY pg_class.oid DESC LIMIT 1"));
        long nanos = link.environment().nanoTime();
        if (!now.equals(signs) || nanos - sweptNanos >= SWEEP_PER_ROW.toNanos() * (rows - FEW_ROWS)) {
            signs = now;
            sweptNanos = nanos;
            // Statistics may lag, and dead rows may take space.
            rows = link.number(
                    "SELECT CASE WHEN count(*) < %1$d THEN count(*) ELSE greatest(%1$d, pg_relation_size('pg_class') / 250) END FROM (SELECT FROM pg_class LIMIT %1$d) few"
                            .formatted(FEW_ROWS));
            note();
        }
    }

    long version() {
        return version.get();
    }

    boolean isLarge() {
        return rows >= FEW_ROWS;
    }

    /** Runs a look beside the caller, after those that were asked for earlier. Looks that queue up share a connection and its caches. */
    <T> CompletableFuture<T> aside(Function<SourceConnection, T> look) {
        queued.incrementAndGet();
        return CompletableFuture.supplyAsync(() -> take(look), inTurn);
    }

    private <T> T take(Function<SourceConnection, T> look) {
        boolean isSound = false;
        try {
            if (shared == null) {
                shared = links.connect();
            }
            T found = look.apply(shared);
            isSound = true;
            return found;
        } finally {
            if ((queued.decrementAndGet() == 0 || !isSound) && shared != null) {
                shared.close();
                shared = null;
            }
        }
    }
}
