package io.tidewater.source;

import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Gauges;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;

/** Asks the query nodes for their {@link HighestPosition}. A restore restarts every node, so each need answer only once. */
final class Readers {
    private final AdminClient admin;
    private final Set<NodeSpec> silent = ConcurrentHashMap.newKeySet();
    private final LongAccumulator highest = new LongAccumulator(Math::max, 0);

    Readers(ClusterConfig config) {
        admin = new AdminClient(config);
        silent.addAll(config.nodes(Role.QUERY));
    }

    /** Does not wait. */
    void ask() {
        for (NodeSpec node : silent) {
            var _ = admin.ask(node).thenAccept(answer -> {
                Number seen = answer.gauges().get(Gauges.HIGHEST_POSITION);
                if (seen != null) {
                    highest.accumulate(seen.longValue());
                    silent.remove(node);
                }
            });
        }
    }

    long highestPosition() {
        return highest.get();
    }
}
