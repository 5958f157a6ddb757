package io.tidewater.table.metalog;

import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.source.SourceMark;
import java.util.List;

/**
 * A position at the end of a batch. Times are microseconds since 1970, by the source's clock.
 *
 * @param commitTimeMicros of the commit at this position
 * @param freshAsOfMicros every commit that the source acknowledged before this time is at or before the position. Of
 *     several sources, this holds for the freshest.
 * @param sources by number, how far each has come. Empty while the mirror's positions are those of its one source.
 */
public record Watermark(Position position, long commitTimeMicros, long freshAsOfMicros, List<SourceMark> sources) {
    /** Stored in place of a time, it says that the sources come first. */
    private static final long HAS_SOURCES = Long.MIN_VALUE;

    public Watermark(Position position, long commitTimeMicros, long freshAsOfMicros) {
        this(position, commitTimeMicros, freshAsOfMicros, List.of());
    }

    /** Before the first commit. */
    public static final Watermark START = new Watermark(Position.ZERO, 0, 0);

    /** The source's own position, which is 0 if it has published nothing. */
    public long positionIn(int source) {
        return sources.isEmpty() && source == 0
                ? position.value()
                : SourceMark.among(sources, source).map(SourceMark::position).orElse(0L);
    }

    public void writeTo(ByteOutput out) {
        out.writeVarLong(position.value());
        out.writeZigZag(commitTimeMicros);
        if (!sources.isEmpty()) {
            out.writeZigZag(HAS_SOURCES);
            out.writeList(sources, mark -> mark.writeTo(out));
        }
        out.writeZigZag(freshAsOfMicros);
    }

    public static Watermark readFrom(ByteInput in) {
        var position = new Position(in.readVarLong());
        long commitTime = in.readZigZag();
        long next = in.readZigZag();
        if (next != HAS_SOURCES) {
            return new Watermark(position, commitTime, next);
        }
        List<SourceMark> sources = in.readList(() -> SourceMark.readFrom(in));
        return new Watermark(position, commitTime, in.readZigZag(), List.copyOf(sources));
    }
}
