package io.tidewater.apply.work;

import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps only as many reads and uploads open as fill a node's link. More would queue in the store, before the logs' and the queries'. */
public final class ThrottledStore implements ObjectStore {
    static final int READS = 32;
    /** A store node of one core takes an upload at about 9 MB/s. See journal/portal-at-full-size.md. */
    static final int UPLOADS = 16;

    /** A fair semaphore that waits through the environment, as a {@link Turn} does. */
    private final class Permits {
        private final Queue<CompletableFuture<String>> waiting = new ArrayDeque<>();
        private int free;

        Permits(int count) {
            free = count;
        }

        <T> T with(Supplier<T> request) {
            CompletableFuture<String> granted = ask();
            try {
                bench.join(granted);
                return request.get();
            } finally {
                var _ = granted.thenRun(this::giveBack);
            }
        }

        private synchronized CompletableFuture<String> ask() {
            if (free > 0) {
                free--;
                return CompletableFuture.completedFuture("");
            }
            var granted = new CompletableFuture<String>();
            waiting.add(granted);
            return granted;
        }

        private synchronized void giveBack() {
            if (waiting.isEmpty()) {
                free++;
            } else {
                waiting.remove().complete("");
            }
        }
    }

    private final Workbench bench;
    private final Permits reads = new Permits(READS);
    private final Permits uploads = new Permits(UPLOADS);

    /** For that workbench's store. */
    public ThrottledStore(Workbench bench) {
        this.bench = bench;
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        return uploads.with(() -> bench.store().create(key, bytes));
    }

    @Override
    public Optional<byte[]> get(String key) {
        return reads.with(() -> bench.store().get(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return reads.with(() -> bench.store().get(key, offset, length));
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        return bench.store().list(prefix, after, limit);
    }

    @Override
    public void delete(String key) {
        bench.store().delete(key);
    }
}
