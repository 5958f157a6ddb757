package io.tidewater.cli.cluster;

import com.google.common.io.MoreFiles;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** What a model keeps from one run to the next: its history, and the source and store as its last training left them. */
public record ModelFolder(LocalCluster cluster) {
    /** The store's folder of files that it never changes. */
    private static final String BLOBS = "blobs";

    /** Deletes what an earlier run left, and writes what is missing of the history. */
    public void startFromHistory() throws SQLException {
        cluster.killAll();
        delete(trained());
        if (Files.exists(cluster.config().nodes(Role.STORE).getFirst().dataDir())) {
            cluster.upStore();
            new HistoryCluster(cluster).reset();
        }
        cluster.up();
        var _ = new HistoryCluster(cluster).write(0, 1);
    }

    /** The query and apply nodes start empty. */
    public void startFromTraining() {
        if (!Files.exists(trained())) {
            throw new UserError("No training has ended in %s. Run once without --trained.".formatted(cluster.dir()));
        }
        cluster.killAll();
        cluster.config().nodes().forEach(node -> delete(node.dataDir()));
        keepers().forEach(node -> copy(trained().resolve(node.name()), node.dataDir()));
        cluster.up();
    }

    /** The copy is what a crash of all nodes at once would leave. */
    public void keepTraining() {
        Path draft = cluster.dir().resolve("trained.draft");
        delete(draft);
        keepers().forEach(node -> cluster.freeze(node.name(), true));
        try {
            keepers().forEach(node -> copy(node.dataDir(), draft.resolve(node.name())));
        } finally {
            keepers().forEach(node -> cluster.freeze(node.name(), false));
        }
        delete(trained());
        try {
            Files.move(draft, trained());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends the nodes, and frees their caches' disk. */
    public void stop() {
        cluster.killAll();
        cluster.config().nodes().stream()
                .filter(node -> node.role() != Role.STORE)
                .forEach(node -> delete(node.dataDir()));
    }

    private Path trained() {
        return cluster.dir().resolve("trained");
    }

    /** The store comes first, so that the source cannot have dropped what the store's copy lacks. */
    private List<NodeSpec> keepers() {
        return Stream.of(Role.STORE, Role.SOURCE)
                .flatMap(role -> cluster.config().nodes(role).stream())
                .toList();
    }

    private static void copy(Path from, Path to) {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Path copy = to.resolve(from.relativize(file));
                if (Files.isDirectory(file)) {
                    Files.createDirectories(copy);
                } else if (file.startsWith(from.resolve(BLOBS))) {
                    Files.createLink(copy, file);
                } else {
                    Files.copy(file, copy);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void delete(Path folder) {
        try {
            if (Files.exists(folder)) {
                MoreFiles.deleteRecursively(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
