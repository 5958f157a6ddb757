package io.tidewater.store;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.UserError;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.S3Location;
import io.tidewater.objects.StoreException;
import io.tidewater.store.namespace.Command;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Slow
class StoreRecoveryTest {
    private static final int OBJECT_BYTES = 100_000;

    @TempDir
    Path directory;

    @Test
    void everyDiskInTurnCanBeWipedOrRestored() throws IOException {
        try (var store = new TestStore(directory, 3, Map.of()).startAll();
                var client = store.client()) {
            put(client, 0, 10);
            store.stop(2);
            TestNodes.copyDisk(store.spec(2).dataDir(), directory.resolve("backup"));
            store.start(2);
            put(client, 10, 20);
            for (int node = 0; node < 3; node++) {
                store.awaitCopies(20);
                store.stop(node);
                TestNodes.wipe(store.spec(node).dataDir());
                if (node == 2) {
                    TestNodes.copyDisk(
                            directory.resolve("backup"), store.spec(node).dataDir());
                }
                store.start(node);
            }
            store.awaitCopies(20);
            assertHolds(client, 20);

            store.close();
            TestNodes.wipe(store.spec(0).dataDir());
            TestNodes.copyDisk(directory.resolve("backup"), store.spec(2).dataDir());
            store.startAll().awaitCopies(20);
            assertHolds(client, 20);
        }
    }

    @Test
    void aLargeUploadKeepsACopyOnTheNodeThatReceivesIt() {
        try (var store = new TestStore(directory, 6, Map.of())) {
            // It joins last, and so knows all nodes. Otherwise it places by fewer until its next heartbeat, and those
            // copies move.
            store.start(0, 1, 2, 3, 4);
            store.start(5);
            S3Location all = S3Location.of(store.config);
            try (var client = store.client(
                    new S3Location(all.endpoints().subList(5, 6), all.region(), all.bucket(), all.prefix()))) {
                for (int object = 0; object < 24; object++) {
                    Retries.createOwn(Environment.SYSTEM, client, "large/" + object, new byte[4 << 20]);
                }
            }
            store.awaitCopies(24);
            // Its share is half. It gives up a draw that has taken too long, and avoids nodes that seem silent.
            assertThat(store.blobs(5)).hasSizeGreaterThanOrEqualTo(20);
        }
    }

    @Test
    void damagedBlocksAreNeverServedAndScrubbingMendsThem() throws IOException {
        try (var store = new TestStore(directory, 3, Map.of("store.scrub_interval", "1s")).startAll();
                var client = store.client()) {
            put(client, 0, 1);
            store.awaitCopies(1);
            byte[] sound = Files.readAllBytes(store.blobs(0).getFirst());
            TestNodes.flipBit(store.blobs(0).getFirst(), 10);
            TestNodes.flipBit(store.blobs(1).getFirst(), OBJECT_BYTES + 5);
            until("the copies are mended unasked", () -> store.allCopiesEqual(sound));

            store.close();
            for (int node = 0; node < 3; node++) {
                TestNodes.flipBit(store.blobs(node).getFirst(), 40_000 * node); // No copy is whole.
            }
            store.startAll();
            assertHolds(client, 1);
            until("the copies are mended from each other", () -> store.allCopiesEqual(sound));

            store.close();
            for (int node = 0; node < 3; node++) {
                TestNodes.flipBit(store.blobs(node).getFirst(), 10);
            }
            store.startAll();
            assertThatThrownBy(() -> client.get("0")).isInstanceOf(StoreException.class);
            until(
                    "the loss is reported",
                    () -> store.running.get(0).report().problems().toString().contains("damaged"));
        }
    }

    @Test
    void aSilentNodeIsBypassedAndItsCopiesAreMadeElsewhere() throws IOException {
        try (var store = new TestStore(directory, 4, Map.of("store.repair_after", "3s")).startAll();
                var client = store.client()) {
            put(client, 0, 10);
            store.stop(3);
            // Takes connections and never answers, as a paused process does.
            try (var _ = new ServerSocket(store.spec(3).extraPort(), 1000, InetAddress.getLoopbackAddress())) {
                put(client, 10, 20);
                assertHolds(client, 20);
                store.awaitCopies(20);
            }
            store.start(3);
            store.awaitCopies(20);
            assertThat(store.blobs(3)).isNotEmpty();
        }
    }

    @Test
    void nodesAreAddedAndDrainedWhileObjectsAreWritten() throws IOException {
        try (var store = new TestStore(directory, 5, Map.of("store.voters", "store-1,store-2,store-3"));
                var client = store.client();
                var admin = new StoreAdmin(store.config)) {
            store.start(0, 1, 2);
            put(client, 0, 20);
            assertThatThrownBy(() -> admin.drain("store-1", _ -> {})).isInstanceOf(UserError.class);
            store.start(3, 4);
            put(client, 20, 40);
            store.awaitCopies(40);
            assertThat(admin.summary().nodes()).allMatch(load -> load.copies() > 0 && load.copies() < 40);

            store.stop(4);
            admin.drain("store-5", _ -> {});
            admin.drain("store-1", _ -> {});
            put(client, 40, 50);
            store.awaitCopies(50);
            assertThat(store.blobs(0)).isEmpty();
            assertThat(admin.summary().load("store-5")).isEmpty();
            assertHolds(client, 50);
        }
    }

    @Test
    @Timeout(90)
    void aNodeIsDrainedThoughAnotherIsFull() throws IOException {
        try (var store = new TestStore(directory, 5, Map.of("store.voters", "store-1,store-2,store-3"));
                var client = store.client();
                var admin = new StoreAdmin(store.config)) {
            store.start(0, 1, 2, 3, 4);
            put(client, 0, 30);
            store.awaitCopies(30);
            store.stop(3);
            var full = store.config.withSettings(Map.of("store.disk_reserve", "1000000GB"));
            store.running.put(3, StoreNode.start(new NodeContext(full, store.spec(3), false, Environment.SYSTEM)));
            store.start();

            admin.drain("store-5", _ -> {});

            assertThat(IntStream.range(0, 4)
                            .map(node -> store.blobs(node).size())
                            .sum())
                    .isGreaterThanOrEqualTo(3 * 30);
            store.stop(4);
            assertHolds(client, 30);
        }
    }

    @Test
    void bytesThatLostOrNeverGotTheirNameAreReaped() throws IOException {
        try (var store = new TestStore(directory, 3, Map.of()).startAll();
                var client = store.client();
                var namespace = new NamespaceClient(store.config)) {
            put(client, 0, 2);
            store.awaitCopies(2);
            var loser = new PatientClient(client);
            assertThat(loser.create("0", new byte[5])).isInstanceOf(CreateResult.Exists.class);
            // Each removal is seen before awaitCopies, which would itself remove bytes that the namespace does not
            // know.
            until(
                    "the loser's bytes are gone",
                    () -> loser.leftUploadOpen()
                            || IntStream.range(0, 3)
                                    .allMatch(node -> store.blobs(node).size() == 2));
            store.awaitCopies(2);
            store.stop(2);
            Path orphan = store.blobs(2).getFirst();
            orphan = Files.copy(
                    orphan,
                    orphan.resolveSibling(orphan.getFileName().toString().replaceFirst("^\\w{8}", "00000000")));
            new PatientClient(client).delete("1");
            store.start(2);
            assertThat(store.blobs(2))
                    .as("an upload that may yet commit stays")
                    .hasSize(2)
                    .contains(orphan);

            store.stop(2);
            until("the generation has begun", () -> {
                try {
                    return namespace.submit(new Command.StartGeneration(100)) != null;
                } catch (IOException _) {
                    return false; // The voters are electing a leader.
                }
            });
            store.start(2);
            assertThat(orphan).doesNotExist();
            store.awaitCopies(1);
            assertHolds(client, 1);
        }
    }

    @Test
    void fullDisksRefuseWritesButNotReadsOrDeletes() throws IOException {
        try (var store = new TestStore(directory, 3, Map.of()).startAll();
                var client = store.client()) {
            put(client, 0, 2);
            var full = store.config.withSettings(Map.of("store.disk_reserve", "1000000GB"));
            for (int node = 0; node < 2; node++) {
                put(client, 2 + node, 3 + node); // Works while one disk is full.
                store.stop(node);
                store.running.put(
                        node, StoreNode.start(new NodeContext(full, store.spec(node), false, Environment.SYSTEM)));
                store.start();
            }
            assertThat(client.create("more", new byte[1])).isInstanceOf(CreateResult.Unknown.class);
            assertThat(store.running.get(0).report().problems()).anyMatch(problem -> problem.contains("disk is full"));
            assertHolds(client, 4);
            var patient = new PatientClient(client);
            patient.delete("3");
            assertThat(patient.get("3")).isEmpty();
            assertThat(patient.get("more")).isEmpty();
        }
    }

    @Test
    void copiesThatANodeCannotKeepAreMadeElsewhereUntilItCan() throws IOException {
        try (var store = new TestStore(directory, 4, Map.of("store.repair_after", "3s")).startAll();
                var client = store.client()) {
            Path drafts = store.spec(3).dataDir().resolve("drafts");
            Files.move(drafts, directory.resolve("aside"));

            put(client, 0, 20);

            until(
                    "the other nodes hold every object",
                    () -> IntStream.range(0, 3)
                            .allMatch(node -> store.blobs(node).size() >= 20));
            until(
                    "the node says so",
                    () -> store.running.get(3).report().problems().toString().contains("cannot write"));
            store.stop(2);
            TestNodes.wipe(store.spec(2).dataDir().resolve("blobs"));
            store.start(2);
            until(
                    "lost copies are made again, also where it is their home",
                    () -> store.blobs(2).size() >= 20);
            Files.createDirectory(drafts);
            store.awaitCopies(20);
            assertThat(store.blobs(3)).isNotEmpty();
            assertHolds(client, 20);
        }
    }

    @Test
    void injectedFaultsLeaveOutcomesUnknownButNeverWrong() {
        var faults = Map.of(
                "store.inject_errors", "0.1",
                "store.inject_slowdowns", "0.1",
                "store.inject_lost_replies", "0.2",
                "store.inject_late_arrivals", "0.2");
        try (var store = new TestStore(directory, 1, faults).startAll();
                var client = store.client()) {
            List<String> unanswered = new ArrayList<>();
            List<String> refused = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                if (client.create("k" + i, new byte[1]) instanceof CreateResult.Unknown(StoreException cause)) {
                    (cause.getMessage().contains("Injected") ? refused : unanswered).add("k" + i);
                }
            }
            assertThat(refused).isNotEmpty();
            assertThat(unanswered).isNotEmpty();
            until("exactly the unrefused creates have landed", () -> store.objects() == 100 - refused.size());
        }
    }

    private static byte[] bytes(int object) {
        byte[] bytes = new byte[OBJECT_BYTES];
        new SplittableRandom(object).nextBytes(bytes);
        return bytes;
    }

    private static void put(ObjectStore client, int from, int to) {
        var patient = new PatientClient(client);
        IntStream.range(from, to).forEach(object -> patient.create(Integer.toString(object), bytes(object)));
    }

    /** A read may fail while nodes are down, but an answer must be right. */
    private static void assertHolds(ObjectStore client, int objects) {
        var patient = new PatientClient(client);
        IntStream.range(0, objects)
                .forEach(object ->
                        assertThat(patient.get(Integer.toString(object))).contains(bytes(object)));
    }
}
