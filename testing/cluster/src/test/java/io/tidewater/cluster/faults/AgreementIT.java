package io.tidewater.cluster.faults;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import io.tidewater.follow.agree.Member;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.MembershipLog;
import io.tidewater.follow.agree.PeerLinks;
import io.tidewater.follow.agree.PeerTls;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.testkit.MemoryStore;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.QueryExecutorBase;

/** Two query nodes order their reads among themselves. */
@SuppressWarnings("NullAway.Init")
class AgreementIT {
    private static final String READ = "SELECT n, tidewater_position() FROM t";

    /** The source's last position. */
    private static final long POSITION = 2;

    private static TestCluster cluster;
    private static ClusterConfig config;
    private static MembershipLog log;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        cluster = TestCluster.up(
                dir,
                "--store-nodes=1",
                "--source-nodes=1",
                "--apply-nodes=1",
                "--query-nodes=2",
                "--store-latency=none");
        config = cluster.local().config();
        log = new MembershipLog(S3ObjectStore.open(config), Environment.SYSTEM);
        try (Connection source = cluster.source()) {
            update(source, "CREATE TABLE t (n integer PRIMARY KEY)");
            update(source, "INSERT INTO t VALUES (7)");
            try (Connection live = cluster.mirrorAfter("live", source)) {
                assertThat(rows(live, READ)).containsExactly("7|" + POSITION);
            }
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void settle() {
        cluster.local().up();
        cluster.awaitStatus(status -> status.healthy() && membership().settled().size() == 2);
    }

    @Test
    void readsGoOnWithoutTheStore() throws SQLException {
        try (Connection first = connect("query-1");
                Connection second = connect("query-2")) {
            cluster.local().kill("store-1");
            cluster.awaitStatus(status -> status.problems().toString().contains("Cannot follow the metalog"));

            assertThat(rows(first, "SELECT tidewater_position()")).containsExactly(Long.toString(POSITION));
            assertThat(rows(second, "SELECT tidewater_position()")).containsExactly(Long.toString(POSITION));
        }
    }

    @Test
    void aNodeThatWasLeftOutTakesOverFromTheLastMember() throws SQLException {
        cluster.local().freeze("query-2", true);
        assertThat(read("query-1")).containsExactly("7|" + POSITION);
        cluster.awaitStatus(_ -> membership().replaceable());
        cluster.local().kill("query-1");
        cluster.local().freeze("query-2", false);

        assertThat(read("query-2")).containsExactly("7|" + POSITION);
    }

    @Test
    void theLastMemberReturnsOnAnEmptyFolder() throws SQLException, IOException {
        cluster.local().kill("query-1");
        assertThat(read("query-2")).containsExactly("7|" + POSITION);
        cluster.local().kill("query-2");
        MoreFiles.deleteRecursively(config.node("query-2").dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);

        cluster.run("start", "query-2").succeeded();

        assertThat(read("query-2")).containsExactly("7|" + POSITION);
    }

    @Test
    void aNewNodeRunsABusyPeersQueriesBeforeItServes() throws Exception {
        cluster.local().stop("query-2");
        try (Connection live = connect("query-1");
                PreparedStatement query = live.prepareStatement("SELECT sum(n) FROM t WHERE n > ?")) {
            for (int i = 0; i < 150; i++) {
                query.setInt(1, i);
                query.executeQuery().close();
                Thread.sleep(11);
            }
        }

        cluster.run("start", "query-2").succeeded();

        assertThat(read("query-2")).containsExactly("7|" + POSITION);
        assertThat(cluster.reports())
                .filteredOn(node -> node.name().equals("query-2"))
                .singleElement()
                .satisfies(node -> assertThat(
                                node.gauges().getOrDefault("queries_total", 0).longValue())
                        .isGreaterThan(1));
    }

    @Test
    void aBalancerMovesTheClientsOfASilentNode(@TempDir Path dir) throws Exception {
        try (var balancer = new TestBalancer(cluster, dir)) {
            cluster.local().stop("query-2");
            try (Connection first = balancer.connect()) {
                cluster.run("start", "query-2").succeeded();
                cluster.awaitStatus(_ -> membership().settled().size() == 2);
                cluster.local().freeze("query-1", true);

                assertThatThrownBy(() -> rows(first, READ))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("08006"));
                try (Connection second = balancer.connect()) {
                    assertThat(rows(second, READ)).containsExactly("7|" + POSITION);
                }
            } finally {
                cluster.local().freeze("query-1", false);
            }
        }
    }

    @Test
    void aNodeThatStopsTellsItsIdleClientsWhy() throws SQLException {
        try (Connection idle = connect("query-1")) {
            cluster.local().stop("query-1");

            assertThatThrownBy(() -> idle.unwrap(PGConnection.class).getNotifications(0))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P01"));
        }
    }

    @Test
    void aCancelRequestMayArriveAtAnotherNode() throws Exception {
        try (Connection live = connect("query-1")) {
            var session = live.unwrap(BaseConnection.class).getQueryExecutor();
            var sleeping = CompletableFuture.supplyAsync(() -> catchThrowableOfType(SQLException.class, () -> {
                update(live, "SET tidewater.min_position = 1000000");
                rows(live, READ);
            }));
            NodeSpec other = config.node("query-2");
            while (!sleeping.isDone()) {
                try (var socket = new Socket(other.host(), other.port())) {
                    var out = new DataOutputStream(socket.getOutputStream());
                    out.writeInt(16);
                    out.writeInt(80_877_102);
                    out.writeInt(session.getBackendPID());
                    out.write(cancelSecret(session));
                    assertThat(socket.getInputStream().read()).isNegative();
                }
            }

            assertThat(sleeping.join().getSQLState()).isEqualTo("57014");
        }
    }

    /** The driver shows it to nobody. */
    private static byte[] cancelSecret(QueryExecutor session) throws ReflectiveOperationException {
        Field secret = QueryExecutorBase.class.getDeclaredField("cancelKey");
        secret.setAccessible(true);
        return (byte[]) secret.get(session);
    }

    @Test
    void nodesThatStopCleanlyLeaveNoMemberBehind() {
        config.nodes(Role.QUERY).forEach(node -> cluster.local().stop(node.name()));

        assertThat(membership().members()).isEmpty();
    }

    @Test
    void thePeerPortRefusesACallerWithoutACertificate() throws Exception {
        Member member = membership().settled().getFirst();
        SSLContext anonymous = SSLContext.getInstance("TLS");
        anonymous.init(null, new TrustManager[] {ClusterTls.forClient(config).trustManager()}, null);

        try (var stranger = new PeerLinks(new PeerTls(anonymous, config, new MemoryStore()));
                var peer =
                        new PeerLinks(new PeerTls(ClusterTls.forClient(config).context(), config, new MemoryStore()))) {
            assertThat(stranger.occupant(member)).isEmpty();
            assertThat(peer.occupant(member)).contains(member);
        }
    }

    private static Membership membership() {
        return log.newest(Membership.NONE);
    }

    private static List<String> read(String node) throws SQLException {
        try (Connection live = connect(node)) {
            return rows(live, READ);
        }
    }

    private static Connection connect(String node) throws SQLException {
        return DriverManager.getConnection(cluster.addresses().mirrorJdbcUrl("live", config.node(node)));
    }
}
