package io.tidewater.postgres.copy;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.StandbyChoice;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For the tables whose copies keep failing for a lock. If jobs take turns at it, only those who stay in its queue ever get
 * it. They wait there on threads of their own, so that no other table's copy does.
 */
final class LockTurns implements AutoCloseable {
    /** A single long lock costs a copy one or two failures, after which it waits for the holder without asking. */
    private static final int USUAL_FAILURES = 2;

    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(5);
    private static final int MAX_DOUBLINGS = 7;

    final Surveyor surveyor;
    final CopyReaders readers;

    /** By a table's oid. */
    private final Map<Long, Integer> failures = new ConcurrentHashMap<>();

    LockTurns(SourceDatabase database, StandbyChoice standbys, Runnable tick) {
        this.surveyor = new Surveyor(database, standbys, tick, 1);
        this.readers = new CopyReaders(database, 1);
    }

    void failed(long table) {
        failures.merge(table, 1, Integer::sum);
    }

    void forget(long table) {
        failures.remove(table);
    }

    /** How long the table's copy stays in the queue. Empty if it has no need to. */
    Optional<Duration> patienceFor(long table) {
        return Optional.ofNullable(failures.get(table))
                .filter(count -> count > USUAL_FAILURES)
                .map(count -> FIRST_PATIENCE.multipliedBy(1L << Math.min(count - USUAL_FAILURES - 1, MAX_DOUBLINGS)));
    }

    @Override
    public void close() {
        try (readers) {
            surveyor.close();
        }
    }
}
