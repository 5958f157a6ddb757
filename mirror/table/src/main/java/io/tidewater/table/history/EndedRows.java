package io.tidewater.table.history;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.vector.Mask;
import java.util.function.Function;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Rows of one file that have left their table. */
public sealed interface EndedRows {
    DataFile file();

    record Some(DataFile file, Mask rows) implements EndedRows {}

    /** All but those that had left it before. */
    record Rest(DataFile file, Deletes earlier) implements EndedRows {}

    /** A segment that has not become a target file. While it is pending, some of its rows have yet to end. */
    record All(Segment segment) implements EndedRows {
        @Override
        public DataFile file() {
            return segment.file();
        }
    }

    default int count() {
        return switch (this) {
            case Some some -> some.rows.count();
            case Rest rest -> rest.file.rows() - rest.earlier.count();
            case All all -> all.file().rows();
        };
    }

    /** The file's other rows. It may read the store. */
    default Mask others(Function<Deletes, Mask> vectors) {
        return switch (this) {
            case Some some -> Mask.wrap(RoaringBitmap.flip(some.rows.bitmap(), 0L, some.file.rows()));
            case Rest rest -> vectors.apply(rest.earlier);
            case All _ -> Mask.NONE;
        };
    }

    default Stream<String> objects() {
        return Stream.concat(
                Stream.of(file().object()),
                this instanceof Rest rest
                        ? rest.earlier.stored().stream()
                                .map(stored -> stored.extent().object())
                        : Stream.empty());
    }

    default void writeTo(ByteOutput out) {
        switch (this) {
            case Some some -> some.rows.writeTo(start(out, 0, some.file));
            case Rest rest -> rest.earlier.writeTo(start(out, 1, rest.file));
            case All all -> {
                out.write(2);
                all.segment.writeTo(out, out::writeString);
            }
        }
    }

    private static ByteOutput start(ByteOutput out, int tag, DataFile file) {
        out.write(tag);
        out.writeString(file.object());
        file.writeWithoutObject(out);
        return out;
    }

    static EndedRows readFrom(ByteInput in) {
        return switch (in.readByte()) {
            case 0 -> new Some(DataFile.readFrom(in, in.readString()), Mask.readFrom(in));
            case 1 -> new Rest(DataFile.readFrom(in, in.readString()), Deletes.readFrom(in));
            case 2 -> new All((Segment) Step.readFrom(in, in::readString));
            default -> throw in.damaged("ended rows have an unknown tag");
        };
    }
}
