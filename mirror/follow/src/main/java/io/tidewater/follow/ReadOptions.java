package io.tidewater.follow;

import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.Superseded;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A session's demands on one read.
 *
 * @param minPosition the read waits, until it is cancelled, for this position
 * @param ownWrite it also waits for this
 * @param maxStaleness the read fails rather than show older data
 * @param whenCutOff whether a node that cannot reach the store answers from what it has
 */
public record ReadOptions(
        Position minPosition,
        @Nullable Duration maxStaleness,
        boolean whenCutOff,
        Cancellation cancellation,
        Optional<OwnWrite> ownWrite) {
    /**
     * A commit that the session wants to see.
     *
     * @param position as its writer knows it, which a {@linkplain SkippedPositions skip} may have outdated
     * @param namedNanos by when it had been made
     */
    public record OwnWrite(long position, long namedNanos) {
        public boolean isSurelyIn(Snapshot snapshot) {
            return Superseded.of(snapshot.database()).isEmpty()
                    && SkippedPositions.of(snapshot.database())
                            .includes(snapshot.position().value(), position);
        }
    }

    public ReadOptions(
            Position minPosition, @Nullable Duration maxStaleness, boolean whenCutOff, Cancellation cancellation) {
        this(minPosition, maxStaleness, whenCutOff, cancellation, Optional.empty());
    }

    public static final ReadOptions DEFAULT = new ReadOptions(Position.ZERO, null, false, Cancellation.NONE);
}
