package io.tidewater.cluster.operating;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveIT {
    @Test
    void theArchiveRunsTheDemoOutsideTheCheckout(@TempDir Path dir) {
        var shell = new ProcessBuilder(
                "bash",
                "-c",
                "tar xzf \"$0\"/cli/target/tidewater-*.tar.gz && ls tidewater-*/systemd tidewater-*/docs/guides/alerts.yml && tidewater-*/tidewater demo --duration 5s",
                TestCluster.ROOT.toString());
        assertThat(TestCluster.execute(shell.directory(dir.toFile()))
                        .succeeded()
                        .out())
                .contains(
                        "tidewater@.service",
                        "nodes serve; waiting for",
                        "pages/s",
                        "WHERE customer_id = 7",
                        "/tidewater' env --dir",
                        "Status page: http://",
                        "The mirror equals the source");
    }
}
