package io.tidewater.table.metalog;

import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One element of a table's change log. Steps take effect in their order. */
public sealed interface Step permits Segment, Truncation {
    Position firstPosition();

    Position lastPosition();

    /** Its last position, with the latest of its times. */
    Commit lastCommit();

    /** The caller says how a segment's object name is stored, since many segments share one. */
    default void writeTo(ByteOutput out, Consumer<String> writeObject) {
        out.writeBoolean(this instanceof Segment);
        switch (this) {
            case Segment segment -> {
                out.write(segment.kind().ordinal());
                writeObject.accept(segment.file().object());
                segment.file().writeWithoutObject(out);
                out.writeVarLong(segment.deadRows());
                out.writeBoolean(segment.commit().isPresent());
                segment.commit().ifPresent(commit -> commit.writeTo(out));
            }
            case Truncation(Commit commit, long sequence) -> {
                commit.writeTo(out);
                out.writeVarLong(sequence);
            }
        }
    }

    static Step readFrom(ByteInput in, Supplier<String> readObject) {
        if (!in.readBoolean()) {
            return new Truncation(Commit.readFrom(in), in.readVarLong());
        }
        return new Segment(
                in.readChoice(Segment.Kind.values()),
                DataFile.readFrom(in, readObject.get()),
                in.readVarInt(),
                in.readBoolean() ? Optional.of(Commit.readFrom(in)) : Optional.empty());
    }
}
