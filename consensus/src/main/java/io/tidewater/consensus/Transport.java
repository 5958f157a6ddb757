package io.tidewater.consensus;

import com.google.common.collect.Iterables;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's gRPC transport, with a leader that copes with followers that lost log. Ratis creates it by name. */
public final class Transport implements RpcType {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
    private static final String LISTENER = "tidewater.transport.listener";

    /** What a replica needs to hear from the leader's senders. */
    record Listener(Consumer<FollowerInfo> onFollower, Consumer<Throwable> onUnreadableLog) {
        void addTo(Parameters parameters) {
            parameters.put(LISTENER, this, Listener.class);
        }
    }

    @Override
    public String name() {
        return Transport.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        Listener listener = Objects.requireNonNull(parameters.get(LISTENER, Listener.class));
        return new GrpcFactory(parameters) {
            @Override
            public LogAppender newLogAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
                listener.onFollower().accept(follower);
                return new Sender(server, leader, follower, listener);
            }
        };
    }

    private static final class Sender extends GrpcLogAppender {
        private final Listener listener;
        private final AtomicBoolean replaced = new AtomicBoolean();

        Sender(RaftServer.Division server, LeaderState leader, FollowerInfo follower, Listener listener) {
            super(server, leader, follower);
            this.listener = listener;
            if (leader.isFollowerBootstrapping(follower)) {
                // Ratis takes the follower of a replaced sender for a new member, and would send it a whole snapshot.
                // If
                // it needs one, or earlier entries, its first answer will say so.
                follower.setAttemptedToInstallSnapshot();
                follower.setNextIndex(server.getRaftLog().getLastCommittedIndex() + 1);
            }
        }

        /** Ratis keeps what a follower once acknowledged, and falls back to it after each error. A new sender forgets it. */
        @Override
        protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
            if (replyNextIndex <= getFollower().getMatchIndex() && isRunning() && !replaced.getAndSet(true)) {
                Thread.startVirtualThread(() -> getLeaderState().restart(this));
            }
            return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
        }

        @Override
        public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(String id, SnapshotInfo snapshot) {
            Transport.LOG.info(
                    "Sending a snapshot to {}, which needs entry {}, while the log starts at {}",
                    getFollowerId(),
                    getFollower().getNextIndex(),
                    getRaftLog().getStartIndex());
            return Iterables.transform(super.newInstallSnapshotRequests(id, snapshot), new ChunkBuffers()::adopt);
        }

        @Override
        public AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
                throws RaftLogIOException {
            try {
                return super.newAppendEntriesRequest(callId, heartbeat);
            } catch (RaftLogIOException e) {
                listener.onUnreadableLog().accept(e);
                throw e;
            }
        }
    }
}
