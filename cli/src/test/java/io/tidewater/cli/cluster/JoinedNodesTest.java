package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JoinedNodesTest {
    private static final NodeSpec QUERY = new NodeSpec("extra-1", Role.QUERY, "127.0.0.1", 7000, Path.of("/a b"));
    private static final NodeSpec APPLY = new NodeSpec("extra-2", Role.APPLY, "127.0.0.1", 7004, Path.of("/c"));

    private final SeededEnvironment clock = new SeededEnvironment(1);
    private final MemoryStore store = new MemoryStore();

    private JoinedNodes through(MemoryStore bucket, String endpoint) {
        return new JoinedNodes(clock, bucket, ClusterConfig.generate(List.of(), Map.of("store.endpoint", endpoint)));
    }

    private JoinedNodes node() {
        return through(store, "http://127.0.0.1:9000");
    }

    @Test
    void aNodeIsListedUntilItLeavesOrFallsSilent() {
        JoinedNodes leaving = node();
        JoinedNodes reader = node();
        leaving.renew(QUERY);
        node().renew(APPLY);
        assertThat(reader.awaitJoined(Duration.ZERO)).containsExactly(QUERY, APPLY);

        clock.sleep(JoinedNodes.LIFE);
        leaving.renew(QUERY);
        assertThat(reader.awaitJoined(Duration.ZERO)).containsExactly(QUERY);

        leaving.leave();
        clock.sleep(JoinedNodes.LOOK_PERIOD);
        leaving.renew(QUERY);
        assertThat(reader.awaitJoined(Duration.ZERO)).isEmpty();
    }

    @Test
    void aNodeThatComesBackElsewhereReplacesItsEntryAndSweepsAbandonedOnes() {
        node().renew(APPLY);
        clock.sleep(Duration.ofHours(2));
        node().renew(QUERY);
        clock.sleep(Duration.ofSeconds(1));
        var moved = new NodeSpec(QUERY.name(), Role.QUERY, "127.0.0.2", 7000, QUERY.dataDir());
        node().renew(moved);

        assertThat(node().awaitJoined(Duration.ZERO)).containsExactly(moved);
        assertThat(store.keys()).hasSize(1);
    }

    @Test
    void aCopyOfTheBucketListsNoneOfTheOriginalsNodesButAnotherAddressOfItDoes() {
        JoinedNodes original = node();
        original.renew(QUERY);
        var copy = new MemoryStore();
        store.keys().forEach(key -> copy.create(key, store.get(key).orElseThrow()));
        JoinedNodes onCopy = through(copy, "http://127.0.0.1:9001");
        JoinedNodes roundabout = through(store, "http://127.0.0.1:9002");
        assertThat(onCopy.awaitJoined(Duration.ZERO)).isEmpty();
        assertThat(roundabout.awaitJoined(Duration.ZERO)).isEmpty();

        clock.sleep(JoinedNodes.RENEWAL);
        original.renew(QUERY);

        assertThat(onCopy.awaitJoined(Duration.ZERO)).isEmpty();
        assertThat(roundabout.awaitJoined(Duration.ZERO)).containsExactly(QUERY);
    }
}
