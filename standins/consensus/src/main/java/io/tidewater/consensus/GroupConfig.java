package io.tidewater.consensus;

import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import java.nio.file.Path;
import java.util.List;

/**
 * One member's view of its group.
 *
 * @param acceptDataLoss lets a majority go on without hearing from members that may hold newer entries
 * @param maxEntryBytes also the most that one message to a follower carries, and the size of a buffer; split anything
 *     larger over several entries
 * @param snapshotEveryBytes how much purgeable log is worth a snapshot; up to twice as much is kept
 */
public record GroupConfig(
        Group group, NodeSpec self, boolean acceptDataLoss, int maxEntryBytes, long snapshotEveryBytes) {
    /** Ratis keeps about 230 bytes of heap for each entry of its log, however small. So many take under half of it. */
    public static final long MAX_LOG_ENTRIES = Runtime.getRuntime().maxMemory() / 512;

    public GroupConfig {
        if (!group.members().contains(self)) {
            throw new IllegalArgumentException("%s is not one of the members %s".formatted(self, group.members()));
        }
    }

    public static GroupConfig of(
            NodeContext context, List<NodeSpec> members, int maxEntryBytes, long snapshotEveryBytes) {
        return new GroupConfig(
                new Group(context.config(), members),
                context.self(),
                context.acceptDataLoss(),
                maxEntryBytes,
                snapshotEveryBytes);
    }

    /** Holds the log and the snapshots, and nothing else. */
    public Path directory() {
        return self.dataDir().resolve("consensus");
    }

    String name() {
        return group.name();
    }

    List<NodeSpec> members() {
        return group.members();
    }

    List<NodeSpec> others() {
        return members().stream().filter(member -> !member.equals(self)).toList();
    }

    int majority() {
        return members().size() / 2 + 1;
    }
}
