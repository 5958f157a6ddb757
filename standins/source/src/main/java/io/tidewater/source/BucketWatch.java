package io.tidewater.source;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.SeenByQueryNodes;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.state.LogFit;
import io.tidewater.table.state.LostTables;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out in the background what the bucket has lost. Any thread may ask. */
final class BucketWatch {
    private static final Logger LOG = LoggerFactory.getLogger(BucketWatch.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private enum Logs {
        UNSEEN,
        DOUBTED,
        FIT
    }

    private final Environment environment;
    private final ObjectStore store;
    private final UUID mirror;
    private final SeenByQueryNodes readers;

    /** They are looked at once in a process's life, since a restore restarts every node. */
    private final AtomicReference<Logs> logs = new AtomicReference<>(Logs.UNSEEN);

    private volatile Set<Integer> lostTables = Set.of();
    private CompletableFuture<?> look = CompletableFuture.completedFuture(null);
    private long dueNanos;

    BucketWatch(NodeContext context, ObjectStore store) {
        this.environment = context.environment();
        this.store = store;
        mirror = context.config().id();
        readers = new SeenByQueryNodes(context);
        dueNanos = environment.nanoTime();
    }

    /** Begins a look if one is due. */
    synchronized void tick() {
        if (look.isDone() && environment.nanoTime() - dueNanos >= 0) {
            dueNanos = environment.nanoTime() + INTERVAL.toNanos();
            look = CompletableFuture.runAsync(this::look, environment.io());
        }
    }

    private void look() {
        try {
            var _ = readers.ask();
            lostTables = Set.copyOf(new LostTables(environment, store).stillLost());
            if (logs.get() == Logs.UNSEEN) {
                boolean fit = new LogFit(environment, store, mirror).misfit().isEmpty();
                logs.compareAndSet(Logs.UNSEEN, fit ? Logs.FIT : Logs.DOUBTED);
            }
        } catch (RuntimeException e) {
            LOG.debug("Could not look for losses in the bucket", e); // Capture reports a store that fails.
        }
    }

    /** By their ids in the mirror. Some may have been copied since. */
    Set<Integer> lostTables() {
        return lostTables;
    }

    /** One that the bucket has had, even if it has gone back since. */
    long servedPosition() {
        return readers.highestPosition();
    }

    /** Only a look while nobody writes the metalog can settle that. */
    boolean doubtsLogs() {
        return logs.get() == Logs.DOUBTED;
    }

    void logsFit() {
        logs.set(Logs.FIT);
    }
}
