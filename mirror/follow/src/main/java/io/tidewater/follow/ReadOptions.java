package io.tidewater.follow;

import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A session's demands on one read.
 *
 * @param minPosition the read waits, until it is cancelled, for this position
 * @param maxStaleness the read fails rather than show older data
 * @param whenCutOff whether a node that cannot reach the store answers from what it has
 */
public record ReadOptions(
        Position minPosition, @Nullable Duration maxStaleness, boolean whenCutOff, Cancellation cancellation) {
    public static final ReadOptions DEFAULT = new ReadOptions(Position.ZERO, null, false, Cancellation.NONE);
}
