package io.tidewater.table.metalog;

import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;

/** One of the source's commits. Times are microseconds since 1970. */
public record Commit(Position position, long timeMicros) {
    public static final Commit NONE = new Commit(Position.ZERO, 0);

    public Commit orLater(Commit other) {
        return other.position.isAfter(position) ? other : this;
    }

    public void writeTo(ByteOutput out) {
        out.writeVarLong(position.value());
        out.writeZigZag(timeMicros);
    }

    public static Commit readFrom(ByteInput in) {
        return new Commit(new Position(in.readVarLong()), in.readZigZag());
    }
}
