package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.follow.Database;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ShopHistory;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random shapes under random changes. Each answer is compared with PostgreSQL's, and most with a scan's too. */
@Slow
class MaintainedDifferentialTest {
    private static final int PANELS = 12;
    private static final String FAILING_ROW = "a row that it cannot compute or add up";

    /** Only a panel that has this may meet a failing row. */
    private static final String DIVISION = "100 / ";

    private static final int ROUNDS = Integer.getInteger("rounds", 40);

    private static TestPostgres postgres;

    @BeforeAll
    static void start() {
        postgres = TestPostgres.start(15, "fsync=off", "jit=off");
    }

    @AfterAll
    static void stop() throws IOException {
        postgres.close();
    }

    static LongStream seeds() {
        long first = Long.getLong("seed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyAnswerIsPostgresqls(long seed, @TempDir Path dir) throws SQLException {
        var random = new Random(seed * 7919 + 1);
        var history = new ShopHistory(random, seed % 3 == 2 ? 1200 : 60);
        List<RandomPanel> panels = Stream.generate(() -> new RandomPanel(random, history))
                .limit(PANELS)
                .toList();
        Policy policy = seed % 2 == 0 ? ShapedNode.eager(ShapedNode.PIECEMEAL) : ShapedNode.EAGER;
        var skipped = new AtomicLong();
        try (MirrorFollower mirror = history.follower(seed % 3 == 1 ? 1 << 10 : 64 << 20);
                var node = new ShapedNode(dir, mirror, new MemoryStore(), policy, new SkippingClock(skipped));
                var live = new Pair(node, history, Database.LIVE);
                var applied = new Pair(node, history, Database.APPLIED)) {
            for (int round = 0; round < ROUNDS; round++) {
                history.advance();
                // So that floors rise.
                skipped.addAndGet(Duration.ofSeconds(2).toNanos());
                if (random.nextBoolean()) {
                    mirror.step();
                }
                live.catchUp();
                applied.catchUp();
                for (RandomPanel panel : panels) {
                    for (int run = 0; run < 4; run++) {
                        live.compare(panel, panel.parameters());
                    }
                    live.compareInBlock(panel, panel.parameters());
                    applied.compare(panel, panel.parameters());
                }
                if (random.nextInt(3) == 0) {
                    live.beginBlock();
                }
            }
            for (RandomPanel panel : panels) {
                long before = node.hits();
                Eventually.until("it is answered from its shape: " + panel.sql, () -> {
                    return live.compare(panel, panel.parameters())
                            || node.hits() > before
                            || meetsFailingRow(node, panel);
                });
            }
            assertThat(node.shapes.problems()).isEmpty();
            assertThat(node.shapes.reports())
                    .filteredOn(report -> report.reason().startsWith("it was dropped"))
                    .allMatch(report -> report.reason().endsWith("a schema changed")
                            || (report.reason().endsWith(FAILING_ROW)
                                    && report.sql().contains(DIVISION)));
            System.out.printf(
                    "seed %d: %d of %d runs were maintained%n",
                    seed,
                    node.hits(),
                    node.hits()
                            + node.shapes.reports().stream()
                                    .mapToLong(KeptShape.Report::misses)
                                    .sum());
        }
    }

    private static boolean meetsFailingRow(ShapedNode node, RandomPanel panel) {
        return panel.sql.contains(DIVISION)
                && node.shapes.reports().stream()
                        .anyMatch(report -> report.reason().endsWith(FAILING_ROW));
    }

    /** One of the mirror's databases, and one of PostgreSQL's that is kept at the same position. */
    private static final class Pair implements AutoCloseable {
        private final ShopHistory history;
        private final Database database;
        private final Connection mirror;
        private final Connection source;
        private final Connection mirrorBlock;
        private final Connection sourceBlock;
        private long position;
        private boolean inBlock;

        Pair(ShapedNode node, ShopHistory history, Database database) throws SQLException {
            this.history = history;
            this.database = database;
            String own = database == Database.LIVE ? "live" : "applied";
            String name = postgres.createDatabase("TEMPLATE template0 LC_COLLATE 'C' LC_CTYPE 'C.UTF-8'");
            mirror = node.connect(own);
            mirrorBlock = node.connect(own);
            source = postgres.connect(name);
            sourceBlock = postgres.connect(name);
        }

        void catchUp() {
            List<String> statements = history.statements(position, history.position(database));
            position = history.position(database);
            // These would wait for the block's locks, and do not leave its snapshot alone.
            if (statements.stream().anyMatch(sql -> sql.startsWith("TRUNCATE") || sql.startsWith("ALTER"))) {
                endBlock();
            }
            try (var statement = source.createStatement()) {
                statement.execute(String.join(";", statements));
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        }

        /** Returns whether both failed. */
        boolean compare(RandomPanel panel, List<Object> parameters) {
            return compare(mirror, source, panel, parameters);
        }

        void compareInBlock(RandomPanel panel, List<Object> parameters) {
            if (inBlock && compare(mirrorBlock, sourceBlock, panel, parameters)) {
                endBlock();
            }
        }

        void beginBlock() {
            endBlock();
            inBlocks("BEGIN ISOLATION LEVEL REPEATABLE READ");
            inBlocks("SELECT 1 FROM orders WHERE false");
            inBlock = true;
        }

        private void endBlock() {
            inBlocks("ROLLBACK");
            inBlock = false;
        }

        private void inBlocks(String sql) {
            assertThat(outcome(mirrorBlock, sql, List.of())).isEmpty();
            assertThat(outcome(sourceBlock, sql, List.of())).isEmpty();
        }

        private boolean compare(Connection ours, Connection theirs, RandomPanel panel, List<Object> parameters) {
            List<String> expected = outcome(theirs, panel.sql, parameters);
            assertThat(outcome(ours, panel.sql, parameters))
                    .as("%s at %d: %s with %s", database, position, panel.sql, parameters)
                    .isEqualTo(expected);
            return expected.stream().anyMatch(row -> row.startsWith("ERROR"));
        }

        @Override
        public void close() throws SQLException {
            try (mirror;
                    source;
                    mirrorBlock) {
                sourceBlock.close();
            }
        }
    }
}
