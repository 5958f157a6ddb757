package io.tidewater.postgres.install;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares tables and writes their descriptions to the log. One that is locked is set aside, and one that keeps
 * failing is {@linkplain Refusals refused}, so that the others go on. */
public final class Announcer {
    /** Each description holds a lock until its commit, and PostgreSQL has room for a few thousand. */
    private static final int TABLES_PER_COMMIT = 100;

    /** Others' DDL can make an attempt fail in many ways, but hardly so many in a row. */
    private static final int FAILURES_BEFORE_REFUSAL = 3;

    /** Each takes a connection. Further tables keep their places for a few seconds at a time. */
    private static final int MAX_QUEUED = 4;

    private static final Duration QUEUE_POLL = Duration.ofMillis(50);

    private static final int FEW_TABLES = 20;

    private static final String PLAIN_NEWCOMERS = """
            SELECT oid::bigint FROM pg_class WHERE oid = ANY (?::bigint[]::oid[]) AND CASE WHEN relkind = 'r' AND NOT relispartition
              AND NOT @mirror@.is_published(oid) THEN @mirror@.obstacle(oid) IS NULL END ORDER BY 1""";

    /** Writers of these tables wait for its commit. So it waits for no lock itself, and soon begins no further table. */
    private static final String JOIN = """
            SELECT id FROM unnest(?::bigint[]) id WHERE CASE
              WHEN clock_timestamp() > statement_timestamp() + '100 ms' THEN false
              WHEN set_config('lock_timeout', '1ms', true) IS NOT NULL THEN @mirror@.announce(id::oid)::text = '' END""";

    private static final Logger LOG = LoggerFactory.getLogger(Announcer.class);

    private enum Step {
        PREPARE,
        DESCRIBE
    }

    private final SourceConnection link;
    private final SourceConnections links;
    private final Consumer<String> onWait;

    /** For the locked tables that wait in a {@link LockQueue}, whether their step has succeeded. */
    private final Map<Long, CompletableFuture<Boolean>> queued = new HashMap<>();

    /** With the step that failed, in the order of their next tries. */
    private final SequencedMap<Long, Step> locked = new LinkedHashMap<>();

    /** By oid, how often it has failed since it was last announced. */
    private final Multiset<Long> failures = HashMultiset.create();

    /** @param onWait gets the name of each table that is set aside */
    public Announcer(SourceConnection link, SourceConnections links, Consumer<String> onWait) {
        this.link = link;
        this.links = links;
        this.onWait = onWait;
        setUp(link);
    }

    /** Gives a link short waits for locks, and marks its notices as capture's own. */
    public static void setUp(SourceConnection link) {
        link.run(link.named(Installation.SHORT_LOCK_WAITS + "; SET @mirror@.announcing = on"));
    }

    /** The tables that have been set aside. */
    public Set<Long> locked() {
        return Set.copyOf(locked.keySet());
    }

    public void announce(Collection<Long> tables) {
        for (List<Long> some : Iterables.partition(tables, TABLES_PER_COMMIT)) {
            List<Long> prepared = withoutJoined(some).stream()
                    .filter(table -> succeeds(table, Step.PREPARE, () -> prepare(link, table, false)))
                    .toList();
            if (!prepared.isEmpty()) {
                describe(prepared, false);
            }
        }
    }

    /** Those that the mirror cannot have had rows of: neither published nor materialized. */
    public List<Long> newcomers(Collection<Long> tables) {
        return link.query(
                "SELECT id FROM unnest(?::bigint[]) id WHERE NOT @mirror@.is_published(id::oid) AND NOT @mirror@.is_materialized(id::oid)",
                row -> row.getLong(1),
                Longs.toArray(tables));
    }

    /** Publishes and describes new plain tables in few commits, as far as their locks are free. Returns the others. */
    private List<Long> withoutJoined(List<Long> tables) {
        List<Long> rest = new ArrayList<>(tables);
        Deque<Long> plain = new ArrayDeque<>(
                tables.size() < FEW_TABLES
                        ? List.of()
                        : link.query(PLAIN_NEWCOMERS, row -> row.getLong(1), Longs.toArray(tables)));
        while (!plain.isEmpty()) {
            List<Long> joined = new ArrayList<>();
            if (failureOf(() -> joined.addAll(link.query(JOIN, row -> row.getLong(1), Longs.toArray(plain))))
                            .isPresent()
                    || joined.isEmpty()) {
                break;
            }
            plain.removeAll(joined);
            joined.removeAll(newcomers(joined)); // Another transaction had locked the publication.
            rest.removeAll(joined);
        }
        return rest;
    }

    /** Tries the table whose turn it is, if any has been set aside. */
    public void retryOne() {
        Map.Entry<Long, Step> next = locked.pollFirstEntry();
        if (next == null) {
            return;
        }
        long table = next.getKey();
        Step step = next.getValue();
        CompletableFuture<Boolean> turn = queued.containsKey(table) ? queued.remove(table) : enqueue(table, step);
        if (!link.environment().await(turn, QUEUE_POLL)) {
            queued.put(table, turn);
            locked.put(table, step);
        } else if (!turn.join()) {
            if (step == Step.DESCRIBE || succeeds(table, Step.PREPARE, () -> prepare(link, table, true))) {
                describe(List.of(table), true);
            }
        } else if (step == Step.PREPARE) {
            describe(List.of(table), false);
        } else {
            failures.setCount(table, 0);
        }
    }

    private CompletableFuture<Boolean> enqueue(long table, Step step) {
        Consumer<SourceConnection> work = step == Step.PREPARE
                ? own -> prepare(own, table, true)
                : own -> own.update("SELECT @mirror@.announce(?::oid)", table);
        return LockQueue.ofTable(link, table)
                .filter(_ -> queued.size() < MAX_QUEUED)
                .map(queue -> CompletableFuture.supplyAsync(
                        () -> queue.pass(links, work), link.environment().io()))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    static void prepare(SourceConnection link, long table, boolean again) {
        link.update("""
                SELECT CASE WHEN again THEN @mirror@.queue_for(id) END, CASE WHEN again THEN @mirror@.displace_vacuum(id) END,
                  @mirror@.prepare_table(id, true)
                FROM CAST(? AS oid) id, CAST(? AS boolean) again""", table, again);
    }

    static String name(SourceConnection link, long table) {
        return link.one("SELECT ?::oid::regclass::text", row -> row.getString(1), table);
    }

    /** @param again only for a single table, so that no lock is held during the long wait */
    private void describe(List<Long> tables, boolean again) {
        List<Long> leftOut = among(tables, false);
        Runnable attempt = () -> link.update(
                "SELECT CASE WHEN ? THEN @mirror@.queue_for(id::oid) END, @mirror@.announce(id::oid) FROM unnest(?::bigint[]) id",
                again,
                Longs.toArray(tables));
        if (tables.size() == 1
                ? succeeds(tables.getFirst(), Step.DESCRIBE, attempt)
                : failureOf(attempt).isEmpty()) {
            failures.removeAll(tables);
            // No lock orders the word that a table is left out with the DDL that brings it back.
            announce(among(leftOut, true));
        } else if (tables.size() > 1) {
            tables.forEach(table -> describe(List.of(table), false));
        }
    }

    /** If not, the table has been set aside or refused. */
    private boolean succeeds(long table, Step step, Runnable attempt) {
        DatabaseException failure = failureOf(attempt).orElse(null);
        if (failure == null) {
            return true;
        }
        if (failure.isLockFailure()) {
            onWait.accept(name(link, table));
        } else if (failures.add(table, 1) + 1 >= FAILURES_BEFORE_REFUSAL
                && gotLocks(() -> Refusals.add(link, table, failure.serverMessage()))) {
            LOG.warn("Leaving out {}, since preparing it fails. {}", name(link, table), failure.getMessage());
            failures.setCount(table, 0);
            return false;
        }
        // It rests before any other table is tried, since the same transactions may be held up by the wait for that.
        locked.put(table, step);
        link.environment().sleep(Installation.REST_AFTER_LOCK_WAIT);
        return false;
    }

    /** Throws a failure that is not the tables' own, but the server's or the connection's. */
    private static Optional<DatabaseException> failureOf(Runnable attempt) {
        try {
            attempt.run();
            return Optional.empty();
        } catch (DatabaseException e) {
            if (e.isOfCircumstances() && !e.isLockFailure()) {
                throw e;
            }
            return Optional.of(e);
        }
    }

    private List<Long> among(List<Long> tables, boolean mirrored) {
        return link.query(
                "SELECT id FROM unnest(?::bigint[]) id WHERE (@mirror@.obstacle(id::oid) IS NULL) = ?",
                row -> row.getLong(1),
                Longs.toArray(tables),
                mirrored);
    }

    static boolean gotLocks(Runnable attempt) {
        try {
            attempt.run();
            return true;
        } catch (DatabaseException e) {
            if (!e.isLockFailure()) {
                throw e;
            }
            return false;
        }
    }
}
