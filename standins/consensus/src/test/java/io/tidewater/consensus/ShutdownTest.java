package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.NodeSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.util.NettyUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShutdownTest {
    @Test
    void aReplicaClosesThoughAPeerHasStoppedReading(@TempDir Path directory) throws Exception {
        var paused = new CountDownLatch(1);
        var resumed = new CountDownLatch(1);
        EventLoopGroup peersThread = NettyUtils.newEventLoopGroup("paused-peer", 1, false);
        try (var group = new TestGroup(directory, 1, Long.MAX_VALUE)) {
            group.startAll();
            group.leader();
            group.machines[0].answer = new byte[PeerRpc.MAX_MESSAGE_BYTES / 2];
            NodeSpec member = group.group.members().getFirst();
            ManagedChannel peer = NettyChannelBuilder.forAddress(member.host(), member.peerPort())
                    .proxyDetector(_ -> null)
                    .sslContext(PeerChannels.clientContext(ClusterTls.forHost(group.group.cluster(), member.host())))
                    .eventLoopGroup(peersThread)
                    .channelType(NettyUtils.getSocketChannelClass(peersThread))
                    .withOption(ChannelOption.SO_RCVBUF, 16 << 10)
                    .flowControlWindow(PeerRpc.MAX_MESSAGE_BYTES)
                    .maxInboundMessageSize(PeerRpc.MAX_MESSAGE_BYTES)
                    .directExecutor()
                    .build();
            try {
                // Once one answer is in, the others are on their way, and no socket's buffer holds them.
                for (int i = 0; i < 4; i++) {
                    var call = peer.newCall(PeerRpc.QUERY.method(group.group), CallOptions.DEFAULT);
                    call.start(
                            new ClientCall.Listener<>() {
                                @Override
                                public void onMessage(byte[] answer) {
                                    paused.countDown();
                                    Uninterruptibles.awaitUninterruptibly(resumed);
                                }
                            },
                            new Metadata());
                    call.request(1);
                    call.sendMessage(new byte[0]);
                    call.halfClose();
                }
                paused.await();

                var closed = CompletableFuture.runAsync(() -> group.stop(0), Thread::startVirtualThread);

                assertThat(closed).succeedsWithin(Duration.ofSeconds(30));
            } finally {
                resumed.countDown();
                peer.shutdownNow();
            }
        } finally {
            var _ = peersThread.shutdownGracefully();
        }
    }
}
