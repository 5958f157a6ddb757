package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.OptionalInt;

/**
 * What an index holds, and why it exists. Only its origin and its time of use ever change.
 *
 * @param id the version that first defined it
 * @param columnId the column whose values it finds. In a child table that is the one which refers to the parent.
 * @param ancestors for a child table, the way to its tenant, from the parent upward.
 * @param byTenant whether its entries are sorted by their tenants' {@link Labels labels}, which serves no ranges. A child's are.
 * @param orderColumnId what the entries of one value or label are sorted by. NULL counts as some value of the type.
 * @param heldColumnIds the columns whose values its entries hold, among them those two and the table's key
 * @param usedMillis about when a query last used it, by the log's clock
 */
public record IndexDefinition(
        long id,
        int columnId,
        List<Ancestor> ancestors,
        boolean byTenant,
        OptionalInt orderColumnId,
        List<Integer> heldColumnIds,
        Origin origin,
        long usedMillis) {
    /** The order of the constants is part of the format. */
    public enum Origin {
        QUERIES,
        /** Only a user drops it. */
        COMMAND,
        /** The source's row security filters by it. */
        POLICY
    }

    public IndexDefinition {
        ancestors = List.copyOf(ancestors);
        heldColumnIds = List.copyOf(heldColumnIds);
        if (!byTenant && !ancestors.isEmpty()) {
            throw new IllegalArgumentException("The index of a child table is sorted by tenant");
        }
    }

    /** One that is sorted by tenant only if it is a child's. */
    public IndexDefinition(
            long id,
            int columnId,
            List<Ancestor> ancestors,
            OptionalInt orderColumnId,
            List<Integer> heldColumnIds,
            Origin origin,
            long usedMillis) {
        this(id, columnId, ancestors, !ancestors.isEmpty(), orderColumnId, heldColumnIds, origin, usedMillis);
    }

    /** One that is sorted by a column of its own table, and by nothing else. */
    public IndexDefinition(long id, int columnId, List<Integer> heldColumnIds, boolean commanded, long usedMillis) {
        this(
                id,
                columnId,
                List.of(),
                OptionalInt.empty(),
                heldColumnIds,
                commanded ? Origin.COMMAND : Origin.QUERIES,
                usedMillis);
    }

    public boolean commanded() {
        return origin == Origin.COMMAND;
    }

    /** Whether its entries lie under their parents' tenants. */
    public boolean isChild() {
        return !ancestors.isEmpty();
    }

    /** Whether the table still has the columns that it is sorted by. */
    public boolean fits(TableSchema table) {
        return table.column(columnId).isPresent()
                && orderColumnId.stream().allMatch(order -> table.column(order).isPresent());
    }

    /** What its entries are sorted by first. */
    public Column sortColumn(TableSchema table) {
        return byTenant ? Labels.LABEL : table.column(columnId).orElseThrow();
    }

    /** The held columns that have not been dropped, in the table's order. */
    public List<Column> heldColumns(TableSchema table) {
        return table.columns().stream()
                .filter(column -> heldColumnIds.contains(column.id()))
                .toList();
    }

    /** Whether the runs of one are runs of the other. */
    public boolean storesLike(IndexDefinition other) {
        return columnId == other.columnId
                && ancestors.equals(other.ancestors)
                && byTenant == other.byTenant
                && orderColumnId.equals(other.orderColumnId)
                && heldColumnIds.equals(other.heldColumnIds);
    }

    public IndexDefinition with(Origin newOrigin, long newUsedMillis) {
        return new IndexDefinition(
                id, columnId, ancestors, byTenant, orderColumnId, heldColumnIds, newOrigin, newUsedMillis);
    }

    /** The column's type must have {@link Labels#hasCodes codes}. */
    public IndexDefinition sortedByTenant() {
        return new IndexDefinition(id, columnId, ancestors, true, orderColumnId, heldColumnIds, origin, usedMillis);
    }

    public IndexDefinition withId(long newId) {
        return new IndexDefinition(
                newId, columnId, ancestors, byTenant, orderColumnId, heldColumnIds, origin, usedMillis);
    }

    void writeTo(ByteOutput out) {
        // An id is never zero. Up to format 3 it comes first, and in format 4 after one zero.
        out.writeVarLong(0);
        if (byTenant) {
            out.writeVarLong(0);
        }
        out.writeVarLong(id);
        out.writeVarLong(columnId);
        out.writeList(ancestors, ancestor -> ancestor.writeTo(out));
        out.writeOptional(orderColumnId);
        out.writeList(heldColumnIds, held -> out.writeVarLong(held));
        out.write(origin.ordinal());
        out.writeVarLong(usedMillis);
    }

    static IndexDefinition readFrom(ByteInput in) {
        long first = in.readVarLong();
        if (first != 0) {
            return new IndexDefinition(
                    first, in.readVarInt(), in.readList(in::readVarInt), in.readBoolean(), in.readVarLong());
        }
        long second = in.readVarLong();
        var index = new IndexDefinition(
                second == 0 ? in.readVarLong() : second,
                in.readVarInt(),
                in.readList(() -> Ancestor.readFrom(in)),
                in.readOptionalInt(),
                in.readList(in::readVarInt),
                in.readChoice(Origin.values()),
                in.readVarLong());
        return second == 0 ? index.sortedByTenant() : index;
    }
}
