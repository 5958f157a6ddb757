package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;

/**
 * One step from a child table toward the table that names its tenant.
 *
 * @param joinColumnId the column of this table that the one below refers to. It need not be unique.
 * @param nextColumnId its column that refers to the next ancestor, or in the last one the tenant
 */
public record Ancestor(int tableId, int joinColumnId, int nextColumnId) {
    public void writeTo(ByteOutput out) {
        out.writeVarLong(tableId);
        out.writeVarLong(joinColumnId);
        out.writeVarLong(nextColumnId);
    }

    public static Ancestor readFrom(ByteInput in) {
        return new Ancestor(in.readVarInt(), in.readVarInt(), in.readVarInt());
    }
}
