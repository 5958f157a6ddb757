package io.tidewater.capture;

import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The changes that go into one object, by table and in order: a batch, or a chunk of one open transaction. */
final class ChangeBuffer {
    sealed interface Part permits TableRun, Truncate {}

    record Truncate(Truncation step) implements Part {}

    private final SortedMap<Integer, List<Part>> tables = new TreeMap<>();
    private final PagePool pool;
    private long weight;

    ChangeBuffer(PagePool pool) {
        this.pool = pool;
    }

    /** The run that the table's next rows belong in. */
    TableRun runFor(int tableId, TableSchema table) {
        List<Part> parts = partsOf(tableId);
        if (!parts.isEmpty() && parts.getLast() instanceof TableRun run && run.accepts(table)) {
            return run;
        }
        TableRun run = new TableRun(table, pool);
        parts.add(run);
        return run;
    }

    void truncate(int tableId, Truncation step) {
        partsOf(tableId).add(new Truncate(step));
    }

    void addWeight(long added) {
        weight += added;
    }

    long weight() {
        return weight;
    }

    SortedMap<Integer, List<Part>> tables() {
        return tables;
    }

    private List<Part> partsOf(int tableId) {
        return tables.computeIfAbsent(tableId, _ -> new ArrayList<>());
    }
}
