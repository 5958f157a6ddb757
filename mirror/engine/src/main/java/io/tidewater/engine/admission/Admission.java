package io.tidewater.engine.admission;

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
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides how many queries work at each stage, and watches them from threads of its own. */
public final class Admission implements AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int WATCH_MILLIS = 10;
    private static final int MEMORY_WATCH_MILLIS = 50;
    private static final int OVERLOAD_WATCH_MILLIS = 50;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Each holds a connection of the quick lane, and its memory. */
    private static final int MAX_FETCHING = 48;

    private final EngineLimits limits;
    private final Contention contention;
    private final IntSupplier freeThreads = this::freeThreads;
    private final Gate lookupGate;
    private final Gate largeGate = new Gate(Math.max(1, CORES - Math.ceilDiv(CORES, 8)));
    private final Gate quickGate;
    private final Gate waitingRoom = new Gate(MAX_FETCHING);
    private final Gate lookupWaitingRoom = new Gate(4 * MAX_FETCHING);
    private final Gate heavyGate;
    private final Gate longGate;
    private final Gate streamGate;
    private final Gate longSpreadGate;
    private final PoolOverload pools = new PoolOverload();
    private final AtomicInteger heavyInJava = new AtomicInteger();
    private final LongAdder refused = new LongAdder();
    private final Set<RunningQuery> working = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService watchdog = Threads.scheduler("query-watchdog", 2);

    @SuppressWarnings("FutureReturnValueIgnored") // They run until the engine closes.
    public Admission(EngineLimits limits, MemoryGuard memory) {
        this.limits = limits;
        contention = new Contention(limits.heavyThreads() + limits.spareThreads(), System::nanoTime);
        // A place is held while its next thread wakes, which can take longer than the work.
        lookupGate = new Gate(limits.quickQueries());
        quickGate = new Gate(limits.quickQueries());
        heavyGate = new Gate(limits.heavyQueries());
        longGate = new Gate(limits.heavyQueries());
        streamGate = new Gate(2 * limits.heavyQueries());
        longSpreadGate = new Gate(limits.heavyQueries());
        watchdog.scheduleWithFixedDelay(
                () -> working.forEach(RunningQuery::enforce), 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
        watchdog.scheduleWithFixedDelay(() -> memory.watch(working), 0, MEMORY_WATCH_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** @param processorNanos the time that the node has computed for, which may fall when its worker is replaced */
    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the engine closes.
    public void refuseOverload(Duration longestWait, LongSupplier processorNanos) {
        List<Overload> watches = Stream.of(largeGate, quickGate, lookupGate)
                .map(gate -> new Overload(gate, longestWait, CORES))
                .toList();
        var last = new AtomicLong(processorNanos.getAsLong());
        watchdog.scheduleWithFixedDelay(
                () -> {
                    long now = processorNanos.getAsLong();
                    long passed = Math.max(0, now - last.getAndSet(now)) / CORES;
                    watches.forEach(watch -> refused.add(watch.advance(passed)));
                    pools.advance(passed, longestWait);
                },
                0,
                OVERLOAD_WATCH_MILLIS,
                TimeUnit.MILLISECONDS);
        watchdog.scheduleWithFixedDelay(pools::refuseExcess, 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
    }

    public long refused() {
        return refused.sum() + pools.refused();
    }

    /** A turn that starts among the lookups, and {@linkplain RunningQuery#giveWay gives way}. Null if the task gave that, or ran out of time. */
    public <T> @Nullable T inJava(RunningQuery query, Supplier<@Nullable T> task) {
        try {
            return this.<@Nullable T>turn(Stage.LOOKUP, query, () -> {
                query.beginTurns(new Turns(largeGate, limits.quickTime()));
                T answer = task.get();
                if (answer != null) {
                    query.noteAnswer();
                }
                return answer;
            });
        } catch (RunningQuery.TrialOver _) {
            return null;
        }
    }

    /** Waits for a place, does the task under the watchdog, and turns its errors into PostgreSQL's. */
    public <T extends @Nullable Object> T turn(Stage stage, RunningQuery query, Supplier<T> task) {
        query.enter(gate(stage), stage, stage == Stage.LOOKUP ? lookupWaitingRoom : waitingRoom, pools);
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

    /** Does a task in Java, within a turn in the heavy lane. It may use the spare threads too, unless the node serves dashboards. */
    public <T extends @Nullable Object> T sharingHeavyThreads(RunningQuery query, HeavyPace pace, Supplier<T> task) {
        heavyInJava.incrementAndGet();
        query.useThreads(() -> (limits.heavyThreads() + (pace.servesDashboards() ? 0 : limits.spareThreads()))
                / Math.max(1, heavyInJava.get()));
        try {
            return task.get();
        } finally {
            heavyInJava.decrementAndGet();
        }
    }

    /** Long queries take turns part by part, so if all went on at once, none would end. */
    public <T> T whileSpread(RunningQuery query, boolean isLong, Supplier<T> parts) {
        return isLong ? query.behind(longSpreadGate, () -> query.whileSpread(parts)) : query.whileSpread(parts);
    }

    private int freeThreads() {
        return contention.freeThreads(working.size());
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

    public int queued() {
        return queuedLight() + heavyGate.queueLength() + longGate.queueLength();
    }

    public int queuedLight() {
        return lookupGate.queueLength() + largeGate.queueLength() + quickGate.queueLength();
    }

    @Override
    public void close() {
        working.forEach(RunningQuery::enforce);
        watchdog.shutdownNow();
    }

    private Gate gate(Stage stage) {
        return switch (stage) {
            case LOOKUP -> lookupGate;
            case QUICK -> quickGate;
            case HEAVY -> heavyGate;
            case LONG -> longGate;
            case STREAMING -> streamGate;
            case READING, FORWARDED, QUEUED, FETCHING, SPREAD ->
                throw new IllegalArgumentException("No work is done while " + stage);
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
