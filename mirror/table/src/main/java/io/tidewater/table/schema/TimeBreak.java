package io.tidewater.table.schema;

import com.google.common.collect.Range;
import io.tidewater.base.Position;
import java.util.List;
import java.util.stream.Stream;

/**
 * A commit across which a reader of a feed cannot go by time.
 *
 * @param times those from which it cannot go on
 * @param cause as a clause
 */
public record TimeBreak(Position position, Range<Long> times, String cause) {
    public static List<TimeBreak> all(Attributes database) {
        return Stream.concat(
                        certain(database).stream(),
                        Downtime.all(database).stream().map(TimeBreak::of))
                .toList();
    }

    /** Without those that a plain restart leaves too. */
    public static List<TimeBreak> certain(Attributes database) {
        return Stream.concat(
                        ClockFall.amongCommits(database).stream()
                                .map(fall ->
                                        new TimeBreak(fall.position(), fall.times(), "the source's clock went back")),
                        Restore.all(database).stream()
                                .filter(restore -> restore.afterMicros() + 1 < restore.resumedMicros())
                                .map(TimeBreak::of))
                .toList();
    }

    private static TimeBreak of(Downtime down) {
        return new TimeBreak(
                down.position(),
                Range.closed(down.afterMicros() + 1, down.resumedMicros() - 1),
                "the source was down, and may have gone back in a restore");
    }

    /** The first commit since is empty. One who asks for its time or later has seen it, so the microsecond before is safe. */
    private static TimeBreak of(Restore restore) {
        return new TimeBreak(
                new Position(restore.skip().through() + 2),
                Range.closed(
                        restore.afterMicros() + 1, Math.max(restore.afterMicros() + 1, restore.resumedMicros() - 2)),
                "the source went back in a restore");
    }
}
