package io.tidewater.source.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.commitlog.Retention;
import io.tidewater.source.schema.Table;
import io.tidewater.source.storage.KeyRange;
import io.tidewater.source.storage.RowStore;
import io.tidewater.source.storage.StorageException;
import io.tidewater.source.storage.Sweeper;
import io.tidewater.source.storage.Sweeper.Chore;
import io.tidewater.source.storage.Sweeper.Task;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the log to the rows and publishes a {@link View} after each entry.
 *
 * <p>It starts from a {@link LogState} at the retention floor, and from rows that are at least that new. Entries whose
 * rows it has already only move the state forward, so a long retained log does not make a restart slow.
 */
public final class Replica implements AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(1);

    private final ReentrantLock writeLock = new ReentrantLock(true);
    /** Has a permit when an entry was applied since capture last looked. Capture never takes the lock that commits need. */
    private final Semaphore advanced = new Semaphore(0);

    private final EntryWriter writer = new EntryWriter();
    private final RowStore store;
    private final Sweeper sweeper;
    private final Retention retention;
    private final long rowsIndexAtStart;
    private final LongAdder commitsApplied = new LongAdder();
    private volatile View view;
    private volatile long pendingRows;
    private final Thread sweeping =
            Thread.ofPlatform().daemon().name("source-sweeper").unstarted(this::sweep);
    private volatile boolean closed;

    public Replica(RowStore store, LogState start, long pendingRows, long retentionStepBytes) {
        this.store = store;
        this.pendingRows = pendingRows;

        rowsIndexAtStart = store.appliedIndex();
        sweeper = new Sweeper(store, writeLock);
        retention = new Retention(start, retentionStepBytes);
        view = new View(start, store.snapshot(), sweeper.rolledBack());
        sweeping.start();
    }

    private void sweep() {
        while (!closed) {
            try {
                if (sweeper.sweep(() -> closed)) {
                    continue;
                }
            } catch (StorageException e) {
                if (!closed) {
                    LOG.warn("Sweeping failed and will be tried again", e);
                }
            }
            LockSupport.parkNanos(SWEEP_PAUSE.toNanos());
        }
    }

    /**
     * Takes in the next entry.
     *
     * @return the position before the entry's commits
     */
    public long apply(long index, Entry entry) {
        writeLock.lock();
        try {
            LogState before = view.state();

            Leftovers leftovers = new Leftovers(before);
            LogState after = before.after(index, entry, leftovers);
            if (index > rowsIndexAtStart) {
                leftovers.created.forEach(store::created);
                leftovers.defined.forEach(table -> store.defined(table.schema(), table.storageId()));
                if (entry instanceof Entry.Batch batch) {
                    writer.write(batch.blocks(), store);
                }
                leftovers.chores.forEach(sweeper::add);
                store.setAppliedIndex(index);
            }
            if (entry instanceof Entry.Batch batch) {
                pendingRows = batch.pendingRows();
            }
            retention.advance(after);
            commitsApplied.add(leftovers.commits);
            View previous = view;
            view = new View(after, store.snapshot(), sweeper.rolledBack());
            previous.close();
            if (advanced.availablePermits() == 0) {
                advanced.release();
            }
            return before.head().position();
        } finally {
            writeLock.unlock();
        }
    }

    /** The newest view, which the caller must close. */
    public View view() {
        while (!closed) {
            View current = view;
            if (current.tryShare()) {
                return current;
            }
        }
        throw new IllegalStateException("The source is shutting down");
    }

    public boolean isNewest(View other) {
        return view.equals(other);
    }

    public LogState state() {
        return view.state();
    }

    /** Waits until an entry after the given one has been applied, or the patience has run out. */
    public void awaitEntryAfter(long index, Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        boolean woken = true;
        while (woken && state().index() <= index) {
            woken = advanced.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    public long commitsApplied() {
        return commitsApplied.sum();
    }

    public Retention.Backlog backlog() {
        return retention.backlog();
    }

    /** The newest count in the log: see {@link Entry.Batch}. */
    public long pendingRows() {
        return pendingRows;
    }

    public RowStore store() {
        return store;
    }

    public Sweeper sweeper() {
        return sweeper;
    }

    /** Waits for all views to be closed. No entry may be being applied. */
    @Override
    public void close() {
        closed = true;
        store.stopBackgroundWork();
        LockSupport.unpark(sweeping);
        Uninterruptibles.joinUninterruptibly(sweeping);
        view.close();
        writer.close();
        store.close();
    }

    /** Collects what the transactions that end in an entry leave to be swept, and the tables that they create. */
    private static final class Leftovers implements LogState.Listener {
        final List<Chore> chores = new ArrayList<>();
        final List<TableSchema> created = new ArrayList<>();
        final List<Table> defined = new ArrayList<>();
        final LogState before;
        int commits;

        Leftovers(LogState before) {
            this.before = before;
        }

        @Override
        public void committed(LogRecord.Commit commit, LogState.Head head) {
            commits++;
            LogState.Open open = commit.transaction() == LogRecord.UNCHUNKED
                    ? null
                    : before.open().get(commit.transaction());
            if (open != null) {
                add(commit.transaction(), Task.PURGE, open.lastChunk().deleted());
            }
            for (Table table : commit.catalogChange().defined()) {
                defined.add(table);
                if (table.schema().version() == 1
                        && table.storageId() == table.schema().id()) {
                    created.add(table.schema());
                }
            }
            for (int storageId : commit.catalogChange().deadStorage()) {
                add(-storageId, Task.DROP, List.of(Table.rangeOf(storageId)));
            }
        }

        @Override
        public void rolledBack(long transaction) {
            LogState.Open open = before.open().get(transaction);
            if (open != null) {
                add(transaction, Task.UNDO, open.lastChunk().written());
            }
        }

        private void add(long id, Task task, List<KeyRange> ranges) {
            if (!ranges.isEmpty()) {
                chores.add(new Chore(id, task, ranges));
            }
        }
    }
}
