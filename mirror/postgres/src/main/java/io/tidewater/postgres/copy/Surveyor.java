package io.tidewater.postgres.copy;

import com.google.common.primitives.Longs;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.LockQueue;
import io.tidewater.postgres.read.Leaf;
import io.tidewater.postgres.read.OpenWriters;
import io.tidewater.postgres.read.Standby;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.read.TableChanged;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.SourceTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Measures tables for their copies, on a thread of its own that no table keeps waiting. Tables that are asked for together
 * share a look at the locks and a snapshot.
 */
final class Surveyor implements AutoCloseable {
    private static final long FIRST_POLL_MILLIS = 5;
    private static final long LONGEST_POLL_MILLIS = 200;

    /** Each takes a connection. */
    private static final int MAX_KEPT_SNAPSHOTS = 5;

    private static final String SHORT_LOCK_WAITS = "SET lock_timeout = '200ms'";

    /** A table that others have locked, or wait to, is taken to be as large as it last was. */
    private static final String SIZES = """
            WITH locked AS MATERIALIZED (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND relation IS NOT NULL)
            SELECT oid::bigint, CASE WHEN oid IN (TABLE locked) OR reltoastrelid IN (TABLE locked) THEN relpages
              ELSE (pg_relation_size(oid) + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0)) / current_setting('block_size')::int END,
              pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid) = 0
            FROM pg_class WHERE oid = ANY (?::bigint[]::oid[])""";

    /**
     * A table at a snapshot that was taken after its {@link OpenWriters} had ended.
     *
     * @param shared that snapshot, if it was to be kept
     * @param standby where to read, once that has replayed as far as the snapshot's end of the log
     */
    record Survey(
            VisibleTransactions snapshot, List<Leaf> leaves, Optional<Shared> shared, Optional<Standby> standby) {}

    /**
     * A snapshot that lasts until all its users have {@linkplain #release released} it, or for a minute after it was last
     * {@linkplain #renew renewed}.
     */
    record Shared(String name, SourceConnection holder, Optional<Standby> standby, AtomicInteger users) {}

    /** @param patience for each lock, for which all other surveys wait too */
    record Terms(boolean keepsSnapshot, boolean mayUseStandby, Duration patience) {}

    /** @param onlyGrows whether the statistics know of no update or delete */
    record Size(long pages, boolean onlyGrows) {
        static final Size EMPTY = new Size(0, true);

        Size plus(Size other) {
            return new Size(pages + other.pages, onlyGrows && other.onlyGrows);
        }
    }

    private record Request(SourceTable table, Terms terms, CompletableFuture<Survey> result) {}

    /** The table must join the publication first, which another transaction has locked. */
    static final class Unpublished extends RuntimeException {
        final transient LockQueue publication;

        Unpublished(LockQueue publication) {
            this.publication = publication;
        }
    }

    private final SourceConnections links;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("postgres-survey").factory());
    private final Deque<SourceConnection> idle = new ArrayDeque<>();
    private final Map<Standby, Deque<SourceConnection>> idleOnStandby = new ConcurrentHashMap<>();
    private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    private final StandbyChoice standbys;
    private final Runnable tick;
    private final int tablesPerSnapshot;
    private final Set<SourceConnection> holders = ConcurrentHashMap.newKeySet();

    Surveyor(SourceDatabase database, StandbyChoice standbys, Runnable tick, int tablesPerSnapshot) {
        this.links = new SourceConnections(database);
        this.standbys = standbys;
        this.tick = tick;
        this.tablesPerSnapshot = tablesPerSnapshot;
    }

    /** By the oid of a table or partition. It may lack some. */
    CompletableFuture<Map<Long, Size>> sizes(List<Long> leaves) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Map<Long, Size> sizes = new HashMap<>();
                    link().query(
                                    SIZES,
                                    row -> Map.entry(row.getLong(1), new Size(row.getLong(2), row.getBoolean(3))),
                                    Longs.toArray(leaves))
                            .forEach(size -> sizes.put(size.getKey(), size.getValue()));
                    return sizes;
                },
                thread);
    }

    /** Cancelling the result ends the wait for the table's writers. */
    CompletableFuture<Survey> survey(SourceTable table, Terms terms) {
        var request = new Request(table, terms, new CompletableFuture<>());
        requests.add(request);
        thread.execute(this::surveyRequested);
        return request.result();
    }

    private void surveyRequested() {

        List<Request> some = new ArrayList<>();
        requests.drainTo(some, tablesPerSnapshot);
        attempt(some, this::admit);
    }

    /** A table that has writers or is not published goes its own way. */
    private void admit(List<Request> some) {
        List<Long> leaves =
                some.stream().flatMap(it -> it.table().leaves().stream()).toList();
        Set<Long> unready = new HashSet<>(unpublished(leaves));
        unready.addAll(OpenWriters.among(link(), leaves));
        Map<Terms, List<Request>> ready = new LinkedHashMap<>();
        for (Request request : some) {
            if (request.table().leaves().stream().anyMatch(unready::contains)) {
                afterWriters(request.table(), request.result(), () -> survey(List.of(request)));
            } else {
                ready.computeIfAbsent(request.terms(), _ -> new ArrayList<>()).add(request);
            }
        }
        ready.values().forEach(alike -> attempt(alike, this::survey));
    }

    private static void attempt(List<Request> some, Consumer<List<Request>> step) {
        List<Request> wanted = some.stream().filter(it -> !it.result().isDone()).toList();
        try {
            if (!wanted.isEmpty()) {
                step.accept(wanted);
            }
        } catch (Throwable e) {
            wanted.forEach(it -> it.result().completeExceptionally(e));
        }
    }

    /** @param alike on the same terms */
    private void survey(List<Request> alike) {
        Terms terms = alike.getFirst().terms();
        if (terms.keepsSnapshot() && holders.size() >= MAX_KEPT_SNAPSHOTS) {
            var _ = thread.schedule(() -> attempt(alike, this::survey), FIRST_POLL_MILLIS, TimeUnit.MILLISECONDS);
            return;
        }
        Optional<Standby> standby = terms.mayUseStandby() ? standbys.await() : Optional.empty();
        if (terms.keepsSnapshot() && standby.isPresent() && surveysOn(standby.get(), alike)) {
            return;
        }
        SourceConnection link = link();
        idle.remove(link);
        link.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        measure(
                alike,
                link,
                Optional.empty(),
                VisibleTransactions.of(link),
                standby.filter(_ -> !terms.keepsSnapshot()));
    }

    /** A snapshot that is kept must be the standby's own, and so must the sizes, which have to cover all that it sees. */
    private boolean surveysOn(Standby standby, List<Request> alike) {
        // A standby's catalog lacks the numbers of commands, which are part of a description.
        link().run("BEGIN READ ONLY; " + limits(alike));
        try {
            for (Request request : alike) {
                var _ = leavesOf(request, link(), true);
            }
        } finally {
            link().run("ROLLBACK");
        }
        long endOfLog = VisibleTransactions.of(link()).endOfLog();
        tick.run();
        standby.awaitReplay(endOfLog);
        SourceConnection link = idleOn(Optional.of(standby)).isEmpty()
                ? standby.connect()
                : idleOn(Optional.of(standby)).remove();
        Optional<VisibleTransactions> snapshot = standby.tryExactSnapshot(link);
        if (snapshot.isEmpty()) {
            idleOn(Optional.of(standby)).add(link);
            return false;
        }
        return standby.guarded(() -> {
            measure(alike, link, Optional.of(standby), snapshot.get(), Optional.of(standby));
            return true;
        });
    }

    private Deque<SourceConnection> idleOn(Optional<Standby> standby) {
        idleOnStandby.keySet().removeIf(Standby::isClosed);
        return standby.map(it -> idleOnStandby.computeIfAbsent(it, _ -> new ConcurrentLinkedDeque<>()))
                .orElse(idle);
    }

    /** Checks the description as a survey does, but measures nothing, which would take the table's lock. */
    CompletableFuture<SourceTable> prove(SourceTable table) {
        var result = new CompletableFuture<SourceTable>();
        afterWriters(table, result, () -> prove(table, result));
        return result;
    }

    private void prove(SourceTable table, CompletableFuture<SourceTable> result) {
        try {
            requireDescription(link(), table);
            result.complete(table);
        } catch (DatabaseException e) {
            if (!e.isLockFailure()) {
                throw e;
            }
            // Printing a generated column takes the lock, and only those in its queue get it between two reloads.
            later(0, result, () -> prove(table, result));
        }
    }

    private static void requireDescription(SourceConnection link, SourceTable table) {
        if (!SourceTable.describe(link, table.oid()).equals(Optional.of(table))) {
            throw new TableChanged();
        }
    }

    private List<Long> unpublished(List<Long> leaves) {
        return link().query(
                        "SELECT leaf FROM unnest(?::bigint[]) leaf WHERE NOT @mirror@.is_published(leaf::oid) AND NOT @mirror@.is_materialized(leaf::oid)",
                        row -> row.getLong(1),
                        Longs.toArray(leaves));
    }

    private void afterWriters(SourceTable table, CompletableFuture<?> result, Runnable then) {
        later(0, result, () -> {
            if (!unpublished(table.leaves()).isEmpty()) {
                throw LockQueue.ofPublication(link())
                        .<RuntimeException>map(Unpublished::new)
                        .filter(_ -> link().test(
                                        "SELECT @mirror@.obstacle(?::oid) IS NULL AND NOT @mirror@.is_published(?::oid)",
                                        table.oid(),
                                        table.oid()))
                        .orElseGet(TableChanged::new);
            }
            await(new OpenWriters(link(), table.leaves()), FIRST_POLL_MILLIS, result, then);
        });
    }

    /** The end of the log, once the table's present {@link OpenWriters} have ended. */
    CompletableFuture<Long> outlast(SourceTable table) {
        var result = new CompletableFuture<Long>();
        later(
                0,
                result,
                () -> await(
                        new OpenWriters(link(), table.leaves()),
                        FIRST_POLL_MILLIS,
                        result,
                        () -> result.complete(VisibleTransactions.of(link()).endOfLog())));
        return result;
    }

    private void await(OpenWriters writers, long pollMillis, CompletableFuture<?> result, Runnable then) {
        if (writers.haveEnded(link())) {
            then.run();
        } else {
            later(
                    pollMillis,
                    result,
                    () -> await(writers, Math.min(LONGEST_POLL_MILLIS, 2 * pollMillis), result, then));
        }
    }

    /**
     * @param link in the snapshot's transaction, which ends with its last user
     * @param here the link's server
     * @param pieces the server that is to be read
     */
    private void measure(
            List<Request> alike,
            SourceConnection link,
            Optional<Standby> here,
            VisibleTransactions snapshot,
            Optional<Standby> pieces) {
        Terms terms = alike.getFirst().terms();
        var shared = new Shared(
                terms.keepsSnapshot() ? VisibleTransactions.export(link) : "", link, here, new AtomicInteger(1));
        holders.add(link);
        try {
            link.run(limits(alike));
            for (Request request : alike) {
                Optional<List<Leaf>> leaves = leavesOf(request, link, here.isEmpty());
                if (leaves.isPresent()
                        && request.result()
                                .complete(new Survey(
                                        snapshot,
                                        leaves.get(),
                                        Optional.of(shared).filter(_ -> terms.keepsSnapshot()),
                                        pieces))
                        && terms.keepsSnapshot()) {
                    shared.users().incrementAndGet();
                }
            }
        } finally {
            leave(shared);
        }
    }

    private static String limits(List<Request> alike) {
        return "SET LOCAL idle_in_transaction_session_timeout = '60s'; SET LOCAL lock_timeout = %d; SAVEPOINT unlocked"
                .formatted(alike.getFirst().terms().patience().toMillis());
    }

    /** Empty if the request has failed or was cancelled. */
    private static Optional<List<Leaf>> leavesOf(Request request, SourceConnection link, boolean isPrimary) {
        if (request.result().isDone()) {
            return Optional.empty();
        }
        try {
            if (isPrimary) {
                requireDescription(link, request.table());
            }
            return Optional.of(Leaf.of(link, request.table().leaves()));
        } catch (TableChanged | DatabaseException e) {
            if (!isPrimary && e instanceof DatabaseException failure && !failure.isLockFailure()) {
                throw e;
            }
            request.result().completeExceptionally(e);
            return Optional.empty();
        } finally {
            link.run("ROLLBACK TO unlocked");
        }
    }

    /** If it is too late, reading at the snapshot fails. */
    void renew(Shared snapshot) {
        var _ = CompletableFuture.runAsync(() -> snapshot.holder().run("SELECT"), thread);
    }

    void release(Survey survey) {
        survey.shared().ifPresent(shared -> thread.execute(() -> leave(shared)));
    }

    private void leave(Shared shared) {
        if (shared.users().decrementAndGet() == 0) {
            holders.remove(shared.holder());
            try {
                shared.holder().run("ROLLBACK");
                idleOn(shared.standby()).add(shared.holder());
            } catch (DatabaseException _) {
                shared.holder().close();
            }
        }
    }

    private void later(long millis, CompletableFuture<?> result, Runnable step) {
        var _ = thread.schedule(
                () -> {
                    try {
                        if (!result.isDone()) {
                            step.run();
                        }
                    } catch (Throwable e) {
                        result.completeExceptionally(e);
                    }
                },
                millis,
                TimeUnit.MILLISECONDS);
    }

    private SourceConnection link() {
        if (idle.isEmpty()) {
            SourceConnection link = links.connect();
            link.run(SHORT_LOCK_WAITS);
            idle.add(link);
        }
        return idle.getFirst();
    }

    @Override
    public void close() {
        thread.shutdownNow();
        links.close();
        holders.forEach(SourceConnection::close);
        idleOnStandby.values().forEach(some -> some.forEach(SourceConnection::close));
    }
}
