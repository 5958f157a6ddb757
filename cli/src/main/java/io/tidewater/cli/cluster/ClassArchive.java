package io.tidewater.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidewater.base.NodeSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The classes that nodes load as they start, parsed and verified in advance. On a packed machine a node
 * that restarts gets a fraction of a core, and the cluster may be waiting for it. Nodes also run without the archive.
 */
final class ClassArchive {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String LIST = ".classes";

    private final Path folder;
    private final String classPath;

    ClassArchive(Path folder, String classPath) {
        this.folder = folder;
        this.classPath = classPath;
    }

    /** Has the node use the archive, or else list what it loads. */
    List<String> javaOptions(NodeSpec node) {
        Path archive = archive();
        if (Files.exists(archive)) {
            // Java checks the archive itself, and goes on without one that does not fit.
            return List.of("-XX:SharedArchiveFile=" + archive, "-XX:+VerifySharedSpaces", "-Xlog:cds=off,aot=off");
        }
        boolean listed = folder.toFile().mkdirs() || Files.isWritable(folder);
        return listed ? List.of("-XX:DumpLoadedClassList=" + folder.resolve(node.name() + LIST)) : List.of();
    }

    /** Makes the archive from the nodes' lists, unless this build has one, and removes all else from the folder. */
    void complete() {
        Path archive = archive();
        if (Files.exists(archive) || !Files.isDirectory(folder)) {
            return;
        }
        try (Stream<Path> listing = Files.list(folder)) {
            List<Path> files = listing.toList();
            Set<String> classes = new LinkedHashSet<>();
            for (Path file : files) {
                if (file.toString().endsWith(LIST)) {
                    classes.addAll(classesIn(Files.readString(file)));
                }
                Files.deleteIfExists(file);
            }
            if (!classes.isEmpty()) {
                dump(classes, archive);
            }
        } catch (IOException e) {
            System.err.println("Nodes will restart more slowly, without an archive of their classes: " + e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Each list numbers its classes in its own way, and its node may be in the middle of a line. */
    private static List<String> classesIn(String list) {
        return list.substring(0, list.lastIndexOf('\n') + 1)
                .lines()
                .filter(line -> !line.contains(" source: "))
                // Java would spend long on checking this signed jar, and then leave its classes out.
                .filter(line -> !line.contains("org/bouncycastle/"))
                .map(line -> line.replaceFirst(" id: \\d+$", ""))
                .toList();
    }

    private void dump(Set<String> classes, Path archive) throws IOException, InterruptedException {
        Path list = Files.write(Files.createTempFile(folder, "all", ".txt"), classes);
        Path draft = Path.of(list + ".draft");
        Process java = new ProcessBuilder(
                        NodeProcesses.JAVA,
                        "-Xshare:dump",
                        "-XX:SharedClassListFile=" + list,
                        "-XX:SharedArchiveFile=" + draft,
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        classPath)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            if (!java.waitFor(PATIENCE) || java.exitValue() != 0) {
                throw new IOException("java -Xshare:dump failed");
            }
            Files.move(draft, archive, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            java.destroyForcibly();
            Files.deleteIfExists(list);
            Files.deleteIfExists(draft);
        }
    }

    /** An archive fits one build on one JDK. */
    private Path archive() {
        Hasher build = Hashing.murmur3_128().newHasher().putString(NodeProcesses.JAVA + Runtime.version(), UTF_8);
        for (String name : Splitter.on(File.pathSeparatorChar).split(classPath)) {
            var jar = new File(name);
            build.putString(name, UTF_8).putLong(jar.length()).putLong(jar.lastModified());
        }
        return folder.resolve(build.hash() + ".jsa");
    }
}
