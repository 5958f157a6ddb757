package io.tidewater.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** How we set Ratis up, and why. */
final class RatisSettings {
    private static final TimeDuration NEVER = TimeDuration.valueOf(3650, DAYS);
    private static final int FRAMING_BYTES = 4 << 10;
    /** Only whole segments are purged, and tiny entries take several times their size in heap. */
    private static final long MAX_SEGMENT_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

    private RatisSettings() {}

    static RaftGroupId groupId(String name) {
        return RaftGroupId.valueOf(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)));
    }

    static RaftGroup group(GroupConfig config) {
        return RaftGroup.valueOf(
                groupId(config.name()),
                config.members().stream()
                        .map(member -> RaftPeer.newBuilder()
                                .setId(member.name())
                                .setAddress(member.host() + ":" + member.peerPort())
                                .build())
                        .toList());
    }

    static Path storage(GroupConfig config) {
        return config.directory()
                .toAbsolutePath()
                .resolve(groupId(config.name()).getUuid().toString());
    }

    static int maxRecordBytes(GroupConfig config) {
        return config.maxEntryBytes() + FRAMING_BYTES;
    }

    static RaftProperties properties(GroupConfig config) {
        var properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(config.directory().toAbsolutePath().toFile()));
        setTransport(properties, config);
        setElections(properties, config);
        setLog(properties, config);
        return properties;
    }

    private static void setTransport(RaftProperties properties, GroupConfig config) {
        RaftConfigKeys.Rpc.setType(properties, new Transport());
        GrpcConfigKeys.Server.setHost(properties, config.self().host());
        GrpcConfigKeys.Server.setPort(properties, config.self().peerPort());
        GrpcConfigKeys.setMessageSizeMax(
                properties, SizeInBytes.valueOf(2L * maxRecordBytes(config) + PeerRpc.MAX_MESSAGE_BYTES));
        GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("16MB"));
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(maxRecordBytes(config)));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("4MB"));
        GrpcConfigKeys.Server.setInstallSnapshotRequestElementLimit(properties, ChunkBuffers.MAX_UNANSWERED);
        Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
        // By default the leader leaves a failing follower alone for seconds, so that it times out when it is back.
        long pause = config.group().electionTimeout().dividedBy(5).toMillis();
        Log.Appender.setRetryPolicy(properties, "1ms,5, %dms,%d".formatted(pause, Integer.MAX_VALUE - 5));
    }

    private static void setElections(RaftProperties properties, GroupConfig config) {
        // A follower notices silence after one to two of these. Pre-votes keep a lone slow follower from deposing.
        boolean alone = config.members().size() == 1;
        long timeout = alone ? 50 : config.group().electionTimeout().toMillis();
        Rpc.setTimeoutMin(properties, millis(timeout));
        Rpc.setTimeoutMax(properties, millis(timeout * 3 / 2));
        // This also bars a deposed leader from the next election, though it may hold the only complete log.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, alone ? NEVER : millis(2 * timeout));
        RaftServerConfigKeys.setCloseThreshold(properties, NEVER); // A paused process must come back.
    }

    private static void setLog(RaftProperties properties, GroupConfig config) {
        // Our own bound on bytes in flight comes first: Ratis would refuse an entry, or block under its lock.
        var roomy = SizeInBytes.valueOf(2L * (TermLeadership.MAX_BYTES_IN_FLIGHT + maxRecordBytes(config)));
        int roomyCount = 2 * TermLeadership.MAX_BYTES_IN_FLIGHT / TermLeadership.ENTRY_OVERHEAD_BYTES;
        RaftServerConfigKeys.Write.setByteLimit(properties, roomy);
        RaftServerConfigKeys.Write.setElementLimit(properties, roomyCount);
        Log.setQueueByteLimit(properties, roomy);
        Log.setQueueElementLimit(properties, roomyCount);
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000)); // We never resend a request.

        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(maxRecordBytes(config) + FRAMING_BYTES));
        Log.setSegmentSizeMax(
                properties, SizeInBytes.valueOf(Math.min(MAX_SEGMENT_BYTES, config.snapshotEveryBytes() / 2)));
        Log.setSegmentCacheNumMax(
                properties, Math.clamp(Runtime.getRuntime().maxMemory() / 32 / MAX_SEGMENT_BYTES, 1, 6));
        // Preallocated zeros reach the disk with the next sync, so a large step would write every byte twice.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("16KB"));
        Log.setLogMetadataEnabled(properties, false); // Logging the commit index would double the syncs.
        // Otherwise a follower queues entries outside its log, one sync for each message: see AppendOrder.
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.setPurgeGap(properties, 1);
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, MILLISECONDS);
    }
}
