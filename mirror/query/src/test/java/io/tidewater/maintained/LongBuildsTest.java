package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.PIECEMEAL;
import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ShopHistory;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.table.state.StoredShapes;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Builds that move from snapshot to snapshot, and their checkpoints. Answers are compared with a node's that only scans. */
@Slow
class LongBuildsTest {
    private static final String BY_ACCOUNT =
            "SELECT status, count(*), max(amount) FROM orders WHERE account = ?::int GROUP BY 1 ORDER BY 1";
    private static final Policy SCANNING = policy(0, Duration.ZERO);
    private static final Policy BUILDING = policy(1L << 30, Duration.ZERO);

    /** No scan ever pays for a build, so any shape comes from a checkpoint. */
    private static final Policy RESUMING = policy(1L << 30, Duration.ofHours(1));

    private final MemoryStore checkpoints = new MemoryStore();
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    @TempDir
    Path dir;

    private ShopHistory history;
    private MirrorFollower follower;
    private Connection scanning;

    private record Node(ShapedNode node, Connection live) {}

    private Random start(long seed) throws SQLException {
        var random = new Random(seed * 104_729 + 3);
        history = new ShopHistory(random, 150);
        follower = history.follower();
        opened.push(follower);
        for (int batch = 0; batch < 6; batch++) {
            move();
        }
        scanning = node(follower, SCANNING).live;
        return random;
    }

    private synchronized void move() {
        history.advanceRows();
        follower.step();
    }

    private Node node(Mirror mirror, Policy policy) throws SQLException {
        var node = new ShapedNode(dir.resolve("n" + opened.size()), mirror, checkpoints, policy, Environment.SYSTEM);
        opened.push(node);
        Connection live = node.connect("live");
        opened.push(live);
        return new Node(node, live);
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    static LongStream seeds() {
        return MaintainedDifferentialTest.seeds().limit(Long.getLong("seeds", 1));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aBuildFollowsTheChangesToWhatItHasRead(long seed) throws SQLException {
        Random random = start(seed);
        var moves = new AtomicInteger();
        Node node = node(
                beforeEachOutlook(() -> {
                    synchronized (this) {
                        if (moves.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
                            move();
                        }
                    }
                }),
                BUILDING);
        for (int panels = 0; panels < 4; panels++) {
            var panel = new RandomPanel(random, history);
            List<Object> parameters = panel.parameters();
            moves.set(8);
            Eventually.until("the history has moved under the build of " + panel.sql, () -> {
                outcome(node.live, panel.sql, parameters);
                synchronized (this) {
                    return moves.get() == 0;
                }
            });
            compareUntilHit(node, panel.sql, parameters);
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anotherNodeGoesOnFromACheckpoint(long seed) throws SQLException {
        Random random = start(seed);
        Node first = node(follower, BUILDING);
        Map<String, List<Object>> panels = new HashMap<>();
        Stream.generate(() -> new RandomPanel(random, history))
                .filter(panel -> panel.sumsAllHistory() && !panel.sql.contains("q(a)"))
                .limit(4)
                .forEach(panel -> panels.put(panel.sql, panel.parameters()));
        panels.forEach((sql, parameters) -> compareUntilHit(first, sql, parameters));
        panels.entrySet()
                .removeIf(panel -> outcome(scanning, panel.getKey(), panel.getValue())
                        .toString()
                        .contains("ERROR"));
        Eventually.until(
                "each is stored",
                () -> stored("whole").size()
                        >= first.node.shapes.reports().stream()
                                .filter(shape -> shape.state().equals("maintained"))
                                .count());
        first.node.shapes.close();
        for (int batch = 0; batch < 4; batch++) {
            move();
        }
        Node second = node(follower, RESUMING);
        for (int batch = 0; batch < 3; batch++) {
            panels.forEach((sql, parameters) -> compareUntilHit(second, sql, parameters));
            move();
        }
    }

    @Test
    void anotherNodeFinishesTheBuildOfOneThatFellSilent() throws SQLException {
        start(0);
        var stuck = new CountDownLatch(1);
        opened.push(stuck::countDown);
        var looks = new AtomicInteger();
        Node first = node(
                beforeEachOutlook(() -> {
                    if (looks.incrementAndGet() > 2) {
                        Environment.SYSTEM.sleep(PIECEMEAL.checkpointPeriod());
                    }
                    if (looks.get() > 5) {
                        Uninterruptibles.awaitUninterruptibly(stuck);
                    }
                }),
                BUILDING);
        Eventually.until("it is stuck in its build", () -> {
            outcome(first.live, BY_ACCOUNT, List.of(3));
            return looks.get() > 5;
        });
        assertThat(stored("part")).isNotEmpty();
        assertThat(stored("whole")).isEmpty();
        move();
        compareUntilHit(node(follower, RESUMING), BY_ACCOUNT, List.of(3));
    }

    @Test
    void aCheckpointThatIsDamagedOrTruncatedSinceIsPassedOver() throws SQLException {
        start(0);
        Node first = node(follower, BUILDING);
        compareUntilHit(first, BY_ACCOUNT, List.of(3));
        Eventually.until("it is stored", () -> !stored("whole").isEmpty());
        first.node.shapes.close();
        history.truncateOrders();
        move();
        checkpoints.create(stored("whole").iterator().next() + "/999999999999999-whole", new byte[100]);
        compareUntilHit(node(follower, BUILDING), BY_ACCOUNT, List.of(3));
    }

    /** A backup takes time, so it can hold a checkpoint that is newer than its logs. */
    @Test
    void aCheckpointOfCommitsThatARestoreLostIsPassedOver() throws SQLException {
        start(0);
        history.putOrder(1000, 3, 1);
        follower.step();
        Node first = node(follower, BUILDING);
        compareUntilHit(first, BY_ACCOUNT, List.of(3));
        Eventually.until("it is stored", () -> !stored("whole").isEmpty());
        first.node.shapes.close();

        start(0);
        history.putOrder(1000, 4, 1);
        follower.step();

        compareUntilHit(node(follower, BUILDING), BY_ACCOUNT, List.of(3));
    }

    @Test
    void aShapeKeepsOnlyItsNewestCheckpoints() throws SQLException {
        start(0);
        Node node = node(follower, BUILDING);
        Set<String> ever = new HashSet<>();
        Eventually.until("five have come, and all but two have gone", () -> {
            if (ever.size() < 5) {
                history.commitAndPublish();
                follower.step();
            }
            outcome(node.live, BY_ACCOUNT, List.of(3));
            List<String> now = keys();
            ever.addAll(now);
            return ever.size() >= 5 && now.size() <= 2;
        });
    }

    private List<String> keys() {
        return Lists.transform(checkpoints.list(StoredShapes.PREFIX, "", 1000), ObjectInfo::key);
    }

    /** The folders of the shapes that have a checkpoint of this kind. */
    private Set<String> stored(String kind) {
        return keys().stream()
                .filter(key -> key.endsWith(kind))
                .map(key -> key.substring(0, key.lastIndexOf('/')))
                .collect(Collectors.toSet());
    }

    private void compareUntilHit(Node node, String sql, List<Object> parameters) {
        List<String> expected = outcome(scanning, sql, parameters);
        long before = node.node.hits();
        Eventually.until("it is answered from its shape: " + sql, () -> {
            assertThat(outcome(node.live, sql, parameters))
                    .as("%s with %s", sql, parameters)
                    .isEqualTo(expected);
            return node.node.hits() > before || expected.toString().contains("ERROR");
        });
        assertThat(node.node.shapes.problems()).isEmpty();
    }

    private Mirror beforeEachOutlook(Runnable action) {
        return Reflection.newProxy(Mirror.class, (_, method, arguments) -> {
            if (method.getName().equals("outlook")
                    && Thread.currentThread().getName().startsWith("shape-")) {
                action.run();
            }
            return method.invoke(follower, arguments);
        });
    }

    private static Policy policy(long memoryBytes, Duration buildPerRow) {
        return new Policy(
                memoryBytes,
                1000,
                0,
                1,
                Duration.ZERO,
                buildPerRow,
                Integer.MAX_VALUE,
                Duration.ofDays(1),
                Duration.ZERO,
                PIECEMEAL,
                Duration.ofDays(1));
    }
}
