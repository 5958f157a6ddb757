package io.tidewater.scan.tenant;

import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.view.TablesAtBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The columns that this node's queries have searched for a few values, or for the children of a tenant's rows. */
public final class SearchedColumns {
    private record Name(int tableId, int columnId) {}

    private final Map<Name, SearchedColumn> columns = new ConcurrentHashMap<>();

    SearchedColumn of(int tableId, int columnId) {
        var name = new Name(tableId, columnId);
        SearchedColumn known = columns.get(name);
        return known != null ? known : columns.computeIfAbsent(name, _ -> new SearchedColumn(tableId, columnId));
    }

    /** Notes which indexes the searches since the last call have used or lacked. */
    public void noteDemand(TablesAtBatch served, IndexDemand demand) {
        columns.keySet()
                .removeIf(name -> !served.has(name.tableId)
                        || served.parts(name.tableId)
                                .table()
                                .schema()
                                .column(name.columnId)
                                .isEmpty());
        for (SearchedColumn column : columns.values()) {
            if (served.has(column.tableId())) {
                column.noteDemand(served, demand);
            }
        }
    }
}
