package io.tidewater.postgres.rows;

import io.tidewater.base.Environment;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Bounds how long the stream waits for rows of the mirror. A scan that ends in time is part of the commit that needed it.
 * Otherwise its table is {@linkplain io.tidewater.capture.table.Phase#HELD held}, and the others go on.
 */
public final class StreamWaits {
    /** A table that cannot be held is copied again, which is worth a wait of this many times the patience. */
    private static final int WORTH_OF_A_COPY = 8;

    /** Makes a scan of a held table, from a snapshot that has all its changes so far. */
    public interface LaterScan extends BiFunction<Snapshot, MirroredTable, RowScan> {}

    /** Keeps the changes of held tables. */
    public interface Holder {
        /** Holds a live table. Returns false for one that is in another phase, or if nothing is being published. */
        boolean hold(MirroredTable table, String cause);

        /** Gives a table that has just been held the scan that comes before all its changes. */
        void goOn(MirroredTable table, RowScan scan);

        /** Has a scan follow the changes of a held table so far. */
        void scanLater(MirroredTable table, LaterScan scan);

        /** Has a table's copy go on without the rows that these leaves had. Returns false if it cannot. */
        boolean takeFromCopy(MirroredTable table, Set<Long> leaves, LaterScan deletion);
    }

    private final Environment environment;
    private final Duration patience;
    private final Holder holder;
    private long waitedNanos;

    /** @param patience for each commit */
    public StreamWaits(Environment environment, Duration patience, Holder holder) {
        this.environment = environment;
        this.patience = patience;
        this.holder = holder;
    }

    Duration patience() {
        return patience;
    }

    Holder holder() {
        return holder;
    }

    public void committed() {
        waitedNanos = 0;
    }

    /** Does work that counts against this commit's patience, unless none is left. */
    public <T> Optional<T> ifPatient(Supplier<Optional<T>> work) {
        long start = environment.nanoTime();
        Optional<T> result = waitedNanos < patience.toNanos() ? work.get() : Optional.empty();
        waitedNanos += environment.nanoTime() - start;
        return result;
    }

    /** Takes the scan as far as this commit's patience goes. */
    public RowScan.Outcome attempt(MirroredTable table, RowScan scan) {
        return attempt(table, scan, patience);
    }

    /** The same for a table that cannot be held. */
    public RowScan.Outcome lastAttempt(MirroredTable table, RowScan scan) {
        return attempt(table, scan, patience.multipliedBy(WORTH_OF_A_COPY));
    }

    private RowScan.Outcome attempt(MirroredTable table, RowScan scan, Duration limit) {
        long start = environment.nanoTime();
        Duration left = limit.minusNanos(waitedNanos);
        RowScan.Outcome outcome = scan.advance(table, left, left);
        waitedNanos += environment.nanoTime() - start;
        return outcome;
    }

    /** Returns false if the scan has failed or was given up, which leaves the table wrong. Else it is done, or goes on while the table is held. */
    public boolean finishOrHold(MirroredTable table, RowScan scan, String cause) {
        RowScan.Outcome outcome = attempt(table, scan);
        if (outcome == RowScan.Outcome.UNFINISHED && holder.hold(table, cause)) {
            holder.goOn(table, scan);
            return true;
        }
        try (scan) {
            return (outcome == RowScan.Outcome.UNFINISHED ? lastAttempt(table, scan) : outcome) == RowScan.Outcome.DONE;
        }
    }
}
