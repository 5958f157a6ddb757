package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.NodeSpec;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutOffLeaderTest {
    @Test
    void aLeaderThatAloneCannotWriteToTheStoreGivesWay(@TempDir Path directory) throws SQLException {
        try (var source = new TestSource(directory, 3, Map.of())) {
            NodeSpec first = source.awaitLeader();
            try (Sql sql = source.connect()) {
                sql.run("CREATE TABLE t (id int PRIMARY KEY)");
                source.route(first)
                        .follow((request, _) -> request == FaultyStore.Verb.CREATE
                                ? FaultyStore.Fault.REFUSED
                                : FaultyStore.Fault.NONE);
                assertThat(sql.outcome("INSERT INTO t VALUES (1)")).isIn("1", "!25006", "!40003");
            }

            Eventually.until(
                    "another node leads",
                    () -> source.leader()
                            .filter(leader -> !leader.equals(first))
                            .isPresent());

            Captured.assertEqualsSource(source);
        }
    }
}
