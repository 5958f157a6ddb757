package io.tidewater.postgres.copy;

import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.Environment;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Tasks;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.SourceTable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Reads one table at one snapshot, on threads of its own, into a bounded queue.
 *
 * <p>It first waits for the transactions that are writing to the table. One of those may have begun before the table
 * was published, or have its commit in the log already and not yet be visible; either way the stream will not bring its
 * changes, so the snapshot must.
 */
final class CopyJob {
    private static final long QUEUED_BYTES_PER_WORKER = 12 << 20;
    private static final long MAX_QUEUED_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final Duration WRITER_POLL = Duration.ofMillis(20);
    private static final String WRITERS = """
            SELECT DISTINCT virtualtransaction FROM pg_locks
            WHERE locktype = 'relation' AND relation = ANY (?::bigint[]::oid[]) AND granted
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
              AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
            """;

    /**
     * What the job found once it had its snapshot.
     *
     * @param latecomers rows that come before those of the ranges
     */
    record Plan(CopySnapshot snapshot, long layout, List<PageRange> ranges, Optional<RowBundle> latecomers) {}

    /** The table is no longer as the log last described it, or what an earlier attempt copied cannot be continued. */
    static final class Outdated extends RuntimeException {}

    final OrderedBundles bundles;
    final CompletableFuture<Plan> plan = new CompletableFuture<>();
    final CompletableFuture<Boolean> done = new CompletableFuture<>();

    private final long createdNanos = System.nanoTime();
    private final Link link;
    private final MirroredTable table;
    private final CopyProgress earlier;
    private final int workers;
    private final RateLimiter rowsPerSecond;
    private final CompletableFuture<TableReader> turn = new CompletableFuture<>();
    private final Thread thread =
            Thread.ofPlatform().daemon().name("postgres-copy").unstarted(this::run);

    CopyJob(Link link, MirroredTable table, CopyProgress earlier, int workers, RateLimiter rowsPerSecond) {
        this.link = link;
        this.table = table;
        this.earlier = earlier;
        this.workers = workers;
        this.rowsPerSecond = rowsPerSecond;
        this.bundles = new OrderedBundles(Math.min(MAX_QUEUED_BYTES, workers * QUEUED_BYTES_PER_WORKER));
    }

    /** Takes the snapshot, and then waits for {@link #readWith}. */
    void start() {
        thread.start();
    }

    /** The reader is this job's until it is done. */
    void readWith(TableReader reader) {
        turn.complete(reader);
    }

    boolean isOlderThan(Duration age) {
        return System.nanoTime() - createdNanos > age.toNanos();
    }

    boolean hasRead() {
        return done.state() == Future.State.SUCCESS;
    }

    /** Whether it has left its reader in the middle of a table, or may still do so. */
    boolean holdsReader() {
        return turn.isDone() && !hasRead();
    }

    /** Ends the job, and returns its connection if that can serve another. */
    Optional<Link> end() {
        if (hasRead()) {
            return Optional.of(link);
        }
        thread.interrupt();
        link.close();
        return Optional.empty();
    }

    private void run() {
        try {
            Plan found = makePlan();
            plan.complete(found);
            Tasks.await(turn).read(found.snapshot().name(), table, found.ranges(), this::enqueue);
            link.run("COMMIT");
            done.complete(true);
        } catch (Throwable e) {
            done.completeExceptionally(e);
        }
    }

    private Plan makePlan() {
        SourceTable source = table.source();
        long[] leafOids = source.leaves().stream().mapToLong(Long::longValue).toArray();
        if (link.test("SELECT bool_or(NOT @mirror@.is_published(leaf::oid)) FROM unnest(?::bigint[]) leaf", leafOids)) {
            throw new Outdated();
        }
        awaitWriters(link, leafOids);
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
        List<Leaf> leaves = Leaf.of(link, source);
        long layout = Leaf.layoutOf(leaves);
        if (earlier.hasRows() && earlier.layout() != layout) {
            throw new Outdated();
        }
        return new Plan(
                snapshot,
                layout,
                PageRange.from(earlier.next(), leaves, workers),
                earlier.hasRows() && table.schema().hasRowId()
                        ? Optional.of(Latecomers.read(link, snapshot, table, leaves, earlier))
                        : Optional.empty());
    }

    private static void awaitWriters(Link link, long[] leaves) {
        Set<String> writers = new HashSet<>(link.query(WRITERS, row -> row.getString(1), leaves));
        while (!writers.isEmpty()) {
            Environment.SYSTEM.sleep(WRITER_POLL);
            writers.retainAll(link.query(WRITERS, row -> row.getString(1), leaves));
        }
    }

    private void enqueue(RowBundle bundle) {
        rowsPerSecond.acquire(Math.max(1, bundle.rows()));
        bundles.put(bundle);
    }
}
