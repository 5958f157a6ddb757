package io.tidewater.capture.table;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update that left large values alone, so that the log does not have them.
 *
 * @param formerKey a row with only the key that it had
 * @param row the new row, with nulls for those values
 * @param omitted the indexes of their columns
 */
public record PartialUpdate(byte[] formerKey, byte[] row, BitSet omitted) {
    public boolean changesKey(TableSchema table) {
        return !RowParts.key(table, formerKey, 0).equals(RowParts.key(table, row, 0));
    }

    /** The whole new row, given the values of an earlier one that had the omitted ones. */
    public byte[] completedFrom(TableSchema table, List<@Nullable Value> earlier) {
        List<@Nullable Value> values = RowParts.values(table, row, 0);
        omitted.stream().forEach(index -> values.set(index, earlier.get(index)));
        return RowParts.encode(values);
    }

    /** The two updates as one. */
    public PartialUpdate after(TableSchema table, PartialUpdate earlier) {
        BitSet omittedByBoth = (BitSet) omitted.clone();
        omittedByBoth.and(earlier.omitted);
        return new PartialUpdate(
                earlier.formerKey, completedFrom(table, RowParts.values(table, earlier.row, 0)), omittedByBoth);
    }

    public byte[] toBytes() {
        var out = new ByteOutput();
        out.writeSized(formerKey);
        out.writeSized(row);
        out.writeSized(omitted.toByteArray());
        return out.toByteArray();
    }

    public static PartialUpdate fromBytes(byte[] bytes, int offset) {
        var in = new ByteInput("An update on capture's disk", bytes, offset, bytes.length);
        return new PartialUpdate(in.readSized(), in.readSized(), BitSet.valueOf(in.readSized()));
    }
}
