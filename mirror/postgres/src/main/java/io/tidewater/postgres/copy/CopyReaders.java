package io.tidewater.postgres.copy;

import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.OwnerSession;
import java.time.Duration;
import java.util.Map;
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

    private final SourceConnections links;
    private final ExecutorService threads;
    private final Map<Thread, OwnerSession> sessions = new ConcurrentHashMap<>();
    private final Map<Thread, BooleanSupplier> running = new ConcurrentHashMap<>();

    CopyReaders(SourceDatabase database, int count) {
        this.links = new SourceConnections(database);
        this.threads = Executors.newFixedThreadPool(
                count, Thread.ofPlatform().daemon().name("postgres-copy-", 0).factory());
    }

    <T> CompletableFuture<T> submit(Function<OwnerSession, T> task) {
        return submit(() -> false, task);
    }

    /** @param isAbandoned once it holds, the task does not start, and {@link #endAbandoned} ends it */
    <T> CompletableFuture<T> submit(BooleanSupplier isAbandoned, Function<OwnerSession, T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Thread thread = Thread.currentThread();
                    OwnerSession session = sessions.computeIfAbsent(thread, _ -> new OwnerSession(links.connect()));
                    running.put(thread, isAbandoned);
                    try {
                        if (isAbandoned.getAsBoolean()) {
                            throw new CancellationException();
                        }
                        return task.apply(session);
                    } finally {
                        if (running.remove(thread) == null) {
                            sessions.remove(thread);
                        }
                    }
                },
                threads);
    }

    /** Frees the threads whose abandoned tasks do not soon end by themselves. That costs each its connection. */
    void endAbandoned() {
        CompletableFuture.delayedExecutor(GRACE.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> running.forEach((thread, isAbandoned) -> {
                    OwnerSession session = sessions.get(thread);
                    if (session != null && isAbandoned.getAsBoolean() && running.remove(thread, isAbandoned)) {
                        session.cancelAndClose();
                    }
                }));
    }

    @Override
    public void close() {
        threads.shutdownNow();
        links.close();
    }
}
