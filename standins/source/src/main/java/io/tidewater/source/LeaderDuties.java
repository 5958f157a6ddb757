package io.tidewater.source;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Role;
import io.tidewater.base.Threads;
import io.tidewater.capture.CaptureWorker;
import io.tidewater.consensus.Leadership;
import io.tidewater.objects.ObjectStore;
import io.tidewater.pgsql.PgException;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.Fragments;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.txn.Bounds;
import io.tidewater.source.txn.CommitLog;
import io.tidewater.source.txn.TransactionManager;
import io.tidewater.table.metalog.MetalogEntry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this node does while it leads one Raft term: it takes over, then serves transactions and sees to capture. */
final class LeaderDuties implements CommitLog {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderDuties.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration SLOW_ENTRY = Duration.ofMillis(100);
    /** Capture publishes at least once a second, even with nothing to say. */
    private static final Duration STALL = Duration.ofSeconds(3);

    private static final int TICKS_PER_HEARTBEAT = 10;

    /** What outlives the terms of one process. */
    record Shared(
            NodeContext context,
            ObjectStore store,
            Bounds bounds,
            HistoryCheck history,
            LogReader.RaftLog log,
            BucketWatch watch) {}

    private final Shared shared;
    private final Leadership leadership;
    private final Replica replica;
    private final Deputation deputation = new Deputation(System.nanoTime());
    private final RateLimiter slowReports = RateLimiter.create(0.2);
    private final CountDownLatch ended = new CountDownLatch(1);
    /** Its end gives up the term, so the node can outlive it. */
    private final Thread thread = Thread.ofPlatform()
            .daemon()
            .name("source-leader")
            .uncaughtExceptionHandler(Threads::taskFailed)
            .unstarted(this::run);

    private volatile @Nullable TransactionManager transactionManager;
    private volatile @Nullable CaptureWorker capture;
    private volatile @Nullable MendingSource source;
    private Optional<MetalogEntry> lastPublished = Optional.empty();
    private volatile long publishedAt;

    /** Whether this term's log is known to hold all that was ever committed: see {@link HistoryCheck}. */
    private volatile boolean whole;

    private volatile boolean hasCompared;

    LeaderDuties(Shared shared, Leadership leadership, Replica replica) {
        this.shared = shared;
        this.leadership = leadership;
        this.replica = replica;
    }

    void start() {
        thread.start();
    }

    /** Present from the takeover until the lead is lost. */
    Optional<TransactionManager> transactionManager() {
        TransactionManager current = transactionManager;
        return current == null || current.isOver() ? Optional.empty() : Optional.of(current);
    }

    Optional<Node> capture() {
        return Optional.ofNullable(capture);
    }

    /** What is being copied again, and why. */
    Optional<String> mending() {
        return Optional.ofNullable(source).flatMap(MendingSource::problem);
    }

    /** Only the leader mends the bucket. */
    private boolean mustCapture() {
        return mending().isPresent()
                || shared.watch().doubtsLogs()
                || !shared.watch().lostTables().isEmpty();
    }

    /** Whether this node is the one to capture, and has published nothing lately. */
    boolean isCaptureStalled() {
        return capture != null && System.nanoTime() - publishedAt > STALL.toNanos();
    }

    /** Does not wait. */
    void end() {
        ended.countDown();
        transactionManager().ifPresent(TransactionManager::end);
    }

    void awaitEnd() {
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void run() {
        try {
            append(new Entry.Takeover(shared.context().environment().newId().toString()))
                    .join();
            TransactionManager started = new TransactionManager(
                    replica, this, shared.bounds(), shared.context().environment());
            transactionManager = started;
            LOG.info(
                    "Leading term {} from position {}",
                    leadership.term(),
                    replica.state().head().position());
            lead(started);
        } catch (CompletionException | InterruptedException | PgException e) {
            LOG.info("Term {} ended before it began: {}", leadership.term(), e.getMessage());
        } finally {
            end();
            leadership.resign();
        }
    }

    private void lead(TransactionManager started) throws InterruptedException {
        askWitnesses();
        boolean hasFollowers = shared.context().config().nodes(Role.SOURCE).size() > 1;
        try {
            for (long tick = 1; !started.isOver(); tick++) {
                placeCapture(started);
                noteProgress();
                if (ended.await(TICK.toMillis(), TimeUnit.MILLISECONDS)) {
                    break;
                }
                askWitnesses();
                skipLostPositions(started);
                started.abortTransactionAtBound();
                if (hasFollowers && tick % TICKS_PER_HEARTBEAT == 1) {
                    started.heartbeat();
                }
            }
            end();
            leadership.resign();
        } finally {
            stopCapture();
        }
    }

    private void skipLostPositions(TransactionManager started) {
        if (whole && shared.history().matched() && shared.history().mayBeRestored()) {
            LOG.warn(
                    "This node's folder is a copy, as after a restore. Positions go on from {}.",
                    started.skipPositions());
            shared.history().pastLostPositions();
        }
        // A query node serves nothing before the position that it remembers. A deputy may publish ahead of this node's
        // rows.
        long served = shared.watch().servedPosition();
        if (capture != null
                && matchesMetalog()
                && served > replica.state().head().position()) {
            LOG.warn(
                    "A query node has seen position {}, so the source and its bucket have gone back. Positions go on from {}.",
                    served,
                    started.skipPositions());
        }
    }

    private void placeCapture(TransactionManager started) {
        shared.watch().tick();
        if (mustCapture()) {
            deputation.dismiss();
        }
        if (deputation.review(replica.state().head().position(), started.published(), System.nanoTime())) {
            stopCapture();
            deputation.appoint();
        } else if (capture == null) {
            publishedAt = System.nanoTime();
            var own = new MendingSource(
                    shared,
                    replica,
                    new Own(started),
                    () -> matchesMetalog() ? OptionalLong.of(started.commitNothing()) : OptionalLong.empty());
            source = own;
            capture = CaptureWorker.start(shared.context(), shared.store(), own);
        }
    }

    private void noteProgress() {
        Optional<MetalogEntry> published = Optional.ofNullable(capture).flatMap(CaptureWorker::published);
        if (published.isPresent() && !published.equals(lastPublished)) {
            lastPublished = published;
            publishedAt = System.nanoTime();
        }
    }

    private void stopCapture() {
        Optional<Node> running = capture();
        capture = null;
        running.ifPresent(Node::close);
        Optional.ofNullable(source).ifPresent(MendingSource::close);
        source = null;
    }

    /** Consensus has confirmed the lead since the offer was made. */
    Deputy.Answer answer(Deputy.Offer offer) {
        TransactionManager current = transactionManager().orElse(null);
        // Only this node's own capture checks its history. A successor would upload a large transaction all over again.
        boolean mayHandOver =
                hasCompared && matchesMetalog() && replica.state().open().isEmpty() && !mustCapture();
        if (current == null || !deputation.offer(offer.follower(), mayHandOver, System.nanoTime())) {
            return new Deputy.Answer(false, 0);
        }
        if (offer.progress() instanceof Deputy.Progress(long published, Deputy.Pending pending)) {
            current.published(published);
            if (pending != null) {
                current.captured(pending.position(), pending.rows());
            }
        }
        return new Deputy.Answer(true, replica.state().head().position());
    }

    /** For capture on this node. */
    private final class Own implements CaptureAuthority {
        private final TransactionManager transactions;

        Own(TransactionManager transactions) {
            this.transactions = transactions;
        }

        @Override
        public OptionalLong acknowledged() {
            long position = replica.state().head().position();
            return transactions.stillLeads() ? OptionalLong.of(position) : OptionalLong.empty();
        }

        @Override
        public boolean isLocal() {
            return true;
        }

        @Override
        public void historyChecked(boolean same) {
            shared.history().compared(same);
            whole = same;
            hasCompared = true;
        }

        @Override
        public void published(long position) {
            transactions.published(position);
        }

        @Override
        public void captured(long position, long pendingRows) {
            transactions.captured(position, pendingRows);
        }
    }

    private void askWitnesses() {
        if (!whole && shared.history().matched()) {
            var _ = leadership.hasWitnesses().thenAccept(enough -> {
                if (enough) {
                    whole = true;
                }
            });
        }
    }

    @Override
    public CompletableFuture<Long> append(Entry entry) {
        long start = System.nanoTime();
        List<ByteBuffer> fragments = Fragments.split(entry);
        // What commits is a prefix of what was appended, so the last fragment speaks for all.
        for (ByteBuffer fragment : fragments.subList(0, fragments.size() - 1)) {
            var _ = leadership.append(fragment);
        }
        return leadership.append(fragments.getLast()).thenApply(applied -> {
            ByteBuffer result = ByteBuffer.wrap(applied.result());
            long positionBefore = result.getLong();
            reportIfSlow(System.nanoTime() - start, result.getLong());
            return positionBefore;
        });
    }

    private void reportIfSlow(long nanos, long applyNanos) {
        if (nanos >= SLOW_ENTRY.toNanos() && slowReports.tryAcquire()) {
            LOG.info(
                    "A log entry took {} ms to sync and replicate, and {} ms to apply",
                    (nanos - applyNanos) / 1_000_000,
                    applyNanos / 1_000_000);
        }
    }

    @Override
    public boolean stillLeads() {
        return leadership.confirm().handle((_, failure) -> failure == null).join();
    }

    @Override
    public boolean matchesMetalog() {
        return whole && shared.history().matched() && !shared.history().mayBeRestored();
    }
}
