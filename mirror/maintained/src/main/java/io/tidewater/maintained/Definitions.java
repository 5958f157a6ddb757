package io.tidewater.maintained;

import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/** The columns that a statement reads, as they were defined when it was translated. DDL on other columns leaves them equal. */
final class Definitions {
    /** By their table's id. */
    private final SortedMap<Integer, Set<Integer>> columnIds;

    private final List<Object> definitions;
    /** Snapshots share this list until some schema changes, so most need no comparison. */
    private volatile List<TableSchema> lastMatch;

    Definitions(SortedMap<Integer, Set<Integer>> columnIds, Snapshot at) {
        this.columnIds = columnIds;
        definitions = in(at);
        lastMatch = at.tables();
    }

    /** Never in another loading of the logs, so a state does not outlive the log that it was made from. */
    @SuppressWarnings("ReferenceEquality")
    boolean holdAt(Snapshot snapshot) {
        if (snapshot.tables() == lastMatch) {
            return true;
        }
        boolean hold = definitions.equals(in(snapshot));
        if (hold) {
            lastMatch = snapshot.tables();
        }
        return hold;
    }

    private List<Object> in(Snapshot snapshot) {
        return columnIds.entrySet().stream()
                .map(table -> snapshot.definition(table.getKey(), table.getValue()))
                .toList();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Definitions that && definitions.equals(that.definitions);
    }

    @Override
    public int hashCode() {
        return definitions.hashCode();
    }
}
