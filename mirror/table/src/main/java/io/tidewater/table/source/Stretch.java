package io.tidewater.table.source;

import io.tidewater.base.Position;
import java.util.List;

/**
 * Consecutive commits of one source. Their positions in the mirror lie as far apart as the source's own, so the last pair gives all.
 *
 * @param through the mirror's position of the last. The stretch begins where the one before it ends.
 * @param ownThrough the source's position of that commit
 */
public record Stretch(int source, Position through, long ownThrough) {
    /**
     * The position of the mirror that has just the source's commits up to one of its own positions.
     *
     * @param after where the first of the stretches begins
     * @param stretches of all sources, in order. One of them must reach that position.
     */
    public static Position locate(int source, long own, Position after, List<Stretch> stretches) {
        long start = after.value();
        for (Stretch stretch : stretches) {
            if (stretch.source == source && stretch.ownThrough >= own) {
                return new Position(Math.max(start, stretch.through.value() - (stretch.ownThrough - own)));
            }
            start = stretch.through.value();
        }
        throw new IllegalArgumentException("No commit of source %d reaches its position %d".formatted(source, own));
    }
}
