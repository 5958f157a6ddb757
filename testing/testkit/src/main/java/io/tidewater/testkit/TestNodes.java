package io.tidewater.testkit;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.PortClaims;
import io.tidewater.base.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Addresses and disks for nodes that a test runs in its own process. */
public final class TestNodes {
    private static final int FIRST_PORT = 2_000;
    /** Below the ports of local clusters and of outgoing connections, so that a stopped node's stay free. */
    private static final int END_OF_PORTS = 10_000;

    private TestNodes() {}

    /** Nodes on loopback, named like {@code store-1}, with free ports and their data under a directory. */
    public static List<NodeSpec> onLoopback(Role role, int count, Path directory) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> role + "-" + number)
                .map(name -> new NodeSpec(name, role, "127.0.0.1", freePorts(), directory.resolve(name)))
                .toList();
    }

    public static void wipe(Path disk) throws IOException {
        if (Files.exists(disk)) {
            MoreFiles.deleteRecursively(disk, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Replaces one directory with a copy of another. */
    public static void copyDisk(Path from, Path to) throws IOException {
        wipe(to);
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    public static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }

    public static int freePorts() {
        return PortClaims.claim(FIRST_PORT, END_OF_PORTS, NodeSpec.PORTS, NodeSpec.PORTS)
                .orElseThrow();
    }
}
