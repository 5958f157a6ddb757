package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.operator.Folding.Partial;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link Folding} step, whose input runs once for each block of its largest scan. All else there is {@link HeldSides}.
 *
 * <p>Each thread of its {@link SharedPass} folds the blocks that it gets, and whoever ends merges its result with those that are ready.
 */
final class StreamedScan implements Folding.Folded {
    /** A state that passes this within its first rows has many groups or values. Each thread must find them anew, and they be merged. */
    private static final long LARGE_STATE_BYTES = 256 << 10;

    private static final long TRIAL_ROWS = 1 << 14;

    /** It takes so many rows to repay that, if other nodes are at work on the query too. */
    private static final long ROWS_PER_LARGE_STATE = 1 << 19;

    /** A correlated step that is asked more often had better hold its scan than read it again. */
    private static final int MOST_CORRELATED_RUNS = 2;

    private final Folding step;
    private final Streams.Way way;
    private final IntFunction<Scan> scans;
    private final long expectedRows;
    private final Helpers helpers;
    private final AtomicReference<@Nullable Partial> ready = new AtomicReference<>();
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
            var sides = sidesOf(run, RowSet.ONE_ROW);
            // Its tables of keys are garbage by then.
            rows = Work.briefly(() -> all(run, sides).rows(run));
            Work.charge(sides.bytes() + bytesOf(rows));
        }
        return rows;
    }

    private static long bytesOf(RowSet rows) {
        long bytes = 0;
        for (Slot slot : rows.slots()) {
            bytes += rows.column(slot).retainedBytes();
        }
        return bytes;
    }

    /** Of a correlated step. Null if that should hold its scan. */
    @Nullable
    RowSet rowsFor(RowSet outer, QueryRun run) {
        return correlatedRuns++ < MOST_CORRELATED_RUNS
                ? all(run, sidesOf(run, outer)).rows(run)
                : null;
    }

    @Override
    public Partial all(QueryRun run) {
        return all(run, sidesOf(run, RowSet.ONE_ROW));
    }

    private HeldSides sidesOf(QueryRun run, RowSet outer) {
        return new HeldSides(run, outer, expectedRows, helpers.statement());
    }

    private Partial all(QueryRun run, HeldSides sides) {
        Partial all = Work.briefly(() -> foldAll(run, sides));
        Work.charge(sides.bytes() + all.retainedBytes());
        return all;
    }

    private Partial foldAll(QueryRun whole, HeldSides sides) {
        var pass = new SharedPass(helpers);
        for (int index : way.scans()) {
            pass.read(
                    scans.apply(index),
                    whole.betweenSteps(),
                    betweenSteps -> new Folder(whole.forBlocks(index, sides, betweenSteps)));
        }
        Partial all = Objects.requireNonNull(ready.getAndSet(null));
        if (way.pads()) {
            all.add(whole.forBlocks(way.scans().getFirst(), sides, whole.betweenSteps())
                    .afterLastBlock());
        }
        return all;
    }

    private final class Folder implements SharedPass.Reader {
        private final QueryRun run;
        private final Partial own;
        private long rows;

        Folder(QueryRun run) {
            this.run = run;
            own = step.begin(run);
        }

        @Override
        public void read(Batch block, long scanNanos) {
            rows += block.size();
            run.feed(block, scanNanos);
            own.add(run);
            run.admit(own.size());
        }

        @Override
        public long retainedBytes() {
            return own.retainedBytes() + run.keptBytes();
        }

        @Override
        public boolean isNeedless(int threadsBefore) {
            return rows < TRIAL_ROWS
                    && helpers.statement().dealt().share() < 1
                    && threadsBefore >= expectedRows / ROWS_PER_LARGE_STATE
                    && own.retainedBytes() > LARGE_STATE_BYTES;
        }

        @Override
        public void end() {
            for (Partial all = own; !ready.compareAndSet(null, all); ) {
                Partial other = ready.getAndSet(null);
                all = other == null ? all : all.merged(other, run);
            }
        }
    }
}
