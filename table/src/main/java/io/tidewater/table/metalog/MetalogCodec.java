package io.tidewater.table.metalog;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.SourceCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The stored form of a metalog entry, which {@code docs/format.md} describes. The log frames and checksums it. */
final class MetalogCodec {
    private static final int DEFINE = 0;
    private static final int DROP = 1;
    private static final int COPYING = 2;

    private MetalogCodec() {}

    static byte[] encode(MetalogEntry entry) {
        ByteOutput out = new ByteOutput();
        List<String> objects = entry.objects();
        out.writeList(objects, out::writeString);
        out.writeVarLong(entry.after());
        write(out, entry.head());
        write(out, entry.served());
        out.writeBoolean(entry.cursor().isPresent());
        entry.cursor().ifPresent(cursor -> write(out, cursor));
        out.writeVarLong(entry.totalRows());
        out.writeList(entry.schemaChanges(), change -> write(out, change));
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
                in.readVarLong(),
                readWatermark(in),
                readWatermark(in),
                in.readBoolean() ? Optional.of(readCursor(in)) : Optional.empty(),
                in.readVarLong(),
                in.readList(() -> readSchemaChange(in)),
                in.readList(() -> new TableSteps(in.readVarInt(), in.readList(() -> Step.readFrom(in, readObject)))),
                in.readList(in::readString));
        in.check(in.remaining() == 0, "bytes follow its end");
        in.check(
                entry.after() <= entry.through() && entry.serveThrough() <= entry.through(),
                "its positions are out of order");
        return entry;
    }

    private static void write(ByteOutput out, Watermark watermark) {
        out.writeVarLong(watermark.position());
        out.writeZigZag(watermark.commitTimeMicros());
        out.writeZigZag(watermark.freshAsOfMicros());
    }

    private static Watermark readWatermark(ByteInput in) {
        return new Watermark(in.readVarLong(), in.readZigZag(), in.readZigZag());
    }

    private static void write(ByteOutput out, SourceCursor cursor) {
        out.writeString(cursor.identity());
        out.writeVarLong(cursor.position());
        out.writeLong(cursor.historyHash());
        out.writeString(cursor.resumeToken());
    }

    private static SourceCursor readCursor(ByteInput in) {
        return new SourceCursor(in.readString(), in.readVarLong(), in.readLong(), in.readString());
    }

    private static void write(ByteOutput out, SchemaChange change) {
        out.writeVarLong(change.position());
        switch (change) {
            case SchemaChange.Define define -> {
                out.write(DEFINE);
                SchemaCodec.write(out, define.table());
            }
            case SchemaChange.Drop drop -> {
                out.write(DROP);
                out.writeVarLong(drop.tableId());
            }
            case SchemaChange.Copying copying -> {
                out.write(COPYING);
                out.writeVarLong(copying.tableId());
                out.writeBoolean(copying.copying());
            }
        }
    }

    private static SchemaChange readSchemaChange(ByteInput in) {
        long position = in.readVarLong();
        return switch (in.readByte()) {
            case DEFINE -> new SchemaChange.Define(position, SchemaCodec.read(in));
            case DROP -> new SchemaChange.Drop(position, in.readVarInt());
            case COPYING -> new SchemaChange.Copying(position, in.readVarInt(), in.readBoolean());
            default -> throw in.damaged("a schema change has an unknown tag");
        };
    }
}
