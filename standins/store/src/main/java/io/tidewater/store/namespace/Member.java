package io.tidewater.store.namespace;

import org.jspecify.annotations.Nullable;

/**
 * A node that stores bytes, and the port on which other nodes reach them.
 *
 * @param run null only in what 0.3.0 and earlier stored
 */
public record Member(
        String name,
        String host,
        int port,
        State state,
        @Nullable Run run) {
    public enum State {
        ACTIVE,
        /** Silent for so long that its copies are being made again elsewhere. It becomes active on its return. */
        ABSENT,
        /** Told by an operator to hand its copies to the others. */
        DRAINING
    }

    Member in(State next) {
        return new Member(name, host, port, next, run);
    }
}
