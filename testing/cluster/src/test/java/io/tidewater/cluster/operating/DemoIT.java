package io.tidewater.cluster.operating;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @Test
    void anInterruptedDemoRemovesItsClusterAndReportsNoLostConnections(@TempDir Path dir) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(TestCluster.ROOT.resolve("tidewater").toString(), "demo", "--duration", "2m"));
        command.addAll(TestCluster.SMALL);
        Process demo = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        try (BufferedReader output = demo.inputReader()) {
            assertThat(output.lines().anyMatch(line -> line.contains("rows pending")))
                    .isTrue();

            demo.toHandle().destroy(); // Unlike the process's own method, this leaves its output open.

            assertThat(output.lines()).noneMatch(line -> line.contains(" got 08"));
            assertThat(dir.resolve(".tidewater/cluster.conf")).doesNotExist();
        } finally {
            demo.destroy();
        }
    }
}
