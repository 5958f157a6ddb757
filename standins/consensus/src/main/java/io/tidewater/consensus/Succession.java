package io.tidewater.consensus;

import io.tidewater.base.Json;
import io.tidewater.base.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the leader in four cases where Ratis is slow to, or never would. All only start an ordinary election, and all
 * go by evidence that a machine short of processor time does not produce.
 *
 * <ul>
 *   <li>A leader whose disk is full, or far slower than its followers', hands over to one of them.
 *   <li>A leader that cannot do its work outside the group hands over to a follower that can: see {@link Relief}.
 *   <li>A leader whose entries do not reach a majority, although its followers answer, steps down.
 *   <li>When a majority finds the leader's port closed, the one with the longest log stands at once.
 * </ul>
 */
final class Succession {
    static final Duration STEP = Duration.ofMillis(25);

    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

    /** Long enough for members that share the disk to find it full too. */
    private static final int STEPS_WITHOUT_ROOM = 12;

    /** 8 s, far more than followers take to sync one message on a busy machine. */
    static final int STEPS_WITHOUT_DELIVERY = 320;

    /**
     * A member that has stepped down has the longest log, and often wins again if its nominee cannot stand. It then waits
     * only this fraction of the time, except once in so many, lest followers that are merely slow never get enough.
     */
    private static final int HASTE = 4;

    private static final long TRANSFER_MILLIS = 1000;

    private static final Comparator<Map.Entry<NodeSpec, Standing>> BY_LOG = Comparator.comparing(
                    (Map.Entry<NodeSpec, Standing> member) ->
                            member.getValue().status().log())
            .thenComparing(member -> member.getValue().caughtUp())
            .thenComparing(member -> member.getKey().name());

    /** From a leader that has just stepped down, to a follower with this log. */
    record Nomination(String leader, LogPosition log) {}

    private final GroupConfig config;
    private final PeerChannels peers;
    private final RaftServer.Division division;
    private final AppendOrder order;
    private final BooleanSupplier hasRoom;
    private final LongSupplier followersIndex;
    private SyncLag lag = new SyncLag();
    private int stepsWithoutRoom;
    private int stepsWithoutDelivery;
    private int stepDownsWithoutDelivery;
    private long delivered = -1;
    private long leaderOpenAt = System.nanoTime();
    private volatile boolean orphaned;
    private volatile boolean handingOver;
    private volatile boolean handedOver;
    private volatile boolean stoodEarly;

    /** @param followersIndex the last entry that followers enough for a majority of the group have synced */
    Succession(
            GroupConfig config,
            PeerChannels peers,
            RaftServer.Division division,
            AppendOrder order,
            BooleanSupplier hasRoom,
            LongSupplier followersIndex) {
        this.config = config;
        this.peers = peers;
        this.division = division;
        this.order = order;
        this.hasRoom = hasRoom;
        this.followersIndex = followersIndex;
    }

    boolean isOrphaned() {
        return orphaned;
    }

    boolean isHandingOver() {
        return handingOver;
    }

    boolean hasHandedOver() {
        return handedOver;
    }

    boolean hasStoodEarly() {
        return stoodEarly;
    }

    /** Blocks on silent peers. */
    void step(Supplier<Standing> own) throws IOException {
        Optional<NodeSpec> closed = closedLeader();
        orphaned = closed.isPresent();
        if (closed.isPresent()) {
            standIfBest(closed.get(), own.get());
        }
        Optional<String> unfitness = unfitness();
        if (unfitness.isPresent()) {
            forgetUnfitness();
            handOver(unfitness.get());
        } else if (cannotDeliver()) {
            stepsWithoutDelivery = 0;
            stepDown();
        }
    }

    /** Heartbeats are small, so they can pass a link that loses entries, and then keep the followers from standing. */
    private boolean cannotDeliver() {
        if (!division.getInfo().isLeader()) {
            return false;
        }
        long own = division.getRaftLog().getFlushIndex();
        long committed = division.getRaftLog().getLastCommittedIndex();
        stepsWithoutDelivery = committed == delivered && committed < own ? stepsWithoutDelivery + 1 : 0;
        if (committed != delivered) {
            stepDownsWithoutDelivery = 0;
        }
        delivered = committed;
        return stepsWithoutDelivery >= STEPS_WITHOUT_DELIVERY / (stepDownsWithoutDelivery % HASTE == 0 ? 1 : HASTE);
    }

    /** No follower has this member's whole log, so none can be handed the lead. Those that answer should be enough to commit. */
    private void stepDown() throws IOException {
        Map<NodeSpec, Standing> followers = ask(_ -> true, Standing::hasRoom);
        // One that lacks more awaits a snapshot, whose transfer an election would cut short. That is worth it only if
        // the others are a majority.
        long needed = division.getRaftLog().getStartIndex() - 1;
        long ready = followers.values().stream()
                .filter(peer -> peer.status().log().index() >= needed)
                .count();
        if (ready >= config.majority() || (ready == followers.size() && ready >= Math.max(1, config.majority() - 1))) {
            LOG.warn("This member's entries do not reach its followers, so it steps down");
            stepDownsWithoutDelivery++;
            transfer(null);
            if (ready >= config.majority()) {
                nominate(Collections.max(followers.entrySet(), BY_LOG));
            }
        }
    }

    private void nominate(Map.Entry<NodeSpec, Standing> follower) {
        var nomination = new Nomination(
                config.self().name(), follower.getValue().status().log());
        var _ = peers.call(
                follower.getKey(), PeerRpc.STAND, Json.bytes(nomination), Duration.ofMillis(TRANSFER_MILLIS));
    }

    void accept(Nomination nomination) throws IOException {
        for (NodeSpec leader : config.others()) {
            if (leader.name().equals(nomination.leader())) {
                stoodEarly = true;
                stand(leader, nomination.log());
            }
        }
    }

    /** A connection that failed before the leader's last message proves nothing: it has yet to be tried again. */
    private Optional<NodeSpec> closedLeader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        Optional<NodeSpec> closed = config.others().stream()
                .filter(peer -> RaftPeerId.valueOf(peer.name()).equals(leader) && peers.cannotConnect(peer))
                .findAny();
        if (closed.isEmpty()) {
            leaderOpenAt = System.nanoTime();
            return closed;
        }
        RoleInfoProto role = division.getInfo().getRoleInfoProto();
        long closedMillis = Duration.ofNanos(System.nanoTime() - leaderOpenAt).toMillis();
        return closed.filter(_ -> role.hasFollowerInfo()
                && role.getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs()
                        >= Math.max(STEP.toMillis(), closedMillis - 2 * STEP.toMillis()));
    }

    private void standIfBest(NodeSpec leader, Standing own) throws IOException {
        Map<NodeSpec, Standing> orphans = ask(
                peer -> !peer.equals(leader),
                peer -> peer.orphaned() && peer.status().term() == own.status().term());
        orphans.put(config.self(), own);
        if (orphans.size() < config.majority() || !best(orphans).equals(config.self())) {
            return;
        }
        LOG.info("{} has closed its port, so this member stands for election", leader.name());
        stoodEarly = true;
        stand(leader, own.status().log());
    }

    /** Ratis has no call for this, but stands at once when its leader asks it to. */
    void stand(NodeSpec leader, LogPosition log) throws IOException {
        var request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                division.getMemberId().getGroupId()))
                        .setRequestorId(RaftPeerId.valueOf(leader.name()).toByteString())
                        .setReplyId(division.getId().toByteString()))
                .setLeaderLastEntry(TermIndex.valueOf(log.term(), log.index()).toProto())
                .build();
        synchronized (order) {
            division.getRaftServer().startLeaderElection(request);
        }
    }

    private Optional<String> unfitness() {
        if (!division.getInfo().isLeader()) {
            forgetUnfitness();
            return Optional.empty();
        }
        stepsWithoutRoom = hasRoom.getAsBoolean() ? 0 : stepsWithoutRoom + 1;
        if (stepsWithoutRoom >= STEPS_WITHOUT_ROOM) {
            return Optional.of("full");
        }
        // In this order, so that a delay between the two is not taken for a slow disk.
        long followers = followersIndex.getAsLong();
        return lag.isTooLong(division.getRaftLog().getFlushIndex(), followers)
                ? Optional.of("far slower than its followers'")
                : Optional.empty();
    }

    private void forgetUnfitness() {
        lag = new SyncLag();
        stepsWithoutRoom = 0;
        stepsWithoutDelivery = 0;
    }

    /** Only to followers that can commit without this member. */
    private void handOver(String unfitness) throws IOException {
        Map<NodeSpec, Standing> fit = ask(_ -> true, peer -> peer.caughtUp() && peer.hasRoom());
        if (fit.size() >= config.majority()) {
            transfer(best(fit).name(), "This member's disk is " + unfitness);
        }
    }

    /** This member still counts toward a majority, so one of these is enough. */
    void giveWayTo(Set<NodeSpec> abler) throws IOException {
        Map<NodeSpec, Standing> fit = ask(abler::contains, peer -> peer.caughtUp() && peer.hasRoom());
        if (!fit.isEmpty()) {
            transfer(best(fit).name(), "This member cannot reach what it needs, though others can");
        }
    }

    private void transfer(String successor, String reason) throws IOException {
        LOG.warn("{}, so it hands the lead to {}", reason, successor);
        transfer(RaftPeerId.valueOf(successor));
    }

    /** @param successor null to leave the choice to an election */
    private synchronized void transfer(@Nullable RaftPeerId successor) throws IOException {
        handedOver = true;
        handingOver = true;
        try {
            division.getRaftServer()
                    .transferLeadership(new TransferLeadershipRequest(
                            ClientId.randomId(),
                            division.getId(),
                            division.getMemberId().getGroupId(),
                            0,
                            successor,
                            TRANSFER_MILLIS));
        } finally {
            handingOver = false;
        }
    }

    /** The admitted peers that give the wanted answer. */
    private Map<NodeSpec, Standing> ask(Predicate<NodeSpec> whom, Predicate<Standing> wanted) {
        return PeerChannels.answers(config.others().stream().filter(whom).toList(), peers::standing).entrySet().stream()
                .filter(answer -> answer.getValue().status().floor() != null && wanted.test(answer.getValue()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static NodeSpec best(Map<NodeSpec, Standing> members) {
        return members.entrySet().stream().max(BY_LOG).orElseThrow().getKey();
    }
}
