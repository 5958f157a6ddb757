package io.tidewater.source;

import io.tidewater.base.AdminClient;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether every source node knows {@link MirrorIds}. One of release 0.5.0 does not, and would stop all writes if it led
 * after a new copy. The finding is kept in the folder and passed on, so that a node which is down later holds nothing up.
 * Any thread may ask.
 */
final class Upgrade {
    /** Absent on a node of 0.5.0, and 1 once the node knows that there is none. */
    static final String GAUGE = "source_all_upgraded";

    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final AdminClient admin;
    private final Path note;
    private final Set<NodeSpec> awaited = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> round = CompletableFuture.completedFuture(null);
    private long dueNanos;

    Upgrade(NodeContext context) {
        environment = context.environment();
        admin = new AdminClient(context.config());
        note = context.self().dataDir().resolve("all-upgraded");
        dueNanos = environment.nanoTime();
        if (!Files.exists(note)) {
            awaited.addAll(context.config().nodes(Role.SOURCE));
            awaited.remove(context.self());
        }
    }

    void register(Metrics metrics) {
        metrics.watch(GAUGE, () -> isComplete() ? 1 : 0);
    }

    boolean isComplete() {
        return awaited.isEmpty();
    }

    /** The names of the nodes that may still run 0.5.0. */
    List<String> awaited() {
        return awaited.stream().map(NodeSpec::name).sorted().toList();
    }

    /** Asks those nodes if that is due, and does not wait. */
    synchronized void tick() {
        if (!isComplete() && round.isDone() && environment.nanoTime() - dueNanos >= 0) {
            dueNanos = environment.nanoTime() + INTERVAL.toNanos();
            round = CompletableFuture.runAsync(this::ask, environment.io());
        }
    }

    private void ask() {
        for (NodeSpec node : List.copyOf(awaited)) {
            Number all = admin.ask(node).join().gauges().get(GAUGE);
            if (all != null && (all.intValue() == 1 || awaited.size() == 1)) {
                complete();
                return;
            } else if (all != null) {
                awaited.remove(node);
            }
        }
    }

    private void complete() {
        try {
            Files.write(note, new byte[0]);
        } catch (IOException e) {
            LOG.warn("Cannot create {}, so the next start asks again: {}", note, e.toString());
        }
        awaited.clear();
    }
}
