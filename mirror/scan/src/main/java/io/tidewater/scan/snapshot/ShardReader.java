package io.tidewater.scan.snapshot;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.shard.StoredShards;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.LostTables;
import io.tidewater.table.vector.RowBlock;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a mirror of shards back for capture. Each call loads the logs anew, so it keeps nothing between the rare occasions. */
public record ShardReader(Environment environment, ObjectStore store, UUID mirror, long cacheBytes)
        implements StoredShards {
    @Override
    public StoredShards.Catalog catalog() {
        Schemas newest = new ExactReader(environment, store, mirror, cacheBytes).newestSchemas();
        return new StoredShards.Catalog(newest.list(), newest.database());
    }

    @Override
    public Iterator<RowBlock> rows(SourceScope shard, int ownTable, List<Integer> columnIds) {
        Snapshot newest = new ExactReader(environment, store, mirror, cacheBytes).newestWithPartialCopies();
        Supplier<Scan.Cursor> cursor =
                Suppliers.memoize(() -> new ShardSnapshot(newest, shard, Schemas::withPartialCopies)
                        .scan(List.of(ScanRequest.of(ownTable, columnIds, Filter.TRUE)), Cancellation.NONE)
                        .getFirst()
                        .open()
                        .cursor());
        return new AbstractIterator<>() {
            @Override
            protected @Nullable RowBlock computeNext() {
                try {
                    Batch batch = cursor.get().next();
                    return batch == null ? endOfData() : new RowBlock(batch.columns());
                } catch (ReadException e) {
                    throw new UserError("Cannot read its rows from the mirror: " + e.getMessage(), e);
                }
            }
        };
    }

    @Override
    public Set<Integer> lostTables() {
        return Set.copyOf(new LostTables(environment, store).stillLost());
    }
}
