package io.tidewater.executor.operator;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.executor.operator.Folding.Partial;
import io.tidewater.executor.vector.Arena;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link Folding} step, whose input runs once for each block of its largest scan. All else there is {@link HeldSides}.
 *
 * <p>Free threads help. Each folds the blocks that it gets, and whoever ends merges its result with those that are ready. A helper
 * leaves once its thread is wanted, and the run's own thread takes over its cursor.
 */
final class StreamedScan implements Folding.Folded {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** More than a block is usually charged. */
    private static final long SPARE_BYTES = 1 << 20;

    /** A correlated step that is asked more often had better hold its scan than read it again. */
    private static final int MOST_CORRELATED_RUNS = 2;

    private final Folding step;
    private final Streams.Way way;
    private final IntFunction<Scan> scans;
    private final long expectedRows;
    private final Helpers helpers;
    private final AtomicReference<@Nullable Partial> ready = new AtomicReference<>();
    private final Queue<Scan.Cursor> leftCursors = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private @Nullable RowSet rows;
    private int correlatedRuns;

    StreamedScan(Folding step, Streams.Way way, IntFunction<Scan> scans, long expectedRows, Helpers helpers) {
        this.step = step;
        this.way = way;
        this.scans = scans;
        this.expectedRows = expectedRows;
        this.helpers = helpers;
    }

    /** Computed once, since the order of the rows can change with each time. */
    @Override
    public RowSet rows(QueryRun run) {
        if (rows == null) {
            rows = all(run).rows(run);
        }
        return rows;
    }

    /** Of a correlated step. Null if that should hold its scan. */
    @Nullable
    RowSet rowsFor(RowSet outer, QueryRun run) {
        return correlatedRuns++ < MOST_CORRELATED_RUNS ? all(run, outer).rows(run) : null;
    }

    @Override
    public Partial all(QueryRun run) {
        return all(run, RowSet.ONE_ROW);
    }

    private Partial all(QueryRun run, RowSet outer) {
        var sides = new HeldSides(run, outer, expectedRows, helpers.statement());
        Partial all = Work.briefly(() -> foldAll(run, sides));
        Work.charge(sides.bytes() + all.retainedBytes());
        return all;
    }

    private Partial foldAll(QueryRun whole, HeldSides sides) {
        for (int index : way.scans()) {
            fold(index, whole, sides);
        }
        Partial all = Objects.requireNonNull(ready.getAndSet(null));
        if (way.pads()) {
            all.add(whole.forBlocks(way.scans().getFirst(), sides, whole.betweenSteps())
                    .afterLastBlock());
        }
        return all;
    }

    private void fold(int index, QueryRun whole, HeldSides sides) {
        Scan.Pass pass = scans.apply(index).open();
        QueryRun own = whole.forBlocks(index, sides, whole.betweenSteps());
        int more = Math.max(0, Math.min(helpers.statement().freeThreads(), pass.parallelism()) - 1);
        var ended = new CountDownLatch(more);
        for (int i = 1; i <= more; i++) {
            int number = i;
            helpers.threads().execute(() -> {
                attempt(() -> help(number, index, whole, sides, pass));
                ended.countDown();
            });
        }
        attempt(() -> work(own, pass.transientCursor(Arena.BLOCK_ROWS), () -> true));
        if (ended.getCount() > 0) {
            attempt(() -> helpers.statement().waitFor(() -> await(ended)));
        }
        // They must have ended even if that has failed, since they use the statement's memory.
        await(ended);
        while (!leftCursors.isEmpty()) {
            Scan.Cursor cursor = leftCursors.remove();
            attempt(() -> work(own, cursor, () -> true));
        }
        Throwable first = failure.get();
        if (first != null) {
            Throwables.throwIfUnchecked(first);
        }
    }

    /** Only the run's own thread can see that its client has gone. */
    private void await(CountDownLatch ended) {
        while (!Uninterruptibles.awaitUninterruptibly(ended, CHECK_INTERVAL)) {
            attempt(helpers.statement()::check);
        }
    }

    private void attempt(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
        }
    }

    /** @param number how many threads work before it */
    private void help(int number, int index, QueryRun whole, HeldSides sides, Scan.Pass pass) {
        Runnable check = helpers.statement()::check;
        var _ = Work.run(
                check,
                () -> Work.ifAffordable(() -> {
                            work(
                                    whole.forBlocks(index, sides, helpers.statement()::giveWay),
                                    pass.transientCursor(Arena.BLOCK_ROWS),
                                    () -> helpers.statement().freeThreads() > number);
                            return true;
                        })
                        .orElseThrow(TooLarge::new));
    }

    private void work(QueryRun run, Scan.Cursor cursor, BooleanSupplier mayGoOn) {
        Partial first = step.begin(run);
        Work.runRepeating(SPARE_BYTES, () -> Arena.open(arena -> addBlocks(first, run, cursor, mayGoOn, arena)));
        for (Partial own = first; failure.get() == null && !ready.compareAndSet(null, own); ) {
            Partial other = ready.getAndSet(null);
            own = other == null ? own : own.merged(other, run);
        }
    }

    private void addBlocks(Partial own, QueryRun run, Scan.Cursor cursor, BooleanSupplier mayGoOn, Arena arena) {
        Runnable addBlock = () -> own.add(run);
        BooleanSupplier addNext = () -> {
            Batch block = cursor.next();
            if (block != null) {
                run.feed(block);
                arena.lendTo(addBlock);
            }
            return block != null;
        };
        long start = Work.heldBytes();
        long ownBytes = 0;
        while (failure.get() == null && helpers.pace().keep(addNext)) {
            long growth = own.retainedBytes() + run.keptBytes() - ownBytes;
            ownBytes += growth;
            if (growth > 0 && heldBytes.addAndGet(growth) > MemoryAccount.STATEMENTS.limitBytes() / 4) {
                throw new TooLarge();
            }
            Work.backTo(start + ownBytes);
            Work.charge(start + ownBytes - Work.heldBytes());
            run.admit(own.size());
            if (!mayGoOn.getAsBoolean()) {
                leftCursors.add(cursor);
                return;
            }
        }
    }
}
