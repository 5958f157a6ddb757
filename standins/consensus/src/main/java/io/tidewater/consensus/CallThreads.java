package io.tidewater.consensus;

import io.tidewater.base.Threads;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallExecutorSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the calls that never wait on the network's own thread, because waking another costs more than they do. */
final class CallThreads implements ServerCallExecutorSupplier {
    private static final Executor WAITING = Executors.newCachedThreadPool(Thread.ofPlatform()
            .daemon()
            .name("raft-call-", 0)
            .uncaughtExceptionHandler(Threads::taskFailed)
            .factory());

    private final String status;
    private final String query;

    CallThreads(Group group) {
        status = PeerRpc.STATUS.method(group).getFullMethodName();
        query = PeerRpc.QUERY.method(group).getFullMethodName();
    }

    @Override
    public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
        String method = call.getMethodDescriptor().getFullMethodName();
        return method.equals(status) || method.equals(query) ? null : WAITING;
    }
}
