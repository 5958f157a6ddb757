package io.tidewater.follow;

import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.Snapshot;
import java.util.Optional;

/** One read, whose query may run while its position is being proven. */
public interface Read {
    Snapshot snapshot();

    /**
     * Waits for the proof. Nothing that depends on the snapshot, an error included, may reach the client
     * before this returns true. Once it has, further calls return at once.
     *
     * @return false if the position was a wrong guess, or this node had fallen behind cleanup: drop the answer, and run the
     *     query on the {@link #successor} or begin again
     * @throws ReadException if the position cannot be proven
     */
    boolean confirm();

    /** After a wrong guess, the read at the right position. */
    default Optional<Read> successor() {
        return Optional.empty();
    }
}
