package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    private static final NodeSpec NODE = new NodeSpec("store-1", Role.STORE, Ports.LOOPBACK, 1, Path.of("data"));

    @TempDir
    Path dir;

    private Path jar;
    private Path folder;
    private ClassArchive archive;

    @BeforeEach
    void makeJar() throws IOException {
        jar = dir.resolve("build.jar");
        new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
        folder = dir.resolve("classes");
        archive = new ClassArchive(folder, jar.toString());
    }

    @Test
    void javaUsesTheArchiveAndSurvivesDamageToIt() throws IOException {
        startJava();
        archive.complete();
        assertThat(archive.javaOptions(NODE)).contains("-XX:SharedArchiveFile=" + onlyFile());
        assertThat(startJava()).contains("sharing");

        Path file = onlyFile();
        byte[] bytes = Files.readAllBytes(file);
        for (int at = bytes.length / 4; at < bytes.length; at += 4096) {
            bytes[at] ^= 1;
        }
        Files.delete(file);
        Files.write(file, bytes);
        assertThat(startJava()).doesNotContain("sharing");
    }

    @Test
    void aNewBuildReplacesTheArchive() throws IOException {
        startJava();
        archive.complete();
        Path old = onlyFile();

        Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
        assertThat(archive.javaOptions(NODE)).noneMatch(option -> option.contains("SharedArchiveFile"));
        startJava();
        archive.complete();

        assertThat(onlyFile()).isNotEqualTo(old).hasExtension("jsa");
    }

    @Test
    void nodesDoWithoutAFolderThatCannotBeMade() {
        var blocked = new ClassArchive(jar.resolve("classes"), jar.toString());
        blocked.complete();

        assertThat(blocked.javaOptions(NODE)).isEmpty();
    }

    /** Returns Java's description of itself. */
    private String startJava() {
        List<String> command = new ArrayList<>(List.of(NodeProcesses.JAVA));
        command.addAll(archive.javaOptions(NODE));
        command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-cp", jar.toString(), "-version"));
        return TestCluster.execute(new ProcessBuilder(command)).succeeded().err();
    }

    private Path onlyFile() throws IOException {
        try (Stream<Path> listing = Files.list(folder)) {
            List<Path> files = listing.toList();
            assertThat(files).hasSize(1);
            return files.getFirst();
        }
    }
}
