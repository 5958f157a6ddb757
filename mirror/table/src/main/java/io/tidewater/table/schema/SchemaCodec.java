package io.tidewater.table.schema;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Optional;
import java.util.function.Supplier;

/** The stored form of a schema. Kinds are stored by name, so that they can be reordered. */
public final class SchemaCodec {
    /** Opens a schema that has attributes. One of format 1 opens with its id, which is never this. */
    private static final int WITH_ATTRIBUTES = 0;

    private SchemaCodec() {}

    public static void write(ByteOutput out, TableSchema table) {
        out.writeVarLong(WITH_ATTRIBUTES);
        out.writeVarLong(table.id());
        out.writeVarLong(table.version());
        out.writeString(table.namespace());
        out.writeString(table.name());
        out.writeList(table.columns(), column -> writeColumn(out, column));
        out.writeList(table.keyColumnIds(), id -> out.writeVarLong(id.longValue()));
        table.attributes().writeTo(out);
    }

    public static TableSchema read(ByteInput in) {
        int first = in.readVarInt();
        Supplier<Attributes> attributes = () -> first == WITH_ATTRIBUTES ? Attributes.readFrom(in) : Attributes.NONE;
        return new TableSchema(
                first == WITH_ATTRIBUTES ? in.readVarInt() : first,
                in.readVarInt(),
                in.readString(),
                in.readString(),
                in.readList(() -> readColumn(in, attributes)),
                in.readList(in::readVarInt),
                attributes.get());
    }

    static void writeColumn(ByteOutput out, Column column) {
        out.writeVarLong(column.id());
        out.writeString(column.name());
        out.writeString(column.type().kind().name());
        out.writeVarLong(column.type().precision());
        out.writeZigZag(column.type().scale());
        out.writeString(column.type().sourceName());
        out.writeBoolean(column.nullable());
        Values.write(out, column.initialDefault().orElse(null));
        column.attributes().writeTo(out);
    }

    static Column readColumn(ByteInput in, Supplier<Attributes> attributes) {
        return new Column(
                in.readVarInt(),
                in.readString(),
                new ColumnType(readKind(in), in.readVarInt(), (int) in.readZigZag(), in.readString()),
                in.readBoolean(),
                Optional.ofNullable(Values.read(in)),
                attributes.get());
    }

    private static ColumnType.Kind readKind(ByteInput in) {
        String name = in.readString();
        try {
            return ColumnType.Kind.valueOf(name);
        } catch (IllegalArgumentException _) {
            throw in.damaged("it names an unknown type");
        }
    }
}
