package io.tidewater.store.namespace;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change to the namespace. Each does no harm if it is committed twice, or long after it was sent. Runs are null only in
 * what 0.3.0 and earlier logged.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
    /**
     * Gives a name to bytes that are already synced.
     *
     * @param runs for each holder, the run that synced them
     */
    record Put(
            StoredObject object, boolean ifAbsent, @Nullable Map<String, Run> runs) implements Command {}

    /** Names the blob too, so that it cannot remove a later object of that key. */
    record Delete(String key, BlobId blob) implements Command {}

    /** Lists or unlists a node as a holder, if the holders are still those of that revision and the run still has its name. */
    record SetHolder(
            BlobId blob,
            int revision,
            String node,
            @Nullable Run run,
            boolean holds) implements Command {}

    /** Adds a node, or notes its return or its next run. Refused if a later run has the name. A draining node stays so. */
    record Join(
            String node, String host, int port, @Nullable Run run) implements Command {}

    record MarkAbsent(String node) implements Command {}

    /** Refused if too few active nodes would remain. */
    record Drain(String node) implements Command {}

    record CancelDrain(String node) implements Command {}

    /** Removes a draining node once no object depends on it. */
    record Forget(String node) implements Command {}

    /** Voids the uploads that began {@link Namespace#OPEN_GENERATIONS} generations before this one. */
    record StartGeneration(long generation) implements Command {}
}
