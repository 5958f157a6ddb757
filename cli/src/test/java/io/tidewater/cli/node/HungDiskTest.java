package io.tidewater.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.DiskWatch;
import io.tidewater.base.Environment;
import io.tidewater.base.HighestPosition;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.testkit.SeededEnvironment;
import io.tidewater.testkit.TestNodes;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungDiskTest {
    @TempDir
    Path directory;

    /** Writing to a pipe waits until it is read. */
    @Test
    void notingAPositionDoesNotWaitForTheDisk() throws IOException, InterruptedException {
        List<NodeSpec> nodes = TestNodes.onLoopback(Role.STORE, 1, directory);
        var context =
                new NodeContext(ClusterConfig.generate(nodes, Map.of()), nodes.getFirst(), false, Environment.SYSTEM);
        Path file = Files.createDirectories(context.self().dataDir())
                .resolve("highest-position-" + context.config().id());
        var highest = new HighestPosition(context);
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();

        assertThat(CompletableFuture.runAsync(() -> List.of(5L, 7L).forEach(highest::note), Environment.SYSTEM.io()))
                .succeedsWithin(Duration.ofMinutes(1));
        assertThat(highest.value()).isEqualTo(7);

        try (var pipe = new FileInputStream(file.toFile())) {
            assertThat(pipe.read()).isNotNegative();
        }
    }

    @Test
    void aWriteThatHangsIsNamedUntilItReturns() {
        var clock = new SeededEnvironment(1);
        var watch = new DiskWatch(clock, directory);

        watch.ask(() -> {
            clock.sleep(Duration.ofSeconds(10));
            assertThat(watch.problem()).isEmpty();
            clock.sleep(Duration.ofSeconds(10));
            assertThat(watch.problem().orElseThrow()).contains(directory.toString(), "20 s");
        });

        assertThat(watch.problem()).isEmpty();
    }
}
