package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.NodeSpec;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.testkit.Eventually;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeputyTest {
    private int nextId;

    @Test
    void aFollowerCapturesEachChangeOnceThroughTheLossOfItselfAndOfTheLeader(@TempDir Path directory)
            throws SQLException {
        try (var source = new TestSource(directory, 3, Map.of("source.follower_capture_rate", "1"))) {
            try (Sql sql = source.connect()) {
                sql.run("CREATE TABLE t (id int PRIMARY KEY, note text)");
            }
            NodeSpec first = writeUntilAFollowerCaptures(source);
            Captured.assertEqualsSource(source);
            Eventually.until("the leader lets go of its log", () -> source.gauge(Gauges.SOURCE_BACKLOG_BYTES) == 0);
            long idleFrom = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            Eventually.until(
                    "the idle source is vouched for",
                    () -> newest(source).head().freshAsOfMicros() > idleFrom);
            assertThat(newest(source).freshness()).isPresent();

            try (Sql large = source.connect()) {
                large.run("BEGIN; INSERT INTO t VALUES (-1, ?), (-2, ?)", "x".repeat(4 << 20), "y");
                source.stop(first);
                large.outcome("COMMIT");
            }
            assertThat(writeUntilAFollowerCaptures(source)).isNotEqualTo(first);

            source.start(first);
            source.stop(source.awaitLeader());
            writeUntilAFollowerCaptures(source);
            Captured.assertEqualsSource(source);
        }
    }

    /** Returns a follower that has published commits of this call. */
    private NodeSpec writeUntilAFollowerCaptures(TestSource source) {
        source.awaitLeader();
        long start = source.gauge(Gauges.SOURCE_POSITION);
        var deputy = new AtomicReference<Optional<NodeSpec>>();
        Eventually.until("a follower captures", () -> {
            try (Sql sql = source.connect()) {
                sql.run(
                        "INSERT INTO t VALUES (?, 'new'); UPDATE t SET note = 'old' WHERE id = ?",
                        ++nextId,
                        nextId / 2);
            } catch (SQLException leaderChanged) {
                return false;
            }
            deputy.set(source.running().stream()
                    .filter(node -> !source.report(node).leader()
                            && source.report(node)
                                            .gauge(Gauges.CAPTURED_POSITION)
                                            .orElse(0)
                                    > start)
                    .findAny());
            return deputy.get().isPresent();
        });
        return deputy.get().orElseThrow();
    }

    private static MetalogEntry newest(TestSource source) {
        return MetalogEntry.decode(Metalog.chain(source.bucket, Environment.SYSTEM, source.config.id())
                .head()
                .orElseThrow()
                .payload());
    }
}
