package io.tidewater.source.txn;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.commitlog.Block;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.storage.RowBatch.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers the records of many transactions into few log entries. Each connection has at most one record waiting, which
 * bounds the queue.
 *
 * <p>If one entry's fate is unknown, the locks of its transactions can never be released safely. So the first failure
 * stops all of this for good, and the leadership with it.
 */
final class GroupCommit {
    private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);
    /** An entry passes through several threads, and on a busy machine each may have to wait for a core. */
    private static final int MAX_ENTRIES_IN_FLIGHT = 8;

    private static final int BLOCK_BYTES = 96 << 10;
    private static final int ENTRY_BYTES = 8 << 20;

    /** A record on its way. A large one is compressed by its sender, and its bytes are let go as soon as they can be. */
    static final class Submission {
        private final LogRecord record;
        private final int bytes;
        private final long committedRows;
        private final Span changes;
        private final CompletableFuture<Long> done = new CompletableFuture<>();
        private final long sender = Thread.currentThread().threadId();
        private @Nullable Block ownBlock;
        private boolean sharesRows;

        /** @param committedRows all the changed rows of the transaction, if this record commits it */
        Submission(LogRecord record, Span changes, long committedRows) {
            this.committedRows = committedRows;
            this.record = record;
            bytes = changes.length();
            ownBlock = bytes >= BLOCK_BYTES ? Block.of(List.of(record), List.of(changes)) : null;
            this.changes = ownBlock == null ? changes : Span.EMPTY;
        }

        /** Lets it touch the rows of others that are so marked. A large record cannot, and returns false. */
        boolean tryShareRows() {
            sharesRows = ownBlock == null;
            return sharesRows;
        }
    }

    private final CommitLog log;
    private final Unapplied unapplied;
    private final Function<List<Block>, Entry> entryOf;
    private final Queue<Submission> queue = new ConcurrentLinkedQueue<>();
    private final Map<Long, CompletableFuture<Long>> inFlight = new ConcurrentHashMap<>();
    private final Thread thread =
            Thread.ofPlatform().daemon().name("source-group-commit").unstarted(this::run);
    private final Pace pace = new Pace();
    private long entriesSent;
    private volatile boolean idle;
    private volatile boolean entryWanted;
    private volatile boolean stopped;

    GroupCommit(CommitLog log, Unapplied unapplied, Function<List<Block>, Entry> entryOf) {
        this.unapplied = unapplied;
        this.log = log;
        this.entryOf = entryOf;
    }

    void start() {
        thread.start();
    }

    /**
     * Returns once the record is durable and applied, with its position if it is a commit.
     *
     * @throws PgException 40003 if it may or may not be in the log, 25006 if it is not
     */
    long submit(Submission waiting) {
        enqueue(waiting);
        return await(waiting);
    }

    /** A record that is queued after this returns is in the log only if this one is, and comes after it. */
    void enqueue(Submission waiting) {
        queue.add(waiting);
        if (stopped) {
            refuseQueued();
        } else if (idle) {
            LockSupport.unpark(thread);
        }
    }

    long await(Submission waiting) {
        try {
            return waiting.done.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof PgException refusal
                    ? refusal
                    : new PgException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "this node lost the lead while committing, so the outcome is unknown",
                            e);
        }
    }

    /** Sends an entry soon, even an empty one. */
    void requestEntry() {
        entryWanted = true;
        LockSupport.unpark(thread);
    }

    boolean stopped() {
        return stopped;
    }

    void stop() {
        stopped = true;
        LockSupport.unpark(thread);
        refuseQueued();
        inFlight.values()
                .forEach(entry -> entry.completeExceptionally(new IllegalStateException("The leadership ended")));
    }

    private void refuseQueued() {
        for (Submission waiting = queue.poll(); waiting != null; waiting = queue.poll()) {
            waiting.done.completeExceptionally(TransactionManager.lostLead());
        }
    }

    private void run() {
        try {
            while (!stopped) {
                if (inFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
                    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
                } else if (entryWanted || !queue.isEmpty()) {
                    entryWanted = false;
                    pace.linger(queue::size);
                    sendEntry();
                } else {
                    idle = true;
                    if (queue.isEmpty()) {
                        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
                    }
                    idle = false;
                }
            }
        } finally {
            stop();
        }
    }

    private void sendEntry() {
        List<Submission> group = new ArrayList<>();
        long bytes = 0;
        for (Submission next; bytes < ENTRY_BYTES && (next = queue.poll()) != null; ) {
            group.add(next);
            pace.sent(next.sender);
            bytes += next.bytes;
        }
        if (stopped) {
            // A record that these build on may have been refused.
            group.forEach(waiting -> waiting.done.completeExceptionally(TransactionManager.lostLead()));
            return;
        }
        // Blocks are applied side by side, so those that share rows go into the first, in their order.
        group.sort(Comparator.comparing(waiting -> !waiting.sharesRows));
        unapplied.committing(
                group.stream().mapToLong(each -> each.committedRows).sum());
        CompletableFuture<Long> applied = new CompletableFuture<>();
        long number = entriesSent++;
        inFlight.put(number, applied);
        var _ = applied.whenComplete((position, failure) -> {
            inFlight.remove(number);
            LockSupport.unpark(thread);
            finish(group, position, failure);
        });
        try {
            var _ = log.append(entryOf.apply(blocksOf(group))).whenComplete((position, failure) -> {
                if (failure == null) {
                    applied.complete(position);
                } else {
                    applied.completeExceptionally(failure);
                }
            });
        } catch (RuntimeException | OutOfMemoryError e) {
            applied.completeExceptionally(e);
        }
    }

    private static List<Block> blocksOf(List<Submission> group) {
        List<Block> blocks = new ArrayList<>();
        int start = 0;
        int bytes = 0;
        for (int i = 0; i < group.size(); i++) {
            bytes += group.get(i).bytes;
            Block own = group.get(i).ownBlock;
            boolean last = i + 1 == group.size() || group.get(i + 1).ownBlock != null;
            if (own != null || last || (bytes >= BLOCK_BYTES && !group.get(i + 1).sharesRows)) {
                List<Submission> run = group.subList(start, i + 1);
                blocks.add(
                        own != null
                                ? own
                                : Block.of(
                                        run.stream().map(each -> each.record).toList(),
                                        run.stream().map(each -> each.changes).toList()));
                group.get(i).ownBlock = null;
                start = i + 1;
                bytes = 0;
            }
        }
        return blocks;
    }

    private void finish(List<Submission> group, @Nullable Long positionBefore, @Nullable Throwable failure) {
        if (positionBefore != null) {
            long position = positionBefore;
            for (Submission waiting : group) {
                if (waiting.record instanceof LogRecord.Commit commit) {
                    position = commit.positionAfter(position);
                    unapplied.committed(position, waiting.committedRows);
                    waiting.done.complete(position);
                } else {
                    waiting.done.complete(0L);
                }
            }
            return;
        }
        if (!stopped) {
            LOG.warn("A log entry did not commit ({}), so open transactions are rolled back", String.valueOf(failure));
        }
        // Before anyone is woken and lets go of a lock.
        stopped = true;
        Throwable cause = new IllegalStateException("No reply", failure);
        group.forEach(waiting -> waiting.done.completeExceptionally(cause));
    }
}
