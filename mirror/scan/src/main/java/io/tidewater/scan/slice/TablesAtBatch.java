package io.tidewater.scan.slice;

import io.tidewater.base.Position;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.state.TableState;
import java.util.List;

/** All tables at the end of one batch. */
public interface TablesAtBatch {
    long batch();

    Position position();

    /** The last batch whose segments apply has merged. */
    long compactedBatch();

    /** Where that batch ends. */
    Position compactedPosition();

    boolean has(int tableId);

    /** Those of its version that have an index. */
    List<TableState> indexedTables();

    TableParts parts(int tableId);

    /** A batch after which the table's pending segments are each of one batch, and are all that has happened to its rows. */
    long plainlyPendingAfter(int tableId);
}
