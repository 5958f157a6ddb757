package io.tidewater.maintained;

import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import java.util.List;

/** The tables that a statement reads, as they were defined when it was translated. DDL on other tables leaves them equal. */
final class Definitions {
    private final List<Integer> tableIds;
    private final List<Object> definitions;
    /** Snapshots share this list until some schema changes, so most need no comparison. */
    private volatile List<TableSchema> lastMatch;

    Definitions(List<Integer> tableIds, Snapshot at) {
        this.tableIds = tableIds;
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
        return tableIds.stream().map(snapshot::definition).toList();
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
