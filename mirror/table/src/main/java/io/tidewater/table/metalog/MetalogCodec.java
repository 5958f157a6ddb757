package io.tidewater.table.metalog;

import io.tidewater.base.Position;
import io.tidewater.log.LogSlot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.Stretch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        if (!entry.further().equals(FurtherSources.NONE)) {
            write(out, entry.further());
        }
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
                Freshness.among(objects),
                in.remaining() == 0 ? FurtherSources.NONE : readFurther(in));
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

    private static void write(ByteOutput out, FurtherSources further) {
        out.writeVarLong(further.lastNumber());
        out.writeList(further.cursors().entrySet(), cursor -> {
            out.writeVarLong(cursor.getKey());
            write(out, cursor.getValue());
        });
        out.writeList(further.freshness().entrySet(), claim -> {
            out.writeVarLong(claim.getKey());
            out.writeVarLong(claim.getValue().slot().value());
            out.writeVarLong(claim.getValue().position().value());
        });
        out.writeList(further.stretches(), stretch -> {
            out.writeVarLong(stretch.source());
            out.writeVarLong(stretch.through().value());
            out.writeVarLong(stretch.ownThrough());
        });
    }

    private static FurtherSources readFurther(ByteInput in) {
        int lastNumber = in.readVarInt();
        in.check(lastNumber > 0, "bytes follow its end");
        return new FurtherSources(
                lastNumber,
                byNumber(in, in.readList(() -> Map.entry(in.readVarInt(), readCursor(in)))),
                byNumber(
                        in,
                        in.readList(() -> Map.entry(
                                in.readVarInt(),
                                new Freshness(new LogSlot(in.readVarLong()), new Position(in.readVarLong()))))),
                in.readList(() -> new Stretch(in.readVarInt(), new Position(in.readVarLong()), in.readVarLong())));
    }

    private static <T> Map<Integer, T> byNumber(ByteInput in, List<Map.Entry<Integer, T>> entries) {
        Map<Integer, T> all = new HashMap<>();
        entries.forEach(entry -> in.check(all.put(entry.getKey(), entry.getValue()) == null, "a source repeats"));
        return all;
    }
}
