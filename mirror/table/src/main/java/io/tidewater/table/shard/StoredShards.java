package io.tidewater.table.shard;

import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.vector.RowBlock;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** What capture reads back from a mirror of shards. Each call sees all that was published before it, and may wait for the store. */
public interface StoredShards {
    /** @param tables also those that are closed */
    record Catalog(List<TableSchema> tables, Attributes database) {}

    Catalog catalog();

    /** Some columns of all rows of one shard's table, in the types that it has for them. */
    Iterator<RowBlock> rows(SourceScope shard, int ownTable, List<Integer> columnIds);

    /** The united tables of which the store has lost a file. */
    Set<Integer> lostTables();
}
