package io.tidewater.engine;

import com.google.common.base.Suppliers;
import com.sun.management.OperatingSystemMXBean;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Metrics;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.engine.admission.Admission;
import io.tidewater.engine.admission.FullPools;
import io.tidewater.engine.admission.MemoryGuard;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.admission.RunningQuery.Stage;
import io.tidewater.engine.lane.Lane;
import io.tidewater.engine.lane.LaneRun;
import io.tidewater.engine.lane.ScanSource;
import io.tidewater.engine.lane.StringCap;
import io.tidewater.engine.lane.StringCaps;
import io.tidewater.engine.result.Answer;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.engine.result.JavaAnswer;
import io.tidewater.engine.result.Outcome;
import io.tidewater.engine.result.ResultCache;
import io.tidewater.engine.result.StreamedRows;
import io.tidewater.engine.result.UnsentResults;
import io.tidewater.engine.worker.Link;
import io.tidewater.engine.worker.Worker;
import io.tidewater.engine.worker.WorkerProtocol.Order;
import io.tidewater.engine.worker.Workers;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes answers in lanes that have no threads or memory in common. The node has a quick one, for the queries that
 * {@link StringCaps} admits. Its {@link Worker} has another for the rest, and the heavy one.
 *
 * <pre>
 * QUICK  one thread; ends with the whole result on the heap
 *   | too many rows to scan, too large a result, or out of time or memory: start again
 * HEAVY  shared threads; spills to a bounded directory, and streams
 *   | out of time: go on if there is a place, and otherwise wait for one and start again
 * LONG   the same instance, with no limit on time
 * </pre>
 *
 * Starting again is safe because a query changes nothing and none of its rows has left.
 */
public final class QueryEngine implements AutoCloseable {
    /** DuckDB plans recursively. A thread's stack is only reserved until it is used. */
    public static final long STACK_BYTES = 16 << 20;

    /** Results of this size are never refused, so that dashboards do not fail because of other clients' open cursors. */
    public static final int SMALL_RESULT_BYTES = 64 << 10;

    private static final long QUICK_INPUT_ROWS = 4_000_000;

    /** From this many rows on, the heavy lane's threads are worth having if they are free. */
    private static final long PARALLEL_INPUT_ROWS = 1_000_000;
    /** The same on a node that has no other query, where only the time until the answer counts. */
    private static final long LONE_PARALLEL_ROWS = 150_000;

    private static final int LEAST_FREE_THREADS = 3;
    /** Computing with a row costs about as much as decoding so many. */
    private static final int DECODED_PER_ROW = 8;

    /** How often a query starts again after the {@link MemoryGuard} has halted it and found it innocent. */
    private static final int MAX_RESTARTS = 8;

    private final Lane quick;
    private final StringCaps caps;
    private final Workers workers;
    private final Admission admission;
    private final UnsentResults unsent;
    private final ResultCache results;
    private final LongAdder refusals = new LongAdder();
    private final LongAdder heavyRuns = new LongAdder();
    private final LongAdder quickRunsInWorker = new LongAdder();

    public QueryEngine(EngineLimits limits, Metrics metrics) {
        MemoryAccount.STRINGS.limitTo(limits.stringBytes());
        quick = Lane.quick(limits.quickBytes());
        caps = new StringCaps(limits.stringBytes(), quick);

        unsent = new UnsentResults(limits.unsentBytes());
        admission = new Admission(limits, new MemoryGuard(limits.nodeBytes(), false));
        workers = new Workers(limits, admission::contestedTurns, metrics);
        results = new ResultCache(limits.resultCacheBytes());
        metrics.watch("queries_running", "Queries that hold a place.", admission::running);
        metrics.watch("queries_queued", "Queries that wait for a place.", admission::queued);
        metrics.watch(
                "queries_refused_total", "Queries refused under overload.", () -> admission.refused() + refusals.sum());
        metrics.watch("cores_for_large_queries", "Cores that large queries may use now.", admission::placesForLarge);
        metrics.watch("heavy_queries_total", "Queries that ran as heavy.", heavyRuns::sum);
        metrics.watch(
                "engine_memory_bytes",
                "Memory that DuckDB uses, here and in the worker.",
                () -> quick.usedBytes() + MemoryAccount.STRINGS.usedBytes() + workers.usedBytes());
        metrics.watch(
                "statement_memory_bytes",
                "Heap that statements hold for their data.",
                MemoryAccount.STATEMENTS::usedBytes);
        metrics.watch("quick_queries_in_worker_total", "Quick queries that ran in the worker.", quickRunsInWorker::sum);
        metrics.watch("result_cache_hits_total", "Queries answered from the result cache.", results::hits);
    }

    /** Does a statement's work on its session's thread, within the node's memory for statements. */
    public static <T extends @Nullable Object> T work(Cancellation client, Supplier<T> task) {
        try {
            return Work.run(client::check, task);
        } catch (MemoryAccount.Exhausted e) {
            throw Failures.outOfHeap();
        }
    }

    /** How many cheap queries wait. Costly ones may queue all day, and hold up nobody else. */
    public int queued() {
        return admission.queuedCheap();
    }

    /** For a query that is refused before it gets here. */
    public PgException refusal() {
        refusals.increment();
        return Failures.overloaded();
    }

    /** For a connection that has proved to be a pool's. */
    public FullPools.Member joinPool(String user) {
        return admission.pools.join(user);
    }

    /** Starts the worker ahead of the first query that needs it. */
    public void startWorker() {
        workers.current();
    }

    /** Works until the first rows are known. */
    public Answer run(Job job, RunningQuery query) {
        return run(job, query, () -> null);
    }

    /** @param first may compute the rows without DuckDB. They are reused like any others. */
    public Answer run(Job job, RunningQuery query, Supplier<@Nullable HeldRows> first) {
        return deliver(
                results.get(job, query, () -> Objects.requireNonNullElseGet(first.get(), () -> compute(job, query))),
                query);
    }

    /** Counts the rows while they wait for their client. */
    public Answer open(HeldRows rows, RunningQuery query) {
        return rows.open(unsent.reserve(query.tenant(), rows.bytes()));
    }

    /** Admits a query that waits for its parts. It holds no place that they, or another node's, could be waiting for. */
    public <T> T whileSpread(RunningQuery query, Supplier<T> parts) {
        query.noteSlow();
        return query.whileSpread(parts);
    }

    /** Rows that Java has computed, unless there is no room to keep them for the client. */
    public Optional<Answer> hold(List<Slot> slots, CompiledQuery.Result rows, RunningQuery query) {
        return Work.briefly(() -> Work.ifAffordable(() -> JavaAnswer.held(slots, rows)))
                .flatMap(held -> unsent.tryReserve(query.tenant(), held.bytes()).map(held::open));
    }

    private Answer deliver(Outcome outcome, RunningQuery query) {
        return switch (outcome) {
            case HeldRows rows -> open(rows, query);
            case Outcome.Streaming run -> stream(run, query);
        };
    }

    /** Translates in its turn. A crowd that did so at once would starve the node's other threads, and the compiler that would make it quick. */
    public <T> T translate(RunningQuery query, Supplier<T> task) {
        return admission.onCore(query, task);
    }

    /** Reads a few rows by their keys. */
    public <T> T lookUp(RunningQuery query, Supplier<T> task) {
        return admission.turn(Stage.LOOKUP, query, task);
    }

    /** Runs a query on this thread. The task must {@link RunningQuery#giveWay} often. Null if it gave that, or ran out of time. */
    public <T> @Nullable T inJava(RunningQuery query, Supplier<@Nullable T> task) {
        return admission.<T>inJava(query, task);
    }

    /** The same for long work, which waits for a place in the heavy lane and has a share of its threads. */
    public <T> @Nullable T inJavaAsHeavy(RunningQuery query, Supplier<@Nullable T> task) {
        heavyRuns.increment();
        query.noteSlow();
        return admission.<T>inJavaAsHeavy(query, task);
    }

    public int threadsForLarge() {
        return admission.threadsForLarge();
    }

    /** Whether it answers so many small queries that large work must leave them room. */
    public boolean servesDashboards() {
        return admission.servesDashboards();
    }

    public boolean isHeavyLaneIdle() {
        return admission.isHeavyLaneIdle();
    }

    /** From now on, an {@code Overload} lets no query wait for longer. Heavy ones wait as before. */
    public void refuseOverload(Duration longestWait) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        admission.refuseOverload(
                longestWait,
                () -> system.getProcessCpuTime() + workers.processorTime().toNanos());
    }

    /** Where a job would start now. It plans the scans, which can take as long as a scan and so counts as heavy work. */
    public Placement place(Job job, RunningQuery query) {
        return place(job.call(), lastTurn(query, job.scans()), query);
    }

    @Override
    public void close() {
        admission.close();
        quick.close();
        workers.close();
    }

    private Outcome compute(Job job, RunningQuery query) {
        Job.Call call = job.call();
        Supplier<List<Scan>> scans = Suppliers.memoize(job.scans()::get);
        Outcome outcome = admission.trial(Stage.QUICK, query, () -> tryQuickly(call, scans.get(), query));
        return outcome != null ? outcome : inHeavyLane(call, scans, query);
    }

    private Outcome inHeavyLane(Job.Call call, Supplier<List<Scan>> scans, RunningQuery query) {
        heavyRuns.increment();
        query.noteSlow();
        Supplier<Outcome> inHeavyLane =
                () -> Objects.requireNonNull(workers.run(Order.RUN_HEAVY, call, scans.get(), query));
        for (int restarts = 0; ; restarts++) {
            try {
                Outcome outcome = admission.trial(Stage.HEAVY, query, inHeavyLane);
                return outcome != null ? outcome : admission.turn(Stage.LONG, query, inHeavyLane);
            } catch (RunningQuery.Halted e) {
                if (restarts == MAX_RESTARTS) {
                    throw Failures.outOfRoom();
                }
            }
        }
    }

    private Placement place(Job.Call call, List<Scan> scans, RunningQuery query) {
        long rows = rowsOf(scans);
        // Few queries are in the heavy lane at once, which bounds what sweeps ask of the store and the heap.
        if (rows > QUICK_INPUT_ROWS
                || scans.stream().anyMatch(Scan::sweeps)
                || gainsFromFreeThreads(scans, query)
                || (rows > PARALLEL_INPUT_ROWS && admission.isHeavyLaneIdle())) {
            return Placement.HEAVY;
        }
        return caps.of(call).admits(call) ? Placement.NODE : Placement.WORKER;
    }

    /** Whether the query has the node to itself, and will end sooner on all the heavy lane's threads than on its own. */
    public static boolean gainsFromFreeThreads(List<Scan> scans, RunningQuery query) {
        return query.freeThreads() >= LEAST_FREE_THREADS
                && scans.stream()
                                .mapToLong(scan -> scan.estimatedRows() + scan.rowsToDecode() / DECODED_PER_ROW)
                                .sum()
                        > LONE_PARALLEL_ROWS;
    }

    /** Null if it is for the heavy lane. */
    private @Nullable Outcome tryQuickly(Job.Call call, List<Scan> scans, RunningQuery query) {
        Placement placement = place(call, scans, query);
        if (placement == Placement.HEAVY) {
            return null;
        }
        admission.enterQuickLane(query, rowsOf(scans));
        return placement == Placement.NODE ? inNode(call, scans, query) : inWorker(call, scans, query);
    }

    private static long rowsOf(List<Scan> scans) {
        return scans.stream().mapToLong(Scan::estimatedRows).sum();
    }

    private @Nullable Outcome inNode(Job.Call call, List<Scan> scans, RunningQuery query) {
        StringCap cap = caps.of(call);
        try {
            return ScopedValue.where(StringCap.CURRENT, cap)
                    .<@Nullable Outcome, RuntimeException>call(() -> LaneRun.whole(
                            quick,
                            call,
                            scans.stream()
                                    .map(scan -> new ScanSource(scan, query))
                                    .toList(),
                            query));
        } catch (RuntimeException e) {
            if (!cap.isExceeded()) {
                throw e;
            }
            query.check();
            return cap.hasMetHugeString() ? null : inWorker(call, scans, query);
        }
    }

    private @Nullable Outcome inWorker(Job.Call call, List<Scan> scans, RunningQuery query) {
        quickRunsInWorker.increment();
        return RunningQuery.<@Nullable Outcome>offCore(() -> workers.run(Order.RUN_QUICK, call, scans, query));
    }

    /** A large result holds a connection throughout, but a turn only while it computes. */
    private Answer stream(Outcome.Streaming run, RunningQuery query) {
        return new StreamedRows(run, () -> lastTurn(query, run::next), bytes -> unsent.reserve(query.tenant(), bytes));
    }

    /** A turn after which the query cannot start again. */
    private <T extends @Nullable Object> T lastTurn(RunningQuery query, Supplier<T> task) {
        try {
            return admission.turn(Stage.STREAMING, query, task);
        } catch (RunningQuery.Halted e) {
            throw Failures.outOfRoom();
        } catch (Link.Broken e) {
            throw Failures.workerEnded();
        }
    }
}
