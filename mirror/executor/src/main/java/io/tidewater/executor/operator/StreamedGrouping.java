package io.tidewater.executor.operator;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a grouping whose largest scan several threads share. Each groups the batches that it gets, and whoever ends merges its
 * groups with those that are ready. A helper leaves once another query needs the node, and the run's own thread, which has only waited,
 * takes over its cursor. So the limit on a run's time counts only from then on.
 */
final class StreamedGrouping {
    /** A row group, so that what is computed for a dictionary's entries is computed once. */
    private static final int BATCH_ROWS = 1 << 14;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** With more groups, merging them costs more than DuckDB's partitions do. A thread may have the first few, and one for every few rows. */
    private static final int MOST_ENTRIES = 1 << 16;

    private static final int FEW_ENTRIES = 1 << 13;
    private static final int ROWS_PER_ENTRY = 5;

    private final GroupBy grouping;
    private final int index;
    private final Scan scan;
    private final long stepRows;
    private final Helpers helpers;
    private final AtomicReference<GroupBy.@Nullable Partial> ready = new AtomicReference<>();
    private final Queue<Scan.Cursor> leftCursors = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private @Nullable RowSet rows;

    /** @param stepRows the least rows of the scan for which the grouping's input runs. With 0, it runs for each batch. */
    StreamedGrouping(GroupBy grouping, int index, Scan scan, long stepRows, Helpers helpers) {
        this.grouping = grouping;
        this.index = index;
        this.scan = scan;
        this.stepRows = stepRows;
        this.helpers = helpers;
    }

    /** Computed once, since the order of the groups changes with each time. */
    RowSet rows(QueryRun run) {
        if (rows == null) {
            GroupBy.Partial all = Work.briefly(() -> group(run));
            Work.charge(all.retainedBytes());
            rows = all.rows(run);
        }
        return rows;
    }

    private GroupBy.Partial group(QueryRun run) {
        Scan.Pass pass = scan.open();
        int threads = Math.clamp(helpers.statement().freeThreads(), 1, Math.max(1, pass.parallelism()));
        var ended = new CountDownLatch(threads);
        for (int i = 0; i < threads; i++) {
            helpers.threads().execute(() -> {
                attempt(() -> help(run, pass));
                ended.countDown();
            });
        }
        // Only this thread can see that its client has gone.
        while (!Uninterruptibles.awaitUninterruptibly(ended, CHECK_INTERVAL)) {
            attempt(helpers.statement()::check);
        }
        for (Scan.Cursor cursor : leftCursors) {
            attempt(() -> work(run.fork(run::giveWay), cursor, () -> true));
        }
        Throwable first = failure.get();
        if (first != null) {
            Throwables.throwIfUnchecked(first);
        }
        return Objects.requireNonNull(ready.get());
    }

    private Scan.Cursor cursor(Scan.Pass pass) {
        return stepRows == 0 ? pass.transientCursor(BATCH_ROWS) : pass.cursor();
    }

    private void attempt(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
        }
    }

    private void help(QueryRun run, Scan.Pass pass) {
        Runnable check = helpers.statement()::check;
        var _ = Work.run(
                check,
                () -> Work.ifAffordable(() -> {
                            work(
                                    run.fork(check),
                                    cursor(pass),
                                    () -> helpers.statement().freeThreads() > 0);
                            return true;
                        })
                        .orElseThrow(TooLarge::new));
    }

    private void work(QueryRun run, Scan.Cursor cursor, BooleanSupplier mayGoOn) {
        GroupBy.Partial own = grouping.new Partial();
        long start = Work.heldBytes();
        long seen = 0;
        long otherBytes = 0;
        long ownBytes = 0;
        for (List<Batch> step = nextStep(cursor); failure.get() == null && !step.isEmpty(); step = nextStep(cursor)) {
            run.feed(index, step);
            own.add(run);
            // The first step has read the other scans, which stay.
            otherBytes = seen == 0 ? Work.heldBytes() - start : otherBytes;
            seen += step.stream().mapToLong(Batch::size).sum();
            long growth = own.retainedBytes() - ownBytes;
            ownBytes += growth;
            if (own.entries() > Math.min(FEW_ENTRIES + seen / ROWS_PER_ENTRY, MOST_ENTRIES)
                    || heldBytes.addAndGet(growth) > MemoryAccount.STATEMENTS.limitBytes() / 4) {
                throw new TooLarge();
            }
            Work.backTo(start + otherBytes + ownBytes);
            Work.charge(start + otherBytes + ownBytes - Work.heldBytes());
            if (!mayGoOn.getAsBoolean()) {
                leftCursors.add(cursor);
                break;
            }
        }
        while (failure.get() == null && !ready.compareAndSet(null, own)) {
            GroupBy.Partial other = ready.getAndSet(null);
            if (other != null) {
                own.merge(other);
            }
        }
        Work.backTo(start);
    }

    /** Empty at the end. */
    private List<Batch> nextStep(Scan.Cursor cursor) {
        List<Batch> step = new ArrayList<>();
        long size = 0;
        for (Batch batch; size <= stepRows && (batch = cursor.next()) != null; size += batch.size()) {
            step.add(batch);
        }
        return step;
    }
}
