package io.tidewater.postgres.copy;

import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.Environment;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.SourceTable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one table at one snapshot, on threads of its own, into a bounded queue.
 *
 * <p>It first waits for the transactions that are writing to the table. One of those may have begun before the table
 * was published, or have its commit in the log already and not yet be visible; either way the stream will not bring its
 * changes, so the snapshot must.
 */
final class CopyJob {
    private static final int QUEUED_BUNDLES = 64;
    private static final Duration WRITER_POLL = Duration.ofMillis(20);
    private static final String WRITERS = """
            SELECT DISTINCT virtualtransaction FROM pg_locks
            WHERE locktype = 'relation' AND relation = ANY (?::bigint[]::oid[]) AND granted
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
              AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
            """;

    /** What the job found once it had its snapshot. */
    record Plan(CopySnapshot snapshot, long layout, List<PageRange> ranges) {}

    /** The table is no longer as the log last described it, or its rows have moved since an earlier attempt. */
    static final class Outdated extends RuntimeException {}

    final BlockingQueue<RowBundle> bundles = new ArrayBlockingQueue<>(QUEUED_BUNDLES);
    final CompletableFuture<Plan> plan = new CompletableFuture<>();
    final CompletableFuture<Boolean> done = new CompletableFuture<>();

    private final MirroredTable table;
    private final CopyProgress earlier;
    private final RateLimiter rowsPerSecond;
    private final Thread thread;

    CopyJob(Link link, TableReader reader, MirroredTable table, CopyProgress earlier, RateLimiter rowsPerSecond) {
        this.table = table;
        this.earlier = earlier;
        this.rowsPerSecond = rowsPerSecond;
        this.thread = Thread.ofPlatform().daemon().name("postgres-copy").unstarted(() -> {
            try {
                copy(link, reader);
                done.complete(true);
            } catch (Throwable e) {
                done.completeExceptionally(e);
            }
        });
    }

    void start() {
        thread.start();
    }

    void interrupt() {
        thread.interrupt();
    }

    private void copy(Link link, TableReader reader) {
        SourceTable source = table.source();
        awaitWriters(link, source);
        // The lock comes before the snapshot, which would see a table that was rewritten after it as empty.
        String name = link
                .query(
                        "SELECT oid::regclass::text FROM pg_class WHERE oid = ?::oid",
                        row -> row.getString(1),
                        source.oid())
                .stream()
                .findFirst()
                .orElseThrow(Outdated::new);
        link.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK TABLE %s IN ACCESS SHARE MODE".formatted(name));
        CopySnapshot snapshot = CopySnapshot.export(link);
        if (!SourceTable.describe(link, source.oid()).equals(Optional.of(source))) {
            throw new Outdated();
        }
        List<PageRange> all = PageRange.of(link, source);
        long layout = PageRange.layoutOf(all);
        if (earlier.hasRows() && earlier.layout() != layout) {
            throw new Outdated();
        }
        List<PageRange> remaining =
                all.stream().filter(range -> !earlier.holds(range)).toList();
        plan.complete(new Plan(snapshot, layout, remaining));
        reader.read(snapshot.name(), table, remaining, this::enqueue);
        link.run("COMMIT");
    }

    private static void awaitWriters(Link link, SourceTable source) {
        long[] leaves = source.leaves().stream().mapToLong(Long::longValue).toArray();
        Set<String> writers = new HashSet<>(link.query(WRITERS, row -> row.getString(1), leaves));
        while (!writers.isEmpty()) {
            Environment.SYSTEM.sleep(WRITER_POLL);
            writers.retainAll(link.query(WRITERS, row -> row.getString(1), leaves));
        }
    }

    private void enqueue(RowBundle bundle) {
        rowsPerSecond.acquire(Math.max(1, bundle.rows()));
        try {
            bundles.put(bundle);
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
    }
}
