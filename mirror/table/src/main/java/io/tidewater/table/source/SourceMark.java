package io.tidewater.table.source;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * How far the mirror has come in one of several sources.
 *
 * @param position the source's own, as a mirror of it alone would have it
 * @param freshAsOfMicros every commit that it acknowledged before this time, by its clock, is at or before the position
 * @param rows in all its published segments so far
 */
public record SourceMark(SourceScope source, long position, long freshAsOfMicros, long rows) {
    public static Optional<SourceMark> among(List<SourceMark> marks, int number) {
        return marks.stream().filter(mark -> mark.source.number() == number).findAny();
    }

    public SourceMark at(long newPosition, long newFreshAsOfMicros) {
        return new SourceMark(source, newPosition, newFreshAsOfMicros, rows);
    }

    public SourceMark withRows(long total) {
        return new SourceMark(source, position, freshAsOfMicros, total);
    }

    public Instant freshAsOf() {
        return Instant.EPOCH.plus(freshAsOfMicros, ChronoUnit.MICROS);
    }

    public void writeTo(ByteOutput out) {
        out.writeVarLong(source.number());
        out.writeString(source.label());
        out.writeVarLong(position);
        out.writeZigZag(freshAsOfMicros);
        out.writeVarLong(rows);
    }

    public static SourceMark readFrom(ByteInput in) {
        return new SourceMark(
                SourceScope.labelled(in.readVarInt(), in.readString()),
                in.readVarLong(),
                in.readZigZag(),
                in.readVarLong());
    }
}
