package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.NodeSpec;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, failovers and bad disks. A node that stops here flushes nothing, so it is as if it had crashed. */
@Slow
class RecoveryTest {
    private static final String TABLE = "CREATE TABLE t (id bigint PRIMARY KEY, note text)";
    /** Small enough that the log is purged behind snapshots in these tests. */
    private static final Map<String, String> SHORT_LOG = Map.of("source.max_backlog", "12MB");

    @TempDir
    Path directory;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void largeTransactionsAndRestartsMatchAModel(long seed) throws Exception {
        Random random = new Random(seed);
        TreeMap<Long, String> committed = new TreeMap<>();
        try (TestSource source = new TestSource(directory, 1, Map.of("source.max_backlog", "40MB"))) {
            run(source, TABLE);
            for (int round = 0; round < 8; round++) {
                TreeMap<Long, String> mine = new TreeMap<>(committed);
                try (Sql sql = source.connect()) {
                    sql.run("BEGIN");
                    for (int step = 0; step < 3; step++) {
                        changeManyRows(sql, mine, random, round * 3 + step);
                    }
                    assertHolds(sql, mine);
                    int ending = random.nextInt(5);
                    if (ending > 0) {
                        sql.run(ending == 1 ? "ROLLBACK" : "COMMIT");
                    }
                    committed = ending > 1 ? mine : committed;
                    if (ending % 2 == 0) {
                        restart(source, source.awaitLeader());
                    }
                }
                try (Sql sql = source.connect()) {
                    assertHolds(sql, committed);
                }
            }
            Captured.assertEqualsSource(source);
        }
    }

    private static void changeManyRows(Sql sql, NavigableMap<Long, String> rows, Random random, int step)
            throws Exception {
        long from = random.nextInt(30_000);
        long to = from + random.nextInt(20_000);
        Map<Long, String> range = rows.subMap(from, true, to, true);
        if (random.nextInt(3) == 0) {
            assertThat(sql.outcome("UPDATE t SET note = ? WHERE id BETWEEN ? AND ?", "step " + step, from, to))
                    .isEqualTo("" + range.size());
            range.replaceAll((_, _) -> "step " + step);
            return;
        }
        assertThat(sql.outcome("DELETE FROM t WHERE id BETWEEN ? AND ?", from, to))
                .isEqualTo("" + range.size());
        range.clear();
        if (random.nextInt(4) > 0) {
            sql.load("t", from, (int) (to - from));
            for (long id = from; id < to; id++) {
                rows.put(id, Sql.noteOf(id));
            }
        }
    }

    private static void assertHolds(Sql sql, Map<Long, String> rows) throws SQLException {
        assertThat(sql.run("SELECT * FROM t"))
                .isEqualTo(rows.entrySet().stream()
                        .map(row -> row.getKey() + "|" + row.getValue())
                        .toList());
    }

    @Test
    void failoversUnderTrafficKeepEveryAcknowledgedCommitAndNoRefusedOne() throws Exception {
        Map<Long, Long> positions = new ConcurrentHashMap<>();
        Set<Long> refused = ConcurrentHashMap.newKeySet();
        AtomicLong ids = new AtomicLong();
        AtomicBoolean stop = new AtomicBoolean();
        try (TestSource source = new TestSource(directory, 3, SHORT_LOG)) {
            run(source, TABLE);
            try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < 4; i++) {
                    clients.execute(() -> write(source, stop, ids, positions, refused));
                }
                try {
                    for (int failover = 0; failover < 2; failover++) {
                        failOverWithAnOpenTransaction(source, positions);
                    }
                } finally {
                    stop.set(true);
                }
            }
            try (Sql sql = source.connect()) {
                Set<Long> present =
                        sql.run("SELECT id FROM t").stream().map(Long::valueOf).collect(Collectors.toSet());
                assertThat(present)
                        .containsAll(positions.keySet())
                        .noneMatch(refused::contains)
                        .allMatch(id -> id > 0);
                assertThat(positions.values()).doesNotHaveDuplicates();
                assertThat(source.gauge(Gauges.SOURCE_POSITION)).isEqualTo(present.size() + 1);
            }
            Captured.assertEqualsSource(source);
        }
    }

    private static void failOverWithAnOpenTransaction(TestSource source, Map<Long, Long> positions) throws Exception {
        NodeSpec leader = source.awaitLeader();
        try (Sql open = source.connect()) {
            open.run("BEGIN");
            open.load("t", -30_000, 20_000);
            source.stop(leader);
        }
        source.awaitLeader();
        int before = positions.size();
        Eventually.until("commits flow again", () -> positions.size() > before + 20);
        source.start(leader);
    }

    private static void write(
            TestSource source, AtomicBoolean stop, AtomicLong ids, Map<Long, Long> positions, Set<Long> refused) {
        while (!stop.get()) {
            long id = 0;
            try (Sql sql = source.connect()) {
                while (!stop.get()) {
                    id = ids.incrementAndGet();
                    sql.run("INSERT INTO t VALUES (?, 'small')", id);
                    positions.put(id, sql.commitPosition());
                }
            } catch (SQLException e) {
                if ("25006".equals(e.getSQLState())) {
                    refused.add(id);
                }
                Environment.SYSTEM.sleep(Duration.ofMillis(20));
            }
        }
    }

    @Test
    void aWipedNodeGetsTheRetainedLogAndCanLeadWhileTheStoreIsAway() throws Exception {
        try (TestSource source = new TestSource(directory, 3, SHORT_LOG)) {
            run(source, TABLE);
            NodeSpec first = source.awaitLeader();
            List<NodeSpec> followers = new ArrayList<>(source.nodes());
            followers.remove(first);
            try (Sql follower = source.connect(followers.getFirst().address(), "")) {
                assertThat(follower.outcome("SELECT * FROM t")).isEqualTo("!25006");
                assertThat(follower.outcome("SHOW transaction_read_only")).isEqualTo("on");
            }
            try (Sql sql = source.connect()) {
                loadUntilSnapshot(source, sql, first);
                source.setStoreReachable(false);
                sql.run("UPDATE t SET note = 'unpublished' WHERE id < 15000");
            }
            for (NodeSpec follower : followers) {
                source.stop(follower);
                TestNodes.wipe(follower.dataDir());
                source.start(follower);
                source.awaitLeader();
            }
            Eventually.until(
                    "both know that the history was checked",
                    () -> followers.stream()
                            .allMatch(follower -> source.report(follower)
                                            .gauge("source_history_checked")
                                            .orElse(0)
                                    == 1));
            source.stop(first);
            source.awaitLeader();
            run(source, "DELETE FROM t WHERE id < 10");

            source.setStoreReachable(true);
            Captured.assertEqualsSource(source);
        }
    }

    @Test
    void damagedRowsAreNeverReadAndComeBackFromAPeer() throws Exception {
        try (TestSource source = new TestSource(directory, 3, SHORT_LOG)) {
            run(source, TABLE);
            NodeSpec leader = source.awaitLeader();
            try (Sql sql = source.connect()) {
                long rows = loadUntilSnapshot(source, sql, leader);
                // The newest file, because RocksDB rewrites its very first one at once.
                Path file = files(leader.dataDir().resolve("consensus"), ".sst").stream()
                        .max(Comparator.naturalOrder())
                        .orElseThrow();
                TestNodes.flipBit(file, (int) Files.size(file) / 2);
                byte[] damaged = Files.readAllBytes(file);
                assertThat(sql.outcome("SELECT count(*) FROM t")).startsWith("!");

                Eventually.until(
                        "the node has replaced its rows",
                        () -> !holds(file, damaged) && source.report(leader).serving());
                source.awaitLeader();
                try (Sql again = source.connect()) {
                    assertThat(again.number("SELECT count(*) FROM t")).isEqualTo(rows);
                }
            }
        }
    }

    @Test
    void captureResumesAmidLargeTransactionsThatMadeTheirOwnTables() throws Exception {
        try (TestSource source = new TestSource(directory)) {
            try (Sql small = source.connect();
                    Sql committed = source.connect();
                    Sql open = source.connect()) {
                committed.run("BEGIN; " + TABLE);
                committed.load("t", 0, 20_000);
                open.run("BEGIN; CREATE TABLE never (id bigint PRIMARY KEY, note text)");
                open.load("never", 0, 20_000);
                small.run("CREATE TABLE published (id int PRIMARY KEY)");
                source.awaitCaptured();

                source.setStoreReachable(false);
                committed.load("t", 20_000, 20_000);
                committed.run("COMMIT");
                open.load("never", 20_000, 40_000);
                source.stop(source.awaitLeader());
            }
            source.setStoreReachable(true);
            source.start(source.nodes().getFirst());
            source.awaitLeader();
            Captured.assertEqualsSource(source);
        }
    }

    @Test
    void aSourceFromAnOldOrEmptyDiskRefusesWrites() throws Exception {
        try (TestSource source = new TestSource(directory)) {
            NodeSpec node = source.awaitLeader();
            run(source, TABLE);
            source.stop(node);
            TestNodes.copyDisk(node.dataDir(), directory.resolve("old"));
            source.start(node);
            source.awaitLeader();
            run(source, "INSERT INTO t VALUES (1, 'only on the new disk')");
            source.awaitCaptured();

            source.stop(node);
            TestNodes.copyDisk(directory.resolve("old"), node.dataDir());
            assertRefusesAfterStart(source, node, "old disk");

            source.stop(node);
            TestNodes.wipe(node.dataDir());
            assertRefusesAfterStart(source, node, "another database");
        }
    }

    @Test
    void positionsSkipOnceIfEveryFolderIsACopyButNotForOneOldDisk() throws Exception {
        try (TestSource source = new TestSource(directory, 3, Map.of())) {
            run(source, TABLE);
            NodeSpec leader = source.awaitLeader();
            restartFromCopies(
                    source,
                    source.nodes().stream()
                            .filter(node -> !node.equals(leader))
                            .limit(1)
                            .toList());
            assertThat(positionOfInsert(source, 1)).isEqualTo(2);

            restartFromCopies(source, source.nodes());
            long skipped = positionOfInsert(source, 2);
            assertThat(skipped).isGreaterThan(1L << 50);

            source.nodes().forEach(source::stop);
            source.nodes().forEach(source::start);
            source.awaitLeader();
            assertThat(positionOfInsert(source, 3)).isEqualTo(skipped + 1);
            source.awaitCaptured();
        }
    }

    private void restartFromCopies(TestSource source, List<NodeSpec> nodes) throws IOException {
        nodes.forEach(source::stop);
        for (NodeSpec node : nodes) {
            TestNodes.copyDisk(node.dataDir(), directory.resolve("copy"));
            TestNodes.copyDisk(directory.resolve("copy"), node.dataDir());
        }
        nodes.forEach(source::start);
        source.awaitLeader();
        Eventually.until(
                "all have the leader's word",
                () -> nodes.stream()
                        .allMatch(node -> source.report(node)
                                        .gauge("source_history_checked")
                                        .orElse(0)
                                == 1));
    }

    private static long positionOfInsert(TestSource source, int id) throws SQLException {
        try (Sql sql = source.connect()) {
            sql.run("INSERT INTO t VALUES (?, '')", id);
            return sql.commitPosition();
        }
    }

    /** Its own log is sound, but may be shorter than what the other two had committed, published and then lost. */
    @Test
    void aNodeThatStayedUpWhileTheOthersLostLogTakesNoWritesOnItsOldCheck() throws Exception {
        try (TestSource source = new TestSource(directory, 3, Map.of())) {
            run(source, TABLE);
            NodeSpec survivor = source.awaitLeader();
            List<NodeSpec> others = new ArrayList<>(source.nodes());
            others.remove(survivor);
            source.awaitCaptured();
            source.setStoreReachable(false);
            for (NodeSpec other : others) {
                source.stop(other);
            }
            for (NodeSpec other : others) {
                TestNodes.wipe(other.dataDir());
                source.start(other);
            }
            Eventually.until(
                    "the survivor leads them",
                    () -> source.report(survivor).leader()
                            && others.stream()
                                    .allMatch(other -> source.report(other).serving()));

            // For all that it knows, they went on without it before they were wiped.
            try (Sql sql = source.connect()) {
                assertThat(sql.outcome("INSERT INTO t VALUES (1, 'unchecked')")).isEqualTo("!57P03");
            }

            source.setStoreReachable(true);
            source.awaitLeader();
            run(source, "INSERT INTO t VALUES (2, 'checked')");
            Captured.assertEqualsSource(source);
        }
    }

    /** A successor may have deleted the row, or made the table. */
    @Test
    void aLeaderWithoutAQuorumRefusesNothingOnTheStrengthOfItsOwnRows() throws Exception {
        try (TestSource source = new TestSource(directory, 3, Map.of())) {
            run(source, TABLE + "; INSERT INTO t VALUES (1, 'first')");
            NodeSpec leader = source.awaitLeader();
            try (Sql sql = source.connect()) {
                source.nodes().parallelStream()
                        .filter(node -> !node.equals(leader))
                        .forEach(source::stop);

                assertThat(Stream.of("INSERT INTO t VALUES (1, 'again')", "SELECT * FROM missing", TABLE)
                                .map(sql::outcome))
                        .containsOnly("!25006");
            }
        }
    }

    private static void assertRefusesAfterStart(TestSource source, NodeSpec node, String cause) throws SQLException {
        source.start(node);
        Eventually.until(
                "the cause is named",
                () -> source.report(node).problems().toString().contains(cause));
        try (Sql sql = source.connect()) {
            assertThat(sql.outcome("CREATE TABLE other (id int PRIMARY KEY)")).isEqualTo("!57P03");
        }
    }

    @Test
    void aValueOfTheGreatestSizeSurvivesARestart() throws Exception {
        byte[] value = new byte[64 << 20];
        new Random(1).nextBytes(value);
        try (TestSource source = new TestSource(directory)) {
            try (Sql sql = source.connect()) {
                sql.run("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)");
                sql.run("INSERT INTO blobs VALUES (1, ?)", value);
                assertThat(sql.outcome("INSERT INTO blobs VALUES (2, ?)", new byte[value.length + 1]))
                        .isEqualTo("!54000");
            }
            restart(source, source.awaitLeader());
            try (Sql sql = source.connect()) {
                assertThat(sql.outcome("SELECT id FROM blobs WHERE data = ?", value))
                        .isEqualTo("1");
            }
            Captured.assertEqualsSource(source);
        }
    }

    /** A peer's snapshot may have a sound file under the very same name. */
    private static boolean holds(Path file, byte[] content) {
        try {
            return Arrays.equals(Files.readAllBytes(file), content);
        } catch (IOException gone) {
            return false;
        }
    }

    private static long loadUntilSnapshot(TestSource source, Sql sql, NodeSpec node) throws SQLException, IOException {
        long rows = 0;
        for (; files(node.dataDir().resolve("consensus"), ".sst").size() < 2; rows += 20_000) {
            sql.load("t", rows, 20_000);
            source.awaitCaptured();
        }
        return rows;
    }

    /** The files of finished snapshots that have such a name. */
    private static List<Path> files(Path tree, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(tree)) {
            return files.filter(file -> file.toString().endsWith(suffix)
                            && file.getParent().getParent().endsWith("sm"))
                    .toList();
        } catch (UncheckedIOException fileVanished) {
            return List.of();
        }
    }

    private static void restart(TestSource source, NodeSpec node) {
        source.stop(node);
        source.start(node);
        source.awaitLeader();
    }

    private static void run(TestSource source, String statement) throws SQLException {
        try (Sql sql = source.connect()) {
            sql.run(statement);
        }
    }
}
