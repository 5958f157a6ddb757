package io.tidewater.postgres;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.facts.CatalogPoll;
import io.tidewater.postgres.facts.FactWriter;
import io.tidewater.postgres.history.Standbys;
import io.tidewater.postgres.install.Announcer;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.LateTables;
import io.tidewater.postgres.install.Leftovers;
import io.tidewater.postgres.install.LockQueue;
import io.tidewater.postgres.install.LogBound;
import io.tidewater.postgres.install.OtherMirror;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.install.Refusals;
import io.tidewater.postgres.read.OpenWriters;
import io.tidewater.postgres.slot.RestartPoints;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes to the database on capture's behalf, and watches the slot. Its ticks are commits like any other: they move the
 * slot while the mirrored tables are idle, prove how fresh the mirror is, and give copied rows a position.
 */
final class Housekeeper implements Copier.Requests, AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    /** A server that has failed may never close its connections. */
    private static final Duration SILENCE = Duration.ofSeconds(30);

    private static final Duration DDL_POLL = Duration.ofMillis(100);

    /** Capture's own notices are among what it waits for, and those are no problem to report. */
    private static final int QUIET_DDL_POLLS = 20;

    private static final int TICKS_PER_LOOK_AT_TABLES = 10;
    private static final int NEWCOMERS_AT_A_TIME = 100;

    /**
     * What the database last said.
     *
     * @param countedLog the bytes that count against {@code source.max_backlog}
     * @param standbySlotsBehind those that hold the stream back, and lacked the log of the tick before
     */
    record Health(
            long endOfLog,
            long countedLog,
            SlotState slot,
            Collection<String> tablesLeftOut,
            List<OtherMirror> others,
            List<String> standbySlotsBehind,
            long nanoTime) {}

    private final Environment environment;
    private final SourceConnections links;
    private final FactWriter facts;
    private final Attributes published;
    private final Runnable onFailure;
    private final AtomicReference<CompletableFuture<Long>> nextLogEnd =
            new AtomicReference<>(new CompletableFuture<>());
    private final Semaphore tickWanted = new Semaphore(0);
    private final Semaphore announcementWanted = new Semaphore(0);
    private final CountDownLatch factsAnnounced = new CountDownLatch(1);
    private final Set<Long> unannounced = ConcurrentHashMap.newKeySet();
    private final LateTables late = new LateTables();
    private final AtomicBoolean leftoversSeen = new AtomicBoolean();
    private final List<Thread> threads = new ArrayList<>();

    private volatile Optional<Health> health = Optional.empty();
    private volatile Optional<String> lockWait = Optional.empty();
    private volatile @Nullable RuntimeException failure;
    private volatile @Nullable Attributes choice;
    private volatile boolean hasTriedAll;

    /** @param onFailure runs at once, on any thread, whereas capture may be too busy to {@link #check} */
    Housekeeper(SourceDatabase database, Attributes published, Runnable onFailure) {
        this.environment = database.environment();
        this.published = published;
        this.onFailure = onFailure;
        this.links = new SourceConnections(database);
        this.facts = new FactWriter(database.url(), links, published);
    }

    /** Starts ticking, and announces every table of the database as well as those that the mirror knows. */
    void start(Collection<Long> knownTables) {
        background("postgres-tick", this::keepTicking);
        background("postgres-announce", () -> keepAnnouncing(knownTables));
        background("postgres-publish", () -> late.keepPublishing(links, this::announce));
    }

    @Override
    public void tick() {
        tickWanted.release();
    }

    @Override
    public void announce(long tableOid) {
        unannounced.add(tableOid);
        announcementWanted.release();
    }

    @Override
    public void publish(long tableOid, LockQueue publication) {
        late.add(tableOid, publication);
    }

    @Override
    public void announceView(long oid) {
        facts.doubtView(oid);
    }

    @Override
    public void announceFunction(long oid) {
        facts.doubtFunction(oid);
    }

    @Override
    public void supersedeRoutinesOf(long writer) {
        facts.supersedeRoutinesOf(writer);
    }

    @Override
    public void catalogChanged() {
        facts.changes().note();
    }

    /** The end of the log at some time after this call, just before a tick that takes the mirror past it. */
    CompletableFuture<Long> nextLogEnd() {
        return Objects.requireNonNull(nextLogEnd.get());
    }

    /** Whether these attributes say that every table has been described under the present choice of tables and columns. */
    boolean isChoiceInForce(Attributes database) {
        return database.topic(Exclusions.IN_FORCE).equals(choice);
    }

    FactWriter facts() {
        return facts;
    }

    Optional<Health> health() {
        return health;
    }

    /** The table that cannot be prepared, or the view that cannot be described, because others keep it locked. */
    Optional<String> lockWait() {
        return lockWait.or(facts::lockWait).or(late::lockWait);
    }

    /** Makes {@link #check} throw. Any thread may call it. */
    void fail(RuntimeException cause) {
        failure = cause;
        onFailure.run();
    }

    void check() {
        RuntimeException failed = failure;
        if (failed != null) {
            throw failed;
        }
    }

    interface Task {
        void run() throws InterruptedException;
    }

    private void keepTicking() throws InterruptedException {
        try (SourceConnection link = links.connect(SILENCE)) {
            link.run(link.named("SET @mirror@.announcing = on")); // Its word on a view explains no change of that.
            choice = Exclusions.lastChoice(link);
            var restartPoints = new RestartPoints(link);
            var tablesOutOfReach = new CatalogPoll<>(facts.changes(), Installation::outOfReach);
            var viewsOutOfReach = new CatalogPoll<>(facts.changes(), Installation::viewsOutOfReach);
            var leftovers = new CatalogPoll<>(facts.changes(), Leftovers::exist);
            var unpublished = new CatalogPoll<>(facts.changes(), Installation::unpublished);
            Map<Long, String> outOfReach = Map.of();
            Set<Long> unreachable = Set.of();
            Set<Long> losingIdentity = Set.of();
            for (long tick = 0; ; tick++) {
                if (!Installation.isIntact(link) || !Exclusions.lastChoice(link).equals(choice)) {
                    throw new ResumeRequest("what was installed in the database has changed");
                }
                facts.announceChanges(link);
                factsAnnounced.countDown();
                CompletableFuture<Long> asked = Objects.requireNonNull(nextLogEnd.getAndSet(new CompletableFuture<>()));
                asked.complete(link.number("SELECT pg_current_wal_insert_lsn() - '0/0'"));
                emitTick(link);
                link.update("SELECT @mirror@.mark_log()");
                link.update("SELECT @mirror@.grant_headroom()");
                if (tick % TICKS_PER_LOOK_AT_TABLES == 0) {
                    // No event trigger fires when a role is granted or revoked.
                    outOfReach = tablesOutOfReach.read(link);
                    Set<Long> now = Sets.union(outOfReach.keySet(), viewsOutOfReach.read(link));
                    Sets.symmetricDifference(unreachable, now).forEach(this::announce);
                    unreachable = now;
                    Receipts.tend(link);
                    if (leftovers.read(link)) {
                        leftoversSeen.set(true);
                        announcementWanted.release();
                    }
                    // Nor does one for EXPLAIN ANALYZE CREATE TABLE AS. At first every table is announced anyway.
                    if (hasTriedAll) {
                        unpublished.readNew(link).orElse(List.of()).stream()
                                .filter(table -> !late.contains(table))
                                .forEach(this::announce);
                    }
                }
                List<String> missing = Stream.concat(Refusals.sentences(link).stream(), outOfReach.values().stream())
                        .toList();
                // A concurrent detach announces itself, but its weak lock lets an older description commit after that.
                link.query(
                                "SELECT pg_partition_root(inhparent)::bigint FROM pg_inherits WHERE inhdetachpending",
                                row -> row.getLong(1))
                        .forEach(this::announce);
                link.query("SELECT @mirror@.left_at_commit()::bigint", row -> row.getLong(1))
                        .forEach(this::announce);
                // Also once that is over, since the index may have stayed.
                losingIdentity.forEach(this::announce);
                losingIdentity = Set.copyOf(link.query(
                        "SELECT coalesce(pg_partition_root(leaf), leaf)::bigint FROM @mirror@.losing_identity() leaf",
                        row -> row.getLong(1)));
                losingIdentity.forEach(this::announce);
                long endOfLog = SlotState.endOfLog(link);
                long counted = LogBound.counted(link);
                List<OtherMirror> others = OtherMirror.all(link);
                List<String> behind =
                        Standbys.slotsBehind(link, health.map(Health::endOfLog).orElse(0L));
                health = SlotState.find(link)
                        .map(slot ->
                                new Health(endOfLog, counted, slot, missing, others, behind, environment.nanoTime()));
                tickOnRequest(link);
                if (LogBound.isFillingUp(link)) {
                    restartPoints.markNow(); // The slot keeps confirmed log until the next one.
                } else {
                    restartPoints.mark(endOfLog);
                }
            }
        }
    }

    /** For one interval. Each piece of a copy asks for a tick, so these do nothing else. */
    private void tickOnRequest(SourceConnection link) throws InterruptedException {
        long end = environment.nanoTime() + TICK_INTERVAL.toNanos();
        while (end - environment.nanoTime() > 0
                && tickWanted.tryAcquire(end - environment.nanoTime(), TimeUnit.NANOSECONDS)) {
            tickWanted.drainPermits();
            emitTick(link);
        }
    }

    private static void emitTick(SourceConnection link) {
        link.update("SELECT @mirror@.emit('{\"kind\": \"tick\"}')");
    }

    private void keepAnnouncing(Collection<Long> knownTables) throws InterruptedException {
        factsAnnounced.await(); // No table may be readable before the facts that give its queries their meaning.
        unannounced.addAll(knownTables);
        for (boolean all = true; ; all = false) {
            try (SourceConnection link = links.connect()) {
                if (all) {
                    if (!isChoiceInForce(published)) {
                        outlastOpenDdl(link);
                    }
                    Refusals.forget(link);
                    unannounced.addAll(Installation.tables(link));
                }
                var announcer = new Announcer(link, links, table -> lockWait = Optional.of(table));
                List<Long> later = all ? putOffNewcomers(announcer, Set.copyOf(knownTables)) : List.of();
                announceRequested(announcer);
                if (all) {
                    hasTriedAll = later.isEmpty();
                    outlastLocks(announcer);
                    if (!later.isEmpty()) {
                        FactWriter.announce(link, Description.TOPIC, Description.LISTING);
                    }
                    for (List<Long> some : Lists.partition(later, NEWCOMERS_AT_A_TIME)) {
                        unannounced.addAll(some);
                        announceRequested(announcer);
                    }
                    hasTriedAll = true;
                    outlastLocks(announcer);
                    FactWriter.announce(link, Description.TOPIC, Description.WHOLE);
                    Installation.endListing(link, table -> lockWait = Optional.of(table));
                    FactWriter.announce(link, Exclusions.IN_FORCE, Objects.requireNonNull(choice));
                }
                if (leftoversSeen.getAndSet(false)) {
                    Leftovers.remove(link, announcer);
                }
                while (!announcer.locked().isEmpty()) {
                    outlastLocks(announcer);
                }
            }

            lockWait = Optional.empty();
            announcementWanted.acquire();
            announcementWanted.drainPermits();
        }
    }

    /** No query needs to wait for these. One that has a namesake is among the facts until it joins, so that it hides the other. */
    private List<Long> putOffNewcomers(Announcer announcer, Set<Long> knownTables) {
        List<Long> later = announcer.newcomers(new TreeSet<>(Sets.difference(unannounced, knownTables))).stream()
                .skip(NEWCOMERS_AT_A_TIME)
                .toList();
        later.forEach(unannounced::remove);
        return later;
    }

    /** A request for a table that has been set aside waits until the earlier one is met. */
    private void announceRequested(Announcer announcer) {
        Set<Long> tables = new TreeSet<>(unannounced);
        tables.removeAll(announcer.locked());
        unannounced.removeAll(tables);
        announcer.announce(tables);
    }

    /** Returns once the tables that are set aside now have been announced. Meanwhile it meets other requests. */
    private void outlastLocks(Announcer announcer) {
        Set<Long> left = new HashSet<>(announcer.locked());
        while (!left.isEmpty()) {
            announceRequested(announcer);
            announcer.retryOne();
            left.retainAll(announcer.locked());
        }
    }

    /** It has described its tables under the former settings, and those that it creates cannot yet be listed. */
    private void outlastOpenDdl(SourceConnection link) {
        var writers = new OpenWriters(link, List.of(Receipts.table(link)));
        for (int poll = 0; !writers.haveEnded(link); poll++) {
            if (poll == QUIET_DDL_POLLS) {
                lockWait = Optional.of("a table that is being created or altered");
            }
            environment.sleep(DDL_POLL);
        }
        lockWait = Optional.empty();
    }

    /** The task ends when this closes, and its failure makes {@link #check} throw. */
    void background(String name, Task task) {
        threads.add(Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                task.run();
            } catch (InterruptedException | CancellationException _) {
                // Closed.
            } catch (RuntimeException e) {
                fail(e);
            }
        }));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        links.close();
    }
}
