package io.tidewater.cluster.faults;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import io.tidewater.follow.agree.Member;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.MembershipLog;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.testkit.TestNodes;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every query node that orders reads is gone, and none could be replaced unasked. */
class LostMembersIT {
    private static final String READ = "SELECT tidewater_position()";
    private static final String REFUSAL = "query-[123].* still runs, or is paused";
    private static final List<String> MEMBERS = List.of("query-1", "query-2");

    @Test
    void aNodeThatWasLeftOutAnswersOnlyOnceTheOthersAreDeclaredGone(@TempDir Path dir) throws SQLException {
        try (var cluster = TestCluster.up(
                        dir,
                        "--store-nodes=1",
                        "--source-nodes=1",
                        "--apply-nodes=1",
                        "--query-nodes=3",
                        "--store-latency=none");
                var store = S3ObjectStore.open(cluster.local().config());
                Connection source = cluster.source()) {
            var log = new MembershipLog(store, Environment.SYSTEM);
            update(source, "CREATE TABLE t (n integer PRIMARY KEY)");
            cluster.mirrorAfter("live", source).close();
            assertThat(read(cluster, "query-3")).containsExactly("1");
            cluster.local().freeze("query-3", true);
            cluster.awaitStatus(_ -> settled(log).equals(MEMBERS));
            assertThat(cluster.run("forget-query-nodes").err()).containsPattern(REFUSAL);
            // Without the store, neither can leave the other out.
            cluster.local().freeze("store-1", true);
            MEMBERS.forEach(member -> cluster.local().freeze(member, true));
            cluster.local().freeze("store-1", false);

            assertThat(cluster.run("forget-query-nodes").err()).containsPattern(REFUSAL);
            MEMBERS.forEach(cluster.local()::kill);
            cluster.local().freeze("query-3", false);

            assertThatThrownBy(() -> read(cluster, "query-3"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P03"))
                    .hasMessageContaining("tidewater forget-query-nodes");
            try (Connection live = connect(cluster, "query-3")) {
                update(live, "SET tidewater.read_when_cut_off = on");
                update(source, "CREATE TABLE later (n integer PRIMARY KEY)");
                cluster.awaitStatus(status -> status.nodes().stream()
                        .anyMatch(node -> node.gauges()
                                        .getOrDefault(Gauges.LIVE_POSITION, 0)
                                        .longValue()
                                == 2));
                assertThat(rows(live, READ))
                        .as("no member has recorded position 2")
                        .containsExactly("1");
            }

            cluster.run("forget-query-nodes").succeeded();
            try (Connection live = connect(cluster, "query-3")) {
                assertThat(rows(live, "SELECT count(*), tidewater_position() FROM later"))
                        .containsExactly("0|2");
            }
        }
    }

    @Test
    void theOnlyMemberReturnsOnAnotherPort(@TempDir Path dir) throws SQLException {
        try (var cluster = TestCluster.small(dir)) {
            try (Connection source = cluster.source()) {
                update(source, "CREATE TABLE t (n integer PRIMARY KEY)");
                cluster.mirrorAfter("live", source).close();
            }
            cluster.local().kill("query-1");
            ClusterConfig config = cluster.local().config();
            int port = TestNodes.onLoopback(Role.QUERY, 1, dir).getFirst().port();
            List<NodeSpec> nodes = config.nodes().stream()
                    .map(node -> node.role() == Role.QUERY
                            ? new NodeSpec(node.name(), node.role(), node.host(), port, node.dataDir())
                            : node)
                    .toList();
            ConfigFile.write(cluster.local().configFile(), config.withNodes(nodes));

            cluster.run("start", "query-1").succeeded();

            assertThat(read(cluster, "query-1")).containsExactly("1");
        }
    }

    private static List<String> settled(MembershipLog log) {
        return log.newest(Membership.NONE).settled().stream()
                .map(Member::name)
                .sorted()
                .toList();
    }

    private static List<String> read(TestCluster cluster, String node) throws SQLException {
        try (Connection live = connect(cluster, node)) {
            return rows(live, READ);
        }
    }

    private static Connection connect(TestCluster cluster, String node) throws SQLException {
        return DriverManager.getConnection(cluster.addresses()
                .mirrorJdbcUrl("live", cluster.local().config().node(node)));
    }
}
