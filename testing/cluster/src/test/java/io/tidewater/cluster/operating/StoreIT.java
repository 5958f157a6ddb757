package io.tidewater.cluster.operating;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator grows and shrinks the store of a cluster that is encrypted as if it spanned machines. */
class StoreIT {
    @Test
    void nodesComeAndGoUnderTrafficWithEveryPortEncrypted(@TempDir Path dir) throws Exception {
        String options =
                "--store-nodes 3 --source-nodes 1 --apply-nodes 1 --query-nodes 1 --store-latency none --set tls.cluster=always";
        try (var cluster = TestCluster.up(dir, options.split(" ", -1));
                Connection source = cluster.source()) {
            TestCluster.update(source, "CREATE TABLE t (id int PRIMARY KEY)");
            TestCluster.update(source, "INSERT INTO t VALUES (1)");
            assertThat(cluster.run("store drain", "store-1").err()).contains("fewer than 3 active nodes");
            var traffic = CompletableFuture.supplyAsync(() -> cluster.run(
                    "store bench",
                    "--duration 15s --object-kb 64 --range-kb 8 --put-rate 10 --get-rate 20 --miss-rate 5"
                            .split(" ", -1)));

            cluster.run("store add").succeeded();
            assertThat(cluster.run("store drain", "store-1").succeeded().out()).contains("it votes");
            assertThat(cluster.run("store nodes").succeeded().out()).containsPattern("store-1 +draining +voter");
            cluster.run("store drain", "store-1", "--cancel").succeeded();
            cluster.run("store drain", "store-4").succeeded();
            assertThat(cluster.run("store nodes").succeeded().out()).doesNotContain("store-4");
            assertThat(traffic.join().succeeded().out()).contains("\"wrong_answers\":0");

            TestCluster.update(source, "INSERT INTO t VALUES (2)");
            try (Connection live = cluster.mirrorAfter("live", source)) {
                assertThat(TestCluster.rows(live, "SELECT id FROM t ORDER BY id"))
                        .containsExactly("1", "2");
            }
            Path authority = Files.writeString(
                    dir.resolve("ca.pem"),
                    cluster.run("certificate").succeeded().out());
            String url = cluster.addresses().variables().get("TIDEWATER_LIVE_URL");
            assertThat(cluster.client(
                                    "psql",
                                    url + "?sslmode=verify-full&sslrootcert=" + authority,
                                    "-Atc",
                                    "SELECT count(*) FROM t")
                            .succeeded()
                            .out())
                    .isEqualTo("2\n");
            onlyHealthIsOpenToStrangers(cluster, authority);
        }
    }

    private static void onlyHealthIsOpenToStrangers(TestCluster cluster, Path authority) {
        String password = cluster.addresses().variables().get("TIDEWATER_STATUS_PASSWORD");
        BiFunction<String, String, String> status = (path, login) -> cluster.client(
                        "curl",
                        "-s",
                        "-o",
                        "/dev/null",
                        "-w",
                        "%{http_code}",
                        "--cacert",
                        authority.toString(),
                        "-u",
                        login,
                        cluster.addresses().statusPage().resolve(path).toString())
                .succeeded()
                .out();
        for (String path : List.of("/", "/status", "/report", "/tables", "/statements", "/metrics")) {
            assertThat(status.apply(path, "tidewater:wrong")).as(path).isEqualTo("401");
            assertThat(status.apply(path, "tidewater:" + password)).as(path).isEqualTo("200");
        }
        assertThat(status.apply("/health", ":")).isEqualTo("200");
    }
}
