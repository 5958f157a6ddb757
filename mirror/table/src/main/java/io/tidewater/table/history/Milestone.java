package io.tidewater.table.history;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Watermark;

/** A commit whose time is known only within bounds, since the logs date no change of schema. Times are microseconds since 1970. */
public record Milestone(long position, long earliest, long latest) {
    public static final Milestone START = new Milestone(0, 0, 0);

    /** The last commit of a batch. */
    public static Milestone at(Watermark head) {
        return new Milestone(head.position().value(), head.commitTimeMicros(), head.commitTimeMicros());
    }

    void writeTo(ByteOutput out) {
        out.writeVarLong(position);
        out.writeZigZag(earliest);
        out.writeZigZag(latest);
    }

    static Milestone readFrom(ByteInput in) {
        return new Milestone(in.readVarLong(), in.readZigZag(), in.readZigZag());
    }
}
