package io.tidewater.table.metalog;

import io.tidewater.table.schema.TableSchema;

/** A change to which tables exist, to their shape, or to whether they can be read, made by the commit at a position. */
public sealed interface SchemaChange {
    long position();

    int tableId();

    /** The table was created or altered. */
    record Define(long position, TableSchema table) implements SchemaChange {
        @Override
        public int tableId() {
            return table.id();
        }
    }

    /** The table is gone for good: its id is never used again. */
    record Drop(long position, int tableId) implements SchemaChange {}

    /** While a table is being copied from the source it holds only some of its rows, and reads of it must fail. */
    record Copying(long position, int tableId, boolean copying) implements SchemaChange {}
}
