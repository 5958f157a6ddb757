package io.tidewater.base;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;

/** Asks the query nodes for their {@link HighestPosition}. A restore restarts every node, so each need answer only once. */
public final class SeenByQueryNodes {
    private final AdminClient admin;
    private final NodeContext context;
    private final Set<NodeSpec> heard = ConcurrentHashMap.newKeySet();
    private final LongAccumulator highest = new LongAccumulator(Math::max, 0);
    private final LongAccumulator applied = new LongAccumulator(Math::max, 0);

    public SeenByQueryNodes(NodeContext context) {
        this.context = context;
        admin = new AdminClient(context.config());
    }

    /** Asks those that have yet to answer, and does not wait. */
    public CompletableFuture<Void> ask() {
        return CompletableFuture.allOf(context.others(Role.QUERY)
                .filter(node -> !heard.contains(node))
                .map(this::ask)
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> ask(NodeSpec node) {
        return admin.ask(node).thenAccept(answer -> {
            Number seen = answer.gauges().get(Gauges.HIGHEST_POSITION);
            if (seen != null) {
                applied.accumulate(
                        answer.gauges().getOrDefault(Gauges.HIGHEST_APPLIED, 0).longValue());
                highest.accumulate(seen.longValue());
                heard.add(node);
            }
        });
    }

    public long highestPosition() {
        return highest.get();
    }

    public long highestApplied() {
        return applied.get();
    }
}
