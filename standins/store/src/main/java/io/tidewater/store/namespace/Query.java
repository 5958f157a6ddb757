package io.tidewater.store.namespace;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A linearizable read of the namespace. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Query {
    record Lookup(List<String> keys) implements Query {}

    /** @param objects by key; absent keys are left out */
    record Found(Map<String, StoredObject> objects) {}

    /** @param delimiter if not empty, keys that hold it after the prefix are rolled up into one common prefix */
    record ListKeys(String prefix, String delimiter, String after, int limit) implements Query {}

    /** @param last the key or common prefix after which the next page starts, or null on the last page */
    record Listing(
            List<StoredObject> objects,
            List<String> commonPrefixes,
            @Nullable String last) {}

    /** Tells the leader that the node is up, if this run has its name. Answered with the {@link Membership}. */
    record Heartbeat(String node, @Nullable Run run) implements Query {}

    /** Tells the leader how many uploads a node is receiving. */
    record Uploads(String node, int count) implements Query {}

    /** The nodes that new copies should avoid for now. */
    record Swamped(Set<String> nodes) {}

    /** The objects that a node must fetch or drop. */
    record Moves(String node, BlobId after, int limit) implements Query {}

    /** The objects that list a node as a holder. */
    record Holdings(String node, BlobId after, int limit) implements Query {}

    /** @param total how many there are on all pages */
    record Page(List<Placement> placements, int total) {}

    /** Asks about files on a node's disk. */
    record Inspect(List<BlobId> blobs, @Nullable String unlessHeldBy) implements Query {}

    /** @param dead blobs that have no name and can never get one; uploads that may yet commit are in neither list */
    record Inspection(List<BlobId> dead, List<Placement> live) {}

    record Describe() implements Query {}

    /**
     * @param moves copies that are waiting to be fetched or dropped
     * @param unreadable objects with no copy on a node that is up
     */
    record Summary(long objects, long bytes, long moves, long unreadable, List<Load> nodes) {
        public Optional<Load> load(String node) {
            return nodes.stream()
                    .filter(load -> load.member().name().equals(node))
                    .findAny();
        }
    }

    record Load(Member member, long copies) {}
}
