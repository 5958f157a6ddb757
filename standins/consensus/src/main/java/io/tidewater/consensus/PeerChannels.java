package io.tidewater.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Json;
import io.tidewater.base.NodeSpec;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;

/** Connections to a group's members, apart from those of the log so that calls never queue behind entries. */
final class PeerChannels implements AutoCloseable {
    private static final Duration RECONNECT_EVERY = Duration.ofMillis(100);
    private static final Duration ABANDON_AFTER = Duration.ofSeconds(3);
    private static final Duration LONGEST_FIRST_HANDSHAKE = Duration.ofSeconds(12);

    /** Held, or the level would be collected with it. */
    private static final Logger GRPC_LOG = Logger.getLogger(ManagedChannel.class.getPackageName());

    static {
        GRPC_LOG.setLevel(Level.WARNING); // gRPC chats on standard error, in the middle of a command's output.
    }

    private final Map<PeerRpc, MethodDescriptor<byte[], byte[]>> methods = new EnumMap<>(PeerRpc.class);
    private final Map<NodeSpec, Link> links = new HashMap<>();
    private final Duration statusTimeout;

    PeerChannels(Group group, ClusterTls tls, ClientInterceptor... interceptors) {
        statusTimeout = group.electionTimeout().multipliedBy(2);
        SslContext encryption = clientContext(tls);
        for (PeerRpc rpc : PeerRpc.values()) {
            methods.put(rpc, rpc.method(group));
        }
        for (NodeSpec member : group.members()) {
            links.put(
                    member,
                    new Link(NettyChannelBuilder.forAddress(member.host(), member.peerPort())
                            .proxyDetector(_ -> null)
                            .sslContext(encryption)
                            .intercept(interceptors)
                            .directExecutor()
                            .disableRetry()
                            .flowControlWindow(
                                    PeerRpc.MAX_MESSAGE_BYTES) // A fixed window needs no ping after each reply.
                            .maxInboundMessageSize(PeerRpc.MAX_MESSAGE_BYTES)
                            .build()));
        }
    }

    static SslContext clientContext(ClusterTls tls) {
        try {
            return GrpcSslContexts.forClient()
                    .keyManager(tls.keyManager())
                    .trustManager(tls.trustManager())
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    CompletableFuture<PeerStatus> status(NodeSpec member) {
        return call(member, PeerRpc.STATUS, new byte[0], statusTimeout)
                .thenApply(reply -> Json.parse(reply, PeerStatus.class));
    }

    CompletableFuture<Standing> standing(NodeSpec member) {
        return call(member, PeerRpc.STANDING, new byte[0], statusTimeout)
                .thenApply(reply -> Json.parse(reply, Standing.class));
    }

    /** Asks them all at once, and waits for those that answer. */
    static <T> Map<NodeSpec, T> answers(List<NodeSpec> members, Function<NodeSpec, CompletableFuture<T>> question) {
        Map<NodeSpec, T> answers = new HashMap<>();
        Maps.toMap(members, question::apply)
                .forEach((member, reply) -> await(reply).ifPresent(answer -> answers.put(member, answer)));
        return answers;
    }

    static <T> Optional<T> await(CompletableFuture<T> reply) {
        try {
            return Optional.of(reply.join());
        } catch (CompletionException _) {
            return Optional.empty();
        }
    }

    /** Whether the last attempt to connect failed. A member that is only slow keeps its connection. Sends no call. */
    boolean cannotConnect(NodeSpec member) {
        return Objects.requireNonNull(links.get(member)).channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE;
    }

    CompletableFuture<byte[]> call(NodeSpec member, PeerRpc rpc, byte[] request, Duration timeout) {
        var reply = new CompletableFuture<byte[]>();
        var options = CallOptions.DEFAULT.withDeadlineAfter(timeout.toMillis(), MILLISECONDS);
        Link link = Objects.requireNonNull(links.get(member));
        var call = newCall(link, rpc, options);
        ClientCalls.asyncUnaryCall(call, request, new StreamObserver<>() {
            @Override
            public void onNext(byte[] value) {
                link.heard();
                reply.complete(value);
            }

            @Override
            public void onError(Throwable failure) {
                link.recoverFrom(failure);
                reply.completeExceptionally(failure);
            }

            @Override
            public void onCompleted() {}
        });
        return reply;
    }

    /** A call that is made while serving another would be cancelled with it, though others may share its answer. */
    private ClientCall<byte[], byte[]> newCall(Link link, PeerRpc rpc, CallOptions options) {
        Context serving = Context.ROOT.attach();
        try {
            return link.channel.newCall(methods.get(rpc), options);
        } finally {
            Context.ROOT.detach(serving);
        }
    }

    @Override
    public void close() {
        links.values().forEach(link -> link.channel.shutdownNow());
    }

    private static final class Link {
        final ManagedChannel channel;
        private volatile long heardAt = System.nanoTime();
        private volatile boolean everHeard;
        private volatile long patienceNanos = ABANDON_AFTER.toNanos();
        private volatile long retriedAt = System.nanoTime();

        Link(ManagedChannel channel) {
            this.channel = channel;
        }

        void heard() {
            heardAt = System.nanoTime();
            everHeard = true;
        }

        /** Left alone, gRPC and TCP each wait up to two minutes before they try a peer again. */
        void recoverFrom(Throwable failure) {
            long now = System.nanoTime();
            if (Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                if (now - heardAt > (everHeard ? ABANDON_AFTER.toNanos() : patienceNanos)) {
                    heardAt = now;
                    // In a cold JVM on a busy machine a handshake takes long, and each new one would slow the rest.
                    patienceNanos = Math.min(2 * patienceNanos, LONGEST_FIRST_HANDSHAKE.toNanos());
                    channel.enterIdle();
                }
            } else if (now - retriedAt > RECONNECT_EVERY.toNanos()) {
                retriedAt = now;
                channel.resetConnectBackoff();
            }
        }
    }
}
