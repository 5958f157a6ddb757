package io.tidewater.consensus;

import io.tidewater.base.ClusterTls;
import io.tidewater.base.NodeSpec;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a member's Ratis server, from its start, unadmitted, until it is closed or fails. */
final class RatisRun implements Admission.Local, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisRun.class);

    /** A follower that has been silent this long no longer holds back snapshots and purging. */
    private static final Duration FOLLOWER_PATIENCE = Duration.ofSeconds(10);

    private static final Duration LEADERLESS_PATIENCE = Duration.ofSeconds(2);

    private static final int PURGE_STEPS = 24;

    /** A member that has more entries to apply takes no part in a {@link Recall}. */
    private static final int MAX_UNAPPLIED = 256;

    private final GroupConfig config;
    private final StateMachine machine;
    private final PeerChannels peers;
    private final Incarnations incarnations;
    private final BooleanSupplier acceptsLoss;
    private final RaftGroupId group;
    private final Snapshots snapshots;
    private final IncomingSnapshots incoming;
    private final LogHold hold;
    private final Pace pace = new Pace();
    private final DurableNames names;
    private final MachineAdapter adapter;
    private final Admission admission;
    private final CatchUp catchUp;
    private final Relief relief;
    private final SyncedReplies replies = new SyncedReplies(() -> division().getRaftLog());
    private final AppendOrder order = new AppendOrder(() -> division().getRaftLog(), replies);
    private final RatisThreads threads;
    private final RaftServer server;
    private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile RaftServer.@Nullable Division division;
    private volatile Runnable endEvictor = () -> {};
    private volatile @Nullable Succession succession;
    private long ledAt = System.nanoTime();
    private long latestLabel = -1;
    private long previousLabel = -1;
    private long purgedThrough = -1;

    RatisRun(
            GroupConfig config,
            StateMachine machine,
            ClusterTls tls,
            PeerChannels peers,
            Fence fence,
            BooleanSupplier acceptsLoss)
            throws IOException {
        this.config = config;
        this.machine = machine;
        this.peers = peers;
        this.incarnations = fence.incarnations();
        this.acceptsLoss = acceptsLoss;
        this.group = RatisSettings.groupId(config.name());
        this.snapshots = new Snapshots(config, machine, GroupConfig.MAX_LOG_ENTRIES);
        this.hold = new LogHold(config.snapshotEveryBytes());
        this.names = new DurableNames(config, this::fail);
        this.incoming = new IncomingSnapshots(Snapshots.staging(config), machine);
        this.adapter = new MachineAdapter(config, machine, snapshots, incoming, names, peers, this::fail);
        this.catchUp = new CatchUp(config.group().electionTimeout());
        this.relief = new Relief(config, peers, machine);
        this.admission = new Admission(config, peers, incarnations, this);
        var parameters = new Parameters();
        GrpcConfigKeys.TLS.setConf(parameters, new GrpcTlsConfig(tls.keyManager(), tls.trustManager(), true));
        var service = new PeerService(
                        machine,
                        adapter,
                        this::status,
                        this::standing,
                        this::succession,
                        new Recall(config, peers, this::recall))
                .definition(config.group());
        var gate = new AdmissionGate(PeerRpc.service(config.group()), admission);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, _) -> builder.addService(service)
                        .intercept(names)
                        .intercept(order)
                        .intercept(gate)
                        .intercept(fence)
                        .directExecutor()
                        .callExecutor(new CallThreads(config.group())));
        new Transport.Listener(
                        follower -> followers.put(follower.getId(), follower),
                        this::fail,
                        incarnations::stamp,
                        replies,
                        incoming,
                        () -> new TransferCheck(machine, Snapshots.directory(config)))
                .addTo(parameters);
        this.threads = new RatisThreads(config.self().name(), this::fail);
        this.server = RaftServer.newBuilder()
                .setThreadGroup(threads)
                .setServerId(RaftPeerId.valueOf(config.self().name()))
                .setGroup(RatisSettings.group(config))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(adapter)
                .setProperties(RatisSettings.properties(config))
                .setParameters(parameters)
                .build();
    }

    void start() throws IOException {
        // The first address that Ratis hears for a peer wins, so the cluster's file overrides those in the log.
        server.getServerRpc().addRaftPeers(RatisSettings.group(config).getPeers());
        server.start();
        RaftServer.Division started = server.getDivision(group);
        endEvictor = RatisShutdown.adoptEvictor(started.getRaftLog());
        requireNoHole(started.getRaftLog());
        succession = new Succession(config, peers, started, order, machine::hasRoom, this::followersIndex);
        division = started;
        adapter.attach(started);
    }

    /** A crash while Ratis swaps snapshots can leave none, beside a log whose start has been purged. */
    private void requireNoHole(RaftLog log) throws DamagedSnapshotException {
        long next = adapter.applied().index() + 1;
        if (log.getStartIndex() > next) {
            throw new DamagedSnapshotException(
                    "The snapshot does not reach the log", new IOException("No entry " + next));
        }
    }

    RaftServer.Division division() {
        return Objects.requireNonNull(division, "The member is still starting");
    }

    Succession succession() {
        return Objects.requireNonNull(succession, "The member is still starting");
    }

    @Override
    public void fail(Throwable cause) {
        failure.compareAndSet(null, cause);
    }

    /** Throws if the run has failed, and otherwise keeps leadership events flowing. */
    void supervise() throws IOException {
        Throwable cause = failure.get();
        if (cause != null) {
            throw cause instanceof IOException io ? io : new IOException(cause);
        }
        incarnations.requireRunMayGoOn();
        if (!division().getInfo().isAlive()) {
            throw new IOException("Ratis has stopped");
        }
        threads.requireElectionOfCandidate(division());
        if (adapter.reconcileLeadership() && !succession().isHandingOver()) {
            server.transferLeadership(
                    new TransferLeadershipRequest(ClientId.randomId(), server.getId(), group, 0, null, 1000));
        }
    }

    /** Seeks a floor while this member has none, or has long been without a leader. Blocks on silent peers. */
    void seekAdmission() {
        if (admission.floor() != null && division().getInfo().getLeaderId() != null) {
            ledAt = System.nanoTime();
        } else if (admission.floor() == null || System.nanoTime() - ledAt > LEADERLESS_PATIENCE.toNanos()) {
            try {
                admission.attempt();
                ledAt = System.nanoTime();
            } catch (IOException e) {
                fail(e);
            }
        }
    }

    /**
     * Gives up a state that keeps the leader's snapshot out. This member can take no entry meanwhile, so a fresh commit
     * proves that a majority holds everything without it. Blocks on silent peers.
     */
    void makeRoom() {
        try {
            if (lacksRoom() && !lastEntry().equals(LogPosition.EMPTY) && admission.groupCommits() && lacksRoom()) {
                fail(new IncomingSnapshots.NoRoomException());
            }
        } catch (IOException e) {
            fail(e);
        }
    }

    private boolean lacksRoom() {
        return incoming.lacksRoom(lastEntry());
    }

    /**
     * Takes a snapshot when one is due, and purges up to the one before it, so that a short absence needs no snapshot.
     * Without room on its disk or in its heap it keeps no such spare, since no writes may come to bring the next snapshot about.
     * Both wait {@linkplain LogHold a while} for a follower that is catching up, which needs the files and the entries.
     */
    void compactLog() throws IOException {
        RaftLog log = division().getRaftLog();
        boolean fillsHeap = log.getNextIndex() - log.getStartIndex() >= GroupConfig.MAX_LOG_ENTRIES;
        if (division().getInfo().isLeader()
                && !fillsHeap
                && followers.values().stream().anyMatch(this::isCatchingUp)
                && hold.lasts(snapshots.appliedBytes(), snapshots.latestBytes(), room())) {
            return;
        }
        snapshots.takeIfDue();
        SnapshotInfo latest = snapshots.getLatestSnapshot();
        if (latest != null && latest.getIndex() != latestLabel) {
            previousLabel = latestLabel;
            latestLabel = latest.getIndex();
        }
        if (fillsHeap || hold.isOutOfRoom() || !machine.hasRoom()) {
            previousLabel = latestLabel;
        }
        // Ratis deletes files on the thread that syncs entries, so a large purge would hold up commits.
        if (purgedThrough < previousLabel) {
            long from = Math.max(purgedThrough, log.getStartIndex());
            purgedThrough = Math.min(previousLabel, from + Math.ceilDiv(latestLabel - from, PURGE_STEPS));
            var _ = log.purge(purgedThrough);
        } else {
            hold.end();
        }
    }

    private long room() throws IOException {
        return Files.getFileStore(config.directory()).getUsableSpace() - machine.reservedBytes();
    }

    void checkPace() {
        pace.step(
                adapter.applied().index(),
                Math.max(leadersCommitIndex(), division().getRaftLog().getNextIndex() - 1));
    }

    private boolean isCatchingUp(FollowerInfo follower) {
        return follower.getMatchIndex() < latestLabel
                && follower.getLastRpcResponseTime().elapsedTimeMs() < FOLLOWER_PATIENCE.toMillis();
    }

    private LogPosition lastEntry() {
        LogPosition log = LogPosition.of(division().getRaftLog().getLastEntryTermIndex());
        SnapshotInfo snapshot = snapshots.getLatestSnapshot();
        return snapshot != null && snapshot.getIndex() > log.index() ? LogPosition.of(snapshot.getTermIndex()) : log;
    }

    @Override
    public PeerStatus status() {
        RaftServer.Division local = division();
        LogPosition log = lastEntry();
        // The floor is read first: the term was raised before it was set.
        Floor floor = admission.floor();
        long term = Math.max(local.getInfo().getCurrentTerm(), log.term());
        // No reply covers a candidate's vote for itself. But each voter asks for its status first: see Admission.
        names.beforeAnswering();
        return new PeerStatus(term, log, floor, adapter.leadership().isPresent(), acceptsLoss.getAsBoolean());
    }

    private Standing standing() {
        return new Standing(
                status(),
                machine.isWitness(),
                hasCaughtUp(),
                machine.hasRoom(),
                succession().isOrphaned());
    }

    void seekSuccessor() {
        try {
            succession().step(this::standing);
        } catch (IOException e) {
            LOG.warn("The lead could not be passed on", e);
        }
    }

    void seekRelief() {
        try {
            succession().giveWayTo(relief.abler());
        } catch (IOException e) {
            LOG.warn("The lead could not be passed on", e);
        }
    }

    private long followersIndex() {
        return followers.values().stream()
                .map(FollowerInfo::getMatchIndex)
                .sorted(Comparator.reverseOrder())
                .skip(config.majority() - 1)
                .findFirst()
                .orElse(RaftLog.INVALID_LOG_INDEX);
    }

    /** Ratis has no setter, but adopts the term of any candidate, here a made-up one whose log is empty. */
    @Override
    public void raiseTerm(long term) throws IOException {
        if (division().getInfo().getCurrentTerm() >= term) {
            return;
        }
        server.requestVote(RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group))
                        .setRequestorId(ByteString.copyFromUtf8(
                                config.others().getFirst().name()))
                        .setReplyId(server.getId().toByteString()))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.PROTO_DEFAULT.toProto())
                .build());
        if (division().getInfo().getCurrentTerm() < term) {
            throw new IOException("Ratis did not adopt term " + term);
        }
        names.beforeAnswering();
    }

    void reconnect(NodeSpec peer) {
        server.getServerRpc().handleException(RaftPeerId.valueOf(peer.name()), new SocketTimeoutException(), true);
    }

    Optional<Leadership> leadership() {
        return adapter.leadership().map(Leadership.class::cast);
    }

    Optional<Entry> read(long fromIndex) throws IOException {
        RaftLog log = division().getRaftLog();
        for (long index = Math.max(fromIndex, 1); index <= adapter.applied().index(); index++) {
            LogEntryProto logged;
            try {
                logged = log.get(index);
            } catch (RaftLogIOException e) {
                if (index >= log.getStartIndex()) {
                    fail(e);
                }
                throw e;
            }
            if (logged == null) {
                throw new IOException("Entry %d has been purged from the log".formatted(index));
            }
            Entry entry = MachineAdapter.toEntry(logged);
            if (entry != null) {
                return Optional.of(entry);
            }
        }
        return Optional.empty();
    }

    private byte[] recall(byte[] request) throws IOException {
        Floor floor = admission.floor();
        LogPosition applied = adapter.applied();
        RaftLog log = division().getRaftLog();
        long end = log.getNextIndex();
        if (floor == null || !applied.reaches(floor.log()) || end - applied.index() > MAX_UNAPPLIED) {
            throw new IOException("This member is catching up");
        }
        List<Entry> unapplied = new ArrayList<>();
        for (long index = applied.index() + 1; index < end; index++) {
            LogEntryProto logged = log.get(index);
            if (logged == null) {
                throw new IOException("Entry %d has just left the log".formatted(index));
            }
            Optional.ofNullable(MachineAdapter.toEntry(logged)).ifPresent(unapplied::add);
        }
        // The state goes back when the replica restarts, which it does only once this run has ended.
        return machine.recall(request, unapplied)
                .filter(_ -> isAdmitted() && division().getInfo().isAlive())
                .orElseThrow(() -> new IOException("This member cannot be sure"));
    }

    boolean isAdmitted() {
        return admission.floor() != null && !incarnations.isReplaced();
    }

    boolean hasCaughtUp() {
        if (division().getInfo().getLeaderId() == null) {
            return false;
        }
        // A lone member has learnt no floor, and its whole log lies before the entry that opens its term.
        Floor floor = config.others().isEmpty()
                ? new Floor(division().getInfo().getCurrentTerm(), LogPosition.EMPTY)
                : admission.floor();
        return floor != null
                && adapter.applied().reaches(floor.log())
                && adapter.applied().term() >= floor.term()
                && catchUp.isClose(adapter.applied().index(), this::leadersCommitIndex);
    }

    private long leadersCommitIndex() {
        RaftPeerId leader = division().getInfo().getLeaderId();
        return division().getCommitInfos().stream()
                .filter(member -> RaftPeerId.valueOf(member.getServer().getId()).equals(leader))
                .mapToLong(CommitInfoProto::getCommitIndex)
                .findAny()
                .orElseGet(() -> division().getRaftLog().getLastCommittedIndex());
    }

    ReplicaStatus report() {
        RaftPeerId leader = division().getInfo().getLeaderId();
        return new ReplicaStatus(
                adapter.leadership().isPresent(),
                leader == null ? null : leader.toString(),
                division().getInfo().getCurrentTerm(),
                adapter.applied().index(),
                problems(leader != null));
    }

    private List<String> problems(boolean hasLeader) {
        if (admission.floor() == null && admission.silent().isEmpty()) {
            return List.of(
                    incarnations.stamp().own() == null
                            ? "No member of its group has called it yet. If that lasts, their files give its name another address."
                            : "It is checking with its group whether its disk is current.");
        }
        if (admission.floor() == null) {
            return List.of(
                    ("It cannot tell whether its disk is current without a leader, or else %s. Start them, or if they are"
                                    + " lost for good, start this node with --accept-data-loss.")
                            .formatted(String.join(", ", admission.silent())));
        }
        if (incoming.lacksRoom(adapter.applied())) {
            return List.of("Its disk has too little room for its leader's snapshot. Free some space.");
        }
        if (!hasLeader) {
            return List.of("It has no leader: a majority of its group is down, cut off or electing.");
        }
        return hasCaughtUp() ? pace.problem().stream().toList() : List.of("It is catching up with its group's leader.");
    }

    @Override
    public void close() throws IOException {
        try (names) {
            try {
                adapter.detach();
            } finally {
                endEvictor.run();
                RaftServer.Division started = division;
                if (started == null) {
                    server.close();
                } else {
                    RatisShutdown.close(server, started);
                }
                snapshots.suspend();
            }
        }
    }
}
