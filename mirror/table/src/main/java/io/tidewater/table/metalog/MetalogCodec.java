package io.tidewater.table.metalog;

import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.SourceCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The stored form of a metalog entry, which {@code docs/internals/format.md} describes. The log frames and checksums it. */
final class MetalogCodec {
    private MetalogCodec() {}

    static byte[] encode(MetalogEntry entry) {
        ByteOutput out = new ByteOutput();
        List<String> objects = new ArrayList<>(entry.objects());
        entry.freshness().ifPresent(freshness -> objects.add(freshness.note()));
        out.writeList(objects, out::writeString);
        out.writeVarLong(entry.after().value());
        entry.head().writeTo(out);
        entry.served().writeTo(out);
        out.writeBoolean(entry.cursor().isPresent());
        entry.cursor().ifPresent(cursor -> write(out, cursor));
        out.writeVarLong(entry.totalRows());
        out.writeList(entry.schemaChanges(), change -> change.writeTo(out));
        out.writeList(entry.tables(), table -> {
            out.writeVarLong(table.tableId());
            out.writeList(
                    table.steps(), step -> step.writeTo(out, object -> out.writeVarLong(objects.indexOf(object))));
        });
        out.writeList(entry.voidedObjects(), out::writeString);
        return out.toByteArray();
    }

    static MetalogEntry decode(byte[] bytes) {
        ByteInput in = new ByteInput("A metalog entry", bytes);
        List<String> objects = in.readList(in::readString);
        Supplier<String> readObject = () -> {
            int index = in.readVarInt();
            in.check(index < objects.size(), "a segment names no object");
            return objects.get(index);
        };
        MetalogEntry entry = new MetalogEntry(
                new Position(in.readVarLong()),
                Watermark.readFrom(in),
                Watermark.readFrom(in),
                in.readBoolean() ? Optional.of(readCursor(in)) : Optional.empty(),
                in.readVarLong(),
                in.readList(() -> SchemaChange.readFrom(in)),
                in.readList(() -> new TableSteps(in.readVarInt(), in.readList(() -> Step.readFrom(in, readObject)))),
                in.readList(in::readString),
                Freshness.among(objects));
        in.check(in.remaining() == 0, "bytes follow its end");
        in.check(
                entry.after().isAtOrBefore(entry.through())
                        && entry.serveThrough().isAtOrBefore(entry.through()),
                "its positions are out of order");
        return entry;
    }

    private static void write(ByteOutput out, SourceCursor cursor) {
        out.writeString(cursor.identity());
        out.writeVarLong(cursor.position().value());
        out.writeLong(cursor.historyHash());
        out.writeString(cursor.resumeToken());
    }

    private static SourceCursor readCursor(ByteInput in) {
        return new SourceCursor(in.readString(), new Position(in.readVarLong()), in.readLong(), in.readString());
    }
}
