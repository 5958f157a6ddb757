package io.tidewater.store;

import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Settings;
import io.tidewater.consensus.GroupConfig;
import io.tidewater.consensus.Replica;
import io.tidewater.consensus.ReplicaStatus;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.namespace.NamespaceMachine;
import io.tidewater.store.namespace.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The part of a store node that replicates the namespace. */
final class Voter implements AutoCloseable {
    private static final int MAX_ENTRY_BYTES = 1 << 20;

    private final NamespaceMachine machine = new NamespaceMachine();
    private final Replica replica;
    private final Duration repairAfter;

    Voter(NodeContext context) throws IOException {
        repairAfter = context.get(Settings.STORE_REPAIR_AFTER);
        replica = Replica.start(
                GroupConfig.of(
                        context,
                        NamespaceClient.voters(context.config()),
                        MAX_ENTRY_BYTES,
                        context.config().get(Settings.STORE_SNAPSHOT_EVERY)),
                machine);
        Metrics metrics = context.metrics();
        Supplier<Optional<Query.Summary>> summary =
                () -> replica.status().leading() ? Optional.of(machine.summary()) : Optional.empty();
        metrics.watch(Gauges.STORE_OBJECTS, "Objects in the bucket.", summary, Query.Summary::objects);
        metrics.watch(Gauges.STORE_BYTES, "Bytes in the bucket, each counted once.", summary, Query.Summary::bytes);
        metrics.watch(
                "store_copies_to_move", "Copies of objects that have yet to be moved.", summary, Query.Summary::moves);
        metrics.watch(
                "store_term",
                "The term of the store's leader.",
                () -> replica.status().term());
    }

    boolean isAdmitted() {
        return replica.isAdmitted();
    }

    void leadIfLeader() {
        replica.leadership().ifPresent(leadership -> machine.lead(leadership, repairAfter));
    }

    NodeReport report() {
        ReplicaStatus status = replica.status();
        List<String> problems = new ArrayList<>(status.problems());
        if (!status.leading()) {
            return new NodeReport(problems.isEmpty(), false, problems);
        }
        Query.Summary summary = machine.summary();
        if (summary.unreadable() > 0) {
            problems.add("%d objects have no copy on a node that is up. Start the store nodes that are down."
                    .formatted(summary.unreadable()));
        }
        return new NodeReport(status.problems().isEmpty(), true, problems);
    }

    @Override
    public void close() {
        replica.close();
    }
}
