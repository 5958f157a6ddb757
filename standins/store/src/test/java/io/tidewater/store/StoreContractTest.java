package io.tidewater.store;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Node;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.testkit.ObjectStoreContract;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Four nodes, so that one is no voter and some reads find no local copy. */
@Execution(ExecutionMode.SAME_THREAD) // One test counts the requests that a node gets.
@Slow
class StoreContractTest extends ObjectStoreContract {
    private static TestStore nodes;
    private static S3ObjectStore connection;
    private static ObjectStore client;

    @BeforeAll
    static void start(@TempDir Path directory) {
        nodes = new TestStore(directory, 4, Map.of());
        connection = nodes.client();
        client = new PatientClient(connection);
        nodes.startAll();
    }

    @AfterAll
    static void stop() {
        connection.close();
        nodes.close();
    }

    @Test
    void laterRangesOfAnObjectGoToANodeThatHoldsIt() {
        int size = 123_456;
        client.create("held", new byte[size]);
        IntPredicate lacks = node -> nodes.blobs(node).stream()
                .noneMatch(file -> Math.abs(file.toFile().length() - size) < 100);
        until(
                "its three homes hold it",
                () -> nodes.isBalanced() && IntStream.range(0, 4).filter(lacks).count() == 1);
        Node stranger = nodes.running.get(
                IntStream.range(0, 4).filter(lacks).findFirst().orElseThrow());
        assertThat(client.get("held", 0, 10)).isPresent();
        OptionalDouble before = stranger.report().gauge("store_requests_total");

        IntStream.range(0, 50)
                .forEach(at -> assertThat(client.get("held", at, 10)).isPresent());

        assertThat(before).isPresent();
        assertThat(stranger.report().gauge("store_requests_total")).isEqualTo(before);
    }

    @Override
    protected ObjectStore store() {
        return client;
    }
}
