package io.tidewater.scan.chunk;

import io.tidewater.scan.cache.Storage;
import io.tidewater.table.parquet.EncodedFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps chunks in the disk cache, each as a Parquet page. It frees those that nobody has {@linkplain Chunk#noteKept kept} for a minute. */
public final class ChunkStore {
    /** Longer than it takes to load a slice, or to look at all. */
    private static final Duration UNCLAIMED = Duration.ofMinutes(1);
    /** Fewer rows take less memory than it does to know where they are stored. */
    private static final int LEAST_ROWS = 16;

    private final Storage storage;
    private final Set<StoredPage> pages = new LinkedHashSet<>();
    private final AtomicLong bytes = new AtomicLong();
    private volatile long sweptNanos;

    public ChunkStore(Storage storage) {
        this.storage = storage;
        sweptNanos = storage.environment().nanoTime();
    }

    public long bytes() {
        return bytes.get();
    }

    /** Moves chunks out of memory once its shelter is half full. The fuller that is, the smaller are those that go. Returns whether any did. */
    public boolean relieveMemoryOf(List<Chunk> chunks) {
        double room = 2.0
                * storage.memory().roomInShelter()
                / Math.max(1, storage.memory().shelterBytes());
        if (room >= 1) {
            return false;
        }
        double leastRows = LEAST_ROWS * Math.pow((double) Chunk.SETTLED_ROWS / LEAST_ROWS, room);
        boolean moved = false;
        for (Chunk chunk : chunks) {
            ChunkColumns columns = chunk.columns();
            if (chunk.rows() >= leastRows
                    && columns.stored() == null
                    && storage.disk().roomInShelter() > chunk.retainedBytes()) {
                moved |= columns.moveTo(this);
            }
        }
        return moved;
    }

    /** To be called after all that are in use have been noted. */
    public void sweep() {
        long before = sweptNanos - UNCLAIMED.toNanos();
        all().stream().filter(page -> page.keptNanos() - before < 0).forEach(StoredPage::release);
        sweptNanos = storage.environment().nanoTime();
    }

    public void release() {
        all().forEach(StoredPage::release);
    }

    Storage storage() {
        return storage;
    }

    long sweptNanos() {
        return sweptNanos;
    }

    /** Empty if the disk refuses it. */
    Optional<StoredPage> put(ChunkLayout layout, EncodedFile file) {
        Optional<StoredPage> page =
                storage.keep(file.bytes()).map(kept -> new StoredPage(this, layout, file.unplaced(), kept));
        page.ifPresent(this::add);
        return page;
    }

    synchronized void forget(StoredPage page) {
        if (pages.remove(page)) {
            bytes.addAndGet(-page.length());
        }
    }

    private synchronized void add(StoredPage page) {
        pages.add(page);
        bytes.addAndGet(page.length());
    }

    private synchronized List<StoredPage> all() {
        return new ArrayList<>(pages);
    }
}
