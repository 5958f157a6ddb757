package io.tidewater.engine.admission;

import io.tidewater.base.Background;
import io.tidewater.base.Bill;
import io.tidewater.base.Delay;
import io.tidewater.base.Environment;
import io.tidewater.base.MemoryAccount;
import io.tidewater.engine.Failures;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The handle by which other threads watch and stop one execution. {@link QueryEngine} explains its stages. */
public final class RunningQuery implements Cancellation {
    public enum Stage {
        /** Waiting for its position or for an equal query, or sending rows that are already computed. */
        READING,
        /** Waiting for the node that owns its tenant. */
        FORWARDED,
        QUEUED,
        LOOKUP,
        QUICK,
        /** A lookup or a quick query that waits for the store. */
        FETCHING,
        HEAVY,
        LONG,
        /** Waiting for the parts that the query nodes compute. */
        SPREAD,
        /** Computing more of a large result. */
        STREAMING;

        boolean isInHeavyLane() {
            return this == HEAVY || this == LONG || this == STREAMING;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** @param longGate a free place there lets the query go on when its time is up */
    record Trial(BooleanSupplier isUp, @Nullable Gate longGate) {}

    /** The query has used up its time at this stage. */
    static final class TrialOver extends RuntimeException {
        private static final long serialVersionUID = 1;

        TrialOver() {
            super(null, null, false, false);
        }
    }

    /** The {@link MemoryGuard} has stopped the query, to see what that frees. */
    public static final class Halted extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Halted() {
            super(null, null, false, false);
        }
    }

    /** @param left completes when the query has left its turn, and so freed its memory */
    private record Halt(CompletableFuture<Void> left, CompletableFuture<Boolean> guilty) {}

    /** DuckDB may take this long to notice an interrupt. */
    private static final Duration HALT_PATIENCE = Duration.ofSeconds(2);

    /** What a small query may take while its code is not yet compiled. */
    private static final long COLD_SMALL_NANOS = Duration.ofMillis(20).toNanos();

    private static final long NO_LIMIT_NANOS = Long.MAX_VALUE / 4;

    /** A query that fetches more is large, however little it computes. */
    private static final long LARGE_BYTES = 64 << 20;

    /** The time of a run over fewer rows says more about the compiler and the caches. */
    private static final long NOTABLE_ROWS = 500_000;

    private static final int DELAYS = Delay.values().length;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Tenant tenant;
    private final Cancellation client;
    private final Traffic traffic;
    private boolean provedSmall;
    private volatile boolean isShare;
    private volatile @Nullable Thread ownThread;
    private volatile @Nullable Admission admission;
    private volatile long arrivalNanos;
    private final Effort effort = new Effort();
    private final Bill bill;
    private long deadlineNanos = System.nanoTime() + NO_LIMIT_NANOS;
    private boolean isWatched;
    private long nanosOnPeers;
    private final AtomicInteger waitingForCores = new AtomicInteger();
    private volatile Stage stage = Stage.READING;
    private volatile boolean trialOver;
    private final HelperTime helpers = new HelperTime();
    private final AtomicLongArray waited = new AtomicLongArray(DELAYS);
    private volatile @Nullable Halt halt;
    private volatile long enteredNanos;
    private volatile LongSupplier timeElsewhere = () -> 0;
    private volatile IntSupplier freeThreads = () -> 0;
    private Runnable whenSlow = () -> {};
    private @Nullable Gate place;

    /** The place that it has left while it waits for the store. */
    private @Nullable Gate left;

    private volatile boolean isAtWork;
    private volatile Backlog.@Nullable Entry entry;
    private @Nullable Trial trial;
    private volatile @Nullable JavaLimit javaLimit;
    private @Nullable Runnable interrupt;

    /** What its scans hold in this turn, and the most that they have. Between turns, a result counts that itself. */
    private long scanBytes;

    private long chargedBytes;

    public RunningQuery(String user, Cancellation client) {
        this(Tenant.of(user), client);
    }

    public RunningQuery(Tenant tenant, Cancellation client) {
        this(tenant, Traffic.COSTLY, client);
    }

    /**
     * @param tenant whose share of the places it takes
     * @param traffic that of its connection
     */
    public RunningQuery(Tenant tenant, Traffic traffic, Cancellation client) {
        this(tenant, traffic, client, new Bill());
    }

    private RunningQuery(Tenant tenant, Traffic traffic, Cancellation client, Bill bill) {
        this.bill = bill;
        this.traffic = traffic;
        this.tenant = tenant;
        this.client = client;
    }

    /** Work for the same statement, which takes turns of its own. */
    public RunningQuery part(Cancellation needless) {
        var part = new RunningQuery(tenant, Traffic.COSTLY, and(needless), bill);
        part.deadlineNanos = deadlineNanos;
        return part;
    }

    public Bill bill() {
        return bill;
    }

    /** Says when its client's time-out will cancel it. To be called before it runs. */
    public void mustEndWithin(long nanos) {
        deadlineNanos = System.nanoTime() + Math.min(nanos, NO_LIMIT_NANOS);
    }

    public long nanosLeft() {
        return deadlineNanos - System.nanoTime();
    }

    /** Begins to find out what it waits for, here and on the nodes that it calls. */
    public Delays.Watch watch() {
        isWatched = true;
        return new Delays.Watch();
    }

    public boolean isWatched() {
        return isWatched;
    }

    public Tenant tenant() {
        return tenant;
    }

    String user() {
        return tenant.user();
    }

    /** Does some of its work on any thread, once that has a core. A long task must {@link #giveWay} now and then. */
    public <T extends @Nullable Object> T onCore(Supplier<T> task) {
        Admission joined = admission;
        if (joined == null || Stint.current() != null) {
            giveWay();
            return task.get();
        }
        try (var stint = new Stint(joined.scheduler, new Seat(tenant, arrivalNanos), effort)) {
            awaitCore(stint);
            return bill.charge(task);
        }
    }

    /** Waits for another thread or process, and leaves its core to others meanwhile. */
    public static <T extends @Nullable Object> T offCore(Supplier<T> wait) {
        Stint stint = Stint.current();
        return stint == null ? wait.get() : stint.standAside(wait);
    }

    private static void waitOffCore(Runnable wait) {
        var _ = offCore(() -> {
            wait.run();
            return true;
        });
    }

    void useThreads(IntSupplier free) {
        freeThreads = free;
    }

    @Override
    public int freeThreads() {
        return freeThreads.getAsInt();
    }

    @Override
    public int contestedThreads() {
        Admission joined = admission;
        return joined == null ? 1 : joined.threadsForLarge();
    }

    /** Those that may take the blocks of its scans. */
    public int threadsForBlocks() {
        return Math.max(freeThreads(), isShare || entry != null ? contestedThreads() : 0);
    }

    public Stage stage() {
        Stage now = stage;
        return waitingForCores.get() > 0 && !now.isInHeavyLane() ? Stage.QUEUED : now;
    }

    @Override
    public void check() {
        client.check();
        if (halt != null) {
            throw new Halted();
        }
        if (trialOver) {
            throw new TrialOver();
        }
        Backlog.Entry large = entry;
        if (large != null && large.isRefused()) {
            throw Failures.cannotEndInTime();
        }
    }

    /** Without room to spare, a query that can start again moves on towards the heavy lane, where few run at once. */
    @Override
    public synchronized void holdColumns(long moreBytes) {
        if (!isAtWork) {
            return;
        }
        long wanted = Math.max(0, scanBytes + moreBytes);
        if (wanted > chargedBytes) {
            if (javaLimit != null || (trial != null && !stage.isInHeavyLane())) {
                if (!MemoryAccount.CLIENTS.trySpare(wanted - chargedBytes)) {
                    trialOver = true;
                    throw new TrialOver();
                }
            } else if (!MemoryAccount.CLIENTS.tryTake(wanted - chargedBytes)) {
                throw Failures.outOfHeap();
            }
            chargedBytes = wanted;
        }
        scanBytes = wanted;
    }

    /** @throws io.tidewater.pgsql.PgException 53000 if it would have to wait, and the node is overloaded */
    @Override
    public void giveWay() {
        check();
        Stint stint = Stint.current();
        if (stint == null || admission == null) {
            return;
        }
        if (stint.isDue()) {
            JavaLimit limit = javaLimit;
            if (limit != null && limit.isUp(bill.totals().rows())) {
                throw new TrialOver();
            }
            stint.report();
            if (joined().servesDashboards()) {
                stint.letWakingThreadsPass();
            }
        }
        awaitCore(stint);
    }

    /** Says how many rows it has yet to read, and {@linkplain #giveWay gives way} at once if they are many. */
    public void expectRows(long rows) {
        expect(Effort.nanosFor(rows), false);
        giveWay();
    }

    /**
     * Does a turn's work, whose cost it expects by its rows and by earlier runs.
     *
     * @param kind is equal for runs whose rows cost about the same
     */
    public <T extends @Nullable Object> T overRows(long kind, long rows, Supplier<T> task) {
        if (rows < NOTABLE_ROWS && !stage.isInHeavyLane()) {
            expectRows(rows);
            return task.get();
        }
        RowCosts costs = joined().rowCosts;
        OptionalLong known = costs.nanosFor(kind, rows);
        long expected = known.orElse(Effort.nanosFor(rows));
        expect(expected, known.isPresent());
        long before = effort.usedNanos();
        T result = null;
        try {
            giveWay();
            result = task.get();
            return result;
        } finally {
            Optional.ofNullable(Stint.current()).ifPresent(Stint::report);
            long used = effort.usedNanos() - before;
            if (result != null || used > expected) {
                costs.note(kind, rows, used);
            }
        }
    }

    private void expect(long nanos, boolean isKnown) {
        effort.expect(nanos, isKnown);
        JavaLimit limit = javaLimit;
        if (limit != null) {
            limit.expect(nanos);
        }
        Stint stint = Stint.current();
        if (stint != null && nanos >= Seat.SMALL_NANOS) {
            stint.report();
        }
    }

    private boolean isLarge() {
        return effort.isLarge() || bill.fetchedBytes() >= LARGE_BYTES;
    }

    /** Null unless it is large. A result that has begun to leave is not held up. */
    private Backlog.@Nullable Entry inBacklog() {
        if (entry == null && isAtWork && isLarge()) {
            synchronized (this) {
                bill.noteLarge();
                if (entry == null && isAtWork && stage != Stage.STREAMING) {
                    entry = joined().backlog.add(tenant, effort, bill::fetchedBytes, arrivalNanos, deadlineNanos);
                }
            }
        }
        return entry;
    }

    /** Says that it does only this part of a statement's work. */
    public void noteShare(double fraction) {
        isShare = true;
        effort.noteShare(fraction);
    }

    /** Says what its statement's shares have cost, on all nodes. */
    public void noteEndedShares(long nanos) {
        effort.noteEndedShares(nanos);
        noteWorkOfOwner(nanos, false);
    }

    /** Gives the run more time, for so many rows that it takes block by block. */
    public void allowForStreamed(long rows) {
        JavaLimit limit = javaLimit;
        if (limit != null) {
            limit.allowForStreamed(rows);
        }
    }

    /** Of its run in Java, which is under way. */
    public boolean hasProvedLarge() {
        JavaLimit limit = javaLimit;
        return limit != null && limit.hasProvedLarge();
    }

    /** Its run in Java has the answer. Returns whether it was small. */
    boolean noteAnswer() {
        JavaLimit limit = javaLimit;
        provedSmall = (limit == null || !limit.readsMuch()) && effort.usedNanos() < COLD_SMALL_NANOS;
        return provedSmall;
    }

    public boolean hasProvedSmall() {
        return provedSmall;
    }

    public Traffic traffic() {
        return traffic;
    }

    /** Waits for another node, in no place of this one's. */
    public <T> T whileForwarded(Supplier<T> wait) {
        stage = Stage.FORWARDED;
        try {
            return waiting(Delay.OWNER, wait);
        } finally {
            stage = Stage.READING;
        }
    }

    /** Counts what another node has done for it as its own. */
    public void noteWorkOfOwner(long nanos, boolean small) {
        long total = nanosElsewhere() + nanos;
        nanosOnPeers += nanos;
        timeElsewhere = () -> total;
        provedSmall = small;
    }

    /** Says what a wait for another node was spent on there. */
    public void noteDelaysOfOwner(Delays there) {
        for (Delay cause : Delay.values()) {
            noteDelay(cause, there.nanos(cause));
        }
        noteDelay(Delay.OWNER, -there.totalNanos());
    }

    public void noteDelay(Delay cause, long nanos) {
        waited.addAndGet(cause.ordinal(), nanos);
    }

    /** Of the delays that it times itself, or is told of. Waits on several threads add up. */
    long nanosWaited(Delay delay) {
        return waited.get(delay.ordinal());
    }

    private <T> T waiting(Delay delay, Supplier<T> wait) {
        long start = System.nanoTime();
        try {
            return wait.get();
        } finally {
            noteWait(delay, start);
        }
    }

    private void noteWait(Delay delay, long startNanos) {
        noteDelay(delay, System.nanoTime() - startNanos);
    }

    private void awaitCore(Stint stint) {
        Backlog.Entry large = inBacklog();
        if (large != null) {
            stint.join(large, joined().servesDashboards());
        }
        if (stint.seat.isHeldBack) {
            await(true, stint::awaitBacklog);
            check();
        }
        if (!stint.mayCompute()) {
            await(
                    stage.isInHeavyLane() || effort.remainingNanos() >= Effort.HEAVY_NANOS,
                    checks -> joined().scheduler.await(stint.seat, checks));
        }
    }

    private void await(boolean isPatient, Consumer<Cancellation> wait) {
        if (!Thread.currentThread().equals(ownThread)) {
            // Only its own thread stands for it, and for its connection.
            wait.accept(this);
        } else {
            waitingForCores.incrementAndGet();
            try {
                queue(isPatient, wait);
            } finally {
                waitingForCores.decrementAndGet();
            }
        }
    }

    private void queue(boolean isPatient, Consumer<Cancellation> wait) {
        long start = System.nanoTime();
        // A query that has a place in the heavy lane keeps it until it is done.
        Traffic counted = stage.isInHeavyLane() ? Traffic.COSTLY : traffic;
        try (Overload.Waiter waiter = joined().overload.begin(tenant, counted, effort, isPatient)) {
            wait.accept(and(waiter));
        } finally {
            noteWait(Delay.ADMISSION, start);
        }
    }

    private Admission joined() {
        return Objects.requireNonNull(admission);
    }

    void limitRun(JavaLimit limit) {
        javaLimit = limit;
    }

    public void checkClient() {
        client.check();
    }

    public boolean isWanted() {
        try {
            client.check();
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }

    /**
     * Does a task, and tells the listener on this thread when the query turns out not to be a quick one, and then now and
     * again while it waits. The listener may throw, since no work is under way then.
     */
    public <T> T ifSlow(Runnable listener, Supplier<T> task) {
        whenSlow = listener;
        try {
            return task.get();
        } finally {
            whenSlow = () -> {};
        }
    }

    /** Does a task that computes in another process, where only its time can be measured. */
    public <T extends @Nullable Object> T elsewhere(Supplier<T> task) {
        long start = System.nanoTime();
        try {
            return byClock(task);
        } finally {
            bill.addWork(System.nanoTime() - start);
        }
    }

    private <T extends @Nullable Object> T byClock(Supplier<T> task) {
        long before = nanosElsewhere();
        long start = System.nanoTime();
        timeElsewhere = () -> before + System.nanoTime() - start;
        try {
            return task.get();
        } finally {
            long total = nanosElsewhere();
            timeElsewhere = () -> total;
        }
    }

    /** Beside dashboards, a large query's helpers are in the {@link Background}. Its own thread keeps its priority, and so cannot starve. */
    @Override
    public Executor helpedBy(Executor threads) {
        return task -> (entry != null && joined().servesDashboards() ? Background.THREADS : threads)
                .execute(() -> helpers.run(() -> help(bill.charging(task))));
    }

    private void help(Runnable task) {
        Admission joined = admission;
        try (var _ = joined == null || Stint.current() != null
                ? null
                : new Stint(joined.scheduler, new Seat(tenant, arrivalNanos), effort)) {
            task.run();
        }
    }

    /** The part of {@link #workNanos} that any thread may ask for, and that grows while a heavy query runs. */
    public long nanosElsewhere() {
        return timeElsewhere.getAsLong();
    }

    /** The part of {@link #workNanos} that is not a wait for another node. */
    public long workNanosHere() {
        return workNanos() - nanosOnPeers;
    }

    /** A clock for the query's own thread, which stands still while it waits for a place, a core or the store. */
    public long workNanos() {
        return THREADS.getCurrentThreadCpuTime() + nanosElsewhere() + helpers.nanos();
    }

    public void noteSlow() {
        whenSlow.run();
    }

    /** It needs no core meanwhile. Others may come to wait for what it loads, so it goes on to the end of its block without a place. */
    @Override
    public void waitFor(Runnable wait) {
        Stage before = stepAside();
        long start = System.nanoTime();
        Optional<Backlog.Entry> large = Optional.ofNullable(entry);
        large.ifPresent(it -> it.noteFetching(1));
        try {
            waitOffCore(wait);
        } finally {
            large.ifPresent(it -> it.noteFetching(-1));
            noteWait(Delay.STORE, start);
            if (before != null) {
                stepBack(before);
            }
        }
    }

    /** Leaves its place in the quick lane to another, unless too many have. Returns the stage that it has left, if any. */
    private synchronized @Nullable Stage stepAside() {
        Stage before = stage;
        if ((before != Stage.QUICK && before != Stage.LOOKUP)
                || (place != null && !joined().fetching.tryAcquire())) {
            return null;
        }
        left = place;
        place = null;
        if (left != null) {
            left.leave(tenant);
        }
        stage = Stage.FETCHING;
        return before;
    }

    private synchronized void stepBack(Stage before) {
        if (stage == Stage.FETCHING) {
            stage = before;
            if (left != null) {
                left.overdraw(tenant);
                place = left;
                forgetLeft();
            }
        }
    }

    private void forgetLeft() {
        if (left != null) {
            joined().fetching.release();
            left = null;
        }
    }

    /** Keeps the turn of the same statement's translation, which has been let in already. It is not larger for that. */
    public void follow(RunningQuery translating) {
        arrivalNanos = translating.arrivalNanos;
        admission = translating.admission;
        effort.noteBegun();
    }

    void join(Admission to) {
        ownThread = Thread.currentThread();
        if (admission == null) {
            arrivalNanos = System.nanoTime();
            admission = to;
        }
    }

    void enterQuickLane(Gate gate) {
        if (!gate.enterIfFree(tenant)) {
            stage = Stage.QUEUED;
            int rank = Seat.rankOf(effort.remainingNanos());
            waitOffCore(() -> queue(false, checks -> gate.enter(tenant, rank, checks)));
        }
        synchronized (this) {
            place = gate;
            stage = Stage.QUICK;
        }
        giveWay();
    }

    void enterHeavyLane(Gate gate, Stage next) {
        stage = Stage.QUEUED;
        effort.expect(Math.max(Effort.HEAVY_NANOS, effort.remainingNanos()), false);
        if (next == Stage.STREAMING) {
            gate.enter(tenant, and(this::noteSlow));
        } else {
            queue(true, checks -> gate.enter(tenant, checks.and(this::noteSlow)));
        }
        synchronized (this) {
            place = gate;
        }
    }

    synchronized void begin(Stage next) {
        isAtWork = true;
        enteredNanos = System.nanoTime();
        stage = next;
    }

    /** Waits for its parts, which take places of their own. */
    public <T> T whileSpread(Supplier<T> parts) {
        stage = Stage.SPREAD;
        try {
            return waiting(Delay.OWNER, () -> byClock(parts));
        } finally {
            stage = Stage.READING;
        }
    }

    synchronized void leave() {
        if (halt != null) {
            halt.left.complete(null);
        }
        if (place != null) {
            place.leave(tenant);
        }
        MemoryAccount.CLIENTS.giveBack(chargedBytes);
        chargedBytes = 0;
        scanBytes = 0;
        place = null;
        forgetLeft();
        isAtWork = false;
        Optional.ofNullable(entry).ifPresent(Backlog.Entry::leave);
        entry = null;
        javaLimit = null;
        trial = null;
        trialOver = false;
        stage = Stage.READING;
    }

    synchronized void beginTrial(Trial limit) {
        trial = limit;
    }

    /** Returns whether its time had run out, in which case the query may have been interrupted. */
    synchronized boolean endTrial() {
        trial = null;
        return trialOver;
    }

    long nanosAtWork() {
        return System.nanoTime() - enteredNanos;
    }

    /** Sends a quick query on to the heavy lane, where few run at once. */
    synchronized void endQuickTrial() {
        trialOver |= (stage == Stage.QUICK || stage == Stage.FETCHING) && trial != null;
    }

    /** Stops a query that is in the heavy lane, and then decides whether it fails. Returns true if so. */
    boolean haltAndJudge(BooleanSupplier isGuilty) {
        var mine = new Halt(new CompletableFuture<>(), new CompletableFuture<>());
        synchronized (this) {
            if (!stage.isInHeavyLane()) {
                return false;
            }
            halt = mine;
            interruptIfUnwanted();
        }
        try {
            mine.guilty.complete(!Environment.SYSTEM.await(mine.left, HALT_PATIENCE) || isGuilty.getAsBoolean());
        } finally {
            mine.guilty.complete(true);
        }
        return mine.guilty.join();
    }

    /** After {@link Halted}, returns true if the query must fail, and otherwise lets it start again. */
    public boolean awaitVerdict() {
        boolean guilty = Objects.requireNonNull(halt).guilty.join();
        halt = null;
        return guilty;
    }

    /** Says how to interrupt its work, or with null makes sure that no more interrupts reach that. */
    public synchronized void useInterrupt(@Nullable Runnable current) {
        interrupt = current;
    }

    /** Ends a trial whose time is up, and interrupts DuckDB if the query should stop. The watchdog calls it often. */
    synchronized void enforce() {
        if (trial != null && trial.isUp().getAsBoolean()) {
            Gate longGate = trial.longGate();
            trial = null;
            if (longGate != null && longGate.enterIfFree(tenant)) {
                Objects.requireNonNull(place).leave(tenant);
                place = longGate;
                stage = Stage.LONG;
            } else {
                trialOver = true;
            }
        }
        interruptIfUnwanted();
    }

    public synchronized void interruptIfUnwanted() {
        try {
            check();
        } catch (RuntimeException reasonToStop) {
            if (interrupt != null) {
                interrupt.run();
            }
        }
    }
}
