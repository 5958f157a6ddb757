package io.tidewater.scan.split;

import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.List;

/**
 * What reading any file of a table, or of its feed, needs to know of the position.
 *
 * @param batch the last slot of the metalog that it holds
 * @param wholeBatch whether it holds all of that batch. If not, its masks are those of no batch, and cannot be shared.
 * @param appliedBatch the batch that the target files and their deletes stand at
 * @param rewrites the pending segments that can replace rows, in order
 */
public record TableAt(
        TableSchema schema,
        boolean feed,
        long batch,
        boolean wholeBatch,
        long appliedBatch,
        List<Part.Pending> rewrites) {
    public Column column(int id) {
        if (feed && schema.column(id).isEmpty()) {
            for (Column column : ChangeColumns.ALL) {
                if (column.id() == id) {
                    return column;
                }
            }
        }
        return schema.columns().get(schema.indexOf(id));
    }
}
