package io.tidewater.store;

import static io.tidewater.testkit.Eventually.until;

import com.google.common.collect.Maps;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.objects.S3Location;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.store.namespace.BlobId;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.namespace.Query;
import io.tidewater.testkit.Measured;
import io.tidewater.testkit.TestNodes;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Store nodes in this process, on real sockets and disks, without the injected delay. */
final class TestStore implements AutoCloseable {
    final Map<Integer, Node> running = new ConcurrentHashMap<>();
    ClusterConfig config;

    TestStore(Path directory, int nodes, Map<String, String> settings) {
        config = ClusterConfig.generate(
                        TestNodes.onLoopback(Role.STORE, nodes, directory), Map.of("store.latency", "none"))
                .withSettings(settings);
    }

    NodeSpec spec(int node) {
        return config.nodes().get(node);
    }

    TestStore startAll() {
        start(IntStream.range(0, config.nodes().size()).toArray());
        return this;
    }

    /** Returns when every running node serves. */
    void start(int... nodes) {
        for (int node : nodes) {
            running.put(
                    node,
                    Measured.start(new NodeContext(config, spec(node), false, Environment.SYSTEM), StoreNode::start));
        }
        await(
                "all nodes serve",
                () -> running.values().stream().allMatch(node -> node.report().serving()));
    }

    private void await(String what, BooleanSupplier condition) {
        try {
            until(what, condition);
        } catch (AssertionError e) {
            throw new AssertionError(e.getMessage() + ": " + Maps.transformValues(running, Node::report), e);
        }
    }

    void stop(int... nodes) {
        Environment.SYSTEM.inParallel(Arrays.stream(nodes).boxed().toList(), node -> {
            running.remove(node).close();
            return node;
        });
    }

    /** It gives a node four election time-outs to answer, so with this one a busy machine does not pass for a silent node. */
    S3ObjectStore client() {
        return client(S3Location.of(config));
    }

    S3ObjectStore client(S3Location location) {
        return S3ObjectStore.open(config.withSettings(Map.of("cluster.election_timeout", "10s")), location);
    }

    List<Path> blobs(int node) {
        List<Path> files = new ArrayList<>();
        for (File shard : spec(node).dataDir().resolve("blobs").toFile().listFiles(File::isDirectory)) {
            Stream.of(shard.listFiles()).map(File::toPath).forEach(files::add);
        }
        return files;
    }

    /** By the leader's report, or -1 if nobody leads. */
    long objects() {
        return gauge(Gauges.STORE_OBJECTS);
    }

    /** Waits until the running nodes hold three copies of each object and nothing else, each where it belongs. */
    void awaitCopies(int objects) {
        try (var namespace = new NamespaceClient(config)) {
            await(
                    "there are three copies of each object",
                    () -> objects() == objects
                            && isBalanced()
                            && dropUnansweredUploads(namespace)
                            && running.keySet().stream()
                                            .mapToInt(node -> blobs(node).size())
                                            .sum()
                                    == 3 * objects);
        }
    }

    /** An attempt that got no answer may have left bytes without a name, which the store rightly keeps for minutes. */
    private boolean dropUnansweredUploads(NamespaceClient namespace) {
        try {
            for (int node : running.keySet()) {
                List<Path> files = blobs(node);
                Query.Inspection settled =
                        namespace.inspect(files.stream().map(TestStore::blobOf).toList(), null);
                Set<BlobId> known = new HashSet<>(settled.dead());
                settled.live().forEach(placement -> known.add(placement.object().blob()));
                for (Path file : files) {
                    if (!known.contains(blobOf(file))) {
                        Files.deleteIfExists(file);
                    }
                }
            }
            return true;
        } catch (IOException _) {
            return false; // The voters are electing a leader.
        }
    }

    private static BlobId blobOf(Path file) {
        return BlobId.parse(file.getFileName().toString());
    }

    boolean isBalanced() {
        return gauge("store_copies_to_move") == 0;
    }

    boolean allCopiesEqual(byte[] expected) {
        return running.keySet().stream().flatMap(node -> blobs(node).stream()).allMatch(file -> {
            try {
                return Arrays.equals(Files.readAllBytes(file), expected);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private long gauge(String name) {
        return (long) running.values().stream()
                .flatMapToDouble(node -> node.report().gauge(name).stream())
                .findAny()
                .orElse(-1);
    }

    @Override
    public void close() {
        stop(running.keySet().stream().mapToInt(node -> node).toArray());
    }
}
