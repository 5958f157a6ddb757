package io.tidewater.source.storage;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.source.storage.RowBatch.Span;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Clears away, in the background, what large transactions and dropped tables leave behind. Each replica does this at
 * its own pace, and no reader can tell. The chores are stored among the rows, so a crash or a copy keeps both in step.
 */
public final class Sweeper {
    private static final byte[] CHORE_PREFIX = {0, 0, 0, 0, 'c'};
    private static final int SLICE_ROWS = 1_000;
    private static final int SLICE_BYTES = 4 << 20;

    /** What is to be done with the ranges of a chore. */
    public enum Task {
        /** Put back the rows that a transaction replaced. Until then, its provisional rows must stay hidden. */
        UNDO,
        /** Remove the rows that a committed transaction deleted. */
        PURGE,
        /** Remove everything. */
        DROP
    }

    /** The id is a transaction's, or for {@link Task#DROP} the storage id negated. */
    public record Chore(long id, Task task, List<KeyRange> ranges) {}

    private final RowStore store;
    private final Lock writeLock;
    private final ConcurrentSkipListMap<Long, Chore> chores = new ConcurrentSkipListMap<>();
    private volatile Set<Long> rolledBack = Set.of();

    /** @param writeLock held by whoever else writes to the store */
    public Sweeper(RowStore store, Lock writeLock) {
        this.store = store;
        this.writeLock = writeLock;
        try (RowSnapshot snapshot = store.snapshot();
                RowSnapshot.Cursor stored = snapshot.scan(KeyRange.prefixed(CHORE_PREFIX), ValueReader.unbounded())) {
            while (stored.next()) {
                Chore chore = Json.parse(stored.value(), Chore.class);
                chores.put(chore.id(), chore);
            }
        }
        choresChanged();
    }

    /** The transactions that rolled back and still have provisional rows. The caller holds the write lock. */
    public Set<Long> rolledBack() {
        return rolledBack;
    }

    /** The caller holds the write lock. */
    public void add(Chore chore) {
        RowBatch batch = store.batch();
        batch.put(keyOf(chore), Span.of(Json.bytes(chore)));
        store.write(batch);
        chores.put(chore.id(), chore);
        choresChanged();
    }

    public int choresLeft() {
        return chores.size();
    }

    /** Does one chore, unless told to stop first, and returns whether there was one. */
    public boolean sweep(BooleanSupplier stop) {
        Map.Entry<Long, Chore> first = chores.firstEntry();
        if (first == null) {
            return false;
        }
        Chore chore = first.getValue();
        for (KeyRange range : chore.ranges()) {
            if (chore.task() == Task.DROP) {
                drop(range);
            } else {
                for (KeyRange rest = range; !rest.isEmpty(); rest = resolveSlice(chore, rest)) {
                    if (stop.getAsBoolean()) {
                        return true;
                    }
                }
            }
        }
        locked(() -> {
            RowBatch batch = store.batch();
            batch.delete(keyOf(chore));
            store.write(batch);
            chores.remove(chore.id());
            choresChanged();
        });
        return true;
    }

    private void drop(KeyRange range) {
        locked(() -> store.drop(range));
        if (store.approximateBytes(range) > SLICE_BYTES) {
            store.compact(range);
        }
    }

    /** Finds the next row of the chore without holding up commits, and resolves a few from there. Returns what is left. */
    private KeyRange resolveSlice(Chore chore, KeyRange range) {
        KeyRange rest = skipUnconcerned(chore, range);
        if (rest.isEmpty()) {
            return rest;
        }
        long start;
        writeLock.lock();
        try {
            start = System.nanoTime();
            rest = resolve(chore, rest);
        } finally {
            writeLock.unlock();
        }
        // Commits need the lock too, and come first.
        LockSupport.parkNanos(2 * (System.nanoTime() - start));
        return rest;
    }

    private KeyRange skipUnconcerned(Chore chore, KeyRange range) {
        try (RowSnapshot snapshot = store.snapshot();
                RowSnapshot.Cursor cursor = snapshot.scanStored(range)) {
            for (int seen = 0; cursor.next(); seen++) {
                if (seen == 100 * SLICE_ROWS || concerns(chore, cursor.value())) {
                    return new KeyRange(cursor.key(), range.to());
                }
            }
        }
        return new KeyRange(range.to(), range.to());
    }

    private KeyRange resolve(Chore chore, KeyRange range) {
        RowBatch batch = store.batch();
        byte[] resumeAt = range.to();
        try (RowSnapshot now = store.snapshot();
                RowSnapshot.Cursor cursor = now.scanStored(range)) {
            long bytes = 0;
            for (int seen = 0; cursor.next(); seen++) {
                if (seen == SLICE_ROWS || bytes >= SLICE_BYTES) {
                    resumeAt = cursor.key();
                    break;
                }
                byte[] stored = cursor.value();
                bytes += stored.length;
                if (concerns(chore, stored)) {
                    byte[] row = chore.task() == Task.UNDO ? Provisional.before(stored) : null;
                    if (row == null) {
                        batch.delete(Span.of(cursor.key()));
                    } else {
                        batch.put(Span.of(cursor.key()), Span.of(row));
                    }
                }
            }
        }
        store.write(batch);
        return new KeyRange(resumeAt, range.to());
    }

    private static boolean concerns(Chore chore, byte[] stored) {
        return Provisional.is(stored)
                && Provisional.writer(stored) == chore.id()
                && (chore.task() == Task.UNDO || Provisional.after(stored) == null);
    }

    private void choresChanged() {
        rolledBack = chores.values().stream()
                .filter(chore -> chore.task() == Task.UNDO)
                .map(Chore::id)
                .collect(ImmutableSet.toImmutableSet());
    }

    private void locked(Runnable work) {
        writeLock.lock();
        try {
            work.run();
        } finally {
            writeLock.unlock();
        }
    }

    private static Span keyOf(Chore chore) {
        return Span.of(Bytes.concat(CHORE_PREFIX, Longs.toByteArray(chore.id())));
    }
}
