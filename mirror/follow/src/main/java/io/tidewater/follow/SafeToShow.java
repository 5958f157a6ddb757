package io.tidewater.follow;

import io.tidewater.scan.snapshot.MirrorSnapshot;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The newest snapshot of one database that a quorum has recorded, that this node held while there were none, or that it
 * has shown. A node that is cut off from the members may still follow the store, and anything newer could be ahead of their
 * next reads.
 */
final class SafeToShow {
    private final AtomicReference<@Nullable MirrorSnapshot> newest = new AtomicReference<>();

    void raise(MirrorSnapshot snapshot) {
        MirrorSnapshot known = newest.get();
        // A later snapshot of the same position stands on newer files.
        while (!snapshot.equals(known)
                && (known == null || snapshot.position().isAtOrAfter(known.position()))
                && !newest.compareAndSet(known, snapshot)) {
            known = newest.get();
        }
    }

    Optional<MirrorSnapshot> get() {
        return Optional.ofNullable(newest.get());
    }
}
