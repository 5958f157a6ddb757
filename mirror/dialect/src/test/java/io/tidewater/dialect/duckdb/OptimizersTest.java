package io.tidewater.dialect.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.corpus.Corpus;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class OptimizersTest {
    /** Also fails when a new release renames a cleared one, which would otherwise be turned off unnoticed. */
    @Test
    void exactlyTheClearedOnesRun() throws SQLException {
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            for (String setting : DuckDbSetup.setUp()) {
                Corpus.execute(duck, setting);
            }

            assertThat(ResultRows.of(statement.executeQuery("""
                    SELECT name FROM duckdb_optimizers()
                    WHERE NOT list_contains(string_split(current_setting('disabled_optimizers'), ','), name)""")))
                    .containsExactlyInAnyOrderElementsOf(Optimizers.CLEARED);
        }
    }
}
