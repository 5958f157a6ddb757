package io.tidewater.postgres.schema;

import java.util.Set;

/** What the mirror must do about DDL on a table that it has. {@link SchemaPlanner} works it out. */
sealed interface SchemaPlan {
    /**
     * The table keeps its id and its rows.
     *
     * @param table its new definition, in which the columns and partitions that lack values are already marked
     * @param rewritten the columns whose stored values must be read from the source again
     * @param respelled those whose stored values print differently now, as with a renamed label
     * @param unchecked the ids of the generated columns that must be compared with their expressions
     */
    record Keep(MirroredTable table, Set<SourceColumn> rewritten, Set<SourceColumn> respelled, Set<Integer> unchecked)
            implements SchemaPlan {}

    /** A new table takes its place. */
    record Replace(String cause) implements SchemaPlan {}
}
