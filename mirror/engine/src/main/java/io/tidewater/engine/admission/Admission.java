package io.tidewater.engine.admission;

import io.tidewater.base.OwnCores;
import io.tidewater.base.Threads;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.Failures;
import io.tidewater.engine.admission.RunningQuery.Stage;
import io.tidewater.engine.admission.RunningQuery.Trial;
import io.tidewater.engine.duckdb.DuckException;
import io.tidewater.engine.result.Outcome;
import io.tidewater.scan.ReadException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives queries their cores and their places in DuckDB's lanes, and watches them from threads of its own. */
public final class Admission implements AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int WATCH_MILLIS = 10;
    private static final int MEMORY_WATCH_MILLIS = 50;
    private static final int OVERLOAD_WATCH_MILLIS = 40;
    private static final int LOAD_WATCH_MILLIS = 250;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Those that leave their place in the quick lane while they wait for the store. Each keeps a connection, and its memory. */
    private static final int MAX_FETCHING = 48;

    final Scheduler scheduler = new Scheduler(CORES);
    final Overload overload = new Overload(CORES);
    final Backlog backlog = new Backlog(CORES, System::nanoTime, Scheduler::isBlocked);
    final RowCosts rowCosts = new RowCosts();
    public final FullPools pools = new FullPools(System::nanoTime);
    final Semaphore fetching = new Semaphore(MAX_FETCHING);

    private final EngineLimits limits;
    private final Contention contention;
    private final IntSupplier freeThreads = this::freeThreads;
    private final Gate quickGate;
    private final Gate largeQuickGate;
    private final Gate heavyGate;
    private final Gate longGate;
    private final Gate streamGate;

    private final AtomicInteger heavyInJava = new AtomicInteger();
    private final Set<RunningQuery> working = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService watchdog = Threads.scheduler("query-watchdog", 2);

    @SuppressWarnings("FutureReturnValueIgnored") // They run until the engine closes.
    public Admission(EngineLimits limits, MemoryGuard memory) {
        this.limits = limits;
        contention = new Contention(limits.heavyThreads() + limits.spareThreads(), System::nanoTime);
        quickGate = new Gate(limits.quickQueries());
        largeQuickGate = new Gate(Math.max(1, limits.quickQueries() / 2));
        heavyGate = new Gate(limits.heavyQueries());
        longGate = new Gate(limits.heavyQueries());
        streamGate = new Gate(2 * limits.heavyQueries());

        watchdog.scheduleWithFixedDelay(
                () -> working.forEach(RunningQuery::enforce), 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
        watchdog.scheduleWithFixedDelay(scheduler::tick, 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
        watchdog.scheduleWithFixedDelay(backlog::tick, 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
        var machine = new OwnCores(Path.of("/proc"));
        watchdog.scheduleWithFixedDelay(
                () -> backlog.leaveRoom(machine.load(), servesDashboards()),
                0,
                LOAD_WATCH_MILLIS,
                TimeUnit.MILLISECONDS);
        watchdog.scheduleWithFixedDelay(() -> memory.watch(working), 0, MEMORY_WATCH_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** @param processorNanos the time that the node has computed for, which may fall when its worker is replaced */
    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the engine closes.
    public void refuseOverload(Duration longestWait, LongSupplier processorNanos) {
        watchdog.scheduleWithFixedDelay(
                () -> pools.pass(longestWait), 0, FullPools.WINDOW.toNanos(), TimeUnit.NANOSECONDS);
        var last = new AtomicLong(processorNanos.getAsLong());
        watchdog.scheduleWithFixedDelay(
                () -> {
                    long now = processorNanos.getAsLong();
                    overload.advance(Math.max(0, now - last.getAndSet(now)) / CORES, longestWait);
                },
                0,
                OVERLOAD_WATCH_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public long refused() {
        return overload.refused() + backlog.refused() + pools.refused();
    }

    public int placesForLarge() {
        return (int) Math.ceil(backlog.share());
    }

    /** More would only wait for each other's places, and each must find a grouping's groups anew. */
    public int threadsForLarge() {
        return Math.clamp(Math.round(backlog.share()), 1, Math.max(1, CORES / 2));
    }

    /** A turn on a core, for a task that {@linkplain RunningQuery#giveWay gives way}. Null if the task gave that, or ran out of time. */
    public <T> @Nullable T inJava(RunningQuery query, Supplier<@Nullable T> task) {
        try {
            return this.<@Nullable T>turn(Stage.LOOKUP, query, () -> {
                query.limitRun(new JavaLimit(limits.quickTime()));
                T answer = task.get();
                if (answer != null && query.noteAnswer()) {
                    contention.noteSmallAnswer();
                }
                return answer;
            });
        } catch (RunningQuery.TrialOver _) {
            return null;
        }
    }

    public <T> T onCore(RunningQuery query, Supplier<T> task) {
        query.join(this);
        return query.onCore(task);
    }

    /** Within a quick turn, once the query knows its rows. Large ones may stand still for long, so they have places of their own. */
    public void enterQuickLane(RunningQuery query, long rows) {
        query.expectRows(rows);
        query.enterQuickLane(Effort.nanosFor(rows) < Seat.SMALL_NANOS ? quickGate : largeQuickGate);
    }

    /** Waits for a core or a place in the heavy lane, does the task under the watchdog, and turns its errors into PostgreSQL's. */
    public <T extends @Nullable Object> T turn(Stage stage, RunningQuery query, Supplier<T> task) {
        query.join(this);
        if (!stage.isInHeavyLane()) {
            return query.onCore(() -> watched(stage, query, task));
        }
        query.enterHeavyLane(gate(stage), stage);
        return watched(stage, query, task);
    }

    private <T extends @Nullable Object> T watched(Stage stage, RunningQuery query, Supplier<T> task) {
        query.begin(stage);
        overload.noteAdmitted();
        working.add(query);
        if (working.size() > 1) {
            contention.noteMeeting(stage);
        }
        query.useThreads(freeThreads);
        try {
            return task.get();
        } catch (DuckException e) {
            query.check();
            throw Failures.of(e);
        } catch (ReadException e) {
            throw Failures.of(e);
        } finally {
            working.remove(query);
            query.leave();
        }
    }

    /** A turn with the stage's limit on time. Returns null if the task did, or was stopped at that limit. */
    public @Nullable Outcome trial(Stage stage, RunningQuery query, Supplier<@Nullable Outcome> task) {
        try {
            return turn(stage, query, () -> {
                query.beginTrial(stage == Stage.QUICK ? quickTrial() : heavyTrial());
                Outcome outcome = task.get();
                if (query.endTrial() && outcome instanceof Outcome.Streaming interrupted) {
                    interrupted.close();
                    return null;
                }
                return outcome;
            });
        } catch (RunningQuery.TrialOver e) {
            return null;
        }
    }

    /** Long work in Java, which holds much memory. It starts again if it proves long, and the long ones leave it no place. */
    public <T> @Nullable T inJavaAsHeavy(RunningQuery query, Supplier<@Nullable T> task) {
        try {
            return this.<@Nullable T>turn(Stage.HEAVY, query, () -> {
                query.beginTrial(heavyTrial());
                return this.<@Nullable T>sharingHeavyThreads(query, task);
            });
        } catch (RunningQuery.TrialOver _) {
            return this.<@Nullable T>turn(Stage.LONG, query, () -> this.<@Nullable T>sharingHeavyThreads(query, task));
        }
    }

    /** Does a task in Java, within a turn in the heavy lane. It may use the spare threads too, unless the node serves dashboards. */
    private <T extends @Nullable Object> T sharingHeavyThreads(RunningQuery query, Supplier<T> task) {
        heavyInJava.incrementAndGet();
        query.useThreads(() -> (limits.heavyThreads() + (servesDashboards() ? 0 : limits.spareThreads()))
                / Math.max(1, heavyInJava.get()));
        try {
            return query.onCore(task);
        } finally {
            heavyInJava.decrementAndGet();
        }
    }

    private int freeThreads() {
        return contention.freeThreads(working.size());
    }

    public boolean servesDashboards() {
        return contention.servesDashboards();
    }

    public long contestedTurns() {
        return contention.briefTurns();
    }

    public boolean isHeavyLaneIdle() {
        return working.stream().noneMatch(query -> query.stage().isInHeavyLane());
    }

    public int running() {
        return working.size();
    }

    public int queuedCheap() {
        return overload.cheapWaiting();
    }

    public int queued() {
        return scheduler.waiting()
                + backlog.heldBack()
                + Stream.of(quickGate, largeQuickGate, heavyGate, longGate)
                        .mapToInt(Gate::queueLength)
                        .sum();
    }

    @Override
    public void close() {
        working.forEach(RunningQuery::enforce);
        watchdog.shutdownNow();
    }

    private Gate gate(Stage stage) {
        return switch (stage) {
            case HEAVY -> heavyGate;
            case LONG -> longGate;
            case STREAMING -> streamGate;
            case READING, FORWARDED, QUEUED, LOOKUP, QUICK, FETCHING, SPREAD ->
                throw new IllegalArgumentException("Not in the heavy lane: " + stage);
        };
    }

    /** In processor time, so that neither a cold cache nor a busy machine makes a query look heavy. */
    private Trial quickTrial() {
        long thread = Thread.currentThread().threadId();
        long end = THREADS.getCurrentThreadCpuTime() + limits.quickTime().toNanos();
        return new Trial(() -> THREADS.getThreadCpuTime(thread) > end, null);
    }

    private Trial heavyTrial() {
        long end = System.nanoTime() + limits.heavyTime().toNanos();
        return new Trial(() -> System.nanoTime() - end > 0, longGate);
    }
}
