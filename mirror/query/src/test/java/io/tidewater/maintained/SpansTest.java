package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ShopHistory;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shapes that keep no rows, under random changes and windows. Each answer is compared with a scan's. */
@Slow
class SpansTest {
    private static final String WINDOW = "%1$s > ?::timestamptz AND %1$s <= ?::timestamptz";
    private static final String OF_ORDERS = WINDOW.formatted("o.at");
    private static final List<String> QUERIES = List.of(
            "SELECT count(*), sum(amount), sum(amount::float4) FROM orders o WHERE " + OF_ORDERS,
            "SELECT status, count(DISTINCT account), avg(amount::float8 / 7) FROM orders o WHERE %s GROUP BY 1 ORDER BY 1"
                    .formatted(OF_ORDERS),
            "SELECT account, sum(amount::float8 * 0.031 - 1) FROM orders o WHERE %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"
                    .formatted(OF_ORDERS),
            "SELECT date_trunc('minute', at), id, count(*) FROM orders o WHERE %s GROUP BY 1, 2 ORDER BY 1, 2"
                    .formatted(OF_ORDERS),
            "SELECT id FROM accounts WHERE id IN (SELECT account FROM orders WHERE at > ?::timestamptz AND qty = 1) AND (id NOT IN (SELECT account FROM orders WHERE at > ?::timestamptz AND qty = 2)) IS NOT FALSE ORDER BY 1",
            "SELECT id, (region, tier) NOT IN (SELECT status, qty FROM orders o WHERE %s) FROM accounts ORDER BY 1"
                    .formatted(OF_ORDERS),
            "SELECT id, region > ALL (SELECT status FROM orders o WHERE %s AND rush) FROM accounts ORDER BY 1"
                    .formatted(OF_ORDERS),
            "SELECT sum(100 / (id - 40)) FROM orders o WHERE " + OF_ORDERS,
            "SELECT l.sku, sum(l.price) FROM lines l JOIN orders o ON o.id = l.order_id WHERE %s GROUP BY 1 ORDER BY 1"
                    .formatted(OF_ORDERS),
            "SELECT o.status, count(*) FROM lines l LEFT JOIN orders o ON o.id = l.order_id WHERE %s GROUP BY 1 ORDER BY 1"
                    .formatted(WINDOW.formatted("l.at")),
            "SELECT rush, sum(qty) FROM orders WHERE due >= ?::date + 1 AND due < ?::date + 3 GROUP BY 1 ORDER BY 1",
            "SELECT status, sum(amount) FROM orders o WHERE %s AND qty = ?::int GROUP BY 1 ORDER BY 1"
                    .formatted(OF_ORDERS),
            "SELECT status, sum(amount) FROM orders o WHERE %s AND qty IN (1, ?::int) GROUP BY 1 ORDER BY 1"
                    .formatted(OF_ORDERS));

    @Test
    void aShapeThatComesToBeAskedOftenTakesItsRowsBack(@TempDir Path dir) throws SQLException {
        var history = new ShopHistory(new Random(1), 1200);
        var builds = new Policy.Builds(Long.MAX_VALUE, 1, 1, Duration.ZERO, Duration.ofSeconds(1), 200, 1, 3);
        var skipped = new AtomicLong();
        try (MirrorFollower mirror = history.follower();
                var node = new ShapedNode(
                        dir, mirror, new MemoryStore(), ShapedNode.eager(builds), new StandingClock(skipped));
                Connection kept = node.connect("live")) {
            long now = 60 * history.minute();
            List<Instant> window = List.of(Instant.ofEpochSecond(now - 3000), Instant.ofEpochSecond(now - 1000));
            Predicate<Boolean> answersWithEdges = expected -> {
                long hits = node.hits();
                long scans = node.shapes.edgeScans.sum();
                assertThat(outcome(kept, QUERIES.getFirst(), window)).noneMatch(row -> row.startsWith("ERROR"));
                return node.hits() > hits && expected.equals(node.shapes.edgeScans.sum() > scans);
            };
            Eventually.until("rare runs read edges", () -> {
                skipped.addAndGet(Duration.ofSeconds(1).toNanos());
                return answersWithEdges.test(true);
            });
            BooleanSupplier soonAfter = () -> {
                skipped.addAndGet(Duration.ofMillis(10).toNanos());
                return answersWithEdges.test(false);
            };
            for (int run = 0; run < 100; run++) {
                var _ = soonAfter.getAsBoolean();
            }
            history.advanceRows();
            Eventually.until("frequent ones do not", soonAfter);
            assertThat(node.shapes.problems()).isEmpty();
        }
    }

    @Test
    void aShapeThatRestsTakesInAllItMissedWhenItIsAsked(@TempDir Path dir) throws SQLException {
        var history = new ShopHistory(new Random(2), 1200);
        var builds = new Policy.Builds(Long.MAX_VALUE, 1, 1, Duration.ZERO, Duration.ofSeconds(1), 200, 1, 3);
        var none = new Policy(
                0, 1, 0, 1, Duration.ZERO, Duration.ZERO, 1, Duration.ZERO, Duration.ZERO, builds, Duration.ZERO);
        var skipped = new AtomicLong();
        var clock = new StandingClock(skipped);
        try (MirrorFollower mirror = history.follower();
                var node = new ShapedNode(
                        dir.resolve("a"), mirror, new MemoryStore(), ShapedNode.eager(builds, Duration.ZERO), clock);
                var scanning = new ShapedNode(dir.resolve("b"), mirror, new MemoryStore(), none, clock);
                Connection kept = node.connect("live");
                Connection scanned = scanning.connect("live")) {
            List<Instant> window = List.of(
                    Instant.ofEpochSecond(60 * history.minute() - 3000),
                    Instant.ofEpochSecond(60 * history.minute() + 3000));
            while (node.hits() < 20) {
                long hits = node.hits();
                Eventually.until("another answer has come from the shape", () -> {
                    IntStream.range(0, 3).forEach(_ -> history.advance());
                    skipped.addAndGet(Duration.ofSeconds(2).toNanos());
                    assertThat(outcome(kept, QUERIES.get(8), window))
                            .isEqualTo(outcome(scanned, QUERIES.get(8), window));
                    return node.hits() > hits;
                });
            }
            assertThat(clock.hasSeenRest()).isTrue();
            assertThat(node.shapes.problems()).isEmpty();
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("io.tidewater.maintained.MaintainedDifferentialTest#seeds")
    void everyWindowHasTheAnswerOfAScan(long seed, @TempDir Path dir) throws SQLException {
        var random = new Random(seed);
        var history = new ShopHistory(random, seed % 3 == 0 ? 200 : 1200);
        var builds = new Policy.Builds(
                Long.MAX_VALUE,
                2,
                1,
                Duration.ZERO,
                Duration.ofSeconds(1),
                200,
                1 + 40 * (seed % 3),
                3 + 4 * (int) (seed % 3));
        var none = new Policy(
                0, 1, 0, 1, Duration.ZERO, Duration.ZERO, 1, Duration.ZERO, Duration.ZERO, builds, Duration.ofDays(1));
        var skipped = new AtomicLong();
        var clock = new SkippingClock(skipped);
        try (MirrorFollower mirror = history.follower();
                var node =
                        new ShapedNode(dir.resolve("a"), mirror, new MemoryStore(), ShapedNode.eager(builds), clock);
                var scanning = new ShapedNode(dir.resolve("b"), mirror, new MemoryStore(), none, clock);
                Connection kept = node.connect("live");
                Connection scanned = scanning.connect("live")) {
            for (int round = 0; round < Integer.getInteger("rounds", 15); round++) {
                history.advance();
                skipped.addAndGet(Duration.ofSeconds(2).toNanos());
                for (String query : QUERIES) {
                    for (int run = 0; run < 3; run++) {
                        long now = 60L * history.minute();
                        List<Object> values = List.<Object>of(
                                        Instant.ofEpochSecond(now - random.nextInt(1200, 3600)),
                                        Instant.ofEpochSecond(now - random.nextInt(-600, 1500)),
                                        random.nextInt(1, 4))
                                .subList(0, query.contains("?::int") ? 3 : 2);
                        assertThat(outcome(kept, query, values))
                                .as("%s with %s", query, values)
                                .isEqualTo(outcome(scanned, query, values))
                                .noneMatch(row -> row.startsWith("ERROR") && !row.equals("ERROR 22012"));
                    }
                }
            }
            assertThat(node.shapes.problems()).isEmpty();
            assertThat(node.shapes.reports())
                    .filteredOn(report -> report.reason().startsWith("it was dropped"))
                    .allMatch(report -> report.reason().endsWith("a schema changed"));
            assertThat(node.shapes.reports())
                    .anyMatch(report -> report.sql().contains("id NOT IN") && report.hits() > 0);
            assertThat(node.shapes.edgeScans.sum()).isPositive();
        }
    }
}
