package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.NodeSpec;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.LostTables;
import io.tidewater.testkit.Eventually;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The source copies again what its bucket has lost, under writes, and though it crashes half-way. */
class MendingTest {
    private static final int ROWS = 30_000;

    @TempDir
    Path directory;

    @Test
    void aTableThatHasLostAFileIsCopiedAgainAndNoOther() throws Exception {
        try (TestSource source = new TestSource(directory)) {
            fill(source);
            int other = ids(source).get("other");
            underWrites(source, () -> {
                holdCopies(source);
                int lost = lose(source);
                crashOnceItSays(source, "Copying t again");
                Eventually.until("t has a new id", () -> ids(source).get("t") != lost);
            });
            Captured.assertEqualsSource(source);

            try (Sql open = source.connect()) {
                open.run("BEGIN");
                open.load("t", ROWS, ROWS);
                int lost = lose(source);
                Eventually.until("t has a new id", () -> ids(source).get("t") != lost);
                open.run("ALTER TABLE t ADD more int DEFAULT 3; COMMIT");
            }
            Captured.assertEqualsSource(source);
            assertThat(ids(source)).containsEntry("other", other);
            assertThat(Captured.tables(source).values()).map(Grants::firstId).containsExactlyInAnyOrder(1, 2);
        }
    }

    enum Loss {
        EMPTIED,
        OLDER,
        GAP_IN_THE_METALOG
    }

    @ParameterizedTest
    @EnumSource
    void aBucketThatTheLogCannotContinueIsClosedAndFilledAgain(Loss loss) throws Exception {
        try (TestSource source = new TestSource(directory)) {
            NodeSpec node = source.awaitLeader();
            fill(source);
            source.stop(node);
            Set<String> backup = Set.copyOf(source.bucket.keys());
            source.start(node);
            source.awaitLeader();
            try (Sql sql = source.connect()) {
                sql.run(
                        "DROP TABLE other; ALTER TABLE t ADD more int DEFAULT 3; CREATE TABLE later (id int PRIMARY KEY)");
                sql.run("DELETE FROM t WHERE id < 100");
                source.awaitCaptured();
                Eventually.until("the log is let go", () -> source.gauge(Gauges.SOURCE_BACKLOG_BYTES) == 0);
            }
            source.awaitCaptured();
            source.stop(node);
            source.lose(key -> switch (loss) {
                case EMPTIED -> true;
                case OLDER -> !backup.contains(key);
                case GAP_IN_THE_METALOG -> key.equals("metalog/%020d".formatted(2));
            });

            holdCopies(source);
            source.start(node);
            Eventually.until("the bucket is closed", () -> Captured.isClosed(source));
            underWrites(source, () -> {
                crashOnceItSays(source, "Copying every table again");
                Eventually.until("the bucket is open", () -> !Captured.isClosed(source));
            });

            Captured.assertEqualsSource(source);
            assertThat(Captured.database(source).topic(LostLog.TOPIC)).isNotEqualTo(Attributes.NONE);
            Eventually.until(
                    "it is healthy", () -> source.report(node).problems().isEmpty());
        }
    }

    private static void fill(TestSource source) throws IOException, SQLException {
        try (Sql sql = source.connect()) {
            sql.run("CREATE TABLE t (id bigint PRIMARY KEY, note text); CREATE TABLE other (id int PRIMARY KEY)");
            sql.load("t", 0, ROWS);
            sql.run("INSERT INTO other VALUES (1)");
        }
        source.awaitCaptured();
    }

    private static Map<String, Integer> ids(TestSource source) {
        return Captured.tables(source).values().stream().collect(Collectors.toMap(TableSchema::name, TableSchema::id));
    }

    private static int lose(TestSource source) {
        int id = ids(source).get("t");
        new LostTables(Environment.SYSTEM, source.bucket)
                .add(id, new LostTables.Loss("tables/gone", 1, Optional.empty()));
        return id;
    }

    private static void holdCopies(TestSource source) {
        source.route(source.nodes().getFirst()).passOnly(64 << 10);
    }

    private static void crashOnceItSays(TestSource source, String problem) {
        NodeSpec node = source.nodes().getFirst();
        Eventually.until(
                problem, () -> source.report(node).problems().toString().contains(problem));
        source.stop(node);
        source.route(node).passOnly(Integer.MAX_VALUE);
        source.start(node);
    }

    private static void underWrites(TestSource source, Runnable action) {
        var stop = new AtomicBoolean();
        try (ExecutorService writer = Executors.newVirtualThreadPerTaskExecutor()) {
            writer.execute(() -> write(source, stop));
            try {
                action.run();
            } finally {
                stop.set(true);
            }
        }
    }

    private static void write(TestSource source, AtomicBoolean stop) {
        for (long id = 1000; !stop.get(); ) {
            try (Sql sql = source.connect()) {
                for (; !stop.get(); id++) {
                    sql.run(
                            "BEGIN; DELETE FROM t WHERE id = %d; INSERT INTO t (id, note) VALUES (-%d, 'moved') ON CONFLICT DO NOTHING; COMMIT"
                                    .formatted(id, id));
                    Environment.SYSTEM.sleep(Duration.ofMillis(1));
                }
            } catch (SQLException _) {
                Environment.SYSTEM.sleep(Duration.ofMillis(20));
            }
        }
    }
}
