package io.tidewater.postgres.copy;

import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.Standby;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Threads that read tables, each over a connection of its own. */
final class CopyReaders implements AutoCloseable {
    private static final Duration GRACE = Duration.ofSeconds(2);

    /** @param standby empty for the primary */
    private record Seat(Thread thread, Optional<Standby> standby) {}

    private final SourceConnections links;
    private final ExecutorService threads;
    private final Map<Seat, OwnerSession> sessions = new ConcurrentHashMap<>();
    private final Map<Seat, BooleanSupplier> running = new ConcurrentHashMap<>();

    CopyReaders(SourceDatabase database, int count) {
        this.links = new SourceConnections(database);
        this.threads = Executors.newFixedThreadPool(
                count, Thread.ofPlatform().daemon().name("postgres-copy-", 0).factory());
    }

    <T> CompletableFuture<T> submit(Optional<Standby> standby, Function<OwnerSession, T> task) {
        return submit(standby, () -> false, task);
    }

    /** @param isAbandoned once it holds, the task does not start, and {@link #endAbandoned} ends it */
    <T> CompletableFuture<T> submit(
            Optional<Standby> standby, BooleanSupplier isAbandoned, Function<OwnerSession, T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    var seat = new Seat(Thread.currentThread(), standby);
                    OwnerSession session = sessionAt(seat);
                    running.put(seat, isAbandoned);
                    try {
                        if (isAbandoned.getAsBoolean()) {
                            throw new CancellationException();
                        }
                        return task.apply(session);
                    } finally {
                        if (running.remove(seat) == null) {
                            sessions.remove(seat);
                        }
                    }
                },
                threads);
    }

    private OwnerSession sessionAt(Seat seat) {
        OwnerSession session = sessions.get(seat);
        if (session == null) {
            sessions.keySet()
                    .removeIf(it -> it.standby().filter(Standby::isClosed).isPresent());
            session = seat.standby()
                    .map(it -> OwnerSession.on(it, ""))
                    .orElseGet(() -> new OwnerSession(links.connect()));
            sessions.put(seat, session);
            if (threads.isShutdown()) {
                session.close();
            }
        }
        return session;
    }

    /** Frees the threads whose abandoned tasks do not soon end by themselves. That costs each its connection. */
    void endAbandoned() {
        CompletableFuture.delayedExecutor(GRACE.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> running.forEach((seat, isAbandoned) -> {
                    OwnerSession session = sessions.get(seat);
                    if (session != null && isAbandoned.getAsBoolean() && running.remove(seat, isAbandoned)) {
                        session.cancelAndClose();
                    }
                }));
    }

    @Override
    public void close() {
        threads.shutdownNow();
        links.close();
        sessions.values().forEach(OwnerSession::close);
    }
}
