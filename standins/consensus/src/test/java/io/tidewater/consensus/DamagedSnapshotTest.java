package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Slow
class DamagedSnapshotTest {
    private static final long OFTEN = 64 << 10;
    private static final String DISCARDED = "consensus.discarded";

    @TempDir
    Path directory;

    @Test
    void aLeaderSendsNoDamageAndKeepsTheLastCopy() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            leaveTheOnlyStateDamagedOnTheFirst(group);

            group.start(1, 2);

            until("it has stopped", () -> awaitsACopy(group, 0));
            assertThat(group.files(0, DISCARDED)).isEmpty();
            assertThat(group.machines[1].words()).isEmpty();

            group.stop(0);
            group.start(0);
            assertThat(awaitsACopy(group, 0)).isTrue();
            assertThat(group.files(0, DISCARDED)).isEmpty();
        }
    }

    @Test
    void aFollowerRefusesDamageThatItsLeaderHasMissed() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            byte[] sound = leaveTheOnlyStateDamagedOnTheFirst(group);
            group.machines[0].verifies = false;

            group.start(1, 2);

            until("both have seen it", () -> group.machines[1].damageSeen && group.machines[2].damageSeen);
            Files.write(group.files(0, "words").getFirst(), sound, StandardOpenOption.WRITE);
            group.awaitAgreement();
            assertThat(group.files(1, DISCARDED)).isEmpty();
            assertThat(group.files(2, DISCARDED)).isEmpty();
        }
    }

    @Test
    void damagedStateGoesOnceAnotherMemberHasItsEntries() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            purgeAndSettle(group);
            group.close();
            Files.writeString(group.files(0, "words").getFirst(), "damaged");

            group.start(0);
            assertThat(group.files(0, DISCARDED)).isEmpty();

            group.start(1, 2);
            group.awaitAgreement();
            assertThat(group.files(0, DISCARDED)).hasSize(1);
        }
    }

    /** The others are stopped, and need its snapshot. Returns what the damaged file held. */
    private static byte[] leaveTheOnlyStateDamagedOnTheFirst(TestGroup group) throws IOException {
        purgeAndSettle(group);
        group.close();
        TestNodes.wipe(group.disk(1));
        TestNodes.wipe(group.disk(2));
        group.hold = 0; // No further snapshot replaces the damaged one.
        group.start(0);
        Path file = group.files(0, "words").getFirst();
        byte[] sound = Files.readAllBytes(file);
        Files.writeString(file, "damaged", StandardOpenOption.WRITE);
        return sound;
    }

    private static void purgeAndSettle(TestGroup group) throws IOException {
        group.startAll();
        until("the first segments are gone from the disks", () -> {
            group.write(20);
            return group.running().allMatch(member -> lacksFirstSegment(group, member));
        });
        group.awaitAgreement();
    }

    private static boolean lacksFirstSegment(TestGroup group, int member) {
        String[] names = Segment.directory(group.config(member, false)).toFile().list();
        return group.hasSnapshotAfter(member, 0)
                && Arrays.stream(names).noneMatch(name -> name.startsWith("log_0-") || name.equals("log_inprogress_0"));
    }

    private static boolean awaitsACopy(TestGroup group, int member) {
        return group.replicas[member].status().problems().toString().contains("no running node");
    }
}
