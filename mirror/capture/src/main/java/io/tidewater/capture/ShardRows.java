package io.tidewater.capture;

import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.RowBlock;

/** Encodes a shard's rows with its name as one more column, in the form of {@link RowWriter}. The result lasts until the next call. */
final class ShardRows {
    private final Value shard;
    private final RowWriter writer = new RowWriter();

    ShardRows(Value shard) {
        this.shard = shard;
    }

    /** One that its source has encoded. */
    void extend(byte[] row, int offset, int length, int columns) {
        writer.begin(columns + 1).addRow(row, offset, length, columns).add(shard);
    }

    /** @param sources for each of the table's columns, the block's that has it, or -1 for null */
    void take(RowBlock block, int row, int[] sources) {
        writer.begin(sources.length + 1);
        for (int source : sources) {
            writer.add(source < 0 ? null : block.column(source).value(row));
        }
        writer.add(shard);
    }

    byte[] buffer() {
        return writer.buffer();
    }

    int length() {
        return writer.length();
    }
}
