package io.tidewater.consensus;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Has a follower acknowledge exactly the entries that it has synced. Ratis answers too early for those that arrive
 * twice, or that replace another leader's. And it never answers again for those whose answer was lost.
 *
 * <p>The log's flush index tells, but only once the writer has taken up every append so far. Before that, it may still
 * count entries that one of them cuts off.
 */
final class SyncedReplies {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(1);

    private final Supplier<RaftLog> log;
    private volatile CompletableFuture<?> written = CompletableFuture.completedFuture(true);

    SyncedReplies(Supplier<RaftLog> log) {
        this.log = log;
    }

    /** Ratis's own handling of one request. */
    interface Follower<E extends Exception> {
        CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) throws E;
    }

    /** Requests with entries come one at a time: see {@link AppendOrder}. After a failure the leader sends them again. */
    <E extends Exception> CompletableFuture<AppendEntriesReplyProto> answer(
            AppendEntriesRequestProto request, Follower<E> ratis) throws E {
        if (request.getEntriesCount() == 0) {
            return ratis.append(request).thenApply(reply -> acknowledgingPrevious(request, reply));
        }
        var own = new CompletableFuture<Boolean>();
        CompletableFuture<?> all = CompletableFuture.allOf(written, own);
        written = all;
        CompletableFuture<AppendEntriesReplyProto> early;
        try {
            early = ratis.append(request);
        } catch (Exception e) {
            own.complete(true);
            throw e;
        }
        return early.whenComplete((_, _) -> own.complete(true))
                .thenCombine(all, (reply, _) -> reply)
                .thenCompose(this::onceSynced);
    }

    /** Must precede a snapshot, at which Ratis discards the writes that it has queued and never answers for them. */
    void awaitWrites() {
        await(written::isDone);
    }

    private CompletableFuture<AppendEntriesReplyProto> onceSynced(AppendEntriesReplyProto reply) {
        BooleanSupplier isSynced = () -> reply.getMatchIndex() <= log.get().getFlushIndex();
        return isSynced.getAsBoolean()
                ? CompletableFuture.completedFuture(reply)
                : CompletableFuture.runAsync(() -> await(isSynced), Thread::startVirtualThread)
                        .thenApply(_ -> reply);
    }

    private AppendEntriesReplyProto acknowledgingPrevious(
            AppendEntriesRequestProto heartbeat, AppendEntriesReplyProto reply) {
        TermIndex previous = TermIndex.valueOf(heartbeat.getPreviousLog());
        // In this order: whichever append brought the entry is among those written.
        boolean isSynced = reply.getResult() == AppendResult.SUCCESS
                && heartbeat.hasPreviousLog()
                && previous.equals(log.get().getTermIndex(previous.getIndex()))
                && written.isDone()
                && previous.getIndex() <= log.get().getFlushIndex();
        return isSynced ? reply.toBuilder().setMatchIndex(previous.getIndex()).build() : reply;
    }

    private static void await(BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - start > PATIENCE.toNanos()) {
                throw Status.UNAVAILABLE.withDescription("The disk is slow").asRuntimeException();
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
