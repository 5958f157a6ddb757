package io.tidewater.postgres.read;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Trace;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of one standby of the primary that capture follows. Its snapshots list no running transactions. But it makes
 * commits visible in the order of the log, so places in the log say what they see:
 *
 * <ul>
 *   <li>A snapshot that is taken once it has {@linkplain #awaitReplay replayed} a place sees every commit before that.
 *   <li>It sees none that starts after the record which follows the place that was replayed afterwards.
 *   <li>One that is taken while there is nothing to replay sees {@linkplain #tryExactSnapshot exactly} those before.
 * </ul>
 *
 * <p>It can turn to another primary at any time, so what was read counts only once its history has been checked again.
 * Thread-safe.
 */
public final class Standby implements AutoCloseable {
    private static final Duration MAX_LAG = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(2);
    private static final int EXACT_TRIES = 500;
    private static final String PROBE = "read_probe";

    /** Longer than a piece's usual waits for a lock. */
    private static final Duration SILENCE = Duration.ofSeconds(45);

    private static final String START = "SELECT pg_postmaster_start_time()::text WHERE pg_is_in_recovery()";

    /** One message, so that the network does not lengthen the time for which replay must stand still. */
    private static final String BEGIN_BETWEEN_LOOKS = """
            BEGIN; SELECT set_config('tidewater.replayed', pg_last_wal_replay_lsn()::text, false); COMMIT;
            BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
            SELECT set_config('tidewater.still', (pg_last_wal_receive_lsn() = replayed AND pg_last_wal_replay_lsn() = replayed
              AND EXISTS (SELECT FROM pg_stat_wal_receiver))::text, true)
            FROM CAST(current_setting('tidewater.replayed') AS pg_lsn) replayed""";

    /** The work must be done on the primary. */
    public static final class Unusable extends RuntimeException {
        private final boolean isOfTable;

        private Unusable(String reason, boolean isOfTable) {
            super(reason);
            this.isOfTable = isOfTable;
        }

        /** Only the primary can read this table. */
        static Unusable forTable(String reason) {
            return new Unusable(reason, true);
        }

        public boolean isOfTable() {
            return isOfTable;
        }
    }

    /** See {@link OwnerSession}. */
    record OwnersFunction(String name, long oid, long endOfLog) {}

    private final Environment environment;
    private final SourceConnections primaryLinks;
    private final SourceConnections links;
    private final SourceConnection watch;
    private final String started;
    private final String primaryHistory;
    private final LongAdder reads;
    private final BiConsumer<Standby, String> onLoss;
    private final AtomicLong replayed = new AtomicLong();
    private final Map<String, OwnersFunction> functions = new HashMap<>();
    private @Nullable SourceConnection lender;
    private volatile boolean closed;

    private Standby(
            SourceDatabase primary,
            SourceDatabase standby,
            String primaryHistory,
            LongAdder reads,
            BiConsumer<Standby, String> onLoss) {
        this.environment = primary.environment();
        this.primaryHistory = primaryHistory;
        this.reads = reads;
        this.onLoss = onLoss;
        this.primaryLinks = new SourceConnections(primary);
        this.links = new SourceConnections(standby);
        this.watch = links.connectForReplication(Map.of("socketTimeout", Long.toString(MAX_LAG.toSeconds())));
        try {
            this.started = startOf(watch);
        } catch (RuntimeException e) {
            watch.close();
            throw e;
        }
    }

    /** The first of the address's hosts that is a standby of this primary, and not far behind it. */
    static Standby open(SourceDatabase primary, LongAdder reads, BiConsumer<Standby, String> onLoss) {
        String history;

        try (SourceConnection link = primary.connectForReplication(Map.of())) {
            history = Trace.historyOf(link);
        }
        RuntimeException failure = new Unusable("The address names no other host.", false);
        for (String host : primary.url().eachHost()) {
            if (primary.server().filter(server -> server.host().equals(host)).isEmpty()) {
                try {
                    return new Standby(primary, primary.only(host), history, reads, onLoss).caughtUp();
                } catch (DatabaseException | Unusable e) {
                    failure = new Unusable("%s: %s".formatted(host, e.getMessage()), false);
                }
            }
        }
        throw failure;
    }

    private Standby caughtUp() {
        try {
            if (!systemOf(history()).equals(systemOf(primaryHistory))) {
                throw lose("It belongs to another cluster.");
            }
            String probe;
            try (SourceConnection primary = primaryLinks.connect(SILENCE)) {
                probe = Trace.leaveProbe(primary, PROBE);
                awaitReplay(primary.number("SELECT pg_current_wal_lsn() - '0/0'"));
            }
            if (!Trace.hasProbe(watch, PROBE, probe)) {
                throw lose("It does not get what the primary writes.");
            }
            requireHistory();
            return this;
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private static String systemOf(String history) {
        return history.substring(0, history.indexOf('/'));
    }

    private static String startOf(SourceConnection link) {
        return link.query(START, row -> row.getString(1)).stream()
                .findFirst()
                .orElseThrow(() -> new Unusable("It is not in recovery.", false));
    }

    /** One address may lead to several servers, and a restart may take a standby back. */
    public SourceConnection connect() {
        return guarded(() -> {
            SourceConnection link = links.connect(SILENCE);
            if (!link.query(START, row -> row.getString(1)).contains(started)) {
                link.close();
                throw lose("It has restarted or been promoted, or its address leads to another server.");
            }
            return link;
        });
    }

    /** A place up to which it has replayed. */
    long replayed() {
        return replayed.get();
    }

    void noteReplayed(long place) {
        replayed.accumulateAndGet(place, Math::max);
    }

    /** The primary must have flushed its log that far, or be about to. */
    public void awaitReplay(long place) {

        long start = environment.nanoTime();
        while (replayed() < place && lookAtReplay() < place) {
            if (environment.nanoTime() - start > MAX_LAG.toNanos()) {
                throw lose("It is over %d s behind.".formatted(MAX_LAG.toSeconds()));
            }
            environment.sleep(POLL.plusNanos((environment.nanoTime() - start) / 8));
        }
    }

    private long lookAtReplay() {
        noteReplayed(guarded(() -> {
            synchronized (watch) {
                return watch.number("SELECT pg_last_wal_replay_lsn() - '0/0'");
            }
        }));
        return replayed();
    }

    /**
     * Begins a transaction that sees exactly the commits up to its snapshot's end of the log, unless replay never pauses.
     *
     * @param link from {@link #connect}
     */
    public Optional<VisibleTransactions> tryExactSnapshot(SourceConnection link) {
        return guarded(() -> {
            for (int i = 0; i < EXACT_TRIES; i++) {
                link.run(BEGIN_BETWEEN_LOOKS);
                if (link.test("SELECT current_setting('tidewater.still') = 'true'")) {
                    long place = link.number("SELECT current_setting('tidewater.replayed')::pg_lsn - '0/0'");
                    VisibleTransactions snapshot = VisibleTransactions.exactlyAt(link, place);
                    requireHistory();
                    return Optional.of(snapshot);
                }
                link.run("ROLLBACK");
            }
            return Optional.empty();
        });
    }

    /** Timelines only rise, so this vouches for all that was read before. */
    void vouchForRead() {
        requireHistory();
        reads.increment();
    }

    private void requireHistory() {
        if (!history().equals(primaryHistory)) {
            throw lose("It does not have the primary's history.");
        }
    }

    private String history() {
        return guarded(() -> {
            synchronized (watch) {
                return Trace.historyOf(watch);
            }
        });
    }

    /** Nothing can be created on a standby. But it has the primary's temporary functions, for as long as their session lasts. */
    OwnersFunction functionOf(String owner) {
        OwnersFunction function;
        synchronized (functions) {
            function = functions.computeIfAbsent(owner, _ -> guarded(() -> lend(owner)));
        }
        awaitReplay(function.endOfLog());
        return function;
    }

    private OwnersFunction lend(String owner) {
        SourceConnection link = lender == null ? primaryLinks.connect(SILENCE) : lender;
        lender = link;
        String name = "as_owner_" + functions.size();
        link.run(OwnerSession.definition(name, owner));
        return link.one(
                "SELECT format('%s.%s', pg_my_temp_schema()::regnamespace, name), ('pg_temp.' || name || '(text)')::regprocedure::oid::bigint, pg_current_wal_lsn() - '0/0' FROM CAST(? AS text) name",
                row -> new OwnersFunction(row.getString(1), row.getLong(2), row.getLong(3)), name);
    }

    /** Turns the failures of work on this standby into {@link Unusable}, except those that the primary would have too. */
    public <T> T guarded(Supplier<T> work) {
        try {
            return work.get();
        } catch (DatabaseException e) {
            throw e.isLockFailure() ? e : blame(e);
        } catch (CancellationException e) {
            throw closed ? new Unusable("It was given up.", false) : e;
        }
    }

    private Unusable blame(DatabaseException failure) {
        String reason = String.valueOf(failure.getMessage());
        return failure.isOfCircumstances() && !OwnerSession.isTimeout(failure)
                ? lose(reason)
                : Unusable.forTable(reason);
    }

    Unusable lose(String reason) {
        onLoss.accept(this, reason);
        return new Unusable(reason, false);
    }

    public boolean isClosed() {
        return closed;
    }

    @Override
    public String toString() {
        return links.database().toString();
    }

    @Override
    public void close() {
        closed = true;
        links.close();
        primaryLinks.close();
    }
}
