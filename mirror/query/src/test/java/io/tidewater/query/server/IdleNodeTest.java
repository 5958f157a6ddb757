package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Probe;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idle node gives DuckDB some queries that a busy one runs in Java, and the other way round. Both answer the same. */
class IdleNodeTest {
    private static TestServer server;
    private static Connection live;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        server = new TestServer(dir, Map.of("query.heavy_threads", "4", "query.quick_time", "60s"));
        server.commitNumbers(400_000);
        live = server.connect();
    }

    @BeforeEach
    void awaitIdleness() {
        Eventually.until(
                "DuckDB goes first",
                () -> Answer.of(live, Probe.of("EXPLAIN SELECT sum(n % 7) FROM (TABLE numbers OFFSET 0) numbers"))
                        .toString()
                        .contains("Route: DuckDB"));
    }

    @AfterAll
    static void stop() throws SQLException {
        live.close();
        server.close();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a sum beyond 38 digits | SELECT sum((n * 1e32)::numeric(38)) = 80000200000e32 FROM numbers | t
            nested series | SELECT count(*) FROM (SELECT generate_series(1, generate_series(1, n % 2)), unnest(ARRAY[1]) FROM numbers) s | 200000
            a guarded division | SELECT count(*) FROM numbers WHERE n % 2 + 0 <> 0 AND 5.0 / (n % 2) > 2 | 200000
            """)
    void answersWhatOnlyJavaCan(String form, String sql, String answer) throws SQLException {
        assertThat(rows(live, sql)).as(form).containsExactly(answer);
        assertThat(rows(live, whole(sql))).as(form).containsExactly(answer);
    }

    /** An offset keeps a grouping from taking the table in batches. */
    private static String whole(String sql) {
        return sql.replace("FROM numbers", "FROM (TABLE numbers OFFSET 0) numbers");
    }

    @Test
    void explainSaysWhyAQueryIsNotInJava() throws SQLException {
        assertThat(rows(live, "EXPLAIN " + whole("SELECT sum(n % 7) FROM numbers")))
                .contains("Not in Java, because the node is idle, and Java would use one thread");
        try (Connection without = server.connectWith("options=-c%20tidewater.java_rows=0")) {
            assertThat(rows(without, "EXPLAIN ANALYZE SELECT count(*) FROM numbers WHERE n < 5"))
                    .contains("Not in Java, because tidewater.java_rows is 0")
                    .contains("Result rows: 1")
                    .anyMatch(line -> line.matches(" +->  Read numbers  \\(time=\\S+ ms rows=\\d+\\)"));
        }
    }

    @Test
    void explainAnalyzeCountsTheRowsOfEachStepOnAllThreads() throws SQLException {
        List<String> lines = rows(
                live,
                "EXPLAIN ANALYZE SELECT a.n % 5, count(*) FROM numbers a JOIN numbers b ON b.n = a.n / 100 WHERE b.n <= 2000 AND length(b.n::text) < 4 GROUP BY 1 ORDER BY 1 LIMIT 2");

        assertThat(lines.stream()
                        .filter(line -> line.contains("loops="))
                        .map(line -> line.replaceAll("\\(time=\\S+ ms rows=(\\d+).*", "$1")
                                .replace("      ", " ")
                                .replace("->  ", "")))
                .containsExactly(
                        "  Result  2",
                        "   Sort and limit  2",
                        "    Group  5",
                        "     Join  99900",
                        "      Read numbers  400000",
                        "      Filter  999",
                        "       Read numbers  2000");
    }

    @Test
    void fewGroupsOfMoreRowsThanJavaHoldsAreComputedThere() throws SQLException {
        String sql =
                "SELECT n % 2, sum(n), percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM numbers GROUP BY 1 ORDER BY 1";
        double before = server.metrics.gauge("duckdb_runs_total").orElseThrow();

        try (Connection limited = server.connectWith("options=-c%20tidewater.java_rows=100000")) {
            assertThat(rows(limited, sql)).containsExactly("0|40000200000|200000", "1|40000000000|199999");
        }

        assertThat(server.metrics.gauge("duckdb_runs_total").orElseThrow()).isEqualTo(before);
    }

    @Test
    void aScanThatALimitEndsStaysInJavaHoweverManyRowsItHas() throws SQLException {
        double before = server.metrics.gauge("duckdb_runs_total").orElseThrow();

        try (Connection limited = server.connectWith("options=-c%20tidewater.java_rows=100000")) {
            assertThat(rows(limited, "SELECT count(*) FROM (SELECT FROM numbers WHERE n % 3 = 0 LIMIT 1000) some_rows"))
                    .containsExactly("1000");
            assertThat(rows(limited, "SELECT EXISTS (SELECT FROM numbers WHERE n % 7 = 0)::int"))
                    .containsExactly("1");
            assertThat(server.metrics.gauge("duckdb_runs_total").orElseThrow()).isEqualTo(before);

            assertThat(rows(limited, "SELECT EXISTS (SELECT FROM numbers WHERE n % 7 = 8)::int"))
                    .containsExactly("0");
        }
    }

    @Test
    void tooManyGroupsForItsThreadsStillGetAnAnswerThatOnlyJavaHas() throws SQLException {
        String groups = "SELECT n / 2, sum((9e37 + n)::numeric(38)) AS total FROM numbers GROUP BY 1";

        assertThat(rows(live, "SELECT count(*) FROM (" + groups + ") g WHERE total > 1e38"))
                .containsExactly("199999");
    }

    @Test
    void reportsAnErrorThatBothExecutorsMeet() {
        assertThat(failure(live, "SELECT sum(5 / (n % 2)) FROM numbers")).startsWith("22012");
        assertThat(failure(live, whole("SELECT sum(5 / (n % 2)) FROM numbers"))).startsWith("22012");
    }
}
