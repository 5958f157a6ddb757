package io.tidewater.consensus;

import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Closes two ways in which a Ratis follower can make its group lose an entry, or take a wrong one.
 *
 * <ul>
 *   <li>It checks the leader's term under a lock, but adds the entries to its log after letting go. A vote in between
 *       elects a candidate that lacks them. So here appends, snapshots and elections take turns, on this object's monitor.
 *   <li>It keeps a log that reaches past a new snapshot, even one of another history. So here that log is dropped.
 * </ul>
 */
final class AppendOrder implements ServerInterceptor {
    private final Supplier<RaftLog> log;
    private final SyncedReplies replies;

    AppendOrder(Supplier<RaftLog> log, SyncedReplies replies) {
        this.log = log;
        this.replies = replies;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        ServerCall.Listener<Q> ratis = next.startCall(call, headers);
        if (!RaftServerProtocolServiceGrpc.SERVICE_NAME.equals(method.getServiceName())) {
            return ratis;
        }
        return new SimpleForwardingServerCallListener<>(ratis) {
            @Override
            public void onMessage(Q message) {
                if (message instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0) {
                    synchronized (AppendOrder.this) {
                        super.onMessage(message);
                    }
                } else if (message instanceof InstallSnapshotRequestProto install) {
                    synchronized (AppendOrder.this) {
                        replies.awaitWrites();
                        super.onMessage(message);
                        dropOtherHistory(
                                TermIndex.valueOf(install.getSnapshotChunk().getTermIndex()));
                    }
                } else {
                    super.onMessage(message);
                }
            }

            // Calls with one message are served now: a request to vote, or to stand.
            @Override
            public void onHalfClose() {
                if (method.getType() == MethodDescriptor.MethodType.UNARY) {
                    synchronized (AppendOrder.this) {
                        super.onHalfClose();
                    }
                } else {
                    super.onHalfClose();
                }
            }
        };
    }

    /** Does nothing until the snapshot is whole, which is what commits its last entry. */
    private void dropOtherHistory(TermIndex snapshot) {
        RaftLog local = log.get();
        TermIndex own = local.getTermIndex(snapshot.getIndex());
        if (own != null && !own.equals(snapshot) && local.getLastCommittedIndex() == snapshot.getIndex()) {
            local.truncate(snapshot.getIndex() + 1).join();
            local.onSnapshotInstalled(snapshot.getIndex()).join();
        }
    }
}
