package io.tidewater.postgres.copy;

import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.postgres.copy.TableCopy.Outcome;
import io.tidewater.postgres.rows.OmittedValues;
import io.tidewater.postgres.rows.RowScan;
import io.tidewater.postgres.rows.StreamWaits.LaterScan;
import io.tidewater.postgres.schema.MirroredTable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The scan of the mirror for which a table's changes wait, while the stream goes on. It begins once all earlier changes
 * are published, and so sees exactly the rows that the next one met at the source.
 */
final class PendingScan implements AutoCloseable {
    private static final Duration TIME_PER_STEP = Duration.ofMillis(20);
    private static final Duration SILENCE = Duration.ofMillis(1);

    /** @param after the end of the last commit that lacks some of the changes before it */
    private record Due(long after, LaterScan scan) {}

    private final CopyResources resources;
    private @Nullable Due due;
    private @Nullable RowScan scan;
    private long waitedNanos;

    PendingScan(CopyResources resources) {
        this.resources = resources;
    }

    void goOn(RowScan begun) {
        scan = begun;
    }

    void schedule(long streamedThrough, LaterScan later) {
        due = new Due(streamedThrough, later);
        resources.requests.tick();
    }

    /** Empty once no scan is left. */
    Optional<Outcome> step(MirroredTable table, long streamedThrough) {
        if (due != null) {
            if (streamedThrough <= due.after()) {
                return Optional.of(Outcome.IDLE);
            }
            scan = due.scan().apply(resources.published.atLastCommit(), table);
            due = null;
        }
        if (scan != null) {
            long before = scan.rows();
            RowScan.Outcome outcome = scan.advance(table, TIME_PER_STEP, SILENCE);
            if (outcome == RowScan.Outcome.UNFINISHED) {
                return Optional.of(scan.rows() > before ? Outcome.WORKED : Outcome.IDLE);
            } else if (outcome == RowScan.Outcome.FAILED) {
                throw new TableCopy.StartOver("the rows that a change needed could not be read from the mirror");
            }
            scan = null;
            renewPatience();
        }
        return Optional.empty();
    }

    /**
     * Whether the values that an update omits are at hand, perhaps after a look for which the stream waits. Without such
     * looks, steady updates would bring the need for another scan during each.
     */
    boolean findsAtOnce(MirroredTable table, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        OmittedValues values = resources.mirrorWriter.omittedValues();
        Duration left = resources.patience.minusNanos(waitedNanos);
        if (values.knows(table, update)) {
            return true;
        } else if (!values.tracks(table) || !left.isPositive()) {
            return false;
        }
        long start = resources.environment.nanoTime();
        try (RowScan look = values.lookUp(table, update, upcoming.get())) {
            var _ = look.advance(table, left, left);
        }
        waitedNanos += resources.environment.nanoTime() - start;
        return values.knows(table, update);
    }

    long rows() {
        return scan == null ? 0 : scan.rows();
    }

    void renewPatience() {
        waitedNanos = 0;
    }

    @Override
    public void close() {
        if (scan != null) {
            scan.close();
        }
    }
}
