package io.tidewater.table.index;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.state.Ancestor;
import java.util.List;
import java.util.OptionalInt;

/**
 * What a query node or a user asks of the committer about the indexes on one column.
 *
 * @param ancestors as in {@link io.tidewater.table.state.IndexDefinition}
 * @param orderColumnId the column that most of the queries' windows are on
 * @param sparedScans what the wanted index would have saved since the node last asked, in scans of the whole table
 * @param ofRanges whether the searches are for ranges of values, which an index by tenant does not serve
 */
public record IndexRequest(
        Kind kind,
        int tableId,
        int columnId,
        List<Integer> heldColumnIds,
        String damagedObject,
        List<Ancestor> ancestors,
        OptionalInt orderColumnId,
        double sparedScans,
        boolean ofRanges) {
    /** So many scans repay any index. */
    public static final int AMPLE_SCANS = 32;

    /** Stored scans are counted in such parts. */
    private static final double PARTS_PER_SCAN = 1000;

    /** The order of the constants is part of the format. */
    public enum Kind {
        /** Queries would gain from an index that holds these columns. */
        WANT,
        /** Queries have been answered from an index. */
        USE,
        CREATE,
        DROP,
        /** An object of an index is missing or fails its checksum. */
        REPAIR
    }

    public IndexRequest {
        heldColumnIds = List.copyOf(heldColumnIds);
        ancestors = List.copyOf(ancestors);
    }

    private IndexRequest(Kind kind, int tableId, int columnId, List<Integer> heldColumnIds, String damagedObject) {
        this(kind, tableId, columnId, heldColumnIds, damagedObject, List.of(), OptionalInt.empty(), 0, false);
    }

    public static IndexRequest want(int tableId, int columnId, List<Integer> heldColumnIds) {
        return new IndexRequest(Kind.WANT, tableId, columnId, heldColumnIds, "");
    }

    public static IndexRequest create(int tableId, int columnId, List<Integer> heldColumnIds) {
        return new IndexRequest(Kind.CREATE, tableId, columnId, heldColumnIds, "");
    }

    public static IndexRequest use(int tableId, int columnId) {
        return new IndexRequest(Kind.USE, tableId, columnId, List.of(), "");
    }

    public static IndexRequest drop(int tableId, int columnId) {
        return new IndexRequest(Kind.DROP, tableId, columnId, List.of(), "");
    }

    public static IndexRequest repair(int tableId, int columnId, String damagedObject) {
        return new IndexRequest(Kind.REPAIR, tableId, columnId, List.of(), damagedObject);
    }

    public IndexRequest orderedBy(int orderId) {
        return new IndexRequest(
                kind,
                tableId,
                columnId,
                heldColumnIds,
                damagedObject,
                ancestors,
                OptionalInt.of(orderId),
                sparedScans,
                ofRanges);
    }

    /** For a child table, whose column refers to the first of these. */
    public IndexRequest under(List<Ancestor> way) {
        return new IndexRequest(
                kind, tableId, columnId, heldColumnIds, damagedObject, way, orderColumnId, sparedScans, ofRanges);
    }

    public IndexRequest sparing(double scans) {
        return new IndexRequest(
                kind, tableId, columnId, heldColumnIds, damagedObject, ancestors, orderColumnId, scans, ofRanges);
    }

    public IndexRequest forRanges(boolean ranges) {
        return new IndexRequest(
                kind, tableId, columnId, heldColumnIds, damagedObject, ancestors, orderColumnId, sparedScans, ranges);
    }

    byte[] encode() {
        ByteOutput out = new ByteOutput();
        out.write(kind.ordinal());
        out.writeVarLong(tableId);
        out.writeVarLong(columnId);
        out.writeList(heldColumnIds, id -> out.writeVarLong(id));
        out.writeString(damagedObject);
        out.writeList(ancestors, ancestor -> ancestor.writeTo(out));
        out.writeOptional(orderColumnId);
        out.writeVarLong(Math.round(sparedScans * PARTS_PER_SCAN));
        out.writeBoolean(ofRanges);
        return out.toChecksummedBytes();
    }

    public static IndexRequest decode(byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed("A request for an index", bytes);
        // One of an earlier format ends with the damaged object, or with the order.
        return new IndexRequest(
                in.readChoice(Kind.values()),
                in.readVarInt(),
                in.readVarInt(),
                in.readList(in::readVarInt),
                in.readString(),
                in.remaining() == 0 ? List.of() : in.readList(() -> Ancestor.readFrom(in)),
                in.remaining() == 0 ? OptionalInt.empty() : in.readOptionalInt(),
                in.remaining() == 0 ? 0 : in.readVarLong() / PARTS_PER_SCAN,
                in.remaining() > 0 && in.readBoolean());
    }
}
