package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.Secret;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class ReplicaTest {
    private static final long RARELY = 1L << 30;
    private static final long OFTEN = 64 << 10;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void pipelinedAppendsCommitInOrderAndSurviveARestart(int size) throws IOException {
        try (var group = new TestGroup(directory, size, RARELY)) {
            group.startAll();
            group.write(3000);
            group.awaitAgreement();
            group.close();
            group.startAll();
            assertThat(readAll(group.replicas[0], 0)).isEqualTo(group.acknowledged);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aResignedLeadershipAppendsNothingAndALaterTermFollows(int size) throws IOException {
        try (var group = new TestGroup(directory, size, RARELY)) {
            group.startAll();
            Leadership old = group.leadership();
            old.resign();
            assertThat(group.leadership().term()).isGreaterThan(old.term());
            assertThatThrownBy(() -> old.append(TestGroup.entry("late")).join())
                    .cause()
                    .isInstanceOfSatisfying(
                            NotLeaderException.class,
                            e -> assertThat(e.mayCommit()).isFalse());
            group.write(5);
            group.awaitAgreement();
        }
    }

    @Test
    void aLeaderWithoutAMajorityConfirmsNothingThoughNothingWasCommittedSince() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            int leader = group.leader();
            Leadership leadership = group.leadership();
            group.stop(group.after(leader, 1), group.after(leader, 2));
            assertThatThrownBy(() -> leadership.confirm().join()).hasCauseInstanceOf(NotLeaderException.class);
        }
    }

    /** A deposed leader that has not noticed is one whose peers know a later term, or may have forgotten one. */
    @Test
    void onlyAdmittedPeersThatKnowNoLaterTermConfirmALeader() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY);
                var peers = new PeerChannels(group.group, ClusterTls.forClient(group.group.cluster()))) {
            var first = new GroupConfig(group.group, group.group.members().getFirst(), false, 1, 1);
            LongPredicate confirms = term -> new QuorumCheck(first, peers, term)
                    .request()
                    .handle((_, failure) -> failure == null)
                    .join();
            group.start(1, 2);
            until(
                    "both answer",
                    () -> first.others().stream()
                            .allMatch(peer -> peers.status(peer)
                                    .handle((_, failure) -> failure == null)
                                    .join()));
            assertThat(confirms.test(Long.MAX_VALUE)).isFalse();

            group.start(0);
            group.awaitAgreement();
            long term = group.leadership().term();
            until(
                    "the leader's term is confirmed",
                    () -> confirms.test(group.leadership().term()));
            assertThat(confirms.test(term - 1)).isFalse();
        }
    }

    /** Only the quorum check's own connections are cut, so Ratis has no reason to step down. */
    @Test
    void aLeaderThatCanStillCommitConfirmsNothingWithoutAQuorumRound() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            Replica leader = group.replicas[group.leader()];
            Leadership leadership = leader.leadership().orElseThrow();
            leader.peers().close();

            assertThatThrownBy(() -> leadership.confirm().join())
                    .cause()
                    .isInstanceOf(NotLeaderException.class)
                    .hasMessageContaining("No majority confirms");
            assertThat(leadership.append(TestGroup.entry("word")).join().index())
                    .isPositive();
        }
    }

    /** A replica that has lost the lead may have gone back to its snapshot. */
    @Test
    void aQueryThatOutlastsTheLeadershipGetsNoAnswer() throws IOException {
        try (var group = new TestGroup(directory, 1, RARELY);
                var channels = new PeerChannels(group.group, ClusterTls.forClient(group.group.cluster()))) {
            group.startAll();
            group.machines[0].beforeQuery = group.leadership()::resign;
            var reply =
                    channels.call(group.group.members().getFirst(), PeerRpc.QUERY, new byte[0], Duration.ofSeconds(60));
            assertThatThrownBy(reply::join).hasMessageContaining("no longer leads");
        }
    }

    @Test
    void aMajorityRecallsWithoutALeaderAndAMemberThatIsBehindDoesNot() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY);
                var network = new Partitions();
                var channels = new PeerChannels(group.group, ClusterTls.forClient(group.group.cluster()))) {
            group.startAll();
            int behind = group.after(group.leader(), 1);
            network.isolate(group.name(behind));
            group.write(2);
            int current = group.after(behind, 1);
            until(
                    "a majority has applied both",
                    () -> recall(channels, group, current).isPresent());

            network.partAll();
            until(
                    "nobody leads",
                    () -> group.running()
                            .allMatch(member ->
                                    group.replicas[member].leadership().isEmpty()));

            until("it is recalled", () -> recall(channels, group, current).equals(Optional.of("2")));
            assertThat(recall(channels, group, behind)).isEmpty();
        }
    }

    @Test
    void membersThatHaveYetToApplyAnEntryRecallNothing() throws IOException {
        var mayApply = new CompletableFuture<Void>();
        try (var group = new TestGroup(directory, 3, RARELY);
                var channels = new PeerChannels(group.group, ClusterTls.forClient(group.group.cluster()))) {
            var committed = new CompletableFuture<Void>();
            group.beforeApply = () -> {
                committed.complete(null);
                mayApply.join();
            };
            group.startAll();
            var write = CompletableFuture.runAsync(() -> group.write(1), Environment.SYSTEM.io());
            try {
                committed.join();

                assertThat(group.running())
                        .allMatch(member -> recall(channels, group, member).isEmpty());
            } finally {
                mayApply.complete(null);
                write.join();
            }
        }
    }

    @Test
    void aMemberRecallsForOneCallerAtATime() throws IOException {
        var mayEnd = new CompletableFuture<Void>();
        try (var group = new TestGroup(directory, 1, RARELY);
                var channels = new PeerChannels(group.group, ClusterTls.forClient(group.group.cluster()))) {
            group.startAll();
            group.write(1);
            until("it is recalled", () -> recall(channels, group, 0).isPresent());
            var begun = new CompletableFuture<Void>();
            group.machines[0].beforeRecall = () -> {
                if (begun.complete(null)) {
                    mayEnd.join();
                }
            };
            var first = CompletableFuture.supplyAsync(() -> recall(channels, group, 0), Environment.SYSTEM.io());
            try {
                until("the first has begun", begun::isDone);

                assertThat(recall(channels, group, 0)).isEmpty();
            } finally {
                mayEnd.complete(null);
            }
            assertThat(first.join()).contains("1");
            assertThat(recall(channels, group, 0)).contains("1");
        }
    }

    private static Optional<String> recall(PeerChannels channels, TestGroup group, int member) {
        return PeerChannels.await(channels.call(
                        group.group.members().get(member), PeerRpc.RECALL, new byte[0], Duration.ofSeconds(60)))
                .map(answer -> new String(answer, UTF_8));
    }

    @Test
    void queriesThatShareQuorumChecksDoNotCancelEachOther() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY);
                var channels = new PeerChannels(group.group, ClusterTls.forClient(group.group.cluster()))) {
            group.startAll();
            var answered = new AtomicInteger();
            until("800 queries were answered", () -> {
                int leader = group.leader();
                Optional<Leadership> leadership = group.replicas[leader].leadership();
                List<Boolean> answers = Environment.SYSTEM.inParallel(
                        Collections.nCopies(8, group.group.members().get(leader)),
                        member -> Stream.generate(
                                        () -> channels.call(member, PeerRpc.QUERY, new byte[0], Duration.ofSeconds(60)))
                                .limit(25)
                                .allMatch(reply -> reply.handle((_, failure) -> failure == null)
                                        .join()));
                // A query may fail only because the lead has moved, as it can on a busy machine.
                if (leadership.filter(TestGroup::isConfirmed).isPresent()) {
                    assertThat(answers).containsOnly(true);
                    answered.addAndGet(8 * 25);
                }
                return answered.get() >= 800;
            });
        }
    }

    @Test
    void aClientFollowsTheLeader() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY);
                var client = new GroupClient(group.group)) {
            group.startAll();
            Duration patience = Duration.ofSeconds(60);
            assertThat(client.command("a".getBytes(UTF_8), patience))
                    .asString(UTF_8)
                    .isEqualTo("1");
            group.stop(group.leader());
            assertThat(client.query(new byte[0], patience)).asString(UTF_8).isEqualTo("1");
        }
    }

    @Test
    void aMemberThatCaughtUpFromASnapshotStillHoldsTheNeededLog() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.hold = 600;
            group.startAll();
            int leader = group.leader();
            long first = group.write(1);
            while (group.acknowledged.size() < 1000) {
                group.write(100);
                group.awaitAgreement();
                Replica replica = group.replicas[leader];
                long applied = replica.status().appliedIndex();
                if (applied > 200 && applied < 600) {
                    until("a snapshot is taken", () -> group.hasSnapshotAfter(leader, applied - 80));
                }
            }
            until("the log's start is purged", () -> !group.canRead(leader, first));
            int wiped = group.after(leader, 1);
            group.stop(wiped);
            TestNodes.wipe(group.disk(wiped));
            group.start(wiped);
            group.awaitAgreement();

            assertThat(group.machines[wiped].restoredSnapshot).isTrue();
            assertThat(readAll(group.replicas[wiped], 600))
                    .hasSizeGreaterThan(400)
                    .isEqualTo(readAll(group.replicas[leader], 600));
            group.close();
            group.startAll();
        }
    }

    @Test
    void aMemberWhoseStateMachineFailsRestartsAndSkipsNothing() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(10);
            ListMachine failing = group.machines[group.after(group.leader(), 1)];
            failing.failNextApply = true;
            group.write(10);
            group.awaitAgreement();
            assertThat(failing.failNextApply).as("the fault is still to come").isFalse();
        }
    }

    /** Ratis applies what is committed before it closes, and a full disk can fail that. */
    @Test
    void aMemberClosesThoughApplyingFailsMeanwhile() throws IOException {
        var group = new TestGroup(directory, 1, RARELY);
        group.startAll();
        group.write(500);
        group.close();
        var injected = new AtomicBoolean();
        group.beforeApply = () -> {
            Environment.SYSTEM.sleep(Duration.ofMillis(20));
            if (Thread.getAllStackTraces().values().stream()
                    .flatMap(Stream::of)
                    .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"))) {
                injected.set(true);
                throw new IllegalStateException("No space left on device");
            }
        };
        group.start(0);
        until("it replays its log", () -> group.replicas[0].status().appliedIndex() > 1);

        Thread closing = Thread.ofPlatform().daemon().start(group::close);

        until("it has closed", () -> !closing.isAlive());
        assertThat(injected).as("applying failed while it closed").isTrue();
        group.beforeApply = () -> {};
        try (group) {
            group.startAll();
        }
    }

    @Test
    void aClientWithAnotherClustersKeyIsRefused() throws IOException {
        try (var group = new TestGroup(directory, 1, RARELY)) {
            group.startAll();
            var cluster = group.group.cluster().withSecrets(Map.of(Secret.CLUSTER_KEY, "guess"));
            try (var stranger = new GroupClient(new Group(cluster, group.group.members()))) {
                assertThatThrownBy(() -> stranger.command(new byte[] {'x'}, Duration.ofSeconds(1)))
                        .isInstanceOf(IOException.class);
            }
            assertThat(group.machines[0].words()).isEmpty();
        }
    }

    private static List<String> readAll(Replica replica, long from) throws IOException {
        List<String> words = new ArrayList<>();
        for (Optional<Entry> entry = replica.read(from);
                entry.isPresent();
                entry = replica.read(entry.get().index() + 1)) {
            words.add(ListMachine.word(entry.get()));
        }
        return words;
    }
}
