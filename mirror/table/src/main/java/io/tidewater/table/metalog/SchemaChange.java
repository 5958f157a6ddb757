package io.tidewater.table.metalog;

import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.TableSchema;

/** A change to which tables exist, to their shape, to whether they can be read, or to the database's attributes, made by the commit at a position. */
public sealed interface SchemaChange {
    Position position();

    sealed interface OfTable extends SchemaChange {
        int tableId();
    }

    /** The table was created or altered. */
    record Define(Position position, TableSchema table) implements OfTable {
        @Override
        public int tableId() {
            return table.id();
        }
    }

    /** The table is gone for good: its id is never used again. */
    record Drop(Position position, int tableId) implements OfTable {}

    /** The table is a new copy of another, and goes on with its feed. The same commit drops the one, and then defines the other. */
    record Succession(Position position, int tableId, int predecessorId, Predecessor predecessor) implements OfTable {}

    /** While a table is being copied from the source it holds only some of its rows, and reads of it must fail. */
    record Copying(Position position, int tableId, boolean copying) implements OfTable {}

    /** The attributes of the database changed. */
    record OfDatabase(Position position, AttributeChange change) implements SchemaChange {}

    default void writeTo(ByteOutput out) {
        out.writeVarLong(position().value());
        switch (this) {
            case Define define -> {
                out.write(0);
                SchemaCodec.write(out, define.table());
            }
            case Drop drop -> {
                out.write(1);
                out.writeVarLong(drop.tableId());
            }
            case Succession succession -> {
                out.write(5);
                out.writeVarLong(succession.tableId());
                out.writeVarLong(succession.predecessorId());
                succession.predecessor().writeTo(out);
            }
            case Copying copying -> {
                out.write(2);
                out.writeVarLong(copying.tableId());
                out.writeBoolean(copying.copying());
            }
            case OfDatabase database -> {
                out.write(database.change().removed().isPresent() ? 4 : 3);
                database.change().writeTo(out);
            }
        }
    }

    static SchemaChange readFrom(ByteInput in) {
        Position position = new Position(in.readVarLong());
        return switch (in.readByte()) {
            case 0 -> new Define(position, SchemaCodec.read(in));
            case 1 -> new Drop(position, in.readVarInt());
            case 2 -> new Copying(position, in.readVarInt(), in.readBoolean());
            case 3 -> new OfDatabase(position, AttributeChange.readFrom(in, false));
            case 4 -> new OfDatabase(position, AttributeChange.readFrom(in, true));
            case 5 -> new Succession(position, in.readVarInt(), in.readVarInt(), Predecessor.readFrom(in));
            default -> throw in.damaged("a schema change has an unknown tag");
        };
    }
}
