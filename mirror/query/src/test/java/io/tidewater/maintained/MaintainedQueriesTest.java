package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.EAGER;
import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Position;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.Read;
import io.tidewater.follow.ReadOptions;
import io.tidewater.follow.ShopHistory;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which queries get a shape, and what ends one. */
@Slow
class MaintainedQueriesTest {
    private static final String BY_ACCOUNT =
            "SELECT status, count(*), sum(amount) FROM orders WHERE account = ?::int GROUP BY 1 ORDER BY 1";

    private final ShopHistory history = new ShopHistory(new Random(1), 200);
    private final MirrorFollower follower = history.follower();
    private final MemoryStore checkpoints = new MemoryStore();
    private final AtomicLong skipped = new AtomicLong();

    @TempDir
    Path dir;

    private ShapedNode node;
    private Connection live;

    private void start(Mirror mirror, Policy policy) throws SQLException {
        node = new ShapedNode(dir, mirror, checkpoints, policy, new SkippingClock(skipped));
        live = node.connect("live");
    }

    @AfterEach
    void stop() throws SQLException {
        live.close();
        node.close();
        follower.close();
    }

    @Test
    void explainSaysWhyAQueryIsNotMaintained() throws SQLException {
        start(follower, EAGER);

        assertThat(explained("SELECT * FROM orders")).contains("neither aggregates nor");
        assertThat(explained("SELECT sum(qty::float8) FROM orders")).startsWith("Maintained: no");
        assertThat(explained("SELECT sum(DISTINCT qty) FROM orders")).contains("DISTINCT");
        assertThat(explained("SELECT count(*) FROM orders o JOIN lines l USING (at)"))
                .contains("whole primary key");
        assertThat(explained("SELECT count(*) FROM orders FULL JOIN accounts USING (id)"))
                .contains("inner or left");
        assertThat(explained("SELECT count(*) FROM orders GROUP BY ROLLUP (status)"))
                .contains("grouping sets");
        assertThat(explained("SELECT count(*) FROM orders WHERE qty IN (SELECT n FROM lines)"))
                .contains("subquery");
        assertThat(explained("SELECT count(*) FROM orders WHERE random() < 0.5"))
                .contains("more than the rows");
        assertThat(explained("SELECT count(*) FROM \"orders$changes\"")).contains("more than the rows");
        assertThat(explained("SELECT 100 / qty FROM orders ORDER BY id LIMIT 1"))
                .contains("could fail");
        assertThat(explained("SELECT id FROM orders ORDER BY id LIMIT 5000")).contains("over 2000 rows");
        assertThat(explained("SELECT (SELECT count(*) FROM orders), (SELECT max(n) FROM lines)"))
                .containsPattern("in parts: not now.*; not now");
        assertThat(explained("SELECT count(*) FROM orders")).contains("not now", "not yet run");
    }

    @Test
    void aMaintainedQueryShowsInExplainAndInTheSystemTable() throws SQLException {
        start(follower, EAGER);
        runUntilHit(BY_ACCOUNT);

        assertThat(outcome(live, "EXPLAIN " + BY_ACCOUNT, List.of(3)))
                .contains("Route: maintained")
                .anyMatch(line -> line.startsWith("Maintained: yes, as shape"));
        assertThat(outcome(live, "EXPLAIN ANALYZE " + BY_ACCOUNT, List.of(3)))
                .contains(
                        "Route: maintained",
                        "Result rows: " + outcome(live, BY_ACCOUNT, List.of(3)).size())
                .noneMatch(line -> line.contains("returned="));
        assertThat(outcome(
                        live, "SELECT state, hits > 0, bytes > 0, query ~ 'orders' FROM tidewater.shapes", List.of()))
                .containsExactly("maintained|t|t|t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT qty FROM orders WHERE id = 3                  | JAVA   | Java
            SELECT qty, count(*) FROM orders GROUP BY 1          | DUCKDB | DuckDB, in the node's quick lane
            SELECT string_agg(status, ',') FROM orders           | DUCKDB | DuckDB, in the worker's quick lane
            """)
    void explainNamesTheRoute(String sql, QueryExecutor executor, String route) throws SQLException {
        start(follower, EAGER);

        assertThat(outcome(executor.chosenIn(live), "EXPLAIN " + sql, List.of()))
                .contains("Route: " + route);
    }

    @Test
    void columnsThatAKeyDecidesAreTakenFromAnyRow() throws SQLException {
        start(follower, EAGER);
        String sql = "SELECT a.id, a.region, count(*) FROM orders o JOIN accounts a ON a.id = o.account"
                + " WHERE o.qty = ?::int GROUP BY a.id ORDER BY 1";
        List<String> scanned = outcome(live, sql, List.of(3));
        runUntilHit(sql);

        assertThat(outcome(live, sql, List.of(3))).isEqualTo(scanned).hasSizeGreaterThan(1);
    }

    @Test
    void aRowThatCannotBeKeptEndsTheShapeAndItsValuesAreNotShown() throws SQLException {
        start(follower, EAGER);
        // With account 3 these can be computed, and have few decimals and no minus zero. With account 1 they do not.
        Map<String, String> errors = Map.of(
                "SELECT sum(trim_scale(qty / (4.0 - account))) FROM orders WHERE account = ?::int", "",
                "SELECT DISTINCT (account - 2) * 0::float8 FROM orders WHERE account = ?::int", "",
                "SELECT count(*) FROM orders WHERE 12 / (account - 1) = ?::int", "ERROR 22012");
        errors.forEach((sql, error) -> {
            List<String> scanned = outcome(live, sql, List.of(1));
            assertThat(scanned.getFirst().startsWith("ERROR") ? scanned.getFirst() : "")
                    .isEqualTo(error);
            Eventually.until("its shape is dropped", () -> {
                assertThat(outcome(live, sql, List.of(1))).isEqualTo(scanned);
                return node.shapes.reports().stream()
                        .anyMatch(shape -> shape.sql().startsWith(sql.substring(0, 16))
                                && shape.reason().endsWith("a row that it cannot compute or add up"));
            });
        });
        assertThat(node.hits()).isZero();
    }

    @Test
    void aRowThatFailsGivesItsErrorForAsLongAsItIsThere() throws SQLException {
        start(follower, EAGER);
        String sql = "SELECT count(*), sum(least(id, 0)), sum(100 / (qty + 1)) FROM orders WHERE account = ?::int";
        history.putOrder(1000, 77, 1);
        runUntilHit(sql);

        history.putOrder(1001, 77, -1);
        assertThat(outcome(live, sql, List.of(77))).containsExactly("ERROR 22012");
        history.deleteOrder(1001);
        assertThat(outcome(live, sql, List.of(77))).containsExactly("1|0|50");
        runUntilHit(sql);
    }

    @Test
    void anUncommonStatementThatRunsSeldomGetsNoShape() throws SQLException {
        start(
                follower,
                new Policy(
                        1 << 30,
                        1000,
                        0,
                        1,
                        Duration.ZERO,
                        Duration.ZERO,
                        -1,
                        Duration.ofDays(1),
                        Duration.ZERO,
                        Policy.Builds.USUAL,
                        Duration.ofSeconds(1)));

        // However quickly they come, so few runs are less than one a second.
        for (int run = 0; run < 7; run++) {
            outcome(live, BY_ACCOUNT, List.of(3));
        }

        assertThat(node.shapes.reports())
                .singleElement()
                .satisfies(shape -> assertThat(shape.reason()).isEqualTo("it runs too seldom"));
    }

    @Test
    void aWindowOfWholeHoursKeepsTotalsAndAFinerOneGetsItsOwnShape() throws SQLException {
        start(follower, EAGER);
        String sql = "SELECT count(*) FROM lines WHERE at >= ?::timestamptz";
        for (String since : List.of("1970-01-01 14:00Z", "1970-01-01 16:20:01Z")) {
            List<String> scanned = outcome(live, sql + " AND true", List.of(since));
            long before = node.hits();
            Eventually.until("it is answered from a shape", () -> {
                assertThat(outcome(live, sql, List.of(since))).isEqualTo(scanned);
                return node.hits() > before;
            });
        }
        List<KeptShape.Report> shapes =
                node.shapes.reports().stream().filter(shape -> shape.hits() > 0).toList();
        assertThat(shapes).hasSize(2);
        assertThat(shapes.getFirst().bytes())
                .as("with far more rows")
                .isLessThan(shapes.getLast().bytes());
    }

    @Test
    void aShapeThatOutgrowsTheMemoryIsDropped() throws SQLException {
        start(follower, policy(1000, EAGER.cores(), EAGER.credit()));
        runUntilDropped("outgrew query.maintained_memory");
    }

    @Test
    void aShapeThatProvedTooLargeIsTriedAgainOnlyMuchLater() throws SQLException {
        start(follower, policy(1000, EAGER.cores(), EAGER.credit()));
        runUntilDropped("outgrew query.maintained_memory");
        Supplier<KeptShape.Report> shape = () -> node.shapes.reports().getFirst();
        Duration firstBuild = shape.get().upkeep();

        // Its scans cost far more than the loss, which is otherwise all that a dropped shape waits for.
        for (int run = 0; run < 500; run++) {
            outcome(live, BY_ACCOUNT, List.of(run));
        }
        assertThat(shape.get().upkeep()).isEqualTo(firstBuild);

        skipped.addAndGet(Duration.ofHours(1).toNanos());
        Eventually.until("it is built again", () -> {
            outcome(live, BY_ACCOUNT, List.of(3));
            return shape.get().upkeep().compareTo(firstBuild) > 0;
        });
    }

    @Test
    void aShapeThatTakesTooMuchOfTheCoresIsDropped() throws SQLException {
        start(follower, policy(EAGER.memoryBytes(), 0, EAGER.credit()));
        runUntilDropped("half of the cores");
    }

    @Test
    void aShapeThatDoesNotPayIsDropped() throws SQLException {
        start(follower, policy(EAGER.memoryBytes(), EAGER.cores(), Duration.ZERO));
        // With no credit it may be dropped before it has answered a run.
        Eventually.until("it is built", () -> {
            outcome(live, BY_ACCOUNT, List.of(3));
            return node.shapes.reports().stream()
                    .anyMatch(report -> report.upkeep().isPositive());
        });

        Eventually.until("it is dropped", () -> {
            history.commitAndPublish();
            follower.step();
            return hasReason("cost more than it saved");
        });
    }

    @Test
    void ddlDropsOnlyTheShapesOfItsColumn() throws SQLException {
        String byRegion = "SELECT region, count(*) FROM accounts WHERE id > ?::int GROUP BY 1 ORDER BY 1";
        start(follower, EAGER);
        runUntilHit(byRegion);
        runUntilHit(BY_ACCOUNT);
        long spared = node.shapes.reports().getFirst().id();

        history.renameColumnOfOrders("status", "state");
        follower.step();
        Eventually.until("that of the table is dropped", () -> hasReason("a schema changed"));
        runUntilHit(byRegion);

        assertThat(node.shapes.reports())
                .filteredOn(report -> report.sql().contains("accounts"))
                .extracting(KeptShape.Report::id, KeptShape.Report::state)
                .containsExactly(tuple(spared, "maintained"));
    }

    @Test
    void aShapeOutlivesDdlOnTheOtherColumnsOfItsTable() throws SQLException {
        start(follower, EAGER);
        runUntilHit(BY_ACCOUNT);
        long kept = node.shapes.reports().getFirst().id();

        for (Runnable ddl : List.<Runnable>of(
                history::addColumnToOrders,
                () -> history.renameColumnOfOrders("due", "owed"),
                history::dropLastColumnOfOrders,
                history::dropLastColumnOfOrders)) {
            ddl.run();
            history.advanceRows();
            follower.step();
            runUntilHit(BY_ACCOUNT);

            assertThat(node.shapes.reports())
                    .extracting(KeptShape.Report::id, KeptShape.Report::state)
                    .containsExactly(tuple(kept, "maintained"));
        }
    }

    @Test
    void aShapeEndsWhenAnotherColumnTakesTheNameOfOneThatItReads() throws SQLException {
        start(follower, EAGER);
        runUntilHit(BY_ACCOUNT);
        long old = node.shapes.reports().getFirst().id();

        history.addColumnToOrders();
        history.renameColumnOfOrders("account", "former");
        history.renameColumnOfOrders("extra1", "account");
        follower.step();

        Eventually.until(
                "it is dropped",
                () -> node.shapes.reports().stream()
                        .noneMatch(
                                report -> report.id() == old && report.state().equals("maintained")));
    }

    @Test
    void waitingDoesNotCountAsTheCostOfAScan() throws SQLException {
        Mirror slow = Reflection.newProxy(Mirror.class, (_, method, arguments) -> {
            Object result = method.invoke(follower, arguments);
            return result instanceof Read read ? delayed(read) : result;
        });
        start(
                slow,
                new Policy(
                        1 << 30,
                        4,
                        0,
                        1,
                        Duration.ofHours(1),
                        Duration.ZERO,
                        EAGER.commonGap(),
                        EAGER.credit(),
                        Duration.ZERO,
                        EAGER.builds(),
                        Duration.ofDays(1)));

        for (int run = 0; run < 4; run++) {
            outcome(live, BY_ACCOUNT, List.of(run));
        }

        assertThat(skipped.get()).isGreaterThan(Duration.ofHours(2).toNanos());
        assertThat(node.shapes.reports())
                .singleElement()
                .extracting(KeptShape.Report::reason)
                .asString()
                .contains("not yet run");
    }

    /** Each of its scans takes an hour by the shapes' clock. */
    private Read delayed(Read read) {
        Snapshot snapshot = Reflection.newProxy(Snapshot.class, (_, method, arguments) -> {
            skipped.addAndGet(
                    method.getName().equals("scan") ? Duration.ofHours(1).toNanos() : 0);
            return method.invoke(read.snapshot(), arguments);
        });
        return Reflection.newProxy(
                Read.class,
                (_, method, arguments) ->
                        method.getName().equals("snapshot") ? snapshot : method.invoke(read, arguments));
    }

    @Test
    void aShapeThatNobodyRunsIsDropped() throws SQLException {
        start(follower, EAGER);
        runUntilHit(BY_ACCOUNT);
        skipped.addAndGet(Duration.ofHours(1).toNanos());

        Eventually.until("it is dropped", () -> hasReason("nobody has run it"));
    }

    @Test
    void aWrongAnswerEndsTheShapeAndRaisesAnAlarm() throws SQLException {
        start(scanningThrough(request -> ScanRequest.of(request.tableId(), request.columnIds(), Filter.FALSE)), EAGER);
        List<String> right = outcome(live, BY_ACCOUNT, List.of(3));

        runUntilDropped("another answer than a scan");

        Eventually.until("the alarm is raised", () -> !node.shapes.problems().isEmpty());
        assertThat(outcome(live, BY_ACCOUNT, List.of(3))).isEqualTo(right).isNotEmpty();
    }

    @Test
    void aStuckShapeHoldsBackNeitherThePositionNorItsQuery() throws SQLException {
        var stuck = new CountDownLatch(1);
        start(
                scanningThrough(request -> {
                    if (request.feed()) {
                        Uninterruptibles.awaitUninterruptibly(stuck);
                    }
                    return request;
                }),
                EAGER);
        runUntilHit(BY_ACCOUNT);
        history.commitAndPublish();

        assertThat(outcome(live, BY_ACCOUNT, List.of(3))).isEqualTo(outcome(live, BY_ACCOUNT + ", 2", List.of(3)));
        assertThat(outcome(live, "SELECT tidewater_position()", List.of()))
                .containsExactly(Long.toString(history.position(Database.LIVE)));
        stuck.countDown();
    }

    @Test
    void aReadThatItsShapeHasLeftBehindMovesOnUnlessItsPositionIsFixed() throws SQLException {
        var late = new AtomicReference<Read>();
        start(
                Reflection.newProxy(Mirror.class, (_, method, arguments) -> {
                    Read stale = method.getName().startsWith("begin") ? late.getAndSet(null) : null;
                    return stale != null ? stale : method.invoke(follower, arguments);
                }),
                EAGER);
        Read early = follower.begin(Database.LIVE, new ReadOptions(Position.ZERO, null, false, Cancellation.NONE));
        try (Connection block = node.connect("live")) {
            outcome(block, "BEGIN ISOLATION LEVEL REPEATABLE READ", List.of());
            List<String> before = outcome(block, BY_ACCOUNT, List.of(3));
            for (int batch = 0; batch < 10; batch++) {
                history.commitAndPublish();
                runUntilHit(BY_ACCOUNT);
            }
            long hits = node.hits();
            List<String> now = outcome(live, BY_ACCOUNT + ", 2", List.of(3));

            assertThat(outcome(block, BY_ACCOUNT, List.of(3))).isEqualTo(before).isNotEqualTo(now);
            late.set(early);
            assertThat(outcome(live, BY_ACCOUNT, List.of(3))).isEqualTo(now);
            assertThat(node.hits()).isEqualTo(hits + 1);
        }
    }

    @Test
    void theOutlookHasTheRowsOfPositionsThatHavePassed() throws SQLException {
        start(follower, EAGER);
        List<Snapshot> served = new ArrayList<>();
        for (int batch = 0; batch < 4; batch++) {
            history.commitAndPublish();
            follower.step();
            served.add(follower.outlook(Database.LIVE).snapshots().getFirst());
        }

        List<Snapshot> passed = follower.outlook(Database.LIVE).passed();
        Function<Snapshot, Object> orders = each -> List.of(each.position(), each.contents(3));
        assertThat(Lists.transform(passed.subList(passed.size() - 3, passed.size()), orders::apply))
                .isEqualTo(Lists.transform(served.subList(0, 3), orders::apply));
    }

    /** The follower, with a fault in the scans that shapes are made from. Reads get the true snapshots. */
    private Mirror scanningThrough(UnaryOperator<ScanRequest> fault) {
        return Reflection.newProxy(Mirror.class, (_, method, arguments) -> {
            Object result = method.invoke(follower, arguments);
            return result instanceof Mirror.Outlook(var snapshots, var passed, var moved)
                    ? new Mirror.Outlook(
                            snapshots.stream().map(each -> faulty(each, fault)).toList(), passed, moved)
                    : result;
        });
    }

    private static Snapshot faulty(Snapshot snapshot, UnaryOperator<ScanRequest> fault) {
        return Reflection.newProxy(
                Snapshot.class,
                (_, method, arguments) -> method.getName().equals("plan")
                        ? snapshot.plan(fault.apply((ScanRequest) arguments[0]))
                        : method.invoke(snapshot, arguments));
    }

    private static Policy policy(long memoryBytes, double cores, Duration credit) {
        return new Policy(
                memoryBytes,
                cores,
                0,
                1,
                Duration.ZERO,
                Duration.ZERO,
                EAGER.commonGap(),
                credit,
                Duration.ZERO,
                EAGER.builds(),
                Duration.ofDays(1));
    }

    private void runUntilHit(String sql) {
        long before = node.hits();
        Eventually.until("it is answered from its shape", () -> {
            outcome(live, sql, List.of(3));
            return node.hits() > before;
        });
    }

    private void runUntilDropped(String reason) {
        Eventually.until("it is dropped", () -> {
            assertThat(outcome(live, BY_ACCOUNT, List.of(3))).noneMatch(row -> row.startsWith("ERROR"));
            return hasReason(reason);
        });
    }

    private boolean hasReason(String reason) {
        return node.shapes.reports().stream().anyMatch(report -> report.reason().contains(reason));
    }

    private String explained(String sql) {
        return outcome(live, "EXPLAIN " + sql, List.of()).getLast();
    }
}
