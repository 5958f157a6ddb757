package io.tidewater.source.txn;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.commitlog.Change;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.lock.DeadlockException;
import io.tidewater.source.lock.Locker;
import io.tidewater.source.lock.RowLocks;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.replica.View;
import io.tidewater.source.schema.CatalogChange;
import io.tidewater.source.schema.RowCodec;
import io.tidewater.source.schema.Table;
import io.tidewater.source.storage.KeyRange;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.source.storage.ValueReader;
import io.tidewater.source.txn.KeyMoves.RowId;
import io.tidewater.table.row.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A READ COMMITTED transaction. An error in any statement ends it, so nothing is ever undone in part.
 *
 * <p>Its changes and row locks stay in memory until it commits or they outgrow a chunk. A chunk goes into the log at
 * once and is stored as provisional rows, which then serve as the locks: memory stays flat however large it grows. Locks
 * are released once the record that covers them has been applied, unless others want them: see {@link EarlyRows}.
 *
 * <p>It is used by one connection's thread. The methods are synchronized because the leadership may roll it back.
 */
public final class Transaction {
    /** In heap, which is about three times the size in the log. */
    private static final long CHUNK_BYTES = 3 << 20;
    /** The size from which a transaction counts toward, and yields to, the budget of all. */
    private static final long SMALL_CHUNK_BYTES = 32 << 10;

    private static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final byte[] END_LOCK_PREFIX = {0, 0, 0, 0, 't'};

    private final TransactionManager transactionManager;
    private final ValueReader values;
    private final Locker locker;
    private final Runnable checkCancelled;
    private final WriteSet writes = new WriteSet();
    private final OwnCatalog catalog = new OwnCatalog();
    private final CatalogBudget.Share catalogShare;
    private final EarlyReads earlyReads;
    private final List<RowLocks.Held> rowLocks = new ArrayList<>();
    /** Whether each is exclusive. */
    private final Map<String, Boolean> tableLocks = new HashMap<>();

    private final AtomicReference<@Nullable PgException> condemned = new AtomicReference<>();
    private KeyMoves.@Nullable Moves moves;
    /** Held by a chunked transaction until it ends, so that those who meet its rows have something to wait for. */
    private RowLocks.@Nullable Held endLock;

    private long id = LogRecord.UNCHUNKED;
    private long budgetedBytes;
    private long changedRows;
    private boolean triedToWrite;
    private boolean ended;

    /**
     * @param checkCancelled throws if the client has given up on the statement
     * @param checkLockTimeout throws if a wait of so many nanoseconds is too long
     */
    public Transaction(
            TransactionManager transactionManager,
            ValueReader values,
            Runnable checkCancelled,
            LongConsumer checkLockTimeout) {
        this.values = values;
        catalogShare = transactionManager.catalogBudget.new Share();
        earlyReads = new EarlyReads(transactionManager.earlyRows);
        this.transactionManager = transactionManager;
        this.checkCancelled = checkCancelled;
        locker = new Locker(transactionManager.contention, waitedNanos -> {
            checkRunning();
            checkLockTimeout.accept(waitedNanos);
        });
    }

    public TransactionManager transactionManager() {
        return transactionManager;
    }

    public void checkRunning() {
        checkAlive();
        checkCancelled.run();
    }

    /** Starts a statement that writes, if the bounds allow, and returns the birth for the rows that it creates. */
    public int beginWrite() {
        checkAlive();
        transactionManager.admitWrite();
        triedToWrite = true;
        return transactionManager.newBirth();
    }

    /** The table as this transaction sees it, which others may change until it is locked. */
    public synchronized Optional<Table> findTable(String name) {
        return catalog.find(name, transactionManager.replica.state().catalog());
    }

    /** Locks a name, whether or not a table has it. */
    public synchronized Optional<Table> lockTable(String name, boolean exclusive) {
        checkAlive();
        Boolean held = tableLocks.get(name);
        if (held == null || (exclusive && !held)) {
            try {
                transactionManager.tableLocks.acquire(name, exclusive, locker);
            } catch (DeadlockException e) {
                throw deadlock(e);
            }
            tableLocks.put(name, exclusive);
        }
        return findTable(name);
    }

    public int newTableId() {
        return transactionManager.newTableId();
    }

    /** The caller holds the exclusive locks on both names. A table that is dropped has no {@code after}. */
    public synchronized void changeTable(Change.Action action, @Nullable Table before, @Nullable Table after) {
        checkAlive();
        Table logged = Objects.requireNonNull(after == null ? before : after).withoutLayouts();
        catalogShare.take(transactionManager.replica.state().catalog(), before, after, logged);
        catalog.replace(before, after);
        writes.add(new Change.Ddl(action, logged));
    }

    public synchronized Scan scan(KeyRange range) {
        checkAlive();
        List<Change.Row> own = range.isEmpty() ? List.of() : writes.latestIn(range);
        Replica replica = transactionManager.replica;
        return new Scan(replica, values, id, range, earlyReads.view(replica, range, own));
    }

    /** Call it before telling the client what rows hold. They may be a deposed leader's, or not durable yet. */
    public synchronized void confirmReads() {
        earlyReads.awaitWriters();
        transactionManager.confirmLead();
    }

    /** Locks a key and returns what is there now. Follow it with {@link #write} or {@link #unlockUnwritten}. */
    public synchronized Version lock(byte[] key) {
        checkAlive();
        Change.Row own = writes.latest(key);
        if (own != null) {
            return Version.own(own);
        }
        while (true) {
            acquire(key);
            Change.Row early = earlyReads.read(key);
            if (early != null) {
                return Version.own(early);
            }
            if (transactionManager.ceilings.isAboveAll(key)) {
                return Version.absent(key);
            }
            Version found;
            try (View view = transactionManager.replica.view()) {
                found = Version.stored(key, view.rows().get(key, values), view, id);
            }
            if (found.lockedBy() == Version.UNLOCKED) {
                return found;
            }
            // Its writer may come back to this row, and must not find us in the way.
            unlockUnwritten(key);
            acquire(endLockKey(found.lockedBy()));
            rowLocks.removeLast().release();
            checkAlive();
        }
    }

    /**
     * Locks a row that a scan found and returns its newest version, which may have another key. Null if it has been
     * deleted since, even if another row has taken its key.
     */
    public synchronized @Nullable Version lockRow(Version seen, Scan scan) {
        checkAlive();
        if (seen.lockedBy() == Version.UNLOCKED && writes.latest(seen.key()) == null) {
            acquire(seen.key());
            if (transactionManager.earlyRows.at(seen.key()) == null
                    && (transactionManager.replica.isNewest(scan.view()) || scan.isSurelyUnchanged(seen, id))) {
                return seen;
            }
        }
        RowId row = new RowId(seen.key(), RowCodec.birth(Objects.requireNonNull(seen.row())));
        while (row != null) {
            Version newest = lock(row.key());
            if (newest.row() != null && RowCodec.birth(newest.row()) == row.birth()) {
                return newest;
            }
            unlockUnwritten(row.key());
            row = transactionManager
                    .keyMoves
                    .follow(row, scan.view().state().head().position())
                    .orElse(null);
        }
        return null;
    }

    /**
     * Locks some keys and, with one seek instead of a lookup each, tries to show that none of them has a row. If it
     * cannot, it leaves none of them locked.
     */
    public synchronized boolean lockIfAllAbsent(List<byte[]> keys) {
        checkAlive();
        int lockedBefore = rowLocks.size();
        byte[] least = keys.getFirst();
        byte[] greatest = least;
        boolean fresh = true;
        for (int i = 0; i < keys.size() && fresh; i++) {
            byte[] key = keys.get(i);
            // A lock that we hold already means a key that we wrote, or one that is in the list twice.
            fresh = acquire(key) && transactionManager.earlyRows.at(key) == null;
            least = Arrays.compareUnsigned(key, least) < 0 ? key : least;
            greatest = Arrays.compareUnsigned(key, greatest) > 0 ? key : greatest;
        }
        if (fresh
                && (transactionManager.ceilings.isAboveAll(least) || isSurelyEmpty(KeyRange.closed(least, greatest)))) {
            return true;
        }
        while (rowLocks.size() > lockedBefore) {
            rowLocks.removeLast().release();
        }
        return false;
    }

    private boolean isSurelyEmpty(KeyRange range) {
        try (View view = transactionManager.replica.view()) {
            return view.rows().isSurelyEmpty(range);
        }
    }

    /** Gives back the lock that was just taken on a key, if this transaction has no change there to protect. */
    public synchronized void unlockUnwritten(byte[] key) {
        if (!rowLocks.isEmpty() && rowLocks.getLast().isOn(key) && writes.latest(key) == null) {
            rowLocks.removeLast().release();
        }
    }

    /** Changes a locked key. */
    public synchronized void write(Operation operation, Version locked, byte[] row) {
        checkAlive();
        writes.add(new Change.Row(operation, locked.key(), row, locked.committed()));
        changedRows++;
    }

    /** Notes that a delete and an insert were one row changing its key. */
    public synchronized void moved(byte[] oldKey, int oldBirth, byte[] newKey, int newBirth) {
        if (moves == null) {
            moves = transactionManager.keyMoves.new Moves();
        }
        moves.add(new RowId(oldKey, oldBirth), new RowId(newKey, newBirth));
    }

    /** Moves the changes into the log if they have grown large. Call it when every locked key has been written. */
    public synchronized void spillIfLarge() {
        long bytes = writes.heapBytes();
        if (bytes - budgetedBytes < SMALL_CHUNK_BYTES) {
            return;
        }
        long allBuffered = transactionManager.bufferedBytes.addAndGet(bytes - budgetedBytes);
        budgetedBytes = bytes;
        if (bytes >= CHUNK_BYTES || allBuffered >= BUDGET_BYTES) {
            spill();
        }
    }

    private void spill() {
        earlyReads.awaitWriters();
        checkRunning();
        transactionManager.admitWrite();
        transactionManager.throttle();
        if (id == LogRecord.UNCHUNKED) {
            id = transactionManager.newTransactionId();
            acquire(endLockKey(id));
            endLock = rowLocks.removeLast();
            transactionManager.chunked.put(id, this);
        }
        List<KeyRange> written = writes.spans();
        LogRecord chunk = writes.chunkRecord(id);
        GroupCommit.Submission submission = new GroupCommit.Submission(chunk, writes.drain(true), 0);
        try {
            transactionManager.groupCommit.submit(submission);
            written.forEach(transactionManager.ceilings::raise);
        } catch (PgException e) {
            // Whatever became of the chunk, the next leadership rolls this transaction back.
            throw TransactionManager.lostLead();
        }
        releaseRows();
    }

    /** Returns the commit's position, if anything was changed. The transaction is over even if this throws. */
    public synchronized OptionalLong commit() {
        try {
            checkAlive();
            if (writes.isEmpty() && id == LogRecord.UNCHUNKED) {
                if (triedToWrite) {
                    // That no row matched is an answer too.
                    confirmReads();
                }
                return OptionalLong.empty();
            }
            transactionManager.throttle();
            List<KeyRange> written = writes.spans();
            CatalogChange ddl = catalog.change();
            EarlyRows.Commit early = id == LogRecord.UNCHUNKED && moves == null && ddl.isEmpty() && touchesHotRows()
                    ? transactionManager.earlyRows.new Commit(writes.latest())
                    : null;
            Span changes = writes.drain(false);
            var submission =
                    new GroupCommit.Submission(new LogRecord.Commit(id, writes.digest(), ddl), changes, changedRows);
            if (moves != null) {
                transactionManager.keyMoves.add(moves);
            }
            long position = log(submission, early, written);
            ddl.deadStorage().forEach(transactionManager.ceilings::forget);
            // A new table may have been given base rows.
            ddl.defined().forEach(table -> transactionManager.ceilings.forget(table.storageId()));
            if (moves != null) {
                moves.committedAt(position);
            }
            release();
            return OptionalLong.of(position);
        } finally {
            rollback();
        }
    }

    private long log(GroupCommit.Submission submission, EarlyRows.@Nullable Commit early, List<KeyRange> written) {
        try {
            if (early != null && submission.tryShareRows()) {
                early.show(() -> transactionManager.groupCommit.enqueue(submission));
                releaseRows();
            } else {
                earlyReads.awaitWriters();
                transactionManager.groupCommit.enqueue(submission);
            }
            long position = transactionManager.groupCommit.await(submission);
            written.forEach(transactionManager.ceilings::raise);
            return position;
        } finally {
            if (early != null) {
                early.withdraw();
            }
        }
    }

    public synchronized void rollback() {
        if (ended) {
            return;
        }
        try {
            if (id != LogRecord.UNCHUNKED) {
                transactionManager.groupCommit.submit(
                        new GroupCommit.Submission(new LogRecord.Abort(id), Span.EMPTY, 0));
            }
        } catch (PgException leadershipIsOver) {
            // The next takeover rolls it back.
        } finally {
            release();
        }
    }

    /** Makes all further work fail, from any thread. Returns false if that was done already. */
    boolean condemn(PgException reason) {
        return condemned.compareAndSet(null, reason);
    }

    private void checkAlive() {
        PgException reason = condemned.get();
        if (reason != null) {
            throw reason;
        }
        if (transactionManager.isOver()) {
            throw TransactionManager.lostLead();
        }
    }

    /** False if the lock was ours already. */
    private boolean acquire(byte[] key) {
        try {
            RowLocks.Held held = transactionManager.rowLocks.acquire(key, locker);
            return held != null && rowLocks.add(held);
        } catch (DeadlockException e) {
            throw deadlock(e);
        }
    }

    private boolean touchesHotRows() {
        return earlyReads.any() || rowLocks.stream().anyMatch(RowLocks.Held::wasContended);
    }

    private void release() {
        ended = true;
        writes.clear();
        catalogShare.release();
        if (moves != null) {
            moves.release();
        }
        releaseRows();
        if (endLock != null) {
            transactionManager.chunked.remove(id);
            endLock.release();
        }
        tableLocks.keySet().forEach(name -> transactionManager.tableLocks.release(name, locker));
    }

    private void releaseRows() {
        rowLocks.forEach(RowLocks.Held::release);
        rowLocks.clear();
        if (budgetedBytes > 0) {
            transactionManager.bufferedBytes.addAndGet(-budgetedBytes);
            budgetedBytes = 0;
        }
    }

    private static byte[] endLockKey(long transaction) {
        return Bytes.concat(END_LOCK_PREFIX, Longs.toByteArray(transaction));
    }

    private static PgException deadlock(DeadlockException cause) {
        return new PgException(SqlState.DEADLOCK_DETECTED, "deadlock detected", cause);
    }
}
