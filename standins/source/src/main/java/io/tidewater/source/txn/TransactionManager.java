package io.tidewater.source.txn;

import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.commitlog.Block;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.lock.Contention;
import io.tidewater.source.lock.RowLocks;
import io.tidewater.source.lock.TableLocks;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.schema.CatalogChange;
import io.tidewater.source.storage.RowBatch.Span;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One node's unbroken time as leader, from its {@link Entry.Takeover} on. Locks and open transactions belong to a leadership,
 * and end with it.
 */
public final class TransactionManager {
    /** Far above the limit on connections, each of which has one record in flight at most. */
    private static final long MAX_CHUNKS_PER_ENTRY = 1 << 20;

    private static final RetryPolicy UNTIL_HISTORY_CHECKED =
            RetryPolicy.every(Duration.ofMillis(25)).atMost(41);

    final Replica replica;
    final Bounds bounds;
    final RowLocks rowLocks = new RowLocks();
    final TableLocks tableLocks = new TableLocks();
    final Contention contention = new Contention();
    final EarlyRows earlyRows = new EarlyRows();
    final KeyMoves keyMoves = new KeyMoves(Runtime.getRuntime().maxMemory() / 32);
    final CatalogBudget catalogBudget = new CatalogBudget(Runtime.getRuntime().maxMemory() / 16);
    final KeyCeilings ceilings;
    final Unapplied unapplied;
    final GroupCommit groupCommit;
    /** The open transactions that have chunks in the log. */
    final Map<Long, Transaction> chunked = new ConcurrentHashMap<>();
    /** Memory taken by the unlogged changes of large transactions. */
    final AtomicLong bufferedBytes = new AtomicLong();

    private final CommitLog log;
    private final Environment environment;
    private final AtomicInteger lastTableId;
    private final AtomicInteger lastBirth;
    private final AtomicLong lastTransactionId;
    private final AtomicLong published = new AtomicLong();

    /** Call it once the takeover has been applied. */
    public TransactionManager(Replica replica, CommitLog log, Bounds bounds, Environment environment) {
        this.replica = replica;
        this.log = log;
        ceilings = new KeyCeilings(replica);
        this.bounds = bounds;
        this.environment = environment;

        lastTableId = new AtomicInteger(replica.state().catalog().lastId());
        lastTransactionId = new AtomicLong(replica.state().index() * MAX_CHUNKS_PER_ENTRY);
        lastBirth = new AtomicInteger(environment.random().nextInt());
        unapplied = new Unapplied(replica.state().head().position(), replica.pendingRows(), bounds.maxPendingRows());
        groupCommit = new GroupCommit(log, unapplied, this::entryOf);
        groupCommit.start();
    }

    public static PgException lostLead() {
        return new PgException(
                        SqlState.READ_ONLY_SQL_TRANSACTION,
                        "this node lost the lead, so the transaction was rolled back")
                .withHint("Connect again, to the leader.");
    }

    public Replica replica() {
        return replica;
    }

    public long lockWaits() {
        return contention.waits();
    }

    public long earlyCommits() {
        return earlyRows.commitsShown();
    }

    public boolean isOver() {
        return groupCommit.stopped();
    }

    public void end() {
        groupCommit.stop();
    }

    /** Tells every replica, through the log, that the metalog reaches this position. */
    public void published(long position) {
        if (published.getAndAccumulate(position, Math::max) < position) {
            groupCommit.requestEntry();
        }
    }

    public long published() {
        return published.get();
    }

    /** Apply has not reached so many of the rows up to this position. The log passes that on to the next leader. */
    public void captured(long position, long pendingRows) {
        unapplied.captured(position, pendingRows);
        groupCommit.requestEntry();
    }

    /** Why writes are being refused or slowed, if they are. */
    public Optional<String> problem() {
        return bounds.problem(replica.backlog(), unapplied.rows());
    }

    /**
     * Commits nothing, at a position that no lost history has reached: the time in microseconds, since commits are rarer than those.
     *
     * @return that position
     */
    public long skipPositions() {
        return commitNothing(nowMicros());
    }

    /** Takes the next position, whatever the bounds say, and returns it. */
    public long commitNothing() {
        return commitNothing(0);
    }

    private long commitNothing(long leastPosition) {
        var empty = new LogRecord.Commit(LogRecord.UNCHUNKED, 0, CatalogChange.NONE, leastPosition);
        return groupCommit.submit(new GroupCommit.Submission(empty, Span.EMPTY, 0));
    }

    /** Sends an entry, from which followers that have just started learn that the history was checked. */
    public void heartbeat() {
        groupCommit.requestEntry();
    }

    /** Rolls back the open transaction, if there is one, that alone keeps the backlog at its bound. */
    public void abortTransactionAtBound() {
        bounds.transactionToAbort(replica.backlog()).stream()
                .mapToObj(chunked::get)
                .filter(transaction ->
                        transaction != null && transaction.condemn(bounds.abortedAtBound(replica.backlog())))
                .forEach(transaction -> environment.io().execute(transaction::rollback));
    }

    public boolean stillLeads() {
        return log.stillLeads() && !isOver();
    }

    /** A deposed leader does not know it, and would answer from the past. */
    public void confirmLead() {
        if (!stillLeads()) {
            throw lostLead();
        }
    }

    void admitWrite() {
        // The check takes a few requests to the store, which a client that has just found the leader should not notice.
        if (!UNTIL_HISTORY_CHECKED.poll(environment, log::matchesMetalog, matches -> matches || isOver())) {
            throw new PgException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "the source takes no writes until it has checked its history against the mirror")
                    .withHint("`tidewater status` says what it is waiting for.");
        }
        bounds.admit(replica.backlog(), unapplied.rows());
    }

    void throttle() {
        Duration delay = bounds.delay(replica.backlog(), unapplied.rows());
        if (delay.isPositive()) {
            environment.sleep(delay);
        }
    }

    long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, environment.now());
    }

    int newTableId() {
        return lastTableId.incrementAndGet();
    }

    int newBirth() {
        return lastBirth.incrementAndGet();
    }

    /**
     * A committed transaction's id stays in its rows, so no id may be used twice. Each id that is used has an entry of
     * this leadership with a chunk in it, and the next leadership starts from a later entry.
     */
    long newTransactionId() {
        return lastTransactionId.incrementAndGet();
    }

    private Entry entryOf(List<Block> blocks) {
        return new Entry.Batch(nowMicros(), published.get(), log.matchesMetalog(), blocks, unapplied.rows());
    }
}
