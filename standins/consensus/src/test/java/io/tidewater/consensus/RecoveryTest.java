package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tidewater.base.Role;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.AutoCloseableReadWriteLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old, empty and damaged disks. */
@Slow
class RecoveryTest {
    private static final long RARELY = 1L << 30;
    private static final long OFTEN = 64 << 10;
    /** Several election timeouts: ample for a forbidden leader to appear. */
    private static final long WATCH_MILLIS = 3000;

    @TempDir
    Path directory;

    @Test
    void aLoneMemberWhoseElectionFailedStandsAgain() throws IOException {
        try (var group = new TestGroup(directory, 1, RARELY)) {
            group.startAll();
            group.write(1);
            group.stop(0);
            // For one run Ratis cannot write the draft of its term and vote, as on a full disk.
            Path draft = Segment.directory(group.config(0, false)).resolve("raft-meta.tmp");
            var runs = new AtomicInteger();
            group.beforeRestore = () -> {
                if (runs.incrementAndGet() == 1) {
                    assertThat(draft.toFile().mkdir()).isTrue();
                }
            };

            group.start(0);

            until("it has started again", () -> runs.get() > 1);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aDamagedListOfMembersIsWrittenAgain() throws IOException {
        try (var group = new TestGroup(directory, 1, RARELY)) {
            group.startAll();
            group.write(1);
            group.stop(0);
            Path members = group.files(0, "members").getFirst();
            TestNodes.flipBit(members, 2);

            group.startAll();

            assertThat(members).hasContent(group.name(0));
        }
    }

    @Test
    void twoWipedMembersWaitForTheOneThatHasTheLog() throws Exception {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            group.write(100);
            until("there is a snapshot", () -> group.hasSnapshotAfter(2, 0));
            group.awaitAgreement();
            group.close();
            TestNodes.wipe(group.disk(0));
            TestNodes.wipe(group.disk(1));
            group.start(0, 1);
            assertNobodyLeads(group);
            assertThat(group.replicas[0].status().problems().getFirst()).contains("store-3", "--accept-data-loss");
            group.start(2);
            group.awaitAgreement();
        }
    }

    @Test
    void anOldDiskAndALaggardDoNotOutvoteTheOnlyCompleteLog() throws Exception {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(10);
            group.awaitAgreement();
            int leader = group.leader();
            int restored = group.after(leader, 1);
            int laggard = group.after(leader, 2);
            group.stop(laggard);
            TestNodes.copyDisk(group.disk(restored), directory.resolve("backup"));
            group.write(10);
            group.close();
            TestNodes.copyDisk(directory.resolve("backup"), group.disk(restored));
            group.start(restored, laggard);
            assertNobodyLeads(group);
            group.start(leader);
            group.awaitAgreement();
        }
    }

    @Test
    void aMemberThatLostAcknowledgedEntriesCatchesUpAndCountsAgain() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(50);
            group.awaitAgreement();
            int wiped = group.after(group.leader(), 1);
            group.stop(wiped);
            TestNodes.wipe(group.disk(wiped));
            group.start(wiped);
            group.awaitAgreement();
            group.stop(group.leader());
            group.write(1); // Possible only if the wiped member votes and counts again.
            group.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aMemberWhoseTermAndVoteAFullDiskEmptiedComesBack(int size) throws IOException {
        try (var group = new TestGroup(directory, size, RARELY)) {
            for (int term = 1; term <= 3; term++) {
                group.startAll();
                group.write(5);
                group.awaitAgreement();
                group.close();
            }
            assertThat(group.files(0, "raft-meta")).hasSize(2);
            for (Path file : group.files(0, "raft-meta")) {
                Files.write(file, new byte[0]);
            }
            group.startAll();
            group.write(5);
            group.awaitAgreement();
        }
    }

    @Test
    void aMajorityVouchesForARestartedMemberWhileAnotherIsDown() throws IOException {
        try (var group = new TestGroup(directory, 5, RARELY)) {
            group.startAll();
            group.write(20);
            int leader = group.leader();
            group.stop(group.after(leader, 1), group.after(leader, 2));
            TestNodes.wipe(group.disk(group.after(leader, 1)));
            group.start(group.after(leader, 1));
            group.awaitAgreement();
        }
    }

    @Test
    void acceptingLossLetsAMajorityGoOnAndTheAbsentLogIsDiscarded() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            group.write(10);
            group.awaitAgreement();
            int absent = group.leader();
            int restored = group.after(absent, 1);
            int laggard = group.after(absent, 2);
            group.stop(laggard);
            TestNodes.copyDisk(group.disk(restored), directory.resolve("backup"));
            group.write(100);
            until("the lost entries are in a snapshot", () -> group.hasSnapshotAfter(absent, 0));
            group.close();
            TestNodes.copyDisk(directory.resolve("backup"), group.disk(restored));
            group.acknowledged.subList(10, 110).clear();

            group.start(restored, true);
            group.start(laggard);
            group.write(5);
            group.start(absent);
            group.awaitAgreement();
        }
    }

    @Test
    void damagedRecordsAndSnapshotsAreReplacedFromTheOthers() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            group.write(100);
            group.awaitAgreement();
            until("there is a snapshot", () -> group.hasSnapshotAfter(1, 0));
            group.close();
            TestNodes.flipBit(group.files(0, "log_").getFirst(), 5000);
            Files.writeString(group.files(1, "words").getFirst(), "damaged");
            group.startAll();
        }
    }

    /** A full member's clients can write nothing, so no further entry makes a snapshot due. */
    @Test
    void aMemberWithoutRoomFreesItsLogWithoutFurtherEntries() throws IOException {
        try (var group = new TestGroup(directory, 1, OFTEN)) {
            group.startAll();
            long first = group.write((int) (OFTEN * 3 / 4 / TestGroup.ENTRY_BYTES));

            group.machines[0].hasRoom = false;

            until("the log's start is purged", () -> !group.canRead(0, first));
            group.stop(0);
            group.startAll();
        }
    }

    @Test
    void aLaggardWithoutRoomForTwoStatesDropsItsOwn() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            group.write(100);
            until("it has a snapshot", () -> group.hasSnapshotAfter(0, 0));
            group.stop(0);
            long first = group.write(1);
            until("the others have purged what it needs", () -> {
                group.write(20);
                return group.running()
                        .allMatch(member -> group.hasSnapshotAfter(member, first) && !group.canRead(member, first));
            });

            group.fitsOneState = true;
            group.start(0);

            group.awaitAgreement();
            assertThat(group.disk(0).toFile().list()).containsExactly("consensus");
        }
    }

    /** A wiped follower's answer can arrive between the sender's decision against a snapshot and its next request. */
    @Test
    @Timeout(120)
    void aLeaderThatIsAskedForAPurgedEntryDoesNotTakeItsLogForDamaged() throws Exception {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            group.writeUntilPurged(-1);
            group.awaitAgreement();
            Replica leader;
            RatisRun run;
            do {
                leader = group.replicas[group.leader()];
                run = leader.run();
            } while (!findsNothingToSendFromTheFirstEntry(run));

            group.write(1);
            group.awaitAgreement();
            assertThat(leader.run()).isSameAs(run);
        }
    }

    /** False if the lead has moved, or a heartbeat was due. */
    private static boolean findsNothingToSendFromTheFirstEntry(RatisRun run) throws Exception {
        Object role = RatisShutdown.field(run.division(), "role");
        Object leader = ((AtomicReference<?>) RatisShutdown.field(role, "leaderState")).get();
        if (leader == null
                || !(Iterables.getFirst((Iterable<?>) RatisShutdown.field(leader, "senders"), null)
                        instanceof LogAppender sender)) {
            return false;
        }
        Field lock = GrpcLogAppender.class.getDeclaredField("lock");
        lock.setAccessible(true);
        try (var _ = ((AutoCloseableReadWriteLock) lock.get(sender)).writeLock(null, _ -> {})) {
            long next = sender.getFollower().getNextIndex();
            sender.getFollower().setNextIndex(0);
            AppendEntriesRequestProto request = sender.newAppendEntriesRequest(0, false);
            sender.getFollower().setNextIndex(next);
            return request == null;
        }
    }

    @Test
    void aMemberWhoseSnapshotVanishedDoesNotSkipThePurgedEntries() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            long first = group.write(1);
            until("the log's start is purged", () -> {
                group.write(10);
                return !group.canRead(0, first);
            });
            group.awaitAgreement();
            group.stop(0);
            TestNodes.wipe(group.files(0, "sm").getFirst());
            group.start(0);
            group.awaitAgreement();
        }
    }

    @Test
    void aMemberThatWasCutOffWhileALossWasAcceptedFollowsNoLeaderOfTheNewEra() {
        List<Throwable> failures = new ArrayList<>();
        var member = new Admission.Local() {
            @Override
            public PeerStatus status() {
                return new PeerStatus(7, new LogPosition(7, 100), Floor.NONE, false, false);
            }

            @Override
            public void raiseTerm(long term) {}

            @Override
            public void fail(Throwable cause) {
                failures.add(cause);
            }
        };
        Group group = new TestGroup(directory, 3, RARELY).group;
        var admission =
                new Admission(new GroupConfig(group, group.members().getFirst(), false, 1, 1), null, null, member);
        assertThat(admission.mayFollow(8)).isTrue();
        assertThat(admission.mayFollow(Admission.ERA + 1)).isFalse();
        assertThat(failures).singleElement().isInstanceOf(Admission.SupersededException.class);
    }

    @Test
    void aLoneMemberCutsATornWriteButNotADamagedRecord() throws IOException {
        try (var group = new TestGroup(directory, 1, RARELY)) {
            group.startAll();
            group.write(10);
            group.close();
            Path log = group.files(0, "log_inprogress").getFirst();
            byte[] bytes = Files.readAllBytes(log);
            Arrays.fill(bytes, (bytes.length - 1) / 512 * 512, bytes.length, (byte) 0);
            Files.write(log, bytes);
            group.acknowledged.removeLast(); // As if the power had failed before the last sync.
            group.startAll();
            group.close();

            TestNodes.flipBit(group.files(0, "log_").getFirst(), 5 * TestGroup.ENTRY_BYTES + 800);
            assertThatThrownBy(() -> group.start(0)).hasMessageContainingAll("is damaged", "--accept-data-loss");
            group.acknowledged.subList(5, 9).clear();
            group.start(0, true);
            group.awaitAgreement();
        }
    }

    /** Ratis takes a length that points past the end of the file for a torn write, and drops all that follows. */
    @ParameterizedTest(name = "{0} preallocated bytes")
    @ValueSource(ints = {0, 4096})
    void aLoneMemberDoesNotTakeADamagedLengthForATornWrite(int zeros) throws IOException {
        try (var group = new TestGroup(directory, 1, RARELY)) {
            group.startAll();
            group.write(5);
            group.close();
            Path log = group.files(0, "log_inprogress").getFirst();
            byte[] bytes = Files.readAllBytes(log);
            int firstRecord = "RaftLog1".length();
            int secondRecord = firstRecord + 1 + bytes[firstRecord] + Integer.BYTES;
            bytes[secondRecord + 1] ^= 0x40; // 8 KiB longer.
            Files.write(log, Arrays.copyOf(bytes, bytes.length + zeros));

            assertThatThrownBy(() -> group.start(0)).hasMessageContainingAll("is damaged", "--accept-data-loss");
        }
    }

    @Test
    void aLoneMemberCutsARecordThatTheFileEndsIn() throws IOException {
        try (var group = new TestGroup(directory, 1, RARELY)) {
            group.startAll();
            group.write(5);
            group.close();
            Path log = group.files(0, "log_inprogress").getFirst();
            byte[] bytes = Files.readAllBytes(log);
            Files.write(log, Arrays.copyOf(bytes, bytes.length - 100));
            group.acknowledged.removeLast(); // As if the power had failed before the last sync.
            group.startAll();
        }
    }

    /** The source takes what is applied after that for news, and so for proof that its disk is not an old one. */
    @Test
    void aLoneMemberHasNotCaughtUpWhileItReplaysItsLog() throws IOException {
        var replaying = new CompletableFuture<Void>();
        var goOn = new CompletableFuture<Void>();
        try (var group = new TestGroup(directory, 1, RARELY)) {
            group.startAll();
            group.write(5);
            group.close();
            group.beforeApply = () -> {
                replaying.complete(null);
                goOn.join();
            };
            group.start(0);
            until("the replay has begun", replaying::isDone);
            List<String> problems = group.replicas[0].status().problems();
            goOn.complete(null);

            assertThat(problems).singleElement().asString().contains("catching up");
            group.awaitAgreement();
        }
    }

    /** If it were elected, it would have to apply all that first, and nobody would serve meanwhile. */
    @Test
    void aMemberHasNotCaughtUpWhileItIsFarBehindWhatCameAfterItsStart() throws Exception {
        var permits = new Semaphore(0);
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            int slow = group.after(group.leader(), 1);
            group.stop(slow);
            group.write(1);
            group.beforeApply = permits::acquireUninterruptibly;
            group.start(slow);
            until("it replays its log", permits::hasQueuedThreads);
            group.write(100);

            Thread.sleep(WATCH_MILLIS / 3);
            permits.release(2);
            until("it has reached its floor", () -> permits.availablePermits() == 0 && permits.hasQueuedThreads());
            Thread.sleep(WATCH_MILLIS / 3);
            List<String> problems = group.replicas[slow].status().problems();
            permits.release(1000);

            assertThat(problems).singleElement().asString().contains("catching up");
            group.awaitAgreement();
        }
    }

    /** New entries would take the indexes of lost ones, and be acknowledged without being applied. */
    @Test
    void aMemberWhoseSnapshotHoldsEntriesThatTheLogHasLostLeadsOnlyFromThatSnapshot() throws IOException {
        try (var group = new TestGroup(directory, 1, OFTEN)) {
            group.hold = 0;
            group.startAll();
            group.write(100);
            group.machines[0].hold = 85;
            until("there is a snapshot", () -> group.hasSnapshotAfter(0, 0));
            group.close();
            Path log = group.files(0, "log_inprogress").getFirst();
            TestNodes.flipBit(log, (int) Files.size(log) - 3 * TestGroup.ENTRY_BYTES);
            group.survivesLossOfLog = false;
            group.start(0, true);
            assertStopsForLostLog(group);

            group.survivesLossOfLog = true;
            group.start(0, false);
            assertStopsForLostLog(group);

            group.start(0, true);
            group.write(5);
            group.awaitAgreement();
            group.close();
            group.startAll();
        }
    }

    @Test
    void aLoneMemberLosesNothingToDamageInLogThatItsSnapshotCovers() throws IOException {
        try (var group = new TestGroup(directory, 1, OFTEN)) {
            group.hold = 0;
            group.startAll();
            group.write(100);
            group.machines[0].hold = 85;
            until("there is a snapshot", () -> group.hasSnapshotAfter(0, 0));
            group.write(5);
            group.close();
            TestNodes.flipBit(group.files(0, "log_").getFirst(), 5000);

            group.startAll();
        }
    }

    @Test
    void aLeaderDoesNotKeepItsTermAmongMembersThatAllMayHaveForgottenALaterOne() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            int leader = group.leader();
            long term = group.leadership().term();

            group.stop(group.after(leader, 1), group.after(leader, 2));
            group.start(group.after(leader, 1), group.after(leader, 2));

            assertThat(group.leadership().term()).isGreaterThan(term);
        }
    }

    private static void assertStopsForLostLog(TestGroup group) {
        until("it has led or stopped", () -> {
            ReplicaStatus status = group.replicas[0].status();
            assertThat(status.leading()).isFalse();
            return String.join(" ", status.problems()).contains("that the log has lost");
        });
        group.close();
    }

    /** Each round keeps one current disk, and leaves the others intact, old or empty. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void allMembersRestartAtOnceOnAMixOfDisks(long seed) throws IOException {
        var random = new Random(seed);
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            for (int round = 0; round < 3; round++) {
                group.write(1 + random.nextInt(150));
                int current = group.leader();
                group.close();
                for (int member = 0; member < 3; member++) {
                    Path backup = directory.resolve("backup-" + member);
                    int fate = member == current ? 0 : random.nextInt(3);
                    if (fate == 0) {
                        TestNodes.copyDisk(group.disk(member), backup);
                    } else if (fate == 1 && Files.exists(backup)) {
                        TestNodes.copyDisk(backup, group.disk(member));
                    } else {
                        TestNodes.wipe(group.disk(member));
                    }
                }
                group.startAll();
            }
        }
    }

    @Test
    void aMemberIsReplacedAtAnotherAddress() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(10);
            group.awaitAgreement();
            group.stop(0);
            var members = new ArrayList<>(group.group.members());
            members.set(
                    0,
                    TestNodes.onLoopback(Role.STORE, 1, directory.resolve("new"))
                            .getFirst());
            group.group = new Group(group.group.cluster(), members);
            group.start(0);
            for (int member = 1; member < 3; member++) {
                group.stop(member);
                group.start(member);
            }
            group.awaitAgreement();
            group.stop(1);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void theVotersCannotChange() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.start(0);
            group.close();
            var self = group.group.members().getFirst();
            var alone = new GroupConfig(new Group(group.group.cluster(), List.of(self)), self, false, 1 << 20, RARELY);
            assertThatThrownBy(() -> Replica.start(alone, new ListMachine())).hasMessageContaining("store.voters");
        }
    }

    private static void assertNobodyLeads(TestGroup group) throws InterruptedException {
        Thread.sleep(WATCH_MILLIS);
        assertThat(group.running().mapToObj(member -> group.replicas[member].status()))
                .allSatisfy(status -> assertThat(status.leader()).isNull());
    }
}
