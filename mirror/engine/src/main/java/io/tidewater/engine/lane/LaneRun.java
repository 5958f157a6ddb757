package io.tidewater.engine.lane;

import io.tidewater.engine.Failures;
import io.tidewater.engine.Job;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.duckdb.DuckChunk;
import io.tidewater.engine.duckdb.DuckException;
import io.tidewater.engine.duckdb.DuckResult;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.duckdb.DuckVector;
import io.tidewater.engine.duckdb.RowSource;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.engine.result.Outcome;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query on one of a lane's connections. It copies the result to the heap about a megabyte at a time. */
public final class LaneRun implements Outcome.Streaming {
    /** Room for two of the largest values that the source takes, and more on a large heap. */
    static final long MAX_ROW_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 32, 130 << 20, 512 << 20);

    private static final int READ_AHEAD_BYTES = 2 << 20;
    private static final long BATCH_BYTES = 1 << 20;
    private static final int MOST_RERUNS = 32;

    private final Lane lane;
    private final RunningQuery query;
    private final PlanCache plans;
    private final Supplier<DuckResult> execution;
    private final Deque<Batch> ahead = new ArrayDeque<>();
    private DuckResult result;
    private @Nullable DuckChunk chunk;
    private int consumed;
    private long bytesAhead;

    private LaneRun(Lane lane, Job.Call call, List<? extends RowSource> sources, RunningQuery query) {
        this.lane = lane;
        this.query = query;
        plans = lane.borrow();
        query.useInterrupt(plans.connection()::interrupt);
        execution = () -> plans.execute(call, sources, query::interruptIfUnwanted);
        try {
            result = execution.get();
        } catch (RuntimeException e) {
            giveBack();
            throw e;
        }
    }

    /** Runs the query until it has ended, or has yielded {@link #READ_AHEAD_BYTES}. */
    public static Outcome start(Lane lane, Job.Call call, List<? extends RowSource> sources, RunningQuery query) {
        var run = new LaneRun(lane, call, sources, query);
        boolean unfinished = false;
        try {
            for (Batch batch = run.fetch(); batch != null; batch = run.fetch()) {
                run.ahead.add(batch);
                run.bytesAhead += batch.columns().stream()
                        .mapToLong(ColumnVector::retainedBytes)
                        .sum();
                if (run.bytesAhead > READ_AHEAD_BYTES) {
                    unfinished = true;
                    return run;
                }
            }
            return new HeldRows(run.types(), List.copyOf(run.ahead), (int) run.bytesAhead);
        } finally {
            if (!unfinished) {
                run.close();
            }
        }
    }

    /** Null if the result is large, or the lane's memory too small. */
    public static @Nullable HeldRows whole(
            Lane lane, Job.Call call, List<? extends RowSource> sources, RunningQuery query) {
        try (Outcome outcome = start(lane, call, sources, query)) {
            return outcome instanceof HeldRows held ? held : null;
        } catch (DuckException e) {
            if (e.isOutOfMemory()) {
                return null;
            }
            throw e;
        }
    }

    @Override
    public long bytesAhead() {
        return bytesAhead;
    }

    @Override
    public List<DuckType> types() {
        return result.types();
    }

    @Override
    public @Nullable Batch next() {
        return ahead.isEmpty() ? fetch() : ahead.poll();
    }

    @Override
    public void close() {
        result.close();
        giveBack();
    }

    private void giveBack() {
        query.useInterrupt(null);
        lane.giveBack(plans);
    }

    private @Nullable Batch fetch() {
        while (chunk == null || consumed == chunk.rows()) {
            consumed = 0;
            chunk = nextChunk();
            if (chunk == null) {
                return null;
            }
        }
        int end = batchEnd(chunk);
        List<ColumnVector> columns = new ArrayList<>();
        for (int i = 0; i < chunk.columnCount(); i++) {
            columns.add(Vectors.read(chunk.column(i), consumed, end));
        }
        var batch = new Batch(end - consumed, columns);
        consumed = end;
        return batch;
    }

    private @Nullable DuckChunk nextChunk() {
        try {
            return result.next();
        } catch (DuckException e) {
            throw cause(e);
        }
    }

    /** If DuckDB has lost the error, the query runs again to meet it, and its rows are dropped. */
    private RuntimeException cause(DuckException reported) {
        DuckException failure = reported;
        for (int reruns = 0; plans.connection().hidesItsCause(failure); reruns++) {
            failure = reruns < MOST_RERUNS ? failAgain() : null;
            if (failure == null) {
                return new PgException(SqlState.INTERNAL_ERROR, "the query failed, and the engine did not say why")
                        .withHint("Run it again.");
            }
        }
        return failure;
    }

    private @Nullable DuckException failAgain() {
        result.close();
        query.check();
        result = execution.get();
        try {
            while (result.next() != null) {
                query.check();
            }
            return null;
        } catch (DuckException e) {
            return e;
        }
    }

    private int batchEnd(DuckChunk rows) {
        int end = consumed;
        for (long bytes = 0; end < rows.rows() && bytes < BATCH_BYTES; end++) {
            for (int i = 0; i < rows.columnCount(); i++) {
                DuckVector column = rows.column(i);
                bytes += column.type().isString() && !column.isNull(end) ? column.length(end) : Long.BYTES;
            }
            if (bytes > MAX_ROW_BYTES) {
                throw Failures.tooLarge("a row of the result", MAX_ROW_BYTES);
            }
        }
        return end;
    }
}
