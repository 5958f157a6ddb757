package io.tidewater.source.txn;

import static io.tidewater.consensus.GroupConfig.MAX_LOG_ENTRIES;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.commitlog.Retention.Backlog;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Slows commits as a bound comes near, and refuses writes at it. What has been admitted always commits, and rollbacks are
 * never held up.
 */
public final class Bounds {
    private static final double SLOW_FROM = 0.75;
    /** Short of the bound, so that other transactions need not be refused while one is being rolled back. */
    private static final double ABORT_FROM = 0.95;

    private static final long WORTH_FREEING_BYTES = 256 << 20;
    private static final Duration LONGEST_DELAY = Duration.ofMillis(200);
    private static final String ENTRY_BOUND = "as many log entries as source.heap allows";

    private final long maxBacklogBytes;
    private final long maxPendingRows;
    private volatile boolean diskFull;

    public Bounds(long maxBacklogBytes, long maxPendingRows) {
        this.maxBacklogBytes = maxBacklogBytes;
        this.maxPendingRows = maxPendingRows;
    }

    public long maxBacklogBytes() {
        return maxBacklogBytes;
    }

    long maxPendingRows() {
        return maxPendingRows;
    }

    public boolean diskFull() {
        return diskFull;
    }

    public void setDiskFull(boolean full) {
        diskFull = full;
    }

    /** Why writes are being refused or slowed, if they are. */
    Optional<String> problem(Backlog backlog, long pendingRows) {
        return refusal(backlog, pendingRows)
                .map(cause -> "The source refuses writes: " + cause + ".")
                .or(() -> Optional.of(
                                backlogFill(backlog) > pendingFill(pendingRows)
                                        ? logBound(backlog)
                                        : "source.max_pending_rows")
                        .filter(_ -> delay(backlog, pendingRows).isPositive())
                        .map(bound ->
                                "The source slows commits, because the mirror is behind by nearly " + bound + "."));
    }

    void admit(Backlog backlog, long pendingRows) {
        Optional<String> refusal = refusal(backlog, pendingRows);
        if (refusal.isPresent()) {
            throw new PgException(SqlState.INSUFFICIENT_RESOURCES, refusal.get())
                    .withHint("Nothing is lost, and writes resume by themselves. `tidewater status` names the cause.");
        }
    }

    Duration delay(Backlog backlog, long pendingRows) {
        double nearness = (Math.max(backlogFill(backlog), pendingFill(pendingRows)) - SLOW_FROM) / (1 - SLOW_FROM);
        return nearness <= 0
                ? Duration.ZERO
                : Duration.ofNanos((long) (LONGEST_DELAY.toNanos() * Math.min(1, nearness * nearness)));
    }

    OptionalLong transactionToAbort(Backlog backlog) {
        long heldBytes = backlog.bytes() - backlog.unpublishedBytes();
        boolean atBound =
                backlog.bytes() >= ABORT_FROM * maxBacklogBytes || (diskFull && heldBytes >= WORTH_FREEING_BYTES);
        // While capture is the greater cause, a rollback would free little.
        boolean holdsBytes = atBound && heldBytes >= backlog.unpublishedBytes();
        boolean holdsEntries = backlog.entries() >= ABORT_FROM * MAX_LOG_ENTRIES
                && backlog.entries() >= 2 * backlog.unpublishedEntries();
        return holdsBytes || holdsEntries ? backlog.heldBy() : OptionalLong.empty();
    }

    PgException abortedAtBound(Backlog backlog) {
        return new PgException(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "the transaction was rolled back, because the log kept since it began "
                                + (diskFull ? "has filled the disk" : "reached " + logBound(backlog)))
                .withHint("Commit sooner, or make room for more log.");
    }

    private Optional<String> refusal(Backlog backlog, long pendingRows) {
        if (diskFull) {
            return Optional.of("the source's disk is full");
        }
        if (backlog.entries() >= MAX_LOG_ENTRIES) {
            return Optional.of("the log held for capture has reached " + ENTRY_BOUND);
        }
        if (backlog.bytes() >= maxBacklogBytes) {
            return Optional.of(
                    "the log held for capture has reached source.max_backlog (%d bytes)".formatted(maxBacklogBytes));
        }
        if (pendingRows >= maxPendingRows) {
            return Optional.of("the rows that apply has not reached have reached source.max_pending_rows (%d)"
                    .formatted(maxPendingRows));
        }
        return Optional.empty();
    }

    /** Log that only an open transaction holds does not count: slowing the others would not end that transaction. */
    private double backlogFill(Backlog backlog) {
        return Math.max(
                (double) backlog.unpublishedBytes() / maxBacklogBytes,
                (double) backlog.unpublishedEntries() / MAX_LOG_ENTRIES);
    }

    private String logBound(Backlog backlog) {
        return (double) backlog.entries() / MAX_LOG_ENTRIES > (double) backlog.bytes() / maxBacklogBytes
                ? ENTRY_BOUND
                : "source.max_backlog";
    }

    private double pendingFill(long pendingRows) {
        return (double) pendingRows / maxPendingRows;
    }
}
