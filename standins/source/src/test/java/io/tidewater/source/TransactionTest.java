package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Gauges;
import io.tidewater.testkit.Eventually;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What two or more connections see of each other. */
class TransactionTest {
    private static TestSource source;
    private Sql a;
    private Sql b;

    @BeforeAll
    static void startSource(@TempDir Path directory) {
        source = new TestSource(directory);
    }

    @AfterAll
    static void stopSource() {
        source.close();
    }

    @BeforeEach
    void connect() throws SQLException {
        a = source.connect();
        b = source.connect();
        a.run("DROP TABLE IF EXISTS t, big, renamed");
        a.run("CREATE TABLE t (id int PRIMARY KEY, v int)");
        a.run("CREATE TABLE big (id bigint PRIMARY KEY, note text)");
        a.run("INSERT INTO t VALUES (1, 10), (2, 20)");
    }

    @AfterEach
    void disconnect() throws SQLException {
        a.close();
        b.close();
    }

    /** Starts a statement, and returns once it waits for a lock. */
    private static CompletableFuture<String> blocked(Sql connection, String sql) {
        long before = source.gauge("source_lock_waits_total");
        CompletableFuture<String> outcome = connection.start(sql);
        Eventually.until("the statement waits", () -> source.gauge("source_lock_waits_total") > before);
        return outcome;
    }

    @Test
    void setConfigResetsForANullAndRefusesWhatIsNoPlainArgument() {
        assertThat(a.outcome("SELECT set_config('a.b', 'null', false)")).isEqualTo("null");
        assertThat(a.outcome("SELECT set_config('a.b', NULL, false)")).isEmpty();
        assertThat(a.outcome("SELECT set_config('a.b', current_user, false)")).isEqualTo("!0A000");
        assertThat(a.outcome("SELECT set_config('a.b', 'c', 'yes')")).isEqualTo("!0A000");
    }

    @Test
    void onlyCommitsThatChangeSomethingTakeAPosition() throws SQLException {
        long before = a.commitPosition();
        a.run("UPDATE t SET v = 0 WHERE id = 99");
        a.run("INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING");
        a.run("BEGIN; DELETE FROM t; ROLLBACK");
        assertThat(a.commitPosition()).isEqualTo(before);

        a.run("BEGIN; INSERT INTO t VALUES (3, 30); ALTER TABLE t ADD w int; COMMIT");
        assertThat(a.commitPosition()).isEqualTo(before + 1).isEqualTo(source.gauge(Gauges.SOURCE_POSITION));
    }

    @Test
    void changesAreHiddenUntilCommit() throws SQLException {
        a.run("BEGIN; INSERT INTO t VALUES (3, 30); UPDATE t SET v = 11 WHERE id = 1; DELETE FROM t WHERE id = 2");
        assertThat(a.outcome("SELECT * FROM t")).isEqualTo("1|11 3|30");
        assertThat(b.outcome("SELECT * FROM t")).isEqualTo("1|10 2|20");
        a.run("COMMIT");
        assertThat(b.outcome("SELECT * FROM t")).isEqualTo("1|11 3|30");
    }

    @Test
    void aFailedStatementLeavesNothing() {
        assertThat(a.outcome("INSERT INTO t VALUES (3, 0), (4, 0), (5, 0), (2, 0), (6, 0)"))
                .isEqualTo("!23505");
        assertThat(a.outcome("INSERT INTO t VALUES (3, 0), (4, 0), (5, 0), (6, 0), (3, 0)"))
                .isEqualTo("!23505");
        assertThat(a.outcome("SELECT * FROM t")).isEqualTo("1|10 2|20");
    }

    @Test
    void aWaitingUpdateChecksItsConditionAgainOnTheNewRow() throws SQLException {
        a.run("BEGIN; UPDATE t SET v = v + 10");
        var waiting = blocked(b, "UPDATE t SET v = v + 1 WHERE v <= 20");
        a.run("COMMIT");
        assertThat(waiting.join()).isEqualTo("1");
        assertThat(a.outcome("SELECT * FROM t")).isEqualTo("1|21 2|30");
    }

    @Test
    void aLongUpdateSeesWhatChangedAheadOfIt() throws SQLException {
        a.run("INSERT INTO t VALUES "
                + IntStream.rangeClosed(3, 2000)
                        .mapToObj(id -> "(" + id + ", 0)")
                        .collect(Collectors.joining(", ")));
        a.run(
                "BEGIN; UPDATE t SET v = 100 WHERE id = 500; UPDATE t SET v = 200 WHERE id = 600; DELETE FROM t WHERE id = 700");
        a.run("UPDATE t SET id = 3000 WHERE id = 800; DELETE FROM t WHERE id = 900; INSERT INTO t VALUES (900, 0)");
        a.run("DELETE FROM t WHERE id = 2000");
        var waiting = blocked(b, "UPDATE t SET v = v + 1 WHERE id > 2");
        a.run("COMMIT");

        assertThat(waiting.join()).isEqualTo("1995");
        assertThat(a.outcome("SELECT * FROM t WHERE id > 2 AND v > 1")).isEqualTo("500|101 600|201");
        assertThat(a.outcome("SELECT * FROM t WHERE v = 0")).isEqualTo("900|0");
        assertThat(a.outcome("SELECT * FROM t WHERE id > 1998")).isEqualTo("1999|1 3000|1");
    }

    @Test
    void aWaitingUpdateFollowsARowToItsNewKey() throws SQLException {
        a.run("BEGIN; UPDATE t SET id = 5 WHERE id = 1; UPDATE t SET id = 0 WHERE id = 5");
        var waiting = blocked(b, "UPDATE t SET v = v + 1");
        a.run("COMMIT");
        assertThat(waiting.join()).isEqualTo("2");
        assertThat(a.outcome("SELECT * FROM t")).isEqualTo("0|11 2|21");
    }

    @Test
    void aWaitingUpdateIgnoresAnotherRowThatTookTheKey() throws SQLException {
        a.run("BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 100)");
        var waiting = blocked(b, "UPDATE t SET v = v + 1 WHERE id = 1");
        a.run("COMMIT");
        assertThat(waiting.join()).isEqualTo("0");
    }

    @Test
    void anInsertWaitsToLearnWhetherTheKeyIsTaken() throws SQLException {
        a.run("BEGIN; INSERT INTO t VALUES (3, 30)");
        var afterRollback = blocked(b, "INSERT INTO t VALUES (3, 31)");
        a.run("ROLLBACK");
        assertThat(afterRollback.join()).isEqualTo("1");

        a.run("BEGIN; INSERT INTO t VALUES (4, 40)");
        var afterCommit = blocked(b, "INSERT INTO t VALUES (4, 41)");
        a.run("COMMIT");
        assertThat(afterCommit.join()).isEqualTo("!23505");
    }

    @Test
    void doNothingKeepsNoLock() throws SQLException {
        a.run("BEGIN; INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING");
        assertThat(b.outcome("UPDATE t SET v = 0 WHERE id = 1")).isEqualTo("1");
    }

    @Test
    void aDeadlockHasOneVictim() throws SQLException {
        a.run("BEGIN; UPDATE t SET v = 1 WHERE id = 1");
        b.run("BEGIN; UPDATE t SET v = 2 WHERE id = 2");
        var first = blocked(a, "UPDATE t SET v = 1 WHERE id = 2");
        var second = b.start("UPDATE t SET v = 2 WHERE id = 1");
        assertThat(List.of(first.join(), second.join())).containsExactlyInAnyOrder("1", "!40P01");
    }

    @Test
    void aDeadlockBetweenARowAndATableIsFound() throws SQLException {
        a.run("BEGIN; UPDATE t SET v = 1 WHERE id = 1");
        b.run("BEGIN; TRUNCATE big");
        var first = blocked(a, "SELECT count(*) FROM big");
        var second = b.start("UPDATE t SET v = 2 WHERE id = 1");
        assertThat(List.of(first.join(), second.join())).containsOnlyOnce("!40P01");
    }

    @Test
    void aWaitEndsAtTheLockOrStatementTimeout() throws SQLException {
        a.run("BEGIN; DELETE FROM t");
        b.run("SET lock_timeout = '60ms'");
        assertThat(b.outcome("DELETE FROM t")).isEqualTo("!55P03");
        b.run("RESET lock_timeout; SET statement_timeout = '60ms'");
        assertThat(b.outcome("TRUNCATE t")).isEqualTo("!57014");
    }

    @Test
    void ddlWaitsForWritersAndRollsBack() throws SQLException {
        a.run("BEGIN; INSERT INTO t VALUES (3, 30)");
        b.run("BEGIN");
        var truncate = blocked(b, "TRUNCATE t");
        a.run("UPDATE t SET v = 0 WHERE id = 3; COMMIT");
        assertThat(truncate.join()).isEqualTo("0");
        b.run("ALTER TABLE t RENAME TO renamed; CREATE TABLE t (x text PRIMARY KEY)");
        var read = blocked(a, "SELECT * FROM t");
        b.run("ROLLBACK");
        assertThat(read.join()).isEqualTo("1|10 2|20 3|0");
        assertThat(a.outcome("SELECT * FROM renamed")).isEqualTo("!42P01");
    }

    @Test
    void rowsOfALargeTransactionStayHiddenAndLocked() throws Exception {
        a.run("BEGIN");
        a.load("big", 0, 40_000);
        assertThat(source.gauge("source_open_large_transactions")).isEqualTo(1);
        assertThat(a.number("SELECT count(*) FROM big")).isEqualTo(40_000);
        assertThat(b.number("SELECT count(*) FROM big")).isZero();
        assertThat(b.outcome("INSERT INTO big VALUES (-1, 'free')")).isEqualTo("1");
        var duplicate = blocked(b, "INSERT INTO big VALUES (7, 'taken')");
        a.run("UPDATE big SET note = 'again' WHERE id = 7; COMMIT");
        assertThat(duplicate.join()).isEqualTo("!23505");
        assertThat(b.number("SELECT count(*) FROM big")).isEqualTo(40_001);

        a.run("BEGIN; UPDATE big SET note = 'lost'; DELETE FROM big WHERE id > 10");
        assertThat(b.outcome("SELECT note FROM big WHERE id = 7")).isEqualTo("again");
        var update = blocked(b, "UPDATE big SET id = -7 WHERE id = 7 AND note = 'again'");
        a.run("ROLLBACK");
        assertThat(update.join()).isEqualTo("1");
        assertThat(b.number("SELECT count(*) FROM big WHERE note = 'lost'")).isZero();
        Eventually.until("the rollback is swept", () -> source.gauge("source_sweeps_pending") == 0);
        assertThat(b.number("SELECT count(*) FROM big WHERE note = 'lost'")).isZero();
        assertThat(b.number("SELECT count(*) FROM big")).isEqualTo(40_001);
    }

    @Test
    void aSnapshotStaysAtItsPosition() throws SQLException {
        try (SourceSnapshot snapshot = SourceSnapshot.take(b.connection())) {
            assertThat(snapshot.position()).isEqualTo(a.commitPosition());
            var before = snapshot.digests();
            a.run("DROP TABLE t");
            assertThat(snapshot.digests()).isEqualTo(before);
            assertThat(before.get("t").rows()).isEqualTo(2);
        }
    }

    @Test
    void concurrentTransfersLoseNoUpdateAndAreReadWhole() throws Exception {
        a.run("DELETE FROM t; INSERT INTO t VALUES (0, 0), (1, 0), (2, 0), (3, 0), (4, 0), (9, 0)");
        List<Future<Integer>> committed = new ArrayList<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int seed = 0; seed < 6; seed++) {
                Random random = new Random(seed);
                committed.add(clients.submit(() -> transfer(random)));
            }
            while (!committed.stream().allMatch(Future::isDone)) {
                assertThat(a.run("SELECT v FROM t WHERE id < 9").stream()
                                .mapToInt(Integer::parseInt)
                                .sum())
                        .isZero();
            }
        }
        assertThat(a.number("SELECT v FROM t WHERE id = 9"))
                .isPositive()
                .isEqualTo(committed.stream().mapToInt(Future::resultNow).sum());
    }

    private static int transfer(Random random) throws SQLException {
        int committed = 0;
        try (Sql client = source.connect()) {
            for (int i = 0; i < 25; i++) {
                String outcome = client.outcome(
                        "UPDATE t SET v = v - 5 WHERE id = ?; UPDATE t SET v = v + 5 WHERE id = ?; UPDATE t SET v = v + 1 WHERE id = 9",
                        random.nextInt(5),
                        random.nextInt(5));
                assertThat(outcome).isIn("1", "!40P01");
                committed += outcome.equals("1") ? 1 : 0;
            }
        }
        return committed;
    }
}
