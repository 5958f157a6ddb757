package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the source told how far apply is behind, so that it can hold to {@code source.max_pending_rows}. */
final class PendingRows {
    private static final Logger LOG = LoggerFactory.getLogger(PendingRows.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final Environment environment;
    private final ChangeSource source;
    private final LongSupplier appliedRows;
    private CompletableFuture<?> poll = CompletableFuture.completedFuture(null);
    private long nextPollNanos;
    private long reportedRows = -1;
    private Position reportedThrough = Position.ZERO;
    /** Negative until the first answer comes. A guess would let the source forget that it is at its bound. */
    private volatile long applied = -1;

    PendingRows(Environment environment, ChangeSource source, LongSupplier appliedRows) {
        this.environment = environment;
        this.source = source;
        this.appliedRows = appliedRows;
        this.nextPollNanos = environment.nanoTime();
    }

    /** Takes how many rows the source has published, and its position. */
    void update(long publishedRows, Position through) {
        // With nothing left to apply, the answer is known.
        if (publishedRows != applied && poll.isDone() && environment.nanoTime() - nextPollNanos >= 0) {
            poll.join(); // Throws if it died of an Error.
            nextPollNanos = environment.nanoTime() + POLL_INTERVAL.toNanos();
            poll = CompletableFuture.runAsync(this::poll, environment.io());
        }
        long known = applied;
        long pending = Math.max(0, publishedRows - known);
        if (known >= 0 && (pending != reportedRows || !through.equals(reportedThrough))) {
            reportedRows = pending;
            reportedThrough = through;
            source.pendingRows(pending, reportedThrough);
        }
    }

    private void poll() {
        try {
            applied = appliedRows.getAsLong();
        } catch (RuntimeException e) {
            // The last answer stands, which errs on the side of throttling.
            LOG.debug("Cannot read how far apply has come", e);
        }
    }
}
