package io.tidewater.maintained;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A recurring query's shape, which is watched until it is worth building, and kept for as long as it pays. */
public final class KeptShape implements Upkeep.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(KeptShape.class);

    /** How often a read that waits for its turn to scan looks for a state again. */
    private static final Duration PATIENCE = Duration.ofMillis(100);

    private static final Duration LEAST_WAIT = Duration.ofNanos(200_000);
    private static final int CROWD = 64;
    private static final Duration CROWD_PATIENCE = Duration.ofSeconds(10);
    private static final Duration LONGEST_SLEEP = Duration.ofSeconds(1);

    /** A long build is not worth it for a query that an index answers this fast. */
    private static final long FAST_BY_INDEX_NANOS = Duration.ofSeconds(1).toNanos();

    /** Few scans are faster. */
    private static final long SCAN_NANOS_PER_ROW = 3;

    /** A common statement that runs seldom gets a shape of more rows only if its scans keep so much of a core busy. */
    private static final long FEW_ROWS = 1_000_000;

    private static final double BUSY_CORES = 0.25;

    private static final String UNPROVEN = "it has not yet run for as long as building it would take";

    private static final String SELDOM = "it runs too seldom";
    private static final String MOSTLY_SMALL = "most of its keys need no shape";

    /** By then a build has shown much of its size, and a slow one should keep no others waiting. */
    private static final long START_OF_BUILD_NANOS = Duration.ofSeconds(5).toNanos();

    /** Asking for room means planning its scans, so a shape that was refused pauses for so many times {@link Policy#minSpent}. */
    private static final int PAUSE_AFTER_REFUSAL = 20;

    private static final long IDLE_NANOS = Duration.ofMinutes(10).toNanos();

    /** @param reason why it is not maintained; empty if it is */
    public record Report(
            long id,
            String sql,
            String database,
            String state,
            String reason,
            long hits,
            long misses,
            long bytes,
            Duration upkeep,
            Duration plainRun) {}

    /** What it took before it was dropped. Windows fill and empty, and writes come and go, so that is soon out of date. */
    private record LastLife(long bytes, double upkeepCores, long endedNanos) {}

    private static final class Overtaken extends RuntimeException {
        private static final long serialVersionUID = 1;

        Overtaken() {
            super(null, null, false, false);
        }
    }

    private final long id;
    private final Recurring query;
    private final MaintainedQueries node;
    private final Environment environment;
    private final Reach reach = new Reach();
    final Account account;
    private final Supplier<CompiledQuery> lastSteps;

    /** More runs would only wait for the engine. Here they can still get the shape, once it is built. */
    private final Semaphore scans;

    private final Semaphore queueForScans = new Semaphore(CROWD);

    /** One for each core. A further run would only queue behind those, and so waits for its state. */
    private final Semaphore scansWhileAwaited;

    private final AtomicInteger awaitingState = new AtomicInteger();

    private volatile @Nullable Upkeep upkeep;
    private volatile String reason = UNPROVEN;
    private volatile boolean wasDropped;
    private volatile long dueNanos;
    private volatile long startedNanos;
    private volatile @Nullable LastLife lastLife;

    private volatile boolean barred;
    private volatile boolean othersAreSmall;
    private volatile long workedNanos;
    private volatile long askedNanos;
    private volatile long rowsToBuild;
    private volatile boolean lookedForCheckpoint;
    private volatile long checkedNanos;

    KeptShape(long id, Recurring query, MaintainedQueries node) {
        this.id = id;
        this.query = query;
        lastSteps = Suppliers.memoize(() -> CompiledQuery.of(query.shape().lastSteps()));
        this.node = node;
        environment = node.environment;
        account = new Account(node.policy, node.queries::sum);
        dueNanos = environment.nanoTime();
        int cores = Runtime.getRuntime().availableProcessors();
        scans = new Semaphore(Math.max(8, 2 * cores), true);
        scansWhileAwaited = new Semaphore(Math.max(2, cores));
        if (query.takesTooManyRows()) {
            bar("it takes over %d rows".formatted(BestKeeper.MAX_LIMIT));
        }
    }

    <T> T answer(Question question, Statement.Run run, Function<CompiledQuery.Result, T> found, Supplier<T> plain) {
        Snapshot snapshot = run.snapshot();
        if (barred) {
            return miss(run, plain);
        }
        long start = environment.nanoTime();
        askedNanos = start;
        account.asked(start);
        othersAreSmall = run.othersAreSmall();
        noteReach(question);
        // Otherwise the floor would pass the bound of a run that waits, which would then ask for a second shape.
        Cancellation waiting = run.query().and(() -> noteReach(question));
        boolean untold = false;
        while (true) {
            Upkeep now = upkeep;
            if (untold || now == null || now.isStopped() || !query.holdsAt(snapshot)) {
                Optional<T> scanned = awaitScan(start) ? scan(run, plain, scans, untold) : Optional.empty();
                if (scanned.isPresent()) {
                    return scanned.get();
                }
            } else {
                NavigableMap<Position, Keeper.State> states = now.states();
                if (!states.isEmpty() && !snapshot.position().isAfter(states.lastKey())) {
                    Keeper.State state = states.get(snapshot.position());
                    if (state == null) {
                        // Otherwise all that had to wait would need the plain path, and make the next ones wait.
                        run.moveOn().run();
                    }
                    long begun = run.query().workNanos();
                    Optional<CompiledQuery.Result> rows = state != null
                            ? run.inTurn().apply(() -> Work.ifAffordable(() -> rows(state, question, run)))
                            : Optional.empty();
                    if (rows.isPresent()) {
                        T answer = found.apply(rows.get());
                        account.hit(run.query().workNanos() - begun, environment.nanoTime());
                        return answer;
                    }
                    untold = true;
                } else if (!isCrowded()
                        && ((states.isEmpty() && !isLong()) || patienceNanos(start) <= 0)
                        && scansWhileAwaited.tryAcquire()) {
                    Optional<T> scanned = scan(run, plain, scansWhileAwaited, false);
                    if (scanned.isPresent()) {
                        return scanned.get();
                    }
                } else {
                    awaitState(now, snapshot.position(), patienceNanos(start), waiting);
                }
            }
            waiting.check();
        }
    }

    private void noteReach(Question question) {
        if (!question.keys().isEmpty() && query.shape().window().isPresent()) {
            reach.note(question, environment.nanoTime());
        }
    }

    /** Scans would answer few of so many, and take the cores from the upkeep that can answer all. */
    @Override
    public boolean isCrowded() {
        return awaitingState.get() > CROWD;
    }

    private void awaitState(Upkeep from, Position position, long patienceNanos, Cancellation cancellation) {
        Duration wait = Duration.ofNanos(Math.clamp(Math.abs(patienceNanos), LEAST_WAIT.toNanos(), PATIENCE.toNanos()));
        awaitingState.incrementAndGet();
        try {
            var _ = Waits.inCrowd(
                    environment, from.reaching(position), cancellation, isCrowded() ? CROWD_PATIENCE : wait);
        } finally {
            awaitingState.decrementAndGet();
        }
    }

    /** A timed wait that ends walks the semaphore's whole queue, so most of a crowd waits outside it. */
    private boolean awaitScan(long startNanos) {
        if (!queueForScans.tryAcquire()) {
            long waited = environment.nanoTime() - startNanos;
            environment.sleep(Duration.ofNanos(Math.clamp(waited, PATIENCE.toNanos(), LONGEST_SLEEP.toNanos())));
            return false;
        }
        try {
            return Uninterruptibles.tryAcquireUninterruptibly(scans, PATIENCE);
        } finally {
            queueForScans.release();
        }
    }

    /** A run waits no longer than its scan would take. One of all history that was cancelled took longer than it seems. */
    private long patienceNanos(long startNanos) {
        return account.figures().plainNanos() * (isLong() ? 2 : 1) - (environment.nanoTime() - startNanos);
    }

    /** Null if the state cannot tell, or if something fails. The plain path knows which errors PostgreSQL raises. */
    private CompiledQuery.@Nullable Result rows(Keeper.State state, Question question, Statement.Run run) {
        Evaluator evaluator = run.evaluator();

        try {
            List<@Nullable Object[]> rows = state.rows(question, evaluator);
            return rows == null ? null : lastSteps.get().finish(rows, evaluator);
        } catch (RuntimeException _) {
            return null;
        }
    }

    /**
     * A run that proves slow gives its place to others, which may be quick. Empty if the shape has reached its position
     * while it waited for the engine.
     *
     * @param untold whether the shape has already failed to answer it
     */
    private <T> Optional<T> scan(Statement.Run run, Supplier<T> plain, Semaphore taken, boolean untold) {
        var holdsPlace = new AtomicBoolean(true);
        Runnable leave = () -> {
            if (holdsPlace.getAndSet(false)) {
                taken.release();
            }
        };
        Runnable whenSlow = () -> {
            leave.run();
            if (!untold && hasReached(run.snapshot())) {
                throw new Overtaken();
            }
        };
        try {
            return Optional.of(run.query().ifSlow(whenSlow, () -> miss(run, plain)));
        } catch (Overtaken _) {
            return Optional.empty();
        } finally {
            leave.run();
        }
    }

    private boolean hasReached(Snapshot snapshot) {
        Upkeep now = upkeep;
        return now != null
                && !now.isStopped()
                && query.holdsAt(snapshot)
                && now.states().ceilingKey(snapshot.position()) != null;
    }

    private <T> T miss(Statement.Run run, Supplier<T> plain) {
        long elsewhere = run.query().nanosElsewhere();
        LongSupplier costSoFar = () -> run.query().nanosElsewhere() - elsewhere;
        account.scanStarted(costSoFar);
        long begun = run.query().workNanos();
        boolean answered = false;

        try {
            considerIfDue(run.snapshot());
            T answer = plain.get();
            answered = true;
            return answer;
        } finally {
            account.scanEnded(costSoFar, run.query().workNanos() - begun, answered, environment.nanoTime());
            considerIfDue(run.snapshot());
        }
    }

    private void considerIfDue(Snapshot snapshot) {
        if (upkeep == null && !barred && environment.nanoTime() - dueNanos >= 0 && query.holdsAt(snapshot) && isDue()) {
            consider(snapshot);
        }
    }

    /** Starting from a checkpoint costs little, however many rows it stands for. */
    private boolean isDue() {
        boolean mayBeStored = isLong() && query.canBeStored() && !lookedForCheckpoint;
        return account.justifies(mayBeStored ? 0 : rowsToBuild);
    }

    private synchronized void consider(Snapshot snapshot) {
        if (upkeep != null || barred) {
            return;
        } else if (!account.isCommon() && account.runsSeldom()) {
            reason = wasDropped ? reason : SELDOM;
            return;
        }
        try {
            rowsToBuild = query.rowsToBuild(snapshot, reach.floor(), node.policy.builds());
        } catch (RuntimeException e) {
            reason = String.valueOf(e.getMessage());
            account.dropped();
            return;
        }
        long now = environment.nanoTime();
        if (isLong()
                && query.hasIndex(snapshot)
                && (query.awaitsIndex(snapshot) || account.meanNanos() < FAST_BY_INDEX_NANOS)) {
            reason = Recurring.INDEXED;
            account.startOver();
        } else if (!query.shape().keys().isEmpty()
                && (othersAreSmall || query.hasIndex(snapshot))
                && (othersAreSmall || !isLong())
                && !account.isDominant()) {
            refused(MOSTLY_SMALL);
        } else if (account.runsSeldom() && rowsToBuild > FEW_ROWS && account.scanCores(now) < BUSY_CORES) {
            refused(SELDOM);
        } else if (isDue()) {
            startedNanos = now;
            node.admit(this, query.database()).ifPresentOrElse(this::refused, this::start);
        }
    }

    private void refused(String why) {
        // Why it was dropped says more.
        reason = wasDropped ? reason : why;
        dueNanos = environment.nanoTime()
                + PAUSE_AFTER_REFUSAL * node.policy.minSpent().toNanos();
    }

    private void start() {
        boolean mayScan = account.justifies(rowsToBuild);
        account.started();
        checkedNanos = environment.nanoTime();
        workedNanos = checkedNanos;
        var started = new Upkeep(query, node, isLong(), reach, this);
        upkeep = started;
        node.start("shape-" + id, () -> keep(started, mayScan));
    }

    /** Until it is built, it claims what it is expected to take. */
    ShapeBudget.Claim claim() {
        long now = environment.nanoTime();
        if (isRunning() && !isBuilding()) {
            return new ShapeBudget.Claim(bytes(), account.scanCores(now), account.cores(), false, account.isCommon());
        }
        LastLife last = lastLife;
        LastLife expected = last != null && now - last.endedNanos < IDLE_NANOS
                ? last
                : new LastLife(node.budget.expectedBytes(rowsToBuild), 0, now);
        return new ShapeBudget.Claim(
                Math.max(bytes(), expected.bytes),
                account.scanCores(now),
                expected.upkeepCores,
                now - startedNanos < START_OF_BUILD_NANOS,
                account.isCommon());
    }

    private void keep(Upkeep started, boolean mayScan) {
        Optional<String> why = Optional.of("it failed");
        try {
            why = started.helpers.charge(() -> started.run(mayScan));
        } catch (RuntimeException e) {
            why = Optional.of(
                    e instanceof ArithmeticException ? "a total does not fit 64 bits" : String.valueOf(e.getMessage()));
        } catch (StackOverflowError _) {
            why = Optional.of("a value is nested too deeply");
        } finally {
            lookedForCheckpoint = why.isEmpty();
            why.ifPresent(this::dropped);
            node.release(this);
            upkeep = null;
        }
    }

    private void dropped(String why) {
        LOG.info("Dropped shape {}: {}.", id, why);
        reason = barred ? reason : "it was dropped: " + why;
        wasDropped = true;
        account.dropped();
        rowsToBuild = 0;
    }

    @Override
    public void worked(long cpuNanos, boolean building) {
        long now = environment.nanoTime();
        account.held(building ? 0 : bytes(), now - workedNanos);
        workedNanos = now;
        // A crowd that waits has saved nothing yet, but is about to.
        if (!account.worked(cpuNanos, building, now) && !isCrowded() && !isMisjudged()) {
            drop("its upkeep cost more than it saved");
        } else if (now - askedNanos > IDLE_NANOS) {
            drop("nobody has run it lately");
        }
        node.keepWithinCores();
    }

    @Override
    public void building(long nanos) {
        if (account.hasBuiltTooLong(nanos)) {
            drop("its build cost more than it saved");
        } else if (environment.nanoTime() - askedNanos > IDLE_NANOS) {
            drop("nobody has run it lately");
        }
    }

    private boolean isMisjudged() {
        return node.mirror
                .latest(query.database())
                .filter(query::holdsAt)
                .map(now -> query.rowsToBuild(now, reach.floor(), node.policy.builds()))
                .filter(rows -> account.reconsider(rows * SCAN_NANOS_PER_ROW))
                .isPresent();
    }

    @Override
    public void grew() {
        node.keepWithinMemory();
    }

    /** Whether so many times the length of its scan have passed since it was started or last checked. */
    public boolean hasRested(int times) {
        return environment.nanoTime() - checkedNanos
                >= times * account.figures().plainNanos();
    }

    /** One of its answers is about to be computed the plain way too. */
    public void checking() {
        checkedNanos = environment.nanoTime();
    }

    /** One of its answers was also computed the plain way, in this time. */
    public void checked(boolean agreed, long nanos) {
        account.checked(nanos);
        if (!agreed) {
            LOG.error("Shape {} gave another answer than a scan, and is no longer used: {}", id, query.sql());
            bar("it gave another answer than a scan");
            node.alarm(id);
        }
    }

    private synchronized void bar(String why) {
        barred = true;
        reason = why;
        drop(why);
    }

    void drop(String why) {
        Upkeep now = upkeep;
        if (now != null) {
            if (!now.isStopped()) {
                // A build that is cut short would have grown further. It may try again if it can have all the memory.
                long bytes = now.states().isEmpty()
                        ? Math.max(now.bytes(), Math.min(2 * now.bytes(), node.policy.memoryBytes()))
                        : now.bytes();
                lastLife = new LastLife(bytes, account.cores(), environment.nanoTime());
            }

            now.stop(why);
        }
    }

    boolean isRunning() {
        Upkeep now = upkeep;
        return now != null && !now.isStopped();
    }

    /** Whether it has been told to stop, and is about to. */
    boolean isDropped() {
        Upkeep now = upkeep;
        return now != null && now.isStopped();
    }

    boolean isBuilding() {
        Upkeep now = upkeep;
        return now != null && now.states().isEmpty();
    }

    boolean isBuilt() {
        Upkeep now = upkeep;
        return now != null && !now.isStopped() && !now.states().isEmpty();
    }

    boolean isBarred() {
        return barred;
    }

    boolean isLong() {
        return rowsToBuild > node.policy.builds().longRows();
    }

    /** The least bound that it can answer for, if it is running. */
    long floor() {
        Upkeep now = upkeep;
        return now == null ? Long.MAX_VALUE : now.floor();
    }

    /** Whether it is running, and keeps what the run needs. */
    boolean covers(Question question) {
        Upkeep now = upkeep;
        return now != null && now.floor() <= question.from() && question.isAlignedTo(now.grain());
    }

    long bytes() {
        Upkeep now = upkeep;
        return now == null || now.isStopped() ? 0 : now.bytes();
    }

    public Report report() {
        Account.Figures figures = account.figures();
        boolean running = isRunning();
        return new Report(
                id,
                query.sql(),
                query.database().name().toLowerCase(Locale.ROOT),
                !running ? "watched" : isBuilding() ? "building" : "maintained",
                !running ? reason : isBuilding() ? "it is being built" : "",
                figures.hits(),
                figures.misses(),
                bytes(),
                Duration.ofNanos(figures.upkeepNanos()),
                Duration.ofNanos(figures.plainNanos()));
    }
}
