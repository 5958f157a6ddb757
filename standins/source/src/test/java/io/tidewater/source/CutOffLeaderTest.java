package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.NodeSpec;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Slow
class CutOffLeaderTest {
    @Test
    void aLeaderThatAloneCannotWriteToTheStoreGivesWay(@TempDir Path directory) throws SQLException {
        assertGivesWay(
                directory,
                route -> route.follow((request, _) ->
                        request == FaultyStore.Verb.CREATE ? FaultyStore.Fault.REFUSED : FaultyStore.Fault.NONE),
                List.of(1));
    }

    @Test
    void soDoesOneThatCanWriteOnlySmallObjects(@TempDir Path directory) throws SQLException {
        assertGivesWay(
                directory,
                route -> route.passOnly(1500),
                new Random(1).ints(2000).distinct().boxed().toList());
    }

    private static void assertGivesWay(Path directory, Consumer<FaultyStore> fault, List<Integer> ids)
            throws SQLException {
        try (var source = new TestSource(directory, 3, Map.of())) {
            NodeSpec first = source.awaitLeader();
            try (Sql sql = source.connect()) {
                sql.run("CREATE TABLE t (id int PRIMARY KEY)");
                fault.accept(source.route(first));
                String rows = ids.stream().map("(%d)"::formatted).collect(Collectors.joining(","));
                assertThat(sql.outcome("INSERT INTO t VALUES " + rows))
                        .isIn(Integer.toString(ids.size()), "!25006", "!40003");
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
