package io.tidewater.store;

import static io.tidewater.testkit.Eventually.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.S3Location;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node moves to another port and an empty folder, while its old process runs on or returns. */
@Slow
class ReplacedNodeTest {
    private static final List<String> KEYS =
            IntStream.range(0, 20).mapToObj(Integer::toString).toList();

    @TempDir
    Path directory;

    @Test
    void whatAVotersOldProcessAcknowledgesSurvivesItsKillAndTheLossOfTwoDisks() throws IOException {
        try (var store = new TestStore(directory, 3, Map.of())) {
            ClusterConfig before = store.config;
            try (var old = new StoreProcess(before, store.spec(2));
                    var client = through(store, store.spec(2))) {
                store.start(0, 1);
                until("the old process serves", old::serves);
                move(store, 2);
                store.stop(0, 1);
                store.startAll();

                var patient = new PatientClient(client);
                KEYS.forEach(key ->
                        assertThat(patient.create(key, key.getBytes(UTF_8))).isInstanceOf(CreateResult.Created.class));
            }
            store.awaitCopies(KEYS.size());

            try (var returned = new StoreProcess(before, before.nodes().get(2));
                    var admin = new StoreAdmin(store.config)) {
                until("it waits to be called", () -> returned.reports("No member of its group has called it"));
                assertThat(admin.summary()
                                .load("store-3")
                                .orElseThrow()
                                .member()
                                .port())
                        .isEqualTo(store.spec(2).extraPort());
            }

            store.stop(0, 1);
            TestNodes.wipe(store.spec(0).dataDir());
            TestNodes.wipe(store.spec(1).dataDir());
            store.start(0, 1);
            try (var client = store.client()) {
                var patient = new PatientClient(client);
                KEYS.forEach(key -> assertThat(patient.get(key)).contains(key.getBytes(UTF_8)));
            }
        }
    }

    @Test
    void aNodeThatIsNoVoterTakesItsNameBackFromAnOldProcessThatWasKilled() throws IOException {
        try (var store = new TestStore(directory, 3, Map.of("store.voters", "store-1", "store.repair_after", "3s"));
                var client = through(store, store.spec(0))) {
            ClusterConfig before = store.config;
            move(store, 2);
            store.startAll();
            try (var old = new StoreProcess(before, before.nodes().get(2))) {
                until("the old process has the name", () -> old.serves() || old.reports("taken its name"));
                var patient = new PatientClient(client);
                KEYS.forEach(key -> patient.create(key, key.getBytes(UTF_8)));
            }

            store.awaitCopies(KEYS.size());
            assertThat(store.blobs(2)).hasSameSizeAs(KEYS);
        }
    }

    private void move(TestStore store, int node) {
        int port = TestNodes.onLoopback(Role.STORE, 1, directory).getFirst().port();
        NodeSpec old = store.spec(node);
        List<NodeSpec> nodes = new ArrayList<>(store.config.nodes());
        nodes.set(node, new NodeSpec(old.name(), old.role(), old.host(), port, directory.resolve("new-disk")));
        store.config = store.config.withNodes(nodes);
    }

    private static S3ObjectStore through(TestStore store, NodeSpec node) {
        return store.client(
                S3Location.of(store.config.withSettings(Map.of("store.endpoint", "http://" + node.address()))));
    }
}
