package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import io.tidewater.testkit.JavaProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.raftlog.segmented.HungDisks;

/** A member in a process of its own, which is killed when it has a snapshot in place and has yet to change its log. */
final class DoomedMember {
    private static final String INSTALLED = "The snapshot is in place.";

    private DoomedMember() {}

    static void killWhileInstalling(TestGroup group, int member) throws IOException {
        Path file = Files.createTempFile(group.disk(member).getParent(), "cluster", ".conf");
        ConfigFile.write(file, group.group.cluster());
        Process process = JavaProcess.of(
                        DoomedMember.class,
                        file.toString(),
                        group.name(member),
                        Long.toString(group.config(member, false).snapshotEveryBytes()))
                .start();
        try {
            assertThat(process.inputReader(UTF_8).lines().anyMatch(INSTALLED::equals))
                    .as("a snapshot arrived")
                    .isTrue();
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    static void main(String[] arguments) throws Exception {
        HungDisks.hangAllForGood();
        ClusterConfig cluster = ConfigFile.read(Path.of(arguments[0]));
        var config = new GroupConfig(
                new Group(cluster, cluster.nodes()),
                cluster.node(arguments[1]),
                false,
                1 << 20,
                Long.parseLong(arguments[2]));
        var machine = new ListMachine();
        var _ = Replica.start(config, machine);
        try {
            until("a snapshot has arrived", () -> machine.restoredSnapshot);
            System.out.println(INSTALLED);
            System.in.readAllBytes();
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
