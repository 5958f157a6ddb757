package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;

/** The states that Ratis's writer passes through too quickly to be caught in. All entries are of term 2. */
class SyncedRepliesTest {
    private final AtomicLong flushed = new AtomicLong();
    private final SyncedReplies replies = new SyncedReplies(() -> Reflection.newProxy(
            RaftLog.class,
            (_, method, arguments) -> method.getName().equals("getFlushIndex")
                    ? (Object) flushed.get()
                    : TermIndex.valueOf(2, (long) arguments[0])));

    @Test
    void anEntryThatReplacesAnotherIsNotAcknowledgedBeforeItsOwnSync() {
        flushed.set(4);
        assertThatThrownBy(append(5, answered(5))::join).hasMessageContaining("The disk is slow");

        flushed.set(5);
        assertThat(append(5, answered(5)).join().getMatchIndex()).isEqualTo(5);
    }

    @Test
    void theSyncOfEntriesThatAreAboutToBeCutOffCountsForNothing() {
        flushed.set(9);
        var cutting = new CompletableFuture<AppendEntriesReplyProto>();
        var _ = append(5, cutting);

        var repeated = append(5, answered(5));

        assertThat(repeated).isNotDone();
        assertThat(heartbeatAfter(2, 5)).isEqualTo(RaftLog.INVALID_LOG_INDEX);
        assertThatThrownBy(replies::awaitWrites).hasMessageContaining("The disk is slow");
        flushed.set(5);
        cutting.completeExceptionally(new IllegalStateException("The answer is lost"));
        assertThat(repeated.join().getMatchIndex()).isEqualTo(5);
    }

    @Test
    void aHeartbeatMakesUpForALostAnswer() {
        flushed.set(5);

        assertThat(heartbeatAfter(2, 5)).isEqualTo(5);
        assertThat(heartbeatAfter(2, 6)).isEqualTo(RaftLog.INVALID_LOG_INDEX);
        assertThat(heartbeatAfter(3, 5)).isEqualTo(RaftLog.INVALID_LOG_INDEX);
    }

    private CompletableFuture<AppendEntriesReplyProto> append(
            long index, CompletableFuture<AppendEntriesReplyProto> ofRatis) {
        return replies.answer(
                AppendEntriesRequestProto.newBuilder()
                        .addEntries(LogEntryProto.newBuilder().setTerm(2).setIndex(index))
                        .build(),
                _ -> ofRatis);
    }

    private long heartbeatAfter(long term, long index) {
        var heartbeat = AppendEntriesRequestProto.newBuilder()
                .setPreviousLog(TermIndex.valueOf(term, index).toProto())
                .build();
        return replies.answer(heartbeat, _ -> answered(RaftLog.INVALID_LOG_INDEX))
                .join()
                .getMatchIndex();
    }

    private static CompletableFuture<AppendEntriesReplyProto> answered(long index) {
        return CompletableFuture.completedFuture(AppendEntriesReplyProto.newBuilder()
                .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                .setMatchIndex(index)
                .build());
    }
}
