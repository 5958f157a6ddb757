package io.tidewater.postgres.copy;

import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.OwnerSession;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Threads that read tables, each over a connection of its own. */
final class CopyReaders implements AutoCloseable {
    private final SourceConnections links;
    private final ExecutorService threads;
    private final Map<Thread, OwnerSession> sessions = new ConcurrentHashMap<>();

    CopyReaders(SourceDatabase database, int count) {
        this.links = new SourceConnections(database);
        this.threads = Executors.newFixedThreadPool(
                count, Thread.ofPlatform().daemon().name("postgres-copy-", 0).factory());
    }

    <T> CompletableFuture<T> submit(Function<OwnerSession, T> task) {
        return CompletableFuture.supplyAsync(
                () -> task.apply(
                        sessions.computeIfAbsent(Thread.currentThread(), _ -> new OwnerSession(links.connect()))),
                threads);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        links.close();
    }
}
