package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.segmented.HungDisks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated("Ratis's hooks are global")
@Execution(ExecutionMode.SAME_THREAD)
@Slow
class SuccessionTest {
    private static final long RARELY = 1L << 30;
    private static final long OFTEN = 64 << 10;

    @TempDir
    Path directory;

    @Test
    void aLeaderWhoseDiskHangsHandsOverAndLosesNothing() throws IOException {
        try (var disks = new HungDisks();
                var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(5);
            int hung = group.leader();

            disks.hang(group.group.members().get(hung).name());
            var _ = group.leadership().append(TestGroup.entry("stuck"));

            until("another member leads", () -> group.leads(group.after(hung, 1)) || group.leads(group.after(hung, 2)));
            group.acknowledged.add("stuck"); // Both followers have it.
            group.write(5);
            disks.mend();
            group.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderWhoseEntriesAreLostStepsDown(boolean oneHearsNothing) throws IOException {
        try (var partitions = new Partitions();
                var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(5);
            group.awaitAgreement();
            int stuck = group.leader();

            if (oneHearsNothing) {
                partitions.part(group.name(stuck), group.name(group.after(stuck, 1)));
            }
            partitions.loseEntriesFrom(group.name(stuck));
            var _ = group.leadership().append(TestGroup.entry("stuck"));

            until(
                    "another member leads",
                    () -> group.leads(group.after(stuck, 1)) || group.leads(group.after(stuck, 2)));
            group.write(5);
            partitions.heal();
            group.awaitAgreement();
        }
    }

    /** Otherwise it would win nearly half of the elections itself. */
    @Test
    void aLeaderThatStepsDownHasAFollowerStandAtOnce() throws IOException {
        try (var partitions = new Partitions();
                var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(5);

            // On a busy machine the lead may move by itself.
            until("a follower stands early", () -> {
                group.running()
                        .forEach(member -> group.replicas[member].leadership().ifPresent(leadership -> {
                            partitions.loseEntriesFrom(group.name(member));
                            var _ = leadership.append(TestGroup.entry("stuck"));
                        }));
                return group.running()
                        .anyMatch(member ->
                                group.replicas[member].run().succession().hasStoodEarly());
            });
        }
    }

    /** The silent one may be cut off from this member alone. */
    @Test
    void itStepsDownBesideAFollowerThatItCannotAsk() throws IOException {
        try (var partitions = new Partitions();
                var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(5);
            group.awaitAgreement();
            int stuck = group.leader();
            var leadership = group.leadership();

            group.stop(group.after(stuck, 1));
            partitions.loseEntriesFrom(group.name(stuck));
            var appended = leadership.append(TestGroup.entry("stuck"));

            until("it has given up the entry", appended::isDone);
        }
    }

    @Test
    void itStepsDownBesideAFollowerThatAwaitsASnapshotIfTheOthersAreAMajority() throws IOException {
        try (var partitions = new Partitions();
                var group = new TestGroup(directory, 5, OFTEN)) {
            group.startAll();
            int behind = group.after(group.leader(), 1);
            partitions.isolate(group.name(behind));
            group.writeUntilPurged(behind);
            int stuck = group.leader();
            var leadership = group.leadership();

            partitions.loseEntriesFrom(group.name(stuck));
            var appended = leadership.append(TestGroup.entry("stuck"));

            until("it has given up the entry", appended::isDone);
        }
    }

    @Test
    void aLeaderThatStillReachesAMajorityStays() throws Exception {
        try (var partitions = new Partitions();
                var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(5);
            group.awaitAgreement();

            partitions.loseEntriesTo(group.name(group.after(group.leader(), 1)));
            group.write(5);
            Thread.sleep(Succession.STEP.multipliedBy(Succession.STEPS_WITHOUT_DELIVERY * 5 / 4));

            assertThat(group.replicas)
                    .noneMatch(replica -> replica.run().succession().hasHandedOver());
        }
    }

    @Test
    void aLeaderWithoutRoomHandsOverOnceAMajorityHasSome() throws Exception {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            int full = group.leader();
            group.machines[group.after(full, 1)].hasRoom = false;
            group.machines[full].hasRoom = false;

            Thread.sleep(Succession.STEP.multipliedBy(40));
            // On a busy machine a time-out may move the lead, which is no handover.
            assertThat(group.replicas[full].run().succession().hasHandedOver()).isFalse();

            group.machines[group.after(full, 1)].hasRoom = true;
            until("another member leads", () -> group.leader() != full);
            group.write(5);
            group.awaitAgreement();
        }
    }

    @Test
    void aLeaderThatIsCutOffFromItsWorkGivesWayOnlyToAMemberThatIsNot() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            int able = group.after(group.leader(), 2);
            Stream.of(able, group.after(able, 2), group.after(able, 1))
                    .forEach(member -> group.machines[member].cutOff = true);

            until("it has been asked several times", () -> group.machines[able].probes.get() >= 4 || group.leads(able));
            assertThat(group.replicas)
                    .noneMatch(replica -> replica.run().succession().hasHandedOver());

            group.machines[able].cutOff = false;
            until("the able one leads", () -> group.leader() == able);
            group.write(5);
            group.awaitAgreement();
        }
    }

    /** On a busy machine a time-out may come first, so this asks only that it happens. */
    @Test
    void aLeaderThatClosesItsPortIsReplacedWithoutWaitingForATimeOut() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            boolean stoodEarly = false;
            group.startAll();
            for (int attempt = 0; attempt < 5 && !stoodEarly; attempt++) {
                int leader = group.leader();
                group.stop(leader);
                group.write(5);
                stoodEarly = group.running()
                        .anyMatch(member ->
                                group.replicas[member].run().succession().hasStoodEarly());
                group.start(leader);
                group.awaitAgreement();
            }
            assertThat(stoodEarly).isTrue();
        }
    }

    @Test
    void onlyAnUnbrokenRunOfSlowSyncsIsTooLong() {
        assertThat(findsLag(30, 30, 30)).isTrue();
        assertThat(findsLag(100)).isTrue();
        assertThat(findsLag(30, 1, 30, 1, 30)).isFalse();
        assertThat(findsLag(IntStream.generate(() -> 5).limit(1000).toArray())).isFalse();
    }

    /** The leader syncs each entry so many steps after its followers. */
    private static boolean findsLag(int... waits) {
        var lag = new SyncLag();
        var index = new AtomicInteger();
        return IntStream.of(waits).anyMatch(wait -> {
            int entry = index.incrementAndGet();
            return IntStream.range(0, wait).anyMatch(_ -> lag.isTooLong(entry - 1, entry));
        });
    }
}
