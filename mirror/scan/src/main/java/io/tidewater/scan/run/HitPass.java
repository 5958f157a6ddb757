package io.tidewater.scan.run;

import io.tidewater.scan.Scan;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * @param rows about how many rows the pass has to look at
 * @param bytesAhead what finding the hits holds
 * @param cursorBytes what its cursors hold, which they keep current
 */
record HitPass(
        Supplier<@Nullable Hit> hits,
        TableView view,
        List<Column> output,
        Reading reading,
        long rows,
        LongSupplier bytesAhead,
        AtomicLong cursorBytes)
        implements Scan.Pass {
    /** A thread is worth starting for this many rows. */
    private static final long ROWS_PER_THREAD = 1 << 15;

    private static final int MAX_THREADS = 64;

    HitPass(
            Supplier<@Nullable Hit> hits,
            TableView view,
            List<Column> output,
            Reading reading,
            long rows,
            LongSupplier bytesAhead) {
        this(hits, view, output, reading, rows, bytesAhead, new AtomicLong());
    }

    @Override
    public long heldBytes() {
        return bytesAhead.getAsLong() + cursorBytes.get();
    }

    @Override
    public int parallelism() {
        return threadsFor(rows);
    }

    static int threadsFor(long rows) {
        return Math.clamp(rows / ROWS_PER_THREAD, 1, MAX_THREADS);
    }

    @Override
    public Scan.Cursor cursor() {
        return new BatchCursor(hits, view, output, reading, cursorBytes, Scan.BATCH_ROWS, false);
    }

    @Override
    public Scan.Cursor transientCursor(int maxRows) {
        return new BatchCursor(hits, view, output, reading, cursorBytes, maxRows, true);
    }
}
