package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code tidewater.as_of} at a position of a history that the source has lost. */
class AsOfAcrossRestoreIT {
    @Test
    void anExcludedColumnStaysClosedThoughAnotherHasTakenItsNumber(@TempDir Path dir) throws IOException, SQLException {
        try (var postgres = TestPostgres.start(18)) {
            change(postgres, "CREATE TABLE safes (id int PRIMARY KEY); INSERT INTO safes VALUES (1)");
            try (var cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"))) {
                cluster.awaitPostgres();
                whileStopped(postgres, postgres::backUp);
                change(postgres, "ALTER TABLE safes ADD pin text; UPDATE safes SET pin = '1234'");
                cluster.awaitPostgres();
                String before;
                try (Connection live = cluster.mirror("live")) {
                    before = rows(live, "SELECT tidewater_position()").getFirst();
                }

                whileStopped(postgres, postgres::restore);
                change(postgres, "ALTER TABLE safes ADD note text, ADD pin text");
                cluster.run("up", "--set", "source.exclude_columns=safes.pin").succeeded();
                cluster.awaitPostgres();

                try (Connection live = cluster.mirror("live")) {
                    Eventually.until(
                            "the new copy is served",
                            () -> catchThrowable(() -> rows(live, "SELECT note FROM safes")) == null);
                    update(live, "SET tidewater.as_of = '%s'".formatted(before));
                    assertThatThrownBy(() -> rows(live, "SELECT pin FROM safes"))
                            .hasMessageContaining("restored or reloaded");
                }
            }
        }
    }

    private static void change(TestPostgres postgres, String sql) throws SQLException {
        try (Connection source = postgres.connect("postgres")) {
            update(source, sql);
        }
    }

    private static void whileStopped(TestPostgres postgres, Runnable step) {
        postgres.stop();
        step.run();
        postgres.start();
    }
}
