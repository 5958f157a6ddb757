package io.tidewater.engine.result;

import io.tidewater.base.Work;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A large result, and the heap that it holds for as long as its client takes to read it. */
public final class StreamedRows implements Answer {
    /** About what its rows take while they are being encoded for the client. */
    private static final long ENCODED_BYTES = 4 << 20;

    private static final long GRAIN_BYTES = 1 << 20;

    private final Outcome.Streaming run;
    private final Supplier<@Nullable Batch> batches;
    private final LongFunction<Runnable> reserve;
    private final List<Runnable> releases = new ArrayList<>();
    private Runnable releaseBatch = () -> {};

    /** The most that its scans have held. It is not given back early, so that only growth can fail a result midway. */
    private long scanBytes;

    /** Takes over the run, and what the statement's {@link Work} has been charged for narrowing its scans. */
    public StreamedRows(Outcome.Streaming run, Supplier<@Nullable Batch> batches, LongFunction<Runnable> reserve) {
        this.run = run;
        this.batches = batches;
        this.reserve = reserve;
        try {
            releases.add(reserve.apply(2 * run.bytesAhead() + ENCODED_BYTES));
            reserveForScans();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        releases.add(Work.keep());
    }

    @Override
    public List<DuckType> types() {
        return run.types();
    }

    @Override
    public @Nullable Batch next() {
        releaseBatch.run();
        return QueryEngine.work(Cancellation.NONE, () -> {
            Batch batch = batches.get();
            releaseBatch = Work.keep();
            reserveForScans();
            return batch;
        });
    }

    @Override
    public void close() {
        try {
            run.close();
        } finally {
            releases.forEach(Runnable::run);
            releaseBatch.run();
        }
    }

    private void reserveForScans() {
        long more = run.scanBytes() - scanBytes;
        if (more > GRAIN_BYTES) {
            releases.add(reserve.apply(more));
            scanBytes += more;
        }
    }
}
