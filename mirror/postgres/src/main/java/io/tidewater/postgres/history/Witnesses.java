package io.tidewater.postgres.history;

import com.google.common.collect.Maps;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.HighestPosition;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks the other nodes for their {@link HighestPosition}, in case this one's folder was lost or restored. A restore
 * restarts every node, so each need answer only once.
 */
public final class Witnesses implements AutoCloseable {
    /** From this node's start, time enough for those that were started with it. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final ClusterConfig config;
    private final ObjectStore store;
    private final HighestPosition highest;
    private final NodeContext context;
    private final Set<NodeSpec> answered = new HashSet<>();
    private final CompletableFuture<Boolean> heard = new CompletableFuture<>();
    private final Thread asker = Thread.ofVirtual().name("postgres-witnesses").unstarted(this::askAll);

    /** @param highest is raised by an answer that is past the store's last position */
    public Witnesses(NodeContext context, ObjectStore store, HighestPosition highest) {
        this.environment = context.environment();
        this.config = context.config();
        this.store = store;
        this.highest = highest;
        this.context = context;
    }

    public void start() {
        var _ = heard.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        asker.start();
    }

    /** A node that is down must not stop the mirror, so this gives up on it. It still counts when it answers. */
    public void await() {
        var _ = environment.await(heard, PATIENCE);
    }

    private void askAll() {
        try {
            // They know the mirror's positions, and only the first source can take those past a restore.
            while (config.sourceName().isEmpty()) {
                if (askNew()) {
                    heard.complete(true);
                }
                environment.sleep(INTERVAL);
            }
            heard.complete(true);
        } catch (CancellationException _) {
            // Closed.
        }
    }

    /** Returns whether all have now answered. More may join later. */
    private boolean askNew() {
        var admin = new AdminClient(config);
        List<NodeSpec> some = context.others()
                .filter(node -> node.role() != Role.STORE && !answered.contains(node))
                .toList();
        Maps.toMap(some, admin::ask).forEach((node, reply) -> {
            if (take(reply.join())) {
                answered.add(node);
            }
        });
        return answered.containsAll(some);
    }

    private boolean take(NodeStatus answer) {
        Number gauge = answer.gauges().get(Gauges.HIGHEST_POSITION);
        if (gauge == null) {
            return false;
        }
        long seen = HighestPosition.fromGauge(gauge);
        try {
            // Read after the answer, so the store is behind it only if it has gone back.
            if (seen > highest.value()
                    && seen
                            > Metalog.chain(store, environment, config.id())
                                    .head()
                                    .map(head -> MetalogEntry.decode(head.payload())
                                            .through()
                                            .value())
                                    .orElse(0L)) {
                highest.note(seen);
            }
            return true;
        } catch (CancellationException e) {
            throw e;
        } catch (RuntimeException _) {
            return false; // Capture meets the same, and reports it.
        }
    }

    @Override
    public void close() {
        asker.interrupt();
    }
}
