package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemdUnitTest {
    private final Path dir;
    private final Process node;

    SystemdUnitTest(@TempDir Path folder) throws IOException {
        LocalCluster cluster = LocalCluster.prepare(folder, new ClusterPlan(Map.of(), Optional.empty(), Map.of()));
        dir = cluster.dir();
        // A node is known by its command line.
        node = new ProcessBuilder(
                        "sh",
                        "-c",
                        "echo; read line",
                        Main.class.getName(),
                        "node",
                        "apply-1",
                        "--config",
                        cluster.configFile().toString())
                .start();
        assertThat(node.getInputStream().read()).isEqualTo('\n');
    }

    @AfterEach
    void endNode() {
        node.destroyForcibly();
    }

    @Test
    void theNodesOfTheUnitsClusterAreLeftToSystemctl() throws IOException {
        LocalCluster cluster = withUnitFor(dir);

        assertThatThrownBy(cluster::down).hasMessageContaining("`systemctl stop tidewater@apply-1`");
        assertThatThrownBy(() -> cluster.stop("apply-1")).hasMessageContaining("`systemctl stop tidewater@apply-1`");
        assertThatThrownBy(() -> cluster.start("query-1", false))
                .hasMessageContaining("`systemctl start tidewater@query-1`");
        assertThatThrownBy(cluster::up).hasMessageContaining("`systemctl start tidewater@apply-1 tidewater@apply-2 ");
        assertThat(node.isAlive()).isTrue();
        assertThat(dir.resolve("logs")).doesNotExist();
    }

    @Test
    void anotherClusterOnTheSameHostIsNotAffected(@TempDir Path other) throws IOException {
        Files.createFile(other.resolve("cluster.conf"));

        assertThat(withUnitFor(other).down()).isEqualTo(1);
    }

    private LocalCluster withUnitFor(Path folder) throws IOException {
        Path unit = Files.writeString(
                dir.resolve("tidewater@.service"),
                Files.readString(Path.of("src/assembly/tidewater@.service"))
                        .replace("/var/lib/tidewater", folder.toString()));
        return new LocalCluster(dir, _ -> List.of(), new SystemdUnit(unit));
    }
}
