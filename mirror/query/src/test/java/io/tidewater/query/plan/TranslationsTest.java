package io.tidewater.query.plan;

import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.query.server.TestServer;
import io.tidewater.testkit.ResultRows;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these statements, # stands for a number that differs from run to run. */
class TranslationsTest {
    private static TestServer server;
    private static Connection session;
    private static int spellings;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        server = new TestServer(dir, Map.of("query.maintained_memory", "0"));
        server.commitNumbers(12);
        session = server.connect();
    }

    @AfterAll
    static void stop() throws SQLException {
        session.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n, '2024-01-#'::timestamptz - '2024-01-01'::timestamptz FROM numbers WHERE n = 1",
                "SELECT timestamp '2024-01-01' + interval '# days', date'2024-02-#'d",
                "SELECT timestamptz '2024-01-01Z' AT TIME ZONE 'UTC+00:#'",
                "SELECT n FROM numbers ORDER BY 1 LIMIT # OFFSET 1",
                "SELECT count(*) FROM numbers WHERE n IN (#, 2, -#) /* page # */",
                "SELECT n * 7 % #, count(*) FROM numbers GROUP BY n * 7 % # ORDER BY n * 7 % #",
                "SELECT sum(n * 1.#), sum(n) / 1.#, 1.# FROM numbers",
                "SELECT count(*) FROM numbers WHERE n::text LIKE '%#%'",
                "SELECT count(*) FROM numbers WHERE n::text ~ '\\d' AND n < #",
                "SELECT '#' + n, '#' || 'it''s #', '#' = n::text FROM numbers WHERE n = 11",
                "SELECT n % 2, count(*) FROM numbers WHERE n < # GROUP BY ROLLUP (n % 2) ORDER BY 1",
                "SELECT count(*) FROM numbers WHERE ('#' = 'all' OR n::text = '#')"
            })
    void aRecurringStatementIsNotTranslatedForNewValues(String sql) throws SQLException {
        for (int value = 10; value < 16; value++) {
            assertAnswersAsAtFirstSight(sql, value);
        }
        double before = translations();
        for (int value = 16; value < 20; value++) {
            rows(session, sql.replace("#", "" + value));
        }
        assertThat(translations()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n, -n, n, -n, n, -n, n, -n FROM numbers ORDER BY #",
                "SELECT n, -n, n, -n, n, -n, n, -n FROM numbers ORDER BY - -#",
                "SELECT 10 / # FROM numbers WHERE n < 0",
                "SELECT count(*) FROM (SELECT '2024-01-0#'::date FROM numbers) unread",
                "SELECT interval '#' day",
                "SELECT 1.23456789::numeric(12, #)",
                "SELECT n + #, count(*) FROM numbers GROUP BY ROLLUP (n, n + 1) ORDER BY 1, 2",
                "SELECT generate_series(1, #) ORDER BY generate_series(1, 2), 1",
                "SELECT CASE WHEN # > 0 THEN sum(12 / (n - 1 + #)) END FROM numbers",
                "SELECT coalesce(nullif(#, 0), 1 / #)",
                "SELECT (generate_series(1, 2), #) IS NULL",
                "SELECT generate_series(1, 3) + CASE WHEN n > # THEN NULL::int END FROM numbers",
                "SELECT stddev(1.7e9::float8 + id * 0.001::float8) FROM generate_series(1, 200#) id",
                "SELECT n FROM numbers ORDER BY n LIMIT # - 1"
            })
    void aLiteralThatMeansMoreThanItsValueKeepsItsMeaning(String sql) throws SQLException {
        for (int value = 8; value >= 0; value--) {
            assertAnswersAsAtFirstSight(sql, value);
        }
    }

    @Test
    void literalsBecomeParametersBesideTheClientsOwn() throws SQLException {
        double before = translations();
        for (int most = 3; most <= 12; most++) {
            try (var statement =
                    session.prepareStatement("SELECT count(*) FROM numbers WHERE n <= " + most + " AND n > ?")) {
                statement.setInt(1, 2);
                assertThat(ResultRows.of(statement.executeQuery())).containsExactly("" + (most - 2));
            }
        }
        assertThat(translations() - before).isEqualTo(2);
    }

    @Test
    void keysThatNeverRecurEvictNothing() {
        var cache = new RecurringCache<Integer, String>(80, _ -> 1);
        for (int key = 1; key <= 60; key++) {
            assertThat(cache.addIfAbsent(key, "recurs")).isEqualTo(cache.get(key));
        }
        IntStream.range(100, 10_000).forEach(key -> cache.addIfAbsent(key, "novel"));
        assertThat(IntStream.rangeClosed(1, 60).mapToObj(cache::get)).containsOnly("recurs");
        assertThat(cache.get(100)).isNull();
    }

    @Test
    void aKeyThatRecursRarelyIsKeptTheSecondTime() {
        var cache = new RecurringCache<Integer, String>(80, _ -> 1);
        for (int round = 1; round <= 2; round++) {
            cache.addIfAbsent(1, "rare");
            IntStream.range(1000 * round, 1000 * round + 999).forEach(key -> cache.addIfAbsent(key, "novel"));
        }
        assertThat(cache.get(1)).isEqualTo("rare");
    }

    /** A common table of a new name makes it a statement that the node has not seen. */
    private static void assertAnswersAsAtFirstSight(String template, int value) {
        String sql = template.replace("#", "" + value);
        assertThat(outcome(sql)).as(sql).isEqualTo(outcome("WITH w%d AS (SELECT true) %s".formatted(spellings++, sql)));
    }

    private static String outcome(String sql) {
        try (var statement = session.createStatement()) {
            var result = statement.executeQuery(sql);
            var columns = new StringBuilder();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                columns.append(result.getMetaData().getColumnLabel(i))
                        .append(result.getMetaData().getColumnType(i));
            }
            return columns.append(ResultRows.of(result)).toString();
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static double translations() {
        return server.metrics.gauge("translations_total").orElseThrow();
    }
}
