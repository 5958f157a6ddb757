package io.tidewater.maintained;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Bill;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.Work;
import io.tidewater.follow.Mirror;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.run.TableRows;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * One life of a shape: builds it, and then follows the log on a thread of its own, which nothing waits for but the
 * shape's readers. It takes each batch as soon as the node has it, so a state is usually ready before it is served.
 */
final class Upkeep implements Allowance {
    /** For reads that fixed their position a moment ago. */
    private static final int STATES_BEHIND = 4;

    private static final int MAX_STOPS_FOR_CROWD = 2;
    private static final int BYTES_PER_CHANGED_KEY = 256;
    private static final Duration IDLE_WAIT = Duration.ofMillis(100);

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

    /** What the upkeep tells its owner, on its own thread. */
    interface Listener {
        void worked(long cpuNanos, boolean building);

        void grew();

        /** A build has been scanning for so long. Any of its threads may say so. */
        void building(long nanos);

        boolean isCrowded();
    }

    private final Recurring query;
    private final Mirror mirror;
    private final Environment environment;
    private final Policy policy;
    private final Reach reach;
    private final long grain;
    private final Listener listener;
    private final boolean isLong;
    private final @Nullable Checkpoints checkpoints;

    private final NavigableMap<Position, CompletableFuture<Void>> awaited = new ConcurrentSkipListMap<>();
    private volatile TreePMap<Position, Keeper.State> states = TreePMap.empty();
    private volatile long floor;
    private volatile long bytes;
    private volatile @Nullable String stopped;
    private volatile long lookedNanos;
    private volatile OptionalLong scanningSince = OptionalLong.empty();
    private long cpuNanos;

    /** Until it ends, this has only the time of the threads that fetch and look up old rows for it. */
    final Bill helpers = new Bill();

    /** @param isLong whether its build would read so many rows that it is to be stored */
    Upkeep(Recurring query, MaintainedQueries node, boolean isLong, Reach reach, Listener listener) {

        this.query = query;
        this.isLong = isLong;
        this.reach = reach;
        grain = reach.grain();
        this.listener = listener;
        mirror = node.mirror;
        environment = node.environment;
        policy = node.policy;

        lookedNanos = environment.nanoTime();
        floor = reach.floor();
        checkpoints = isLong && query.canBeStored()
                ? new Checkpoints(node.store, mirror, environment, query, builds().checkpointPeriod())
                : null;
    }

    /** Empty while it builds, and once it has stopped. */
    NavigableMap<Position, Keeper.State> states() {
        return states;
    }

    /** For a read that needs the state at this position. Completes when the states reach or pass it, or never will. */
    CompletableFuture<Void> reaching(Position position) {
        CompletableFuture<Void> reached = awaited.computeIfAbsent(position, _ -> new CompletableFuture<>());

        wakeReaders();
        return reached;
    }

    long floor() {
        return floor;
    }

    @Override
    public long grain() {
        return grain;
    }

    long bytes() {
        return bytes;
    }

    boolean isStopped() {
        return stopped != null;
    }

    /** Any thread may call it. */
    synchronized void stop(String reason) {
        stopped = stopped == null ? reason : stopped;
    }

    /**
     * Returns why it stopped, unless it throws. Empty if it never started.
     *
     * @param mayScan false if it is only to start if there is a checkpoint
     */
    Optional<String> run(boolean mayScan) {
        helpers.noteLarge();
        try {
            for (boolean again = false; ; again = true) {
                scanningSince = OptionalLong.empty();
                try {
                    boolean scans = mayScan || again;
                    Optional<Build.Done> built =
                            Work.run(this::check, () -> new Build(query, this, environment, checkpoints).run(scans));
                    if (built.isEmpty()) {
                        return Optional.empty();
                    }
                    follow(built.get().keeper(), built.get().at());
                } catch (RebuildException | ReadException e) {
                    // One that has lagged beyond the retention can go on from the checkpoint of a node that has not.
                    if (e instanceof ReadException read && (checkpoints == null || !read.isAfterCleanup())) {
                        throw e;
                    }
                    publish(TreePMap.empty());
                    raiseFloor();
                }
            }
        } catch (RuntimeException e) {
            String reason = stopped;
            if (reason == null) {
                throw e;
            }
            return Optional.of(reason);
        } finally {
            stop("it failed");
            bytes = 0;
            account(true);
            publish(TreePMap.empty());
        }
    }

    private void follow(Keeper keeper, Snapshot start) {
        scanningSince = OptionalLong.empty();
        Snapshot current = start;
        publish(TreePMap.singleton(current.position(), keeper.state()));
        account(true);
        while (true) {
            Mirror.Outlook outlook = outlook();
            Position served = outlook.snapshots().getFirst().position();
            for (Snapshot next : Iterables.concat(stops(outlook.passed()), outlook.snapshots())) {
                if (next.position().equals(current.position()) && query.holdsAt(next)) {
                    // It may stand on a newer version, whose files are the cached ones.
                    current = next;
                } else if (next.position().isAfter(current.position()) && query.holdsAt(next)) {
                    advance(keeper, current, next);
                    add(next.position(), keeper.state(), served);
                    current = next;
                }
            }
            boolean filled = fill(keeper, current);
            if (filled) {
                add(current.position(), keeper.state(), served);
            }
            if (checkpoints != null) {
                // One that lags has no state at the position that is served.
                Snapshot oldest = outlook.snapshots().getFirst();
                Optional.ofNullable(states.get(served)).ifPresent(state -> store(state, oldest));
            }
            account(false);
            if (!filled) {

                environment.await(outlook.moved(), IDLE_WAIT);
            }
        }
    }

    private boolean fill(Keeper keeper, Snapshot at) {
        return Work.run(this::check, () -> keeper.fill(at));
    }

    private void advance(Keeper keeper, Snapshot from, Snapshot to) {
        try {
            var _ = Work.run(this::check, () -> {
                keeper.advance(Tables.of(from), to, raiseFloor());
                return keeper;
            });
        } catch (RebuildException e) {
            // Until that batch is served, the states still answer, and a new build would only meet it again.
            for (Mirror.Outlook now = outlook();
                    to.position().isAfter(now.snapshots().getFirst().position());
                    now = outlook()) {
                account(false);
                environment.await(now.moved(), IDLE_WAIT);
            }
            throw e;
        }
    }

    /**
     * One that lags skips to the present, but stops wherever a read is waiting. A crowd waits everywhere, and long steps are
     * the way to catch up, so it stops only where most wait. The others then move on to one position, which is the next stop.
     */
    private List<Snapshot> stops(List<Snapshot> passed) {
        List<Snapshot> awaitedOnes = passed.stream()
                .filter(each -> awaited.containsKey(each.position()))
                .toList();
        return awaitedOnes.size() > MAX_STOPS_FOR_CROWD && listener.isCrowded()
                ? List.of(Collections.max(awaitedOnes, Comparator.comparingInt(this::readersAt)))
                : awaitedOnes;
    }

    private int readersAt(Snapshot snapshot) {
        CompletableFuture<Void> reached = awaited.get(snapshot.position());
        return reached == null ? 0 : reached.getNumberOfDependents();
    }

    /** Offers a state as a checkpoint. What the log has not confirmed could be a stale writer's forgery. */
    void store(Keeper.State state, Snapshot at) {
        if (checkpoints != null
                && mirror.latest(query.database())
                        .filter(confirmed ->
                                query.holdsAt(confirmed) && !at.position().isAfter(confirmed.position()))
                        .isPresent()) {
            checkpoints.offer((TotalsState) state, at, bytes);
        }
    }

    @CanIgnoreReturnValue
    long raiseFloor() {
        floor = Math.max(floor, reach.floor());
        return floor;
    }

    boolean isLong() {
        return isLong;
    }

    Mirror.Outlook outlook() {
        Mirror.Outlook outlook = lookAround();
        check();
        return outlook;
    }

    private Mirror.Outlook lookAround() {
        lookedNanos = environment.nanoTime();
        Mirror.Outlook outlook = mirror.outlook(query.database());
        List<Snapshot> snapshots = outlook.snapshots();
        if (snapshots.isEmpty() || !query.holdsAt(snapshots.getFirst())) {
            stop("a schema changed");
        }
        scanningSince.ifPresent(since -> listener.building(environment.nanoTime() - since));
        return outlook;
    }

    private void add(Position position, Keeper.State state, Position served) {
        TreePMap<Position, Keeper.State> kept = states.plus(position, state);
        while (kept.headMap(served, false).size() > STATES_BEHIND) {
            kept = kept.minusFirstEntry();
        }
        publish(kept);
    }

    private void publish(TreePMap<Position, Keeper.State> now) {
        states = now;
        wakeReaders();
    }

    private void wakeReaders() {
        NavigableMap<Position, Keeper.State> now = states;
        if (isStopped() || !now.isEmpty()) {
            var due = isStopped() ? awaited : awaited.headMap(now.lastKey(), true);
            for (Map.Entry<Position, CompletableFuture<Void>> next; (next = due.pollFirstEntry()) != null; ) {
                next.getValue().complete(null);
            }
        }
    }

    private void account(boolean building) {
        long before = cpuNanos;
        cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()
                + helpers.totals().workNanos();
        listener.worked(cpuNanos - before, building);
    }

    @Override
    public void check() {
        // One step can take hours, if its rows are costly.
        if (environment.nanoTime() - lookedNanos > LOOK_INTERVAL.toNanos()) {
            var _ = lookAround();
        }
        if (stopped != null) {
            throw new CancellationException(stopped);
        }
    }

    @Override
    public void hold(long now) {
        boolean grew = now > bytes;
        bytes = now;
        if (grew) {
            listener.grew();
        }
        check();
    }

    @Override
    public void share(int mostThreads, BooleanSupplier step) {
        long start = environment.nanoTime();
        scanningSince = OptionalLong.of(scanningSince.orElse(start));
        long round = builds().round().toNanos();

        int threads = Math.clamp((long) policy.cores(), 1, Math.clamp(mostThreads, 1, builds().threads()));
        var stepNanos = new LongAdder();
        Supplier<Boolean> timed = () -> {
            long begun = environment.nanoTime();
            try {
                return Work.run(this::check, step::getAsBoolean);
            } finally {
                stepNanos.add(environment.nanoTime() - begun);
            }
        };
        try {
            environment.inParallel(Collections.nCopies(threads, timed), each -> {
                while (each.get() && environment.nanoTime() - start < round) {
                    check();
                }
                return each;
            });
        } finally {
            // The processor time of other threads cannot be read.
            cpuNanos -= threads == 1 ? 0 : stepNanos.sum();
        }
    }

    @Override
    public Policy.Builds builds() {
        return policy.builds();
    }

    @Override
    public TableRows open(Split split) {
        return new TableRows(split, mirror.caches().orElseThrow(), this);
    }

    @Override
    public long maxChangedKeys() {
        return policy.memoryBytes() / BYTES_PER_CHANGED_KEY;
    }
}
