package io.tidewater.postgres.copy;

import com.google.common.primitives.Longs;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.LockQueue;
import io.tidewater.postgres.read.Leaf;
import io.tidewater.postgres.read.OpenWriters;
import io.tidewater.postgres.read.TableChanged;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.SourceTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures tables for their copies, on a thread of its own that no table keeps waiting. */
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
              ELSE (pg_relation_size(oid) + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0)) / current_setting('block_size')::int END
            FROM pg_class WHERE oid = ANY (?::bigint[]::oid[])""";

    /**
     * A table at a snapshot that was taken after its {@link OpenWriters} had ended.
     *
     * @param shared that snapshot, if it was to be kept
     */
    record Survey(VisibleTransactions snapshot, List<Leaf> leaves, Optional<Shared> shared) {}

    /** A snapshot that lasts until it is {@linkplain #release released}, or for a minute after it was last {@linkplain #renew renewed}. */
    record Shared(String name, SourceConnection holder) {}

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
    private int keptSnapshots;

    Surveyor(SourceDatabase database) {
        this.links = new SourceConnections(database);
    }

    /** In pages, by the oid of a table or partition. It may lack some. */
    CompletableFuture<Map<Long, Long>> sizes(List<Long> leaves) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Map<Long, Long> sizes = new HashMap<>();
                    link().query(SIZES, row -> Map.entry(row.getLong(1), row.getLong(2)), Longs.toArray(leaves))
                            .forEach(size -> sizes.put(size.getKey(), size.getValue()));
                    return sizes;
                },
                thread);
    }

    /**
     * Cancelling the result ends the wait for the table's writers.
     *
     * @param patience for each lock, for which all other surveys wait too
     */
    CompletableFuture<Survey> survey(SourceTable table, boolean keepSnapshot, Duration patience) {
        var result = new CompletableFuture<Survey>();
        afterWriters(table, result, () -> survey(table, keepSnapshot, patience, result));
        return result;
    }

    private void survey(SourceTable table, boolean keepSnapshot, Duration patience, CompletableFuture<Survey> result) {
        if (keepSnapshot && keptSnapshots >= MAX_KEPT_SNAPSHOTS) {
            later(FIRST_POLL_MILLIS, result, () -> survey(table, true, patience, result));
            return;
        }
        Survey survey = measure(table, keepSnapshot, patience);
        if (!result.complete(survey)) {
            release(survey);
        }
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

    private void afterWriters(SourceTable table, CompletableFuture<?> result, Runnable then) {
        later(0, result, () -> {
            if (link().test(
                            "SELECT bool_or(NOT @mirror@.is_published(leaf::oid) AND NOT @mirror@.is_materialized(leaf::oid)) FROM unnest(?::bigint[]) leaf",
                            Longs.toArray(table.leaves()))) {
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

    private Survey measure(SourceTable table, boolean keepSnapshot, Duration patience) {
        SourceConnection link = link();
        boolean kept = false;
        try {
            link.run(
                    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL idle_in_transaction_session_timeout = '60s'");
            VisibleTransactions snapshot = VisibleTransactions.of(link);
            Optional<Shared> shared =
                    keepSnapshot ? Optional.of(new Shared(VisibleTransactions.export(link), link)) : Optional.empty();
            link.run("SET LOCAL lock_timeout = %d; SAVEPOINT unlocked".formatted(patience.toMillis()));
            requireDescription(link, table);
            var survey = new Survey(snapshot, Leaf.of(link, table.leaves()), shared);
            link.run("ROLLBACK TO unlocked");
            kept = keepSnapshot;
            return survey;
        } finally {
            if (kept) {
                idle.remove(link);
                keptSnapshots++;
            } else {
                link.run("ROLLBACK");
            }
        }
    }

    /** If it is too late, reading at the snapshot fails. */
    void renew(Shared snapshot) {
        var _ = CompletableFuture.runAsync(() -> snapshot.holder().run("SELECT"), thread);
    }

    void release(Survey survey) {
        survey.shared()
                .map(Shared::holder)
                .ifPresent(holder -> thread.execute(() -> {
                    keptSnapshots--;
                    try {
                        holder.run("ROLLBACK");
                        idle.add(holder);
                    } catch (DatabaseException _) {
                        holder.close();
                    }
                }));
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
    }
}
