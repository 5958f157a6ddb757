package io.tidewater.query.snapshot;

import io.tidewater.query.cache.Storage;
import io.tidewater.query.view.TableCache;
import io.tidewater.table.state.DeleteVectors;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The caches of the tables that queries have used lately. Any other table costs this node nothing but its metadata. */
final class TableCaches {
    private final Storage storage;
    private final DeleteVectors vectors;
    private final ConcurrentNavigableMap<Integer, TableCache> tables = new ConcurrentSkipListMap<>();

    TableCaches(Storage storage, DeleteVectors vectors) {
        this.storage = storage;
        this.vectors = vectors;
    }

    Storage storage() {
        return storage;
    }

    TableCache of(int tableId) {
        return tables.computeIfAbsent(tableId, _ -> new TableCache(storage, vectors));
    }

    /** The tables of the snapshot that are worth warming. */
    List<Integer> inUse(MirrorSnapshot snapshot) {
        return tables.keySet().stream()
                .filter(id -> snapshot.has(id) && of(id).isInUse())
                .toList();
    }

    /** Frees what belongs to no file of the snapshot. */
    void sweep(MirrorSnapshot current) {
        tables.forEach((id, table) -> {
            if (current.has(id)) {
                table.sweep(current.view(id).parts());
            } else if (table.isInUse()) {
                table.sweep(List.of());
            } else {
                tables.remove(id);
                table.release();
            }
        });
    }

    void release() {
        tables.values().forEach(TableCache::release);
    }
}
