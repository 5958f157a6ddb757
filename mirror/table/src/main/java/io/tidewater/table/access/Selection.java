package io.tidewater.table.access;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Set;

/**
 * Some tables, among which views count. As in PostgreSQL, one that is chosen by name stays so through a rename, and a new table of the same name is
 * not chosen. The two wider choices take in future tables.
 *
 * @param schemas the names of schemas whose tables are chosen for as long as they are in them
 */
public record Selection(boolean all, Set<String> schemas, Set<Integer> tableIds) {
    public static final Selection NONE = ofTables(Set.of());
    public static final Selection ALL = new Selection(true, Set.of(), Set.of());

    public Selection {
        schemas = ImmutableSortedSet.copyOf(schemas);
        tableIds = ImmutableSortedSet.copyOf(tableIds);
    }

    public static Selection ofTables(Set<Integer> ids) {
        return new Selection(false, Set.of(), ids);
    }

    boolean contains(int id, String schema) {
        return tableIds.contains(id) || spans(schema);
    }

    /** Whether the schema is chosen as a whole. */
    public boolean spans(String schema) {
        return all || schemas.contains(schema);
    }

    Selection plus(Selection more) {
        return new Selection(all || more.all, Sets.union(schemas, more.schemas), Sets.union(tableIds, more.tableIds));
    }

    /** Taking all leaves nothing. Otherwise each kind of choice is taken only from its own kind. */
    Selection minus(Selection fewer) {
        return fewer.all
                ? NONE
                : new Selection(
                        all, Sets.difference(schemas, fewer.schemas), Sets.difference(tableIds, fewer.tableIds));
    }

    Selection commonWith(Selection other) {
        if (all != other.all) {
            return all ? other : this;
        }
        return new Selection(
                all, Sets.intersection(schemas, other.schemas), Sets.intersection(tableIds, other.tableIds));
    }
}
