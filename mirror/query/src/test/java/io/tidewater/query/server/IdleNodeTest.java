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
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idle node gives DuckDB some queries that a busy one runs in Java. Both answer the same. */
class IdleNodeTest {
    private static TestServer server;
    private static Connection live;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        server = new TestServer(dir, Map.of("query.heavy_threads", "4", "query.quick_time", "60s"));
        server.commitNumbers(200_000);
        live = server.connect();
    }

    @BeforeEach
    void awaitIdleness() {
        Eventually.until(
                "DuckDB goes first",
                () -> Answer.of(live, Probe.of("EXPLAIN SELECT sum(n % 7) FROM numbers"))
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
            a sum beyond 38 digits | SELECT sum((n * 1e32)::numeric(38)) = 20000100000e32 FROM numbers | t
            nested series | SELECT count(*) FROM (SELECT generate_series(1, generate_series(1, n % 2)), unnest(ARRAY[1]) FROM numbers) s | 100000
            a guarded division | SELECT count(*) FROM numbers WHERE n % 2 + 0 <> 0 AND 5.0 / (n % 2) > 2 | 100000
            """)
    void answersWhatOnlyJavaCan(String form, String sql, String answer) throws SQLException {
        assertThat(rows(live, sql)).as(form).containsExactly(answer);
    }

    @Test
    void reportsAnErrorThatBothExecutorsMeet() {
        assertThat(failure(live, "SELECT sum(5 / (n % 2)) FROM numbers")).startsWith("22012");
    }
}
