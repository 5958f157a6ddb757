package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.raftlog.segmented.HungDisks;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("Ratis's hooks are global")
@Execution(ExecutionMode.SAME_THREAD)
@Slow
class LaggardTest {
    private static final long OFTEN = 64 << 10;
    private static final String INSTALL_SNAPSHOT = "RaftServerImpl.installSnapshot";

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

    @Test
    void aSnapshotThatAFollowerCannotTakeIsNotSentAgainAtOnce(@TempDir Path directory) throws IOException {
        Map<String, Long> transfers = new ConcurrentHashMap<>();
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            int full = group.after(group.leader(), 1);
            group.stop(full);
            group.writeUntilPurged(full);
            CodeInjectionForTesting.put(INSTALL_SNAPSHOT, (_, _, arguments) -> {
                var request = (InstallSnapshotRequestProto) arguments[0];
                transfers.putIfAbsent(request.getSnapshotChunk().getRequestId(), System.nanoTime());
                throw new IllegalStateException("No space left on device");
            });
            try {
                group.start(full);
                until("it has been sent four times", () -> transfers.size() >= 4);
            } finally {
                CodeInjectionForTesting.remove(INSTALL_SNAPSHOT);
            }
            var starts = transfers.values().stream().sorted().toList();
            assertThat(Duration.ofNanos(starts.get(3) - starts.getFirst())).isGreaterThan(Duration.ofSeconds(2));
            group.awaitAgreement();
        }
    }
}
