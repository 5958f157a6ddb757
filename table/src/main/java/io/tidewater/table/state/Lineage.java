package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Segment;

/**
 * Where the rows of a target file came from.
 *
 * @param run shared by files that were written together, whose key ranges follow one another
 * @param kind {@code INSERTS} if all came from such segments, whose key ranges tend to be tight
 * @param firstAppliedMillis when the oldest was applied, by the {@link MirrorState#clockMillis log's clock}
 */
public record Lineage(
        long run,
        Segment.Kind kind,
        long firstPosition,
        long lastPosition,
        long firstAppliedMillis,
        long lastAppliedMillis) {
    public Lineage inRun(long newRun) {
        return new Lineage(newRun, kind, firstPosition, lastPosition, firstAppliedMillis, lastAppliedMillis);
    }

    /** For the rows of both together. */
    public Lineage join(Lineage other) {
        return new Lineage(
                run,
                kind == other.kind ? kind : Segment.Kind.REWRITES,
                Math.min(firstPosition, other.firstPosition),
                Math.max(lastPosition, other.lastPosition),
                Math.min(firstAppliedMillis, other.firstAppliedMillis),
                Math.max(lastAppliedMillis, other.lastAppliedMillis));
    }

    void writeTo(ByteOutput out) {
        out.writeVarLong(run);
        out.write(kind.ordinal());
        out.writeVarLong(firstPosition);
        out.writeVarLong(lastPosition - firstPosition);
        out.writeVarLong(firstAppliedMillis);
        out.writeVarLong(lastAppliedMillis - firstAppliedMillis);
    }

    static Lineage readFrom(ByteInput in) {
        long run = in.readVarLong();
        Segment.Kind kind = in.readChoice(Segment.Kind.values());
        long firstPosition = in.readVarLong();
        long lastPosition = firstPosition + in.readVarLong();
        long firstApplied = in.readVarLong();
        return new Lineage(run, kind, firstPosition, lastPosition, firstApplied, firstApplied + in.readVarLong());
    }
}
