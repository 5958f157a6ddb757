package io.tidewater.cluster.operating;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Role;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Loader;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.cli.cluster.BenchedCluster;
import io.tidewater.cluster.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoaderIT {
    private static final int TABLES = 60;

    @Test
    void theBenchmarksLoadOutlastsAChangeOfLeader(@TempDir Path dir) throws Exception {
        var workload = new Workload(1, 100, 0, 500_000, TABLES, Set.of(), Duration.ofMinutes(1));
        var facts = new Facts(workload);
        try (TestCluster cluster = TestCluster.up(
                dir,
                "--store-nodes=1",
                "--source-nodes=3",
                "--apply-nodes=1",
                "--query-nodes=1",
                "--store-latency=none")) {
            var load = new FutureTask<>(() -> Loader.load(new BenchedCluster(cluster.local()), workload, facts));
            Thread.ofPlatform().daemon().start(load);
            String leader =
                    cluster
                            .awaitStatus(status -> Objects.requireNonNullElse(status.sourcePosition(), 0L) > 0)
                            .nodes()
                            .stream()
                            .filter(node -> node.role() == Role.SOURCE && node.leader())
                            .findAny()
                            .orElseThrow()
                            .name();

            cluster.local().kill(leader);

            assertThat(load.get()).isGreaterThan(TABLES);
            try (Connection live = cluster.mirror("live")) {
                assertThat(TestCluster.rows(live, "SELECT count(*) FROM shipments JOIN invoices USING (shipment_id)"))
                        .containsExactly(String.valueOf(facts.startShipments()));
            }
        }
    }
}
