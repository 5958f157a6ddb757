package io.tidewater.query.snapshot;

import io.tidewater.query.scan.ReadException;

/** One read, whose query may run while the second half of its head check is under way. */
public interface Read {
    Snapshot snapshot();

    /**
     * Waits for the head check to end. Nothing that depends on the snapshot, an error included, may reach the client
     * before this returns true. Once it has, further calls return at once.
     *
     * @return false, which is rare, if this node had fallen behind cleanup: drop the answer and begin again
     * @throws ReadException if the store cannot be reached
     */
    boolean confirm();
}
