package io.tidewater.postgres.copy;

import io.tidewater.pgwire.sql.Quoting;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Links;
import io.tidewater.postgres.database.Tasks;
import io.tidewater.postgres.tables.MirroredTable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Reads tables over several connections that share one snapshot. */
final class TableReader implements AutoCloseable {
    private final Links links;
    private final int workers;
    private final ExecutorService threads;
    private final Map<Integer, Link> linkByWorker = new ConcurrentHashMap<>();

    TableReader(Database database, int workers) {
        this.links = new Links(database);
        this.workers = workers;
        this.threads = Executors.newFixedThreadPool(
                workers, Thread.ofPlatform().daemon().name("postgres-copy-", 0).factory());
    }

    int workers() {
        return workers;
    }

    /**
     * Returns once all ranges have been passed on. The consumer is called from several threads. After a failure this
     * reader can only be closed.
     */
    void read(String snapshot, MirroredTable table, List<PageRange> ranges, Consumer<RowBundle> consumer) {
        var next = new AtomicInteger();
        var finished = new ExecutorCompletionService<Integer>(threads);
        int started = Math.min(workers, ranges.size());
        for (int i = 0; i < started; i++) {
            int worker = i;
            var _ = finished.submit(() -> {
                Link link = linkByWorker.computeIfAbsent(worker, _ -> links.connect());
                // DDL that waits for the snapshot's owner would make this connection wait for ever behind it.
                link.run(
                        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT %s; SET LOCAL lock_timeout = '10s'; %s"
                                .formatted(Quoting.literal(snapshot), RangeReader.IN_ORDER));
                var reader = new RangeReader(table);
                for (int range = next.getAndIncrement(); range < ranges.size(); range = next.getAndIncrement()) {
                    reader.read(link, ranges.get(range), "true", range, consumer);
                }
                link.run("COMMIT");
                return worker;
            });
        }
        try {
            for (int i = 0; i < started; i++) {
                Tasks.await(finished.take());
            }
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
    }

    @Override
    public void close() {

        threads.shutdownNow();
        links.close();
    }
}
