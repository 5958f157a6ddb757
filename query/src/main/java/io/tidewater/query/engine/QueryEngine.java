package io.tidewater.query.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.dialect.Engine;
import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.SqlState;
import io.tidewater.query.duckdb.DuckException;
import io.tidewater.query.duckdb.DuckResult;
import io.tidewater.query.duckdb.DuckType;
import io.tidewater.query.engine.RunningQuery.Stage;
import io.tidewater.query.scan.Batch;
import io.tidewater.query.scan.ReadException;
import io.tidewater.query.scan.Scan;
import io.tidewater.table.vector.ColumnVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Shares a node between queries, in two DuckDB instances that have no threads or memory in common.
 *
 * <p>A query starts in the <em>quick lane</em>, on its session's own thread, and its whole result is kept on the heap. If
 * it scans too many rows, or needs too much time, memory or room for its result, it starts again in the <em>heavy
 * lane</em>. That lane runs a few queries at a time on a fixed set of threads, spills to a bounded directory, and
 * streams. Starting again is safe because a query changes nothing and none of its rows has left.
 */
public final class QueryEngine implements AutoCloseable {
    private static final long QUICK_INPUT_ROWS = 4_000_000;
    private static final int QUICK_RESULT_BYTES = 2 << 20;
    private static final int HELD_RESULT_BYTES = 128 << 20;
    private static final int MAX_OPEN_STREAMS = 256;
    private static final int WATCH_MILLIS = 10;
    private static final int MEMORY_WATCH_MILLIS = 50;

    private record ResultKey(String sql, List<? extends @Nullable Object> parameters, Object inputs) {}

    private final EngineLimits limits;
    private final Lane quick;
    private final Lane heavy;
    private final Gate quickGate;
    private final Gate heavyGate;
    /** Apart from {@link #heavyGate}, so that results under way do not wait behind queries that may never end. */
    private final Gate fetchGate;

    private final Semaphore heldBytes = new Semaphore(HELD_RESULT_BYTES);
    private final Semaphore streams = new Semaphore(MAX_OPEN_STREAMS);
    private final Cache<ResultKey, HeldRows> results;
    private final Set<RunningQuery> working = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService watchdog = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("query-watchdog").daemon().factory());
    private final LongAdder cacheHits = new LongAdder();
    private final LongAdder heavyRuns = new LongAdder();

    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the engine closes.
    public QueryEngine(EngineLimits limits) {
        this.limits = limits;
        emptySpillDirectory();
        quick = new Lane(
                Map.of("threads", "1", "memory_limit", limits.memoryBytes() / 4 + "B", "temp_directory", ""), 0);
        heavy = new Lane(
                Map.of(
                        "threads",
                        Integer.toString(limits.heavyThreads()),
                        "memory_limit",
                        limits.memoryBytes() / 4 * 3 + "B",
                        "temp_directory",
                        limits.spillDirectory().toString(),
                        "scheduler_process_partial",
                        "true",
                        "preserve_insertion_order",
                        "false"),
                limits.spillBytes());
        quickGate = new Gate(limits.quickQueries());
        heavyGate = new Gate(limits.heavyQueries());
        fetchGate = new Gate(limits.heavyQueries());
        results = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(limits.resultCacheBytes())
                .<ResultKey, HeldRows>weigher((key, rows) -> 1024 + key.sql().length() + rows.bytes())
                // Under traffic a position is over within a second, and its answers will never be asked for again.
                .expireAfterAccess(Duration.ofSeconds(15))
                .build();
        watchdog.scheduleWithFixedDelay(
                () -> working.forEach(RunningQuery::enforce), WATCH_MILLIS, WATCH_MILLIS, TimeUnit.MILLISECONDS);
        var memory = new MemoryGuard(limits.memoryBytes());
        watchdog.scheduleWithFixedDelay(() -> guard(memory), 0, MEMORY_WATCH_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Nothing tells which heavy query holds the memory, so all of them stop. Quick ones end soon in any case. */
    private void guard(MemoryGuard memory) {
        List<RunningQuery> suspects =
                working.stream().filter(query -> query.stage() == Stage.HEAVY).toList();
        if (!suspects.isEmpty() && memory.isRunningAway()) {
            suspects.forEach(RunningQuery::evict);
        }
    }

    /** Works until the first rows are known. */
    public Answer run(Job job, RunningQuery query) {
        ResultKey key = job.inputs() == null || limits.resultCacheBytes() == 0
                ? null
                : new ResultKey(job.sql(), job.parameters(), job.inputs());
        HeldRows rows = key == null ? null : results.getIfPresent(key);
        Supplier<List<ScanSource>> sources = Suppliers.memoize(() -> sources(job));
        if (rows != null) {
            cacheHits.increment();
        } else {
            rows = work(quickGate, Stage.QUICK, query, () -> tryQuickly(job, sources, query));
            if (rows != null && key != null) {
                results.put(key, rows);
            }
        }
        if (rows != null && heldBytes.tryAcquire(rows.bytes())) {
            int bytes = rows.bytes();
            return rows.open(() -> heldBytes.release(bytes));
        }
        heavyRuns.increment();
        return work(heavyGate, Stage.HEAVY, query, () -> new Stream(job, sources.get(), query));
    }

    /** Plans a job's scans without running it. That can take as long as a scan, so it counts as heavy work. */
    public void planScans(Job job, RunningQuery query) {
        work(fetchGate, Stage.HEAVY, query, job.scans());
    }

    public Map<String, Number> gauges() {
        return Map.of(
                "queries_running", working.size(),
                "queries_queued", quickGate.queueLength() + heavyGate.queueLength(),
                "heavy_queries_total", heavyRuns.sum(),
                "result_cache_hits_total", cacheHits.sum());
    }

    @Override
    public void close() {
        working.forEach(RunningQuery::enforce);
        watchdog.shutdownNow();
        quick.close();
        heavy.close();
    }

    public static PgException toClient(ReadException e) {
        SqlState state = Arrays.stream(SqlState.values())
                .filter(candidate -> candidate.code().equals(e.reason().sqlState()))
                .findFirst()
                .orElse(SqlState.INTERNAL_ERROR);
        return new PgException(state, String.valueOf(e.getMessage()), e);
    }

    static PgException shuttingDown() {
        return new PgException(SqlState.ADMIN_SHUTDOWN, "the query node is shutting down");
    }

    private static List<ScanSource> sources(Job job) {
        List<Scan> scans = job.scans().get();
        return IntStream.range(0, scans.size())
                .mapToObj(i -> ScanSource.of(job.plans().get(i), scans.get(i)))
                .toList();
    }

    /** Takes a turn at a gate, under the watchdog, and turns DuckDB's errors into PostgreSQL's. */
    private <T extends @Nullable Object> T work(Gate gate, Stage stage, RunningQuery query, Supplier<T> task) {
        query.enter(Stage.QUEUED);
        gate.enter(query);
        query.enter(stage);
        working.add(query);
        try {
            return task.get();
        } catch (DuckException e) {
            query.check();
            throw e.isOutOfMemory() ? outOfRoom() : Engine.error(e.getMessage());
        } catch (ReadException e) {
            throw toClient(e);
        } finally {
            working.remove(query);
            query.enter(Stage.READING);
            gate.leave();
        }
    }

    /** Returns null if the query belongs in the heavy lane. */
    private @Nullable HeldRows tryQuickly(Job job, Supplier<List<ScanSource>> sources, RunningQuery query) {
        PlanCache plans = quick.borrow();
        query.useConnection(plans.connection());
        query.beginTrial(limits.quickTime());
        try {
            if (sources.get().stream().mapToLong(ScanSource::estimatedRows).sum() > QUICK_INPUT_ROWS) {
                return null;
            }
            try (DuckResult result = plans.execute(job, sources.get(), query)) {
                return hold(result);
            }
        } catch (RunningQuery.TrialOver e) {
            return null;
        } catch (DuckException e) {
            if (e.isOutOfMemory() || e.isInterrupt()) {
                return null;
            }
            throw e;
        } finally {
            query.endTrial();
            query.useConnection(null);
            quick.giveBack(plans);
        }
    }

    private static @Nullable HeldRows hold(DuckResult result) {
        var stream = new BatchStream(result);
        List<Batch> batches = new ArrayList<>();
        long bytes = 0;
        for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
            batches.add(batch);
            bytes += batch.columns().stream()
                    .mapToLong(ColumnVector::retainedBytes)
                    .sum();
            if (bytes > QUICK_RESULT_BYTES) {
                return null;
            }
        }
        return new HeldRows(result.types(), batches, (int) bytes);
    }

    static PgException outOfRoom() {
        return new PgException(
                        SqlState.OUT_OF_MEMORY, "the query needs more memory and disk than this node gives queries")
                .withHint("Narrow it, or raise the settings query.memory and query.spill.");
    }

    private void emptySpillDirectory() {
        try {
            Files.createDirectories(limits.spillDirectory());
            MoreFiles.deleteDirectoryContents(limits.spillDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A result in the heavy lane. It holds a connection throughout, but a turn only while it computes. */
    private final class Stream implements Answer {
        private final RunningQuery query;
        private final PlanCache plans;
        private final DuckResult result;
        private final BatchStream batches;

        Stream(Job job, List<ScanSource> sources, RunningQuery query) {
            query.check();
            this.query = query;
            plans = heavy.borrow();
            if (!streams.tryAcquire()) {
                heavy.giveBack(plans);
                throw new PgException(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "this node already has " + MAX_OPEN_STREAMS + " large results open");
            }
            query.useConnection(plans.connection());
            try {
                result = plans.execute(job, sources, query);
            } catch (RuntimeException e) {
                release();
                throw e;
            }
            batches = new BatchStream(result);
        }

        @Override
        public List<DuckType> types() {
            return result.types();
        }

        @Override
        public @Nullable Batch next() {
            return work(fetchGate, Stage.HEAVY, query, batches::next);
        }

        @Override
        public void close() {
            result.close();
            release();
        }

        private void release() {
            query.useConnection(null);
            heavy.giveBack(plans);
            streams.release();
        }
    }
}
