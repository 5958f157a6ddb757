package io.tidewater.scan.view;

import com.google.common.collect.Iterables;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.history.HistoryParts;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.index.RunPages;
import io.tidewater.scan.page.IndexedTables;
import io.tidewater.scan.page.SharedMasks;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.tail.Tails;
import io.tidewater.scan.tenant.SearchedColumns;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.MirrorState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** The caches of the tables that queries have used lately. Any other table costs this node nothing but its metadata. */
public final class TableCaches {
    private final Object loading = new Object();
    private final Storage storage;
    private final DeleteVectors vectors;
    private final RunPages runPages;
    private final IndexDemand indexDemand;
    private final Tails tails;
    private final HistoryParts historyParts;
    private final IndexedTables indexedTables;
    private final SharedMasks sharedMasks = new SharedMasks();
    private final SearchedColumns searchedColumns = new SearchedColumns();
    private final Map<Integer, TableCache> tables = new ConcurrentHashMap<>();

    public TableCaches(Storage storage, DeleteVectors vectors) {
        this.storage = storage;
        this.vectors = vectors;
        runPages = new RunPages(storage);
        indexDemand = new IndexDemand(storage.environment());
        tails = new Tails(this);
        historyParts = new HistoryParts(storage.environment(), vectors);
        indexedTables = new IndexedTables(this);
    }

    /** Stands for the loading of the logs that these caches belong to, without keeping them alive. */
    public Object loading() {
        return loading;
    }

    public Storage storage() {
        return storage;
    }

    public RunPages runPages() {
        return runPages;
    }

    public IndexDemand indexDemand() {
        return indexDemand;
    }

    public HistoryParts historyParts() {
        return historyParts;
    }

    public Tails tails() {
        return tails;
    }

    public IndexedTables indexedTables() {
        return indexedTables;
    }

    public SharedMasks sharedMasks() {
        return sharedMasks;
    }

    public SearchedColumns searchedColumns() {
        return searchedColumns;
    }

    /** Drops the changes that queries no longer need. For one thread at a time. */
    public void trimTails(TablesAtBatch served) {
        tails.trim(served, id -> of(id).isInUse());
        indexedTables.clear();
    }

    public TableCache of(int tableId) {
        TableCache known = tables.get(tableId);
        return known != null
                ? known
                : tables.computeIfAbsent(
                        tableId,
                        _ -> new TableCache(storage, vectors, columnId -> runPages.stringsIfRoom(tableId, columnId)));
    }

    public TableView view(TableAt table) {
        return of(table.schema().id()).view(table);
    }

    /** The tables that are worth warming, among those that exist. */
    public List<Integer> inUse(IntPredicate exists) {
        return tables.keySet().stream()
                .filter(id -> exists.test(id) && of(id).isInUse())
                .sorted()
                .toList();
    }

    /** Frees what belongs to no current file. */
    public void sweep(IntPredicate exists, IntFunction<List<Part>> current) {
        tables.forEach((id, table) -> {
            if (exists.test(id)) {
                table.sweep(Iterables.concat(current.apply(id), historyParts.inUse(id)));
            } else if (table.isInUse()) {
                table.sweep(table.lastRead());
            } else {
                tables.remove(id);
                table.release();
            }
        });
    }

    /** Frees the delete vectors that no file of the version has, once there is no room for more. */
    public void sweepDeletes(MirrorState version) {
        if (!vectors.hasRoom()) {
            vectors.retain(version.tables().values().stream()
                    .flatMap(table -> table.files().values().stream())
                    .flatMap(file -> file.deletes().stored().stream())
                    .map(Deletes.Stored::extent)
                    .collect(Collectors.toSet())::contains);
        }
    }

    public void release() {
        tails.release();
        indexedTables.clear();
        runPages.release();
        tables.values().forEach(TableCache::release);
    }
}
