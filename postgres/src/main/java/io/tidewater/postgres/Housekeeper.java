package io.tidewater.postgres;

import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.Installation;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Links;
import io.tidewater.postgres.database.Slot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes to the database on capture's behalf, and watches the slot. Its ticks are commits like any other: they move the
 * slot while the mirrored tables are idle, prove how fresh the mirror is, and give copied rows a position.
 */
final class Housekeeper implements Copier.Requests, AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    /** What the database last said. */
    record Health(long endOfLog, Slot slot, boolean triggersEnabled) {}

    private final Links links;
    private final Semaphore tickWanted = new Semaphore(0);
    private final Semaphore announcementWanted = new Semaphore(0);
    private final Set<Long> unannounced = ConcurrentHashMap.newKeySet();
    private final List<Thread> threads = new ArrayList<>();

    private volatile Optional<Health> health = Optional.empty();
    private volatile Optional<String> lockWait = Optional.empty();
    private volatile @Nullable RuntimeException failure;

    Housekeeper(Database database) {
        this.links = new Links(database);
    }

    /** Starts ticking, and announces every table of the database as well as those that the mirror knows. */
    void start(Collection<Long> knownTables) {
        background("postgres-tick", this::keepTicking);
        background("postgres-announce", () -> keepAnnouncing(knownTables));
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

    Optional<Health> health() {
        return health;
    }

    /** The table that cannot be prepared because others keep it locked. */
    Optional<String> lockWait() {
        return lockWait;
    }

    void check() {
        RuntimeException failed = failure;
        if (failed != null) {
            throw failed;
        }
    }

    private interface Task {
        void run() throws InterruptedException;
    }

    private void keepTicking() throws InterruptedException {
        try (Link link = links.connect()) {
            boolean canMarkRestarts = link.test(
                    "SELECT coalesce(has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE'), false)");
            while (true) {
                link.update("SELECT @mirror@.emit('{\"kind\": \"tick\"}')");
                boolean triggersEnabled = link.test(
                        "SELECT count(*) = 4 FROM pg_event_trigger WHERE starts_with(evtname, '@mirror@') AND evtenabled = 'A'");
                // A concurrent detach announces itself, but its weak lock lets an older description commit after that.
                link.query(
                                "SELECT pg_partition_root(inhparent)::bigint FROM pg_inherits WHERE inhdetachpending",
                                row -> row.getLong(1))
                        .forEach(this::announce);
                long endOfLog = Slot.endOfLog(link);
                health = Slot.find(link).map(slot -> new Health(endOfLog, slot, triggersEnabled));
                if (tickWanted.tryAcquire(TICK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                    tickWanted.drainPermits();
                } else if (canMarkRestarts) {
                    // Decoding can only restart at such a record, and PostgreSQL writes one just every 15 seconds.
                    link.run("SELECT pg_log_standby_snapshot()");
                }
            }
        }
    }

    private void keepAnnouncing(Collection<Long> knownTables) throws InterruptedException {
        unannounced.addAll(knownTables);
        for (boolean all = true; ; all = false) {
            Set<Long> tables = new TreeSet<>(unannounced);
            unannounced.removeAll(tables);
            try (Link link = links.connect()) {
                tables.addAll(all ? Installation.tables(link) : List.of());
                Installation.announce(link, tables, all, table -> lockWait = Optional.of(table));
            }

            lockWait = Optional.empty();
            announcementWanted.acquire();
            announcementWanted.drainPermits();
        }
    }

    private void background(String name, Task task) {
        threads.add(Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                task.run();
            } catch (InterruptedException | CancellationException _) {
                // Closed.
            } catch (RuntimeException e) {
                failure = e;
            }
        }));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        links.close();
    }
}
