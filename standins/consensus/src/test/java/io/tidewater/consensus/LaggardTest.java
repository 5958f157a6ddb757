package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.server.raftlog.segmented.HungDisks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("Ratis's hooks are global")
@Slow
class LaggardTest {
    private static final long OFTEN = 64 << 10;

    @Test
    void aFollowerThatAnswersButKeepsNothingHoldsLittleLogAndSaysSo(@TempDir Path directory) throws IOException {
        try (var disks = new HungDisks();
                var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            int leader = group.leader();
            int hung = group.after(leader, 1);
            disks.hang(group.name(hung));
            try {
                long first = group.write(1);
                until("the leader's log is purged", () -> {
                    if (group.acknowledged.size() < 100 * OFTEN / TestGroup.ENTRY_BYTES) {
                        group.write(100);
                    }
                    return !group.canRead(leader, first);
                });
                until(
                        "the follower says that it is behind",
                        () -> group.replicas[hung]
                                .status()
                                .problems()
                                .toString()
                                .contains("behind"));
                assertThat(group.replicas[leader].status().problems()).isEmpty();
            } finally {
                disks.mend();
            }
            group.awaitAgreement();
        }
    }
}
