package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.SmallBudget;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No statement takes more than its share of the heap, or outlasts its time-out for long. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@EnumSource(QueryExecutor.class)
class StatementLimitsTest {
    private static final long BUDGET = 24 << 20;

    private static TestServer server;

    @Parameter
    QueryExecutor executor;

    @BeforeAll
    static void start(@TempDir Path dir) {
        server = new TestServer(dir, Map.of());
        server.commitNumbers(1);
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    /** Each has arguments that fit the budget many times, and builds more than it holds. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cardinality(string_to_array(repeat('a,', 600000), ','))",
                "cardinality(string_to_array(repeat('a', 900000), NULL))",
                "cardinality(regexp_split_to_array(repeat('a,', 600000), ','))",
                "(SELECT count(*) FROM regexp_matches(repeat('a', 500000), 'a', 'g'))",
                "length(regexp_replace(repeat('a', 9000), '.+', repeat('\\&', 5000)))",
                "length(replace(repeat('a', 9000), 'a', repeat('b', 5000)))",
                "length(jsonb_pretty((repeat('[', 100) || repeat('1,', 60000) || '1' || repeat(']', 100))::jsonb))",
                "length(('[' || repeat('1e100000,', 400) || '1]')::jsonb::text)",
                "json_array_length(('[' || repeat('1,', 600000) || '1]')::json)",
                "length(to_char(now(), repeat('Y-', 400000)))",
                "'a' ~ repeat('a,', 400000)",
                "to_regclass(repeat('a.', 400000) || 'a')",
                "cardinality(('{' || repeat('a,', 600000) || 'a}')::text[])",
                "length(repeat('x', 1500000) || n) + length(repeat('y', 1500000) || n) + length(repeat('z', 1500000) || n)",
                "(SELECT count(*) FROM generate_series('2024-01-01'::timestamptz, '2024-01-22', '1 second'))"
            })
    void aStatementThatOutgrowsTheBudgetIsRefusedAndGivesAllBack(String value) throws SQLException {
        try (var budget = new SmallBudget(BUDGET);
                Connection connection = executor.chosenIn(server.connect())) {
            assertThat(failure(connection, "SELECT " + value + " FROM numbers")).isEqualTo("53200");

            Eventually.until("all is given back", () -> budget.usedBytes() == 0);
            assertThat(rows(connection, "SELECT regexp_count(repeat('a', 900000), 'a')"))
                    .containsExactly("900000");
        }
    }

    @Test
    void manySmallPreparedStatementsCountTogether() throws SQLException {
        try (var budget = new SmallBudget(2 << 20)) {
            try (Connection connection = executor.chosenIn(server.connect())) {
                Stream<String> failures = IntStream.range(0, 200)
                        .mapToObj(i ->
                                failure(connection, "PREPARE s%d AS SELECT '%s'".formatted(i, "x".repeat(10_000))));

                assertThat(failures).startsWith((String) null).endsWith("53200");
                assertThat(rows(connection, "SELECT n FROM numbers")).containsExactly("1");
            }
            Eventually.until("the session's statements are gone", () -> budget.usedBytes() == 0);
        }
    }

    /** PostgreSQL answers these at once. Backtracking would take years. */
    @Test
    void aPatternWithManyWildcardsIsMatchedWithoutBacktracking() throws SQLException {
        String text = "repeat('a', 200) || n";
        try (Connection connection = executor.chosenIn(server.connect())) {
            rows(connection, "PREPARE p(text) AS SELECT %s LIKE $1 FROM numbers".formatted(text));

            assertThat(rows(connection, "EXECUTE p('" + "%a".repeat(20) + "%b')"))
                    .containsExactly("f");
            assertThat(rows(connection, "EXECUTE p('" + "%a".repeat(20) + "%1')"))
                    .containsExactly("t");
            assertThat(rows(connection, "EXECUTE p('%a_')")).containsExactly("t");
            assertThat(rows(connection, "SELECT %s ILIKE '%s%%b_' FROM numbers".formatted(text, "%A".repeat(20))))
                    .containsExactly("f");
        }
    }

    @Test
    void aRegularExpressionThatBacktracksWithoutReadingIsRefused() throws SQLException {
        try (Connection connection = executor.chosenIn(server.connect())) {
            for (String choice : new String[] {"(|)", "()?", "(?:\\y|$)"}) {
                assertThat(failure(connection, "SELECT n::text ~ '1%s^' FROM numbers".formatted(choice.repeat(60))))
                        .isEqualTo("54000");
            }
        }
    }

    static Stream<String> endless() {
        String search = "length(replace(repeat('a', 6000000)%s, repeat('a', 3000000) || 'ba', ''))";
        return Stream.of(
                // In a constant, in a function that the engine calls, and in one on the heavy lane's threads.
                "SELECT " + search.formatted(""),
                "SELECT " + search.formatted(" || n") + " FROM numbers",
                "SELECT sum(" + search.formatted(" || g") + ") FROM generate_series(1, 9) g",
                "SELECT repeat('a', 2000000) || n LIKE '%a%' || repeat('a', 1000000) || 'b_' FROM numbers",
                "SELECT length(ltrim(repeat('a', 6000000), repeat('b', 6000000) || 'a'))");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("endless")
    void aTimeOutEndsAFunctionInTheMiddleOfOneCall(String sql) throws SQLException {

        try (Connection connection = executor.chosenIn(server.connect())) {
            rows(connection, "SET statement_timeout = '1s'");

            assertThat(failure(connection, sql)).isEqualTo("57014");
        }
    }
}
