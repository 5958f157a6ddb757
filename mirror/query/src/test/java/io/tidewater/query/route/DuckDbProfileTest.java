package io.tidewater.query.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

class DuckDbProfileTest {
    @Test
    void aCorrelatedJoinCountsTheRowsThatItGives() throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("CREATE TABLE t AS SELECT i, i % 10 AS g FROM range(1000) r(i)");
            statement.execute("CREATE TABLE u AS SELECT i FROM range(10) r(i)");
            try (ResultSet result = statement.executeQuery("""
                    EXPLAIN (ANALYZE, FORMAT JSON)
                    SELECT i FROM t WHERE EXISTS (SELECT 1 FROM u WHERE t.g = u.i AND t.i > u.i + 900)""")) {
                assertThat(result.next()).isTrue();
                var profile = new DuckDbProfile(result.getString(2), List.of());

                assertThat(profile.steps().getFirst()).contains("delim join");
                assertThat(profile.rows()).isEqualTo(90);
            }
        }
    }
}
