package io.tidewater.postgres.schema;

import java.util.HashSet;
import java.util.Set;

/**
 * The names that mirrored tables have given up. A feed is read by name, so a reader may still hold the rows of the table
 * that had one when the next table takes it.
 */
final class FormerNames {
    /** Past so many, every name counts as one. */
    private static final int MAX_NAMES = 10_000;

    /** Stands for names that have been forgotten, so that each new feed begins with a truncation. No table's lacks a schema. */
    static final String FORGOTTEN = "*";

    private final Set<String> names;

    FormerNames(Set<String> stored) {
        this.names = new HashSet<>(stored);
    }

    Set<String> stored() {
        return Set.copyOf(names);
    }

    void add(SourceTable table) {
        if (names.size() < MAX_NAMES) {
            names.add(table.toString());
        }
    }

    boolean mayInclude(SourceTable table) {
        return names.contains(FORGOTTEN) || remembers(table);
    }

    boolean remembers(SourceTable table) {
        return names.size() >= MAX_NAMES || names.contains(table.toString());
    }
}
