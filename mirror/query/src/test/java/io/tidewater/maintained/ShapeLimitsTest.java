package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.EAGER;
import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ShopHistory;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SmallBudget;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What shapes, and the runs of their statements, may take of the heap and of other runs' time. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShapeLimitsTest {
    private static final int LARGE = 77;
    private static final int NOBODY = 78;

    /** Takes hours for each row whose status is long, and no time for the others. */
    private static final String COSTLY =
            "length(replace(repeat('a', length(%1$s) * 6000), repeat('a', length(%1$s) * 3000) || 'ba', ''))";

    private final ShopHistory history = new ShopHistory(new Random(1), 20);
    private final MirrorFollower follower = history.follower();

    @TempDir
    Path dir;

    private ShapedNode node;
    private Connection live;

    private void start(long memoryBytes, int minRuns) throws SQLException {
        var policy = new Policy(
                memoryBytes,
                2,
                0,
                minRuns,
                Duration.ZERO,
                Duration.ZERO,
                EAGER.commonGap(),
                EAGER.credit(),
                Duration.ofDays(1),
                EAGER.builds(),
                Duration.ofDays(1));
        node = new ShapedNode(dir, follower, new MemoryStore(), policy, Environment.SYSTEM);
        live = node.connect("live");
    }

    @AfterEach
    void stop() throws SQLException {
        live.close();
        node.close();
        follower.close();
    }

    @Test
    void aRunWhoseGroupsDoNotFitTheBudgetIsScanned() throws SQLException {
        history.putLongOrders(1000, 20_000, LARGE, 0);
        start(1 << 30, 1);
        String sql =
                "SELECT id, count(*) FROM orders WHERE account = ?::int GROUP BY 1 HAVING count(*) > 0 ORDER BY 1 LIMIT 1";
        runUntil("maintained", sql, LARGE);
        long hits = node.hits();

        try (var _ = new SmallBudget(1 << 20)) {
            assertThat(outcome(live, sql, List.of(LARGE))).containsExactly("1000|1");
            assertThat(node.hits()).isEqualTo(hits);
        }
        assertThat(outcome(live, sql, List.of(LARGE))).containsExactly("1000|1");
        assertThat(node.hits()).isEqualTo(hits + 1);
    }

    @Test
    void aMaintainedAnswerCountsUntilItsCursorIsClosed() throws SQLException {
        history.putLongOrders(1000, 2000, LARGE, 500);
        start(1 << 30, 1);
        String sql = "DECLARE c CURSOR WITH HOLD FOR SELECT status, count(*) FROM orders GROUP BY 1";
        Eventually.until("it is answered from its shape", () -> {
            outcome(live, sql, List.of());
            outcome(live, "CLOSE c", List.of());
            return node.hits() > 1;
        });
        long hits = node.hits();

        try (var budget = new SmallBudget(1 << 30)) {
            outcome(live, sql, List.of());
            assertThat(node.hits()).isEqualTo(hits + 1);
            assertThat(budget.usedBytes()).isGreaterThan(2000 * 500);

            outcome(live, "CLOSE c", List.of());
            Eventually.until("it is given back", () -> budget.usedBytes() == 0);
        }
    }

    @Test
    void wideRowsOnTheirWayThroughTheFirstRowsCountAtOnce() throws SQLException {
        start(8 << 20, 1);
        String sql = "SELECT id, status FROM orders WHERE account = ?::int ORDER BY id DESC LIMIT 10";
        history.putLongOrders(1000, 1, LARGE, 0);
        runUntil("maintained", sql, LARGE);

        // The 26 that are kept would fit, but not the twice as many that are gathered first.
        history.putLongOrders(2000, 60, LARGE, 100_000);
        follower.step();

        Eventually.until("it is dropped", () -> hasReason("outgrew query.maintained_memory"));
    }

    @Test
    void aBuildWhoseRowsDoNotFitTheBudgetIsGivenUp() throws SQLException {
        history.putLongOrders(1000, 2000, 1, 4000);
        start(1 << 30, 1);
        String sql =
                "SELECT count(*) FROM orders o JOIN accounts a ON a.id = o.account WHERE length(status) > 9 AND qty = ?::int";

        try (var _ = new SmallBudget(8 << 20)) {
            Eventually.until("it is dropped", () -> {
                assertThat(outcome(live, sql, List.of(9))).containsExactly("0");
                return hasReason("memory for statements");
            });
        }
    }

    @Test
    void aValueThatIsNestedTooDeeplyCostsOnlyItsShape() throws SQLException {
        history.putDocument(LARGE, "[".repeat(10_000) + "]".repeat(10_000));
        start(1 << 30, 1);
        String sql = "SELECT count(*) FROM documents WHERE owner = ?::int AND body > '[0]'";

        Eventually.until("it is dropped", () -> {
            assertThat(outcome(live, sql, List.of(NOBODY))).containsExactly("0");
            return hasReason("nested too deeply");
        });
    }

    @Test
    void longListsOfParametersAreNotRemembered() throws SQLException {
        start(1 << 30, 1_000_000);

        String plain = "SELECT count(*) FROM orders WHERE length(status || ?) > 5";

        for (int run = 0; run < 4; run++) {
            outcome(live, plain, List.of("x".repeat(2 << 20)));
        }

        assertThat(node.shapes.reports()).isEmpty();
    }

    @Test
    void aTimeOutEndsARunThatIsAnsweredFromItsShape() throws SQLException {
        history.putLongOrders(1000, 1, LARGE, 1000);
        start(1 << 30, 1);
        String sql =
                "SELECT %s FROM orders WHERE account = ?::int GROUP BY status".formatted(COSTLY.formatted("status"));
        runUntil("maintained", sql, NOBODY);

        outcome(live, "SET statement_timeout = '500ms'", List.of());

        assertThat(outcome(live, sql, List.of(LARGE))).containsExactly("ERROR 57014");
    }

    @Test
    void aBuildEndsInTheMiddleOfARowWhenASchemaChanges() throws SQLException {
        history.putLongOrders(1000, 1, LARGE, 1000);
        start(1 << 30, 1);
        runUntil("building", costlyCount(), NOBODY);

        history.renameColumnOfOrders("status", "state");
        follower.step();

        Eventually.until("it is dropped", () -> hasReason("a schema changed"));
    }

    @Test
    void slowRunsOfAStatementDoNotKeepAQuickOneWaiting() throws Exception {
        history.putLongOrders(1000, 1, LARGE, 1000);
        start(1 << 30, 1_000_000);
        String sql = costlyCount();
        for (int run = 0; run < 3; run++) {
            outcome(live, sql, List.of(NOBODY));
        }
        int crowd = Math.max(8, 2 * Runtime.getRuntime().availableProcessors());
        List<Connection> slow = new ArrayList<>();
        try {
            while (slow.size() < crowd) {
                Connection connection = node.connect("live");
                slow.add(connection);
                Thread.ofPlatform().daemon().start(() -> outcome(connection, sql, List.of(LARGE)));
            }
            Eventually.until(
                    "all are being scanned",
                    () -> node.shapes.reports().getFirst().misses() >= 2 + crowd);

            assertThat(outcome(live, sql, List.of(NOBODY + 1))).containsExactly("0");
        } finally {
            for (Connection connection : slow) {
                connection.abort(Runnable::run);
            }
        }
    }

    @Test
    void totalsOfATableUnderCopyGetTheErrorOfAnyOtherRead() throws SQLException {
        start(1 << 30, 1_000_000);
        history.beginCopyOfOrders();

        assertThat(outcome(live, "SELECT count(*) FROM orders", List.of())).containsExactly("ERROR 55000");
        assertThat(outcome(live, "SELECT sum(qty), max(id) FROM orders WHERE id > 5", List.of()))
                .containsExactly("ERROR 55000");
    }

    @Test
    @KnownBug(value = "Names are resolved by a description that may be stale", failsWith = "42703")
    void aColumnThatATableUnderCopyMayHaveGainedGetsThatErrorToo() throws SQLException {
        start(1 << 30, 1_000_000);
        history.beginCopyOfOrders();

        assertThat(outcome(live, "SELECT max(added) FROM orders", List.of())).containsExactly("ERROR 55000");
    }

    private static String costlyCount() {
        return "SELECT count(*) FROM orders WHERE account = ?::int AND %s > 0".formatted(COSTLY.formatted("status"));
    }

    private void runUntil(String state, String sql, int account) {
        Eventually.until("it is " + state, () -> {
            long hits = node.hits();
            assertThat(outcome(live, sql, List.of(account))).noneMatch(row -> row.startsWith("ERROR"));
            return state.equals("maintained")
                    ? node.hits() > hits
                    : node.shapes.reports().stream()
                            .anyMatch(shape -> shape.state().equals(state));
        });
    }

    private boolean hasReason(String reason) {
        return node.shapes.reports().stream().anyMatch(report -> report.reason().contains(reason));
    }
}
