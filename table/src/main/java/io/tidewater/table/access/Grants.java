package io.tidewater.table.access;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Set;

/**
 * The tables that a user may read, each with its change feed. As in PostgreSQL, a grant follows its table through a
 * rename, and does not pass to a new table of the same name.
 *
 * @param allTables covers every table, future ones too
 */
public record Grants(boolean allTables, Set<Integer> tableIds) {
    public static final Grants NONE = new Grants(false, Set.of());
    public static final Grants ALL = new Grants(true, Set.of());

    public Grants {
        tableIds = ImmutableSortedSet.copyOf(tableIds);
    }

    public boolean covers(int tableId) {
        return allTables || tableIds.contains(tableId);
    }

    public Grants plus(Set<Integer> more) {
        return allTables ? this : new Grants(false, Sets.union(tableIds, more));
    }

    /** Has no effect on a grant of all tables. */
    public Grants minus(Set<Integer> fewer) {
        return new Grants(allTables, Sets.difference(tableIds, fewer));
    }
}
