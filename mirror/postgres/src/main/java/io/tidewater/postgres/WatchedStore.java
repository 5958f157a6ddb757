package io.tidewater.postgres;

import io.tidewater.base.Environment;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** Tells from capture's own requests whether this node has lost the store. A slow request is no sign of that while others succeed. */
final class WatchedStore implements ObjectStore {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A node that stands by writes nothing, and so cannot show that it could again. */
    private static final Duration MEMORY = Duration.ofMinutes(1);

    /** The requests of one kind that have failed since the last success. */
    private final class Failures {
        private boolean any;
        private long firstNanos;
        private long lastNanos = environment.nanoTime();

        /** A request that times out has been failing since it was sent, or since another succeeded meanwhile. */
        synchronized void note(boolean failed, long sentNanos) {
            if (!any) {
                firstNanos = sentNanos - lastNanos > 0 ? sentNanos : lastNanos;
            }
            lastNanos = environment.nanoTime();
            any = failed;
            if (!failed) {
                answeredNanos = lastNanos;
            }
        }

        synchronized boolean haveLasted() {
            long now = environment.nanoTime();
            return any && now - firstNanos > PATIENCE.toNanos() && now - lastNanos < MEMORY.toNanos();
        }
    }

    private final ObjectStore store;
    private final Environment environment;
    private final Failures reads;
    private final Failures writes;

    /** When each write that is under way was sent. */
    private final Queue<Long> openWrites = new ConcurrentLinkedQueue<>();

    private volatile long answeredNanos;

    WatchedStore(ObjectStore store, Environment environment) {
        this.environment = environment;
        this.store = store;
        reads = new Failures();
        writes = new Failures();
        answeredNanos = environment.nanoTime();
    }

    boolean isLost() {
        return reads.haveLasted() || writes.haveLasted() || isSilent();
    }

    /** A time-out would come later. Capture reads every few seconds, so a long upload alone is no silence. */
    private boolean isSilent() {
        long since = environment.nanoTime() - PATIENCE.toNanos();
        return answeredNanos - since < 0 && openWrites.stream().anyMatch(sent -> sent - since < 0);
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        long sentNanos = environment.nanoTime();
        boolean failed = true;
        openWrites.add(sentNanos);
        try {
            CreateResult result = store.create(key, bytes);
            failed = result instanceof CreateResult.Unknown;
            return result;
        } finally {
            writes.note(failed, sentNanos);
            openWrites.remove(sentNanos);
        }
    }

    @Override
    public Optional<byte[]> get(String key) {
        return read(() -> store.get(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return read(() -> store.get(key, offset, length));
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        return read(() -> store.list(prefix, after, limit));
    }

    /** Capture gets on without deleting. */
    @Override
    public void delete(String key) {
        store.delete(key);
    }

    private <T> T read(Supplier<T> request) {
        long sentNanos = environment.nanoTime();
        try {
            T answer = request.get();
            reads.note(false, sentNanos);
            return answer;
        } catch (StoreException e) {
            reads.note(true, sentNanos);
            throw e;
        }
    }
}
