package io.tidewater.consensus;

import io.tidewater.base.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** Serves the calls of {@link PeerRpc}. */
final class PeerService {
    private static final Executor QUERIES = Thread::startVirtualThread;

    private final StateMachine machine;
    private final MachineAdapter adapter;
    private final Supplier<PeerStatus> status;
    private final Supplier<Standing> standing;
    private final Supplier<Succession> succession;
    private final Recall recall;

    PeerService(
            StateMachine machine,
            MachineAdapter adapter,
            Supplier<PeerStatus> status,
            Supplier<Standing> standing,
            Supplier<Succession> succession,
            Recall recall) {
        this.succession = succession;
        this.recall = recall;
        this.standing = standing;
        this.machine = machine;
        this.adapter = adapter;
        this.status = status;
    }

    ServerServiceDefinition definition(Group group) {
        var service = ServerServiceDefinition.builder(PeerRpc.service(group));
        for (PeerRpc rpc : PeerRpc.values()) {
            service.addMethod(
                    rpc.method(group), ServerCalls.asyncUnaryCall((request, reply) -> serve(rpc, request, reply)));
        }
        return service.build();
    }

    private void serve(PeerRpc rpc, byte[] request, StreamObserver<byte[]> reply) {
        CompletableFuture<byte[]> answer;
        try {
            answer = answer(rpc, request);
        } catch (IOException | RuntimeException e) {
            answer = CompletableFuture.failedFuture(e);
        }
        var _ = answer.whenComplete((value, failure) -> {
            if (failure == null) {
                reply.onNext(value);
                reply.onCompleted();
            } else {
                reply.onError(
                        Status.UNAVAILABLE.withDescription(failure.getMessage()).asException());
            }
        });
    }

    private CompletableFuture<byte[]> answer(PeerRpc rpc, byte[] request) throws IOException {
        return switch (rpc) {
            case STATUS -> CompletableFuture.completedFuture(Json.bytes(status.get()));
            case STANDING -> CompletableFuture.completedFuture(Json.bytes(standing.get()));
            case STAND -> {
                succession.get().accept(Json.parse(request, Succession.Nomination.class));
                yield CompletableFuture.completedFuture(new byte[0]);
            }
            case PROBE -> machine.probe().thenApply(_ -> new byte[0]);
            case VOUCH -> leadership().vouch().thenApply(Json::bytes);
            case COMMAND -> leadership().append(ByteBuffer.wrap(request)).thenApply(Leadership.Applied::result);
            case QUERY -> query(leadership(), request);
            case RECALL -> recall.byMajority(request);
            case RECALL_ALONE -> CompletableFuture.completedFuture(recall.alone(request));
        };
    }

    /** The state goes back when the replica restarts, which it does only once the leadership has ended. */
    private CompletableFuture<byte[]> query(TermLeadership leadership, byte[] request) {
        return leadership
                .confirm()
                .thenApplyAsync(
                        _ -> {
                            byte[] answer = machine.query(request);
                            leadership.requireActive();
                            return answer;
                        },
                        QUERIES);
    }

    private TermLeadership leadership() throws NotLeaderException {
        return adapter.leadership().orElseThrow(() -> new NotLeaderException("This member does not lead", false));
    }
}
