package io.tidewater.follow;

import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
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
     * @param source the name of the further source that made it, or else empty
     */
    public record OwnWrite(long position, long namedNanos, String source) {
        public OwnWrite(long position, long namedNanos) {
            this(position, namedNanos, "");
        }

        public boolean isSurelyIn(Snapshot snapshot) {
            if (isOfMirror(snapshot)) {
                return snapshot.position().value() >= position;
            }
            return sourceIn(snapshot.sources()).stream()
                    .anyMatch(
                            number -> Superseded.of(snapshot.database(), number).isEmpty()
                                    && SkippedPositions.ofSource(snapshot.database(), number)
                                            .includes(snapshot.positionIn(number), position));
        }

        /** Whether it is a position of a mirror with several sources. Those lie far beyond the first source's own. */
        boolean isOfMirror(Snapshot snapshot) {
            return source.isEmpty()
                    && !snapshot.sources().isEmpty()
                    && position - snapshot.positionIn(0) > SourceAttributes.NUMBERING_GAP / 2;
        }

        /** The number of its source. */
        OptionalInt sourceIn(List<SourceMark> marks) {
            return source.isEmpty()
                    ? OptionalInt.of(0)
                    : marks.stream()
                            .map(SourceMark::source)
                            .filter(it -> it.name().equals(source))
                            .mapToInt(SourceScope::number)
                            .findAny();
        }
    }

    public ReadOptions(
            Position minPosition, @Nullable Duration maxStaleness, boolean whenCutOff, Cancellation cancellation) {
        this(minPosition, maxStaleness, whenCutOff, cancellation, Optional.empty());
    }

    public static final ReadOptions DEFAULT = new ReadOptions(Position.ZERO, null, false, Cancellation.NONE);
}
