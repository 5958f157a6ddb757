package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.follow.Database;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ShopHistory;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random shapes, and kept totals, under random changes. Each answer is compared with PostgreSQL's, and most with a scan's too. */
@Slow
class MaintainedDifferentialTest {
    private static final int PANELS = 12;
    private static final int ROUNDS = Integer.getInteger("rounds", 40);

    /** Each takes an account and a time. */
    private static final List<String> GROUPINGS = Stream.of(
                    "SELECT o.status, count(*), sum(amount), avg(qty::float8), bool_or(rush) FROM orders o %s GROUP BY 1 ORDER BY 1",
                    "SELECT count(*), sum(amount / 8) FILTER (WHERE rush), min(status), sum(DISTINCT qty) FILTER (WHERE NOT rush) FROM orders o %s",
                    "SELECT o.rush, sum(l.price), count(DISTINCT l.n) FROM orders o JOIN lines l ON l.order_id = o.id %s GROUP BY 1 ORDER BY 1",
                    "SELECT l.n, count(*), sum(l.price) FROM orders o LEFT JOIN lines l ON l.order_id = o.id AND l.price > o.qty %s GROUP BY 1 ORDER BY 1",
                    """
        SELECT n.score, count(*), sum(o.qty) FROM orders o JOIN lines l ON l.order_id = o.id
        LEFT JOIN (SELECT order_id, n, score + 1 AS score FROM notes WHERE score > 0) n ON n.order_id = l.order_id AND n.n = l.n
        %s GROUP BY 1 ORDER BY 1""",
                    "SELECT count(*) FROM orders o LEFT JOIN notes n ON n.order_id = o.id %s AND n.n IS NULL",
                    "SELECT o.at::date, sum(o.at - o.due) FROM orders o %s GROUP BY 1 ORDER BY 1",
                    "SELECT sum(100 / qty) FROM orders o %s")
            .map(sql -> sql.formatted("WHERE o.account = ?::int AND o.at > ?::timestamptz"))
            .toList();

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
                        live.compare(panel.sql, panel.parameters());
                    }
                    live.compareInBlock(panel.sql, panel.parameters());
                    applied.compare(panel.sql, panel.parameters());
                }
                if (random.nextInt(3) == 0) {
                    live.beginBlock();
                }
            }
            for (RandomPanel panel : panels) {
                long before = node.hits();
                Eventually.until("it is answered from its shape: " + panel.sql, () -> {
                    return live.compare(panel.sql, panel.parameters()) || node.hits() > before;
                });
            }
            assertThat(node.shapes.problems()).isEmpty();
            assertThat(node.shapes.reports())
                    .filteredOn(report -> report.reason().startsWith("it was dropped"))
                    .allMatch(report -> report.reason().endsWith("a schema changed"));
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

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void totalsThatAreKeptFromRunToRunArePostgresqls(long seed, @TempDir Path dir) throws SQLException {
        var random = new Random(seed * 7919 + 2);
        var history = new ShopHistory(random, 2400);
        try (MirrorFollower mirror = history.follower();
                var node = new ShapedNode(
                        dir, mirror, new MemoryStore(), ShapedNode.ONLY_KEPT_TOTALS, Environment.SYSTEM);
                var live = new Pair(node, history, Database.LIVE)) {
            QueryExecutor.JAVA.chosenIn(live.mirror);
            QueryExecutor.JAVA.chosenIn(live.mirrorBlock);
            Set<String> corrected = new HashSet<>();
            for (int round = 0; round < ROUNDS / 2; round++) {
                history.advance();
                live.catchUp();
                // Only a column that is searched for many values gets slices.
                for (int account = 100; account < 140; account++) {
                    outcome(live.mirror, "SELECT qty FROM orders WHERE account = ?::int", List.of(account));
                }
                String zone = "SET TimeZone = '%s'".formatted(round % 5 == 4 ? "Asia/Tokyo" : "UTC");
                outcome(live.mirror, zone, List.of());
                outcome(live.source, zone, List.of());
                for (String sql : GROUPINGS) {
                    for (int account = 0; account < 4; account++) {
                        long spared = node.shapes.keptTotals().sparedRows();
                        List<Object> parameters = List.of(
                                account, Instant.ofEpochSecond(60 * (history.minute() - 100 - random.nextInt(40))));
                        live.compare(sql, parameters);
                        if (node.shapes.keptTotals().sparedRows() > spared) {
                            corrected.add(sql);
                        }
                        if (account == 0) {
                            live.compareInBlock(sql, parameters);
                        }
                    }
                }
                if (random.nextBoolean()) {
                    live.beginBlock();
                }
            }
            assertThat(corrected)
                    .as("those that started from the totals of an earlier position")
                    .containsAll(GROUPINGS);
        }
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
        boolean compare(String sql, List<Object> parameters) {
            return compare(mirror, source, sql, parameters);
        }

        void compareInBlock(String sql, List<Object> parameters) {
            if (inBlock && compare(mirrorBlock, sourceBlock, sql, parameters)) {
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

        private boolean compare(Connection ours, Connection theirs, String sql, List<Object> parameters) {
            List<String> expected = outcome(theirs, sql, parameters);
            assertThat(outcome(ours, sql, parameters))
                    .as("%s at %d: %s with %s", database, position, sql, parameters)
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
