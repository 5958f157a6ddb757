package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.NodeSpec;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that build on commits which have given up their locks before they were durable. */
@Slow
class HotRowsTest {
    private static final int CLIENTS = 12;
    private static final String TABLES = """
            DROP TABLE IF EXISTS hot, t;
            CREATE TABLE hot (id int PRIMARY KEY, n bigint);
            CREATE TABLE t (a int, b int, v bigint, pad text, PRIMARY KEY (a, b));
            INSERT INTO hot VALUES (1, 0)""";
    private static final String TAKE_TURN = "UPDATE hot SET n = n + 1 WHERE id = 1";

    @TempDir
    Path directory;

    private record Done(String sql, List<String> results) {}

    /** The hot row puts them in a line, so each must give what it gives when one client runs them all in that order. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2})
    void theyGiveWhatTheyWouldOneAfterAnother(int seed) throws Exception {
        try (var source = new TestSource(directory);
                Sql alone = source.connect()) {
            alone.run(TABLES);
            Map<Long, Done> byPosition = new ConcurrentSkipListMap<>();
            atOnce(client -> () -> {
                var random = new Random(100L * seed + client);
                try (Sql sql = source.connect()) {
                    for (int i = 0; i < 120; i++) {
                        String transaction = transaction(random);
                        try {
                            var done = new Done(transaction, results(sql, transaction));
                            byPosition.put(sql.commitPosition(), done);
                        } catch (SQLException e) {
                            assertThat(e.getSQLState()).isEqualTo("23505");
                        }
                    }
                }
                return 0;
            });
            assertThat(source.gauge("source_early_commits_total")).isPositive();
            assertThat(alone.number("SELECT n FROM hot")).isEqualTo(byPosition.size());
            Captured.assertEqualsSource(source);
            List<String> rows = alone.run("SELECT a, b, v FROM t");

            alone.run(TABLES);
            for (Done done : byPosition.values()) {
                assertThat(done.results()).as(done.sql()).isEqualTo(results(alone, done.sql()));
            }
            assertThat(rows).isEqualTo(alone.run("SELECT a, b, v FROM t"));
        }
    }

    /** If a commit outlived one that it built on, the counter would run ahead of the rows. */
    @Test
    void aChangeOfLeaderKeepsNoCommitWithoutThoseThatItBuiltOn() throws Exception {
        try (var source = new TestSource(directory, 3, Map.of())) {
            try (Sql sql = source.connect()) {
                sql.run(TABLES);
            }
            var acknowledged = new AtomicLong();
            atOnce(client -> () -> {
                if (client == 0) {
                    Eventually.until("commits overlap", () -> source.gauge("source_early_commits_total") > 300);
                    NodeSpec leader = source.leader().orElseThrow();
                    source.stop(leader);
                    return 0;
                }
                try (Sql sql = source.connect()) {
                    for (int i = 0; ; i++) {
                        sql.run(TAKE_TURN + "; INSERT INTO t VALUES (?, ?)", client, i);
                        acknowledged.incrementAndGet();
                    }
                } catch (SQLException _) {
                    return 0;
                }
            });
            source.awaitLeader();
            try (Sql sql = source.connect()) {
                assertThat(sql.number("SELECT n FROM hot"))
                        .isEqualTo(sql.number("SELECT count(*) FROM t"))
                        .isGreaterThanOrEqualTo(acknowledged.get());
            }
            Captured.assertEqualsSource(source);
        }
    }

    private static String transaction(Random random) {
        return TAKE_TURN
                + IntStream.range(0, 1 + random.nextInt(4))
                        .mapToObj(_ -> "; " + statement(random))
                        .collect(Collectors.joining());
    }

    private static String statement(Random random) {
        int a = random.nextInt(3);
        int b = random.nextInt(6);
        int v = random.nextInt(100);
        return switch (random.nextInt(40)) {
            case 0 -> "SELECT a, b, v FROM t";
            case 1 -> "UPDATE t SET b = %d WHERE a = %d AND b = %d".formatted(random.nextInt(6), a, b);
            // A record with a block of its own, or a transaction in chunks.
            case 2 ->
                "UPDATE t SET pad = '%s', v = v + 1 WHERE a = %d".formatted("x".repeat(1 << random.nextInt(15, 20)), a)
                        + "; UPDATE t SET pad = NULL";
            case 3, 4, 5 ->
                "DELETE FROM t WHERE a = %d; INSERT INTO t VALUES (%1$d, 0, 1), (%1$d, 1, 2), (%1$d, 2, 3), (%1$d, 3, 4)"
                        .formatted(a);
            case 6, 7 -> "INSERT INTO t VALUES (%d, 2, 1), (%1$d, 3, 2), (%1$d, 4, 3), (%1$d, 5, 4)".formatted(a);
            case 8, 9, 10 -> "DELETE FROM t WHERE a = %d AND b >= %d".formatted(a, b);
            case 11, 12, 13 -> "DELETE FROM t WHERE v > %d".formatted(50 + v);
            case 14, 15, 16, 17 -> "INSERT INTO t VALUES (%d, %d, %d) ON CONFLICT DO NOTHING".formatted(a, b, v);
            case 18, 19, 20, 21, 22, 23 ->
                "INSERT INTO t VALUES (%d, %d, %d) ON CONFLICT (a, b) DO UPDATE SET v = t.v + 3".formatted(a, b, v);
            case 24, 25, 26, 27, 28, 29 -> "UPDATE t SET v = v + 7 WHERE a = %d AND b = %d".formatted(a, b);
            default -> "UPDATE t SET v = v + b WHERE a = %d AND v < %d".formatted(a, v);
        };
    }

    private static List<String> results(Sql sql, String transaction) throws SQLException {
        List<String> results = new ArrayList<>();
        try (Statement statement = sql.connection().createStatement()) {
            for (boolean rows = statement.execute(transaction);
                    rows || statement.getUpdateCount() >= 0;
                    rows = statement.getMoreResults()) {
                results.add(
                        rows ? ResultRows.of(statement.getResultSet()).toString() : "" + statement.getUpdateCount());
            }
        }
        return results;
    }

    private static void atOnce(IntFunction<Callable<Integer>> client) throws Exception {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> done : threads.invokeAll(
                    IntStream.range(0, CLIENTS).mapToObj(client).toList())) {
                done.get();
            }
        }
    }
}
