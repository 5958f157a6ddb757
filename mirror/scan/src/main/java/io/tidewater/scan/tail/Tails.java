package io.tidewater.scan.tail;

import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The tails of the tables whose indexes queries have lately read. */
public final class Tails {
    /** They take about this share of the memory cache at most, which lends it to them. */
    private static final int CACHE_SHARE = 2;

    private final TableCaches caches;
    private final Map<Integer, TableTail> tables = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();
    private volatile boolean released;

    public Tails(TableCaches caches) {
        this.caches = caches;
    }

    /**
     * The changes that a reader of the index needs beside its runs. Null if no tail has them, so that it must scan the pending
     * segments. It may wait for the store.
     *
     * @param covered the ids of the files that the runs cover
     */
    public @Nullable TailWindow window(TablesAtBatch at, TableState table, TableIndex index, Set<Long> covered) {
        TableParts parts = at.parts(table.id());
        if (parts.pending().isEmpty() && covered.size() == table.files().size()) {
            return TailWindow.EMPTY;
        } else if (!parts.table().wholeBatch()
                || !TailLayout.suits(parts.table().schema(), index.definition())) {
            return null;
        }
        TableTail keeper = tables.computeIfAbsent(table.id(), id -> new TableTail(id, this, caches));
        if (released) {
            keeper.release();
            return null;
        }
        Tail tail = keeper.reaching(at, index.definition());
        if (tail == null) {
            return null;
        }
        List<Lineage> files = new ArrayList<>();
        List<Lineage> uncovered = new ArrayList<>();
        for (TargetFile file : covered.size() == table.files().size()
                ? List.<TargetFile>of()
                : table.files().values()) {
            if (file.lineage().lastPosition().value() > tail.startPosition()) {
                files.add(file.lineage());
                if (!covered.contains(file.id())) {
                    uncovered.add(file.lineage());
                }
            }
        }
        TailWindow window = tail.window(at.applied().batch().value(), at.batch(), files, uncovered);
        if (window != null) {
            keeper.noteUse(window);
        }
        return window;
    }

    /** Adds the new batches, so that no query has to. It may wait for the store. */
    public void follow(TablesAtBatch head) {
        tables.forEach((id, table) -> {
            if (head.has(id)) {
                table.follow(head);
            }
        });
    }

    /** Drops what is no longer needed. For one thread at a time. */
    public void trim(TablesAtBatch served, IntPredicate isInUse) {
        long now = caches.storage().environment().nanoTime();
        tables.forEach((id, table) -> {
            if (served.has(id) && isInUse.test(id)) {
                table.trim(served.applied().batch().value(), now);
            } else if (tables.remove(id, table)) {
                table.release();
            }
        });
    }

    public long bytes() {
        return bytes.get();
    }

    /** What the others leave to a tail that has so much, and at least an even share, so that one busy table does not starve them. */
    long roomFor(long ownBytes) {
        long limit = caches.storage().memory().capacityBytes() / CACHE_SHARE;
        return Math.max(limit - (bytes.get() - ownBytes), limit / (2L * Math.max(1, tables.size())));
    }

    void account(long moreBytes) {
        if (moreBytes != 0) {
            bytes.addAndGet(moreBytes);
            caches.storage().memory().lend(moreBytes);
        }
    }

    /** From now on it keeps nothing. */
    public void release() {
        released = true;
        tables.values().forEach(TableTail::release);
    }
}
