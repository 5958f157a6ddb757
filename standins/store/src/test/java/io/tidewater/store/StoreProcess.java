package io.tidewater.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.Environment;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.testkit.JavaProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** A store node in a process of its own, which closing kills. */
final class StoreProcess implements AutoCloseable {
    private final Process process;
    private volatile String report = "";

    StoreProcess(ClusterConfig config, NodeSpec node) throws IOException {
        Path file = Files.createTempFile(node.dataDir().getParent(), "cluster", ".conf");
        ConfigFile.write(file, config);
        process =
                JavaProcess.of(StoreProcess.class, file.toString(), node.name()).start();
        Thread.startVirtualThread(() -> process.inputReader(UTF_8)
                .lines()
                .filter(line -> line.startsWith("serving="))
                .forEach(line -> report = line));
    }

    boolean serves() {
        return report.startsWith("serving=true");
    }

    boolean reports(String problem) {
        return report.contains(problem);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    static void main(String[] arguments) throws InterruptedException {
        ClusterConfig config = ConfigFile.read(Path.of(arguments[0]));
        Node node = StoreNode.start(new NodeContext(config, config.node(arguments[1]), false, Environment.SYSTEM));
        CompletableFuture<?> orphaned =
                ProcessHandle.current().parent().orElseThrow().onExit();
        while (!orphaned.isDone()) {
            System.out.println(
                    "serving=" + node.report().serving() + node.report().problems());
            Thread.sleep(50);
        }
        Runtime.getRuntime().halt(1);
    }
}
