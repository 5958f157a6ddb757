package io.tidewater.postgres.rows;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.vector.ColumnVector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A pass over rows of the mirror that capture's thread can leave and take up again. Another thread reads each batch, so
 * that no store, however slow, keeps that one for longer than it chooses.
 */
public final class RowScan implements AutoCloseable {
    private static final Duration FOREVER = Duration.ofNanos(Long.MAX_VALUE);

    /** Acts on one row, on capture's thread. */
    interface Action {
        /**
         * Returns false to give up.
         *
         * @param table as it is now, with the columns that it had when the scan began
         */
        boolean take(MirroredTable table, List<ColumnVector> columns, int row);
    }

    record Part(ScanRequest request, Action action) {}

    public enum Outcome {
        UNFINISHED,
        DONE,
        /** An action gave up, or the rows cannot be read at that position any more. */
        FAILED
    }

    private final Environment environment;
    private final Snapshot mirror;
    private final Deque<Part> parts;
    private final Runnable whenDone;
    private Supplier<Scan.Cursor> cursor;
    private @Nullable CompletableFuture<@Nullable Batch> next;
    private long rows;
    private volatile boolean closed;

    RowScan(Environment environment, Snapshot mirror, List<Part> parts, Runnable whenDone) {
        this.environment = environment;
        this.mirror = mirror;
        this.parts = new ArrayDeque<>(parts);
        this.whenDone = whenDone;
        this.cursor = cursorOfFirstPart();
    }

    /** How many it has acted on. */
    public long rows() {
        return rows;
    }

    /**
     * Goes on for about so long. It must not be called again once it is done or has failed.
     *
     * @param silence how long to wait for one batch
     */
    public Outcome advance(MirroredTable table, Duration limit, Duration silence) {
        long start = environment.nanoTime();
        while (!parts.isEmpty()) {
            CompletableFuture<@Nullable Batch> reading = next == null ? read() : next;
            long left = limit.toNanos() - (environment.nanoTime() - start);
            if (left <= 0 || !environment.await(reading, Duration.ofNanos(Math.min(left, silence.toNanos())))) {
                return Outcome.UNFINISHED;
            }
            try {
                if (!take(table, reading.join())) {
                    return Outcome.FAILED;
                }
            } catch (CompletionException e) {
                return failure(table, e);
            }
        }
        whenDone.run();
        return Outcome.DONE;
    }

    /** However long it takes. */
    Outcome finish(MirroredTable table) {
        return advance(table, FOREVER, FOREVER);
    }

    private boolean take(MirroredTable table, @Nullable Batch batch) {
        if (batch == null) {
            parts.remove();
            cursor = cursorOfFirstPart();
            next = null;
            return true;
        }
        var _ = read();
        Action action = parts.element().action();
        for (int row = 0; row < batch.size(); row++) {
            if (!action.take(table, batch.columns(), row)) {
                return false;
            }
        }
        rows += batch.size();
        return true;
    }

    private static Outcome failure(MirroredTable table, CompletionException failure) {
        if (!(failure.getCause() instanceof ReadException e)) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(failure.getCause(), failure));
            throw failure;
        }
        if (e.reason() == ReadException.Reason.UNAVAILABLE) {
            throw new UserError("Cannot read %s from the mirror: %s".formatted(table.source(), e.getMessage()), e);
        }
        return Outcome.FAILED; // It was closed at that position, or its files have been replaced meanwhile.
    }

    private CompletableFuture<@Nullable Batch> read() {
        Supplier<Scan.Cursor> rest = cursor;
        next = CompletableFuture.<@Nullable Batch>supplyAsync(() -> rest.get().next(), environment.io());
        return next;
    }

    private Supplier<Scan.Cursor> cursorOfFirstPart() {
        List<ScanRequest> first = parts.stream().limit(1).map(Part::request).toList();
        Cancellation whenClosed = () -> {
            if (closed) {
                throw new CancellationException();
            }
        };
        return Suppliers.memoize(
                () -> mirror.scan(first, whenClosed).getFirst().open().cursor());
    }

    @Override
    public void close() {
        closed = true;
    }
}
