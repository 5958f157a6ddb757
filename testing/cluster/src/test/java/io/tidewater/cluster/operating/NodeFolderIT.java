package io.tidewater.cluster.operating;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderIT {
    @Test
    void otherAccountsCannotReadWhatNodesWrite(@TempDir Path folder) throws IOException {
        try (var cluster = TestCluster.small(folder.resolve("cluster"))) {
            cluster.run("down").succeeded();
            try (Stream<Path> files = Files.walk(folder.resolve("cluster"))) {
                assertThat(files)
                        .anyMatch(file -> file.endsWith("raft-meta"))
                        .allSatisfy(
                                file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                                        .as("%s", file)
                                        .endsWith("------"));
            }
        }
    }

    @Test
    void aNodeRefusesTheFolderOfAnyRunningNode(@TempDir Path folder) throws IOException {
        try (var cluster = TestCluster.small(folder.resolve("cluster"))) {
            ClusterConfig config = cluster.local().config();
            NodeSpec free = TestNodes.onLoopback(Role.QUERY, 1, folder).getFirst();
            for (NodeSpec owner : config.nodes()) {
                Path alias = Files.createSymbolicLink(folder.resolve("alias-" + owner.name()), owner.dataDir());
                var intruder = new NodeSpec("intruder", Role.QUERY, free.host(), free.port(), alias);
                Path file = folder.resolve("intruder.conf");
                ConfigFile.write(
                        file,
                        config.withNodes(Stream.concat(config.nodes().stream(), Stream.of(intruder))
                                .toList()));

                var output = TestCluster.execute(new ProcessBuilder(
                        TestCluster.ROOT.resolve("tidewater").toString(),
                        "node",
                        "intruder",
                        "--config",
                        file.toString()));

                assertThat(output.exitCode()).isNotZero();
                assertThat(output.err()).contains("another running node has it");
            }
        }
    }
}
