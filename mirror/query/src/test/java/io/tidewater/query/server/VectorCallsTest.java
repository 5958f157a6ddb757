package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.tidewater.dialect.duckdb.CallTree;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.QueryExecutor;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What DuckDB has Java compute on vectors, or computes itself in fewer bits than the types have. */
class VectorCallsTest {
    private static TestServer server;
    private static Connection live;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        server = new TestServer(dir, Map.of("query.maintained_memory", "0"));
        server.commitNumbers(5000);
        live = QueryExecutor.DUCKDB.chosenIn(server.connect());
    }

    @AfterAll
    static void stop() throws SQLException {
        live.close();
        server.close();
    }

    @Test
    void nestedCallsCrossToJavaOnce() throws SQLException {
        assertThat(rows(live, "EXPLAIN VERBOSE SELECT round(n / 3.0 * n - 1, 2) FROM numbers")
                        .getLast())
                .containsOnlyOnce(CallTree.PREFIX);
    }

    @Test
    void onlyAJoinMakesKeysToCompareNumerics() throws SQLException {
        assertThat(rows(live, "EXPLAIN VERBOSE SELECT n FROM numbers WHERE n / 3.0 = 7.0 / n")
                        .getLast())
                .containsOnlyOnce(CallTree.PREFIX);
        assertThat(rows(live, "EXPLAIN VERBOSE SELECT a.n FROM numbers a, numbers b WHERE a.n / 3.0 = 7.0 / b.n")
                        .getLast())
                .doesNotContain(CallTree.functionFor(SqlType.BOOL));
    }

    @Test
    void aSumMayShowMoreZerosThanItHasDigits() throws SQLException {
        assertThat(rows(live, "SELECT sum(n::numeric(65, 30) * 0.5::numeric(65, 30)) FROM numbers"))
                .containsExactly("6251250." + "0".repeat(60));
    }

    @Test
    void rowsWithLongTextsKeepTheirPlacesAndNulls() throws SQLException {
        String read =
                "split_part(repeat('x', CASE WHEN n % 999 = 0 THEN 1100000 ELSE 900 END) || ',' || nullif(n % 70, 3), ',', 2)::numeric";
        assertThat(rows(
                        live,
                        "SELECT count(*) FILTER (WHERE %1$s IS DISTINCT FROM nullif(n %% 70, 3)), sum(%1$s * n) - sum(nullif(n %% 70, 3) * n) FROM numbers"
                                .formatted(read)))
                .containsExactly("0|0");
    }

    @Test
    void oneRowsErrorIsPostgresOwn() {
        assertThat(failure(live, "SELECT sum(1.5 / (n - 4321)) FROM numbers")).isEqualTo("22012");
        assertThat(failure(live, "SELECT max((n / 3.0)::numeric(5, 2)) FROM numbers"))
                .isEqualTo("22003");
        assertThat(failure(live, "SELECT max(replace(n::text, '4321', '1.0')::int) FROM numbers"))
                .isEqualTo("22P02");
    }

    @Test
    void aProductStaysExactWhenLaterRowsOutgrow64Bits() throws SQLException {
        String query = "SELECT sum(n * 1.25 * (1.00 - n)), min(round(n * 1.25 * (1.00 - n), 1)) FROM growing";
        List<Long> values = new ArrayList<>();
        var sum = new BigDecimal("0.0000");
        for (long n = 3; Math.abs(n) < 1e14; n *= -3) {
            values.add(n);
            server.mirror.commit(TestServer.numbers(2, "growing"), RowBlock.of(LongVector.of(Longs.toArray(values))));
            BigDecimal term =
                    BigDecimal.valueOf(n).multiply(BigDecimal.valueOf(1 - n)).multiply(new BigDecimal("1.25"));
            sum = sum.add(term);
            assertThat(rows(live, query)).containsExactly(sum + "|" + term.setScale(1, RoundingMode.HALF_UP));
        }
        assertThat(rows(live, "EXPLAIN VERBOSE " + query).getLast()).contains("DECIMAL(18,4)");
    }
}
