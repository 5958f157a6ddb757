package io.tidewater.scan.split;

import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Descent;
import java.util.List;
import java.util.stream.LongStream;

/** The form in which a shape's checkpoint holds a split. */
public final class SplitCodec {
    private SplitCodec() {}

    /** Of the pending segments that can replace rows, it keeps those whose keys reach the split's files. */
    public static byte[] encode(Split split) {
        var out = new ByteOutput();
        TableAt table = split.table();
        SchemaCodec.write(out, table.schema());
        out.writeBoolean(table.feed());
        out.writeVarLong(table.batch());
        out.writeBoolean(table.wholeBatch());
        out.writeVarLong(table.appliedBatch());
        out.writeList(
                table.rewrites().stream()
                        .filter(later -> split.slices().stream()
                                .anyMatch(slice -> slice.part()
                                        .file()
                                        .keys()
                                        .overlaps(later.file().keys())))
                        .toList(),
                part -> write(out, part));
        write(out, split.filter());
        out.writeList(split.columns(), column -> out.writeVarLong(column.id()));
        out.writeList(split.slices(), slice -> {
            write(out, slice.part());
            out.writeVarLong(slice.firstGroup());
            out.writeVarLong(slice.endGroup());
        });
        return out.toChecksummedBytes();
    }

    public static Split decode(byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed("A split", bytes);
        var table = new TableAt(
                SchemaCodec.read(in),
                in.readBoolean(),
                in.readVarLong(),
                in.readBoolean(),
                in.readVarLong(),
                in.readList(() -> (Part.Pending) readPart(in)));
        return new Split(
                table,
                readPredicate(in, table),
                in.readList(() -> table.column(in.readVarInt())),
                in.readList(() -> new Split.Slice(readPart(in), in.readVarInt(), in.readVarInt())));
    }

    private static void write(ByteOutput out, Part part) {
        switch (part) {
            case Part.Target(DataFile file, Deletes deletes, long recency) -> {
                out.write(0);
                out.writeString(file.object());
                file.writeWithoutObject(out);
                deletes.writeTo(out);
                out.writeVarLong(recency);
            }
            case Part.Pending(Segment segment, int step, long through, long recency, long cutAfter) -> {
                out.write(1);
                segment.writeTo(out, out::writeString);
                LongStream.of(step, through, recency, cutAfter).forEach(out::writeVarLong);
            }
            case Part.Feed feed -> {
                out.write(2);
                feed.step().writeTo(out, out::writeString);
                feed.descent().writeTo(out);
            }
        }
    }

    private static Part readPart(ByteInput in) {
        return switch (in.readByte()) {
            case 0 -> new Part.Target(DataFile.readFrom(in, in.readString()), Deletes.readFrom(in), in.readVarLong());
            case 1 ->
                new Part.Pending(
                        (Segment) Step.readFrom(in, in::readString),
                        in.readVarInt(),
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readVarLong());
            case 2 -> Part.Feed.of(Step.readFrom(in, in::readString)).with(Descent.readFrom(in));
            default -> throw in.damaged("a part has an unknown tag");
        };
    }

    private static void write(ByteOutput out, Predicate predicate) {
        switch (predicate) {
            case Predicate.Within(Column column, ValueSet values) -> {
                out.write(0);
                out.writeVarLong(column.id());
                values.writeTo(out);
            }
            case Predicate.IsNull(Column column) -> {
                out.write(1);
                out.writeVarLong(column.id());
            }
            case Predicate.All(List<Predicate> terms) -> {
                out.write(2);
                out.writeList(terms, term -> write(out, term));
            }
            case Predicate.Any(List<Predicate> terms) -> {
                out.write(3);
                out.writeList(terms, term -> write(out, term));
            }
        }
    }

    private static Predicate readPredicate(ByteInput in, TableAt table) {
        return switch (in.readByte()) {
            case 0 -> {
                Column column = table.column(in.readVarInt());
                yield new Predicate.Within(column, ValueSet.readFrom(in, ValueOrder.of(column.type())));
            }
            case 1 -> new Predicate.IsNull(table.column(in.readVarInt()));
            case 2 -> new Predicate.All(in.readList(() -> readPredicate(in, table)));
            case 3 -> new Predicate.Any(in.readList(() -> readPredicate(in, table)));
            default -> throw in.damaged("a condition has an unknown tag");
        };
    }
}
