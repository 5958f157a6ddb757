package io.tidewater.cluster.operating;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.cli.cluster.ClusterPlan;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cluster.TestCluster;
import io.tidewater.log.Entry;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.S3ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release opens what the earlier ones stored. The scripts beside these clusters made them, and they never change. */
class StoredReleaseIT {
    private static final String ITEMS = "SELECT * FROM items ORDER BY shipment, line";

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.1", "0.6.0"})
    void opensWholeAndGoesOn(String release, @TempDir Path dir, @TempDir Path scratch) throws SQLException {
        unpack(release, dir, scratch);
        try (TestCluster cluster = TestCluster.up(dir);
                Connection source = cluster.source();
                Connection live = cluster.mirror("live");
                Connection applied = cluster.mirror("applied")) {
            assertThat(rows(live, "SELECT id, b, s, r, n, y, d, z AT TIME ZONE 'UTC', j FROM kinds"))
                    .containsExactly(
                            "ffffffff-0000-0000-0000-000000000002|t|-7|NaN|-1234567890123456789.1234|\\x00ff|infinity|1969-07-20 20:17:40.000001|{\"a\": [1]}");
            assertThat(rows(applied, ITEMS)).containsExactly("1|a|1.50|x", "1|b|2.50|x", "2|größe|3.50|x");
            assertThat(rows(live, ITEMS)).containsExactly("1|a|1.50|3", "1|c|12.50|3", "2|größe|3.50|3");
            assertThat(
                            rows(
                                    live,
                                    "SELECT _position, _op FROM \"items$changes\" WHERE _position > 0 ORDER BY _position, _sequence"))
                    .containsExactly(
                            "4|insert",
                            "5|truncate",
                            "6|insert",
                            "6|insert",
                            "6|insert",
                            "6|insert",
                            "7|delete",
                            "11|delete",
                            "11|insert");
            assertThat(cluster.run("user list").succeeded().out()).contains("ana");
            assertThat(rowsThroughIceberg(cluster)).isEqualTo("1 3");

            cluster.run("resume apply").succeeded();
            update(source, "DELETE FROM items WHERE shipment = 2");
            update(applied, "SET tidewater.min_position = 12");
            assertThat(rows(applied, ITEMS)).containsExactly("1|a|1.50|3", "1|c|12.50|3");
            cluster.run("verify").succeeded();
        }
    }

    /** Its databases are gone, so capture is not started. */
    @ParameterizedTest
    @ValueSource(strings = "0.6.0")
    void aMirrorOfTwoSourcesHasItsPagesHistoryAndOwnTable(String release, @TempDir Path dir, @TempDir Path scratch)
            throws SQLException {
        unpack(release + "-sources", dir, scratch);
        try (var cluster = new TestCluster(dir)) {
            cluster.run("start store-1").succeeded();
            cluster.run("start query-1").succeeded();
            try (Connection live = cluster.mirror("live")) {
                String ofTenant =
                        "SELECT count(*), sum(amount), max(note) FROM orders JOIN lines ON order_id = id WHERE tenant = 7";
                assertThat(rows(live, ofTenant)).containsExactly("60|120.00|note 6");
                assertThat(rows(live, "EXPLAIN " + ofTenant))
                        .anyMatch(line -> line.contains("covering index on tenant"))
                        .anyMatch(line -> line.contains("covering index on order_id"));
                assertThat(rows(
                                live,
                                "SELECT sum(total) FROM orders JOIN billing.invoices ON order_id = id WHERE id > 1"))
                        .containsExactly("50");
                assertThat(rows(live, "SELECT price, _ended_by FROM \"prices$history\" ORDER BY 1"))
                        .containsExactly("10|update", "11|null", "20|delete");
                assertThat(rows(live, "TABLE own.totals")).containsExactly("60");
            }
        }
    }

    @Test
    void aNewerFormatIsRefusedInOneLine(@TempDir Path dir) {
        try (TestCluster cluster = TestCluster.small(dir);
                S3ObjectStore store = S3ObjectStore.open(cluster.local().config())) {
            List.of("source-1", "apply-1", "query-1").forEach(cluster.local()::kill);
            for (ObjectInfo entry : store.list("metalog/", "", Integer.MAX_VALUE)) {
                byte[] newer = inNextFormat(store.get(entry.key()).orElseThrow());
                store.delete(entry.key());
                assertThat(store.create(entry.key(), newer)).isInstanceOf(CreateResult.Created.class);
            }

            TestCluster.Output output = cluster.run("up");

            assertThat(output.exitCode()).isOne();
            assertThat(output.err().lines().filter(line -> !line.startsWith("Waiting.")))
                    .singleElement()
                    .asString()
                    .endsWith("Upgrade Tidewater.");
        }
    }

    /** The version follows the magic number, and the checksum comes last. */
    private static byte[] inNextFormat(byte[] entry) {
        int end = entry.length - Integer.BYTES;
        ByteBuffer fields = ByteBuffer.wrap(entry).putInt(Integer.BYTES, Entry.FORMAT_VERSION + 1);
        return fields.putInt(end, Hashing.crc32c().hashBytes(entry, 0, end).asInt())
                .array();
    }

    /** Its nodes get free ports. */
    private static void unpack(String name, Path dir, Path scratch) {
        Path archive = TestCluster.ROOT.resolve("testing/cluster/src/test/releases", name + ".tar.gz");
        TestCluster.execute(new ProcessBuilder("tar", "-C", dir.toString(), "-xzf", archive.toString()))
                .succeeded();
        LocalCluster stored = LocalCluster.open(dir);
        ClusterConfig fresh = LocalCluster.prepare(scratch, new ClusterPlan(Map.of(), Optional.empty(), Map.of()))
                .config();
        stored.reconfigured(stored.config()
                .withNodes(stored.config().nodes().stream()
                        .map(node -> new NodeSpec(
                                node.name(),
                                node.role(),
                                node.host(),
                                fresh.node(node.name().replace("capture", "source"))
                                        .port(),
                                node.dataDir()))
                        .toList()));
    }

    /** The footers of those releases have no checksum, and must not be taken for damaged. */
    private static String rowsThroughIceberg(TestCluster cluster) {
        return cluster.client(TestCluster.ROOT.resolve(".tools/lake/bin/python").toString(), "-c", """
                import os
                from pyiceberg.catalog.rest import RestCatalog
                catalog = RestCatalog("m", uri=os.environ["TIDEWATER_CATALOG_URI"], token=os.environ["TIDEWATER_CATALOG_TOKEN"])
                print(*(len(catalog.load_table(("public", name)).scan().to_arrow()) for name in ("kinds", "items")))""")
                .succeeded()
                .out()
                .strip();
    }
}
