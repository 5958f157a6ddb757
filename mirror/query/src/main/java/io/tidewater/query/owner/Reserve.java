package io.tidewater.query.owner;

import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.Standing.Duty;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Decides whether this node is set aside for analyses. Scans and shapes take a node's link, caches and collector as well as its
 * cores, so no share of them leaves its tenants' waits alone. See journal/analysis-nodes.md.
 *
 * <pre>
 * owning -it has tenants' queries and lasting large work, or another node has gone aside-> aside
 * aside  -it has had hardly any large work for ten minutes, or two owners are missing->    owning
 * </pre>
 */
final class Reserve {
    /** With fewer, no node holds second copies of the tenants that would move. */
    private static final int FEWEST_NODES = 6;

    private static final int NODES_FOR_EACH = 4;
    private static final double MEMORY_SECONDS = 30;
    private static final double LASTING_WORK = 0.5;
    private static final double HARDLY_ANY_WORK = 0.1;

    /** Shapes go after as long. */
    private static final long IDLE_NANOS = Duration.ofMinutes(10).toNanos();

    private static final long SHORTAGE_NANOS = Duration.ofSeconds(3).toNanos();

    private final Set<String> owners;
    private final boolean isCandidate;
    private boolean isAside;
    private double work;
    private long lastNanos;
    private long workedNanos;
    private long wholeNanos;
    private long mayFollowNanos;

    /** @param nodes all that the cluster's file lists, of which the last {@code count} may be set aside */
    Reserve(String self, List<String> nodes, int count, long nanos) {
        owners = Set.copyOf(nodes.subList(0, Math.max(1, nodes.size() - count)));
        isCandidate = !owners.contains(self);
        lastNanos = nanos;
        wholeNanos = nanos;
        mayFollowNanos = nanos;
    }

    static Reserve of(NodeContext context) {
        List<String> nodes =
                context.config().nodes(Role.QUERY).stream().map(NodeSpec::name).toList();
        long count = context.get(Settings.QUERY_ANALYSIS_NODES)
                .orElse(nodes.size() < FEWEST_NODES ? 0 : nodes.size() / NODES_FOR_EACH);
        return new Reserve(
                context.self().name(),
                nodes,
                (int) Math.min(count, nodes.size()),
                context.environment().nanoTime());
    }

    static boolean isAside(QueryPeer node) {
        return node.standing().serving() && node.standing().duty() == Duty.ANALYSES;
    }

    /**
     * Returns whether it is to be aside now.
     *
     * @param largeWork about the cores that heavy queries and shapes take just now
     */
    boolean step(List<QueryPeer> peers, boolean hasTenants, double largeWork, long nanos) {
        // One sample says nothing of the time for which the node was paused.
        double seconds = Math.min(1, (nanos - lastNanos) / 1e9);
        work += (largeWork - work) * (1 - Math.exp(-seconds / MEMORY_SECONDS));
        lastNanos = nanos;
        long present = peers.stream()
                .filter(peer -> owners.contains(peer.name())
                        && peer.standing().serving()
                        && peer.health() != QueryPeer.Health.SILENT)
                .count();
        boolean hasOwners = present >= Math.max(1, owners.size() - 1);
        wholeNanos = hasOwners ? nanos : wholeNanos;
        workedNanos = !isAside || work >= HARDLY_ANY_WORK ? nanos : workedNanos;
        if (!isAside) {
            // Once one has gone, the large work no longer comes here.
            boolean follows = nanos - mayFollowNanos >= 0 && peers.stream().anyMatch(Reserve::isAside);
            isAside = isCandidate && hasOwners && ((hasTenants && work >= LASTING_WORK) || follows);
        } else if (nanos - workedNanos >= IDLE_NANOS) {
            isAside = false;
            mayFollowNanos = nanos + IDLE_NANOS;
        } else {
            isAside = nanos - wholeNanos < SHORTAGE_NANOS;
        }
        return isAside;
    }
}
