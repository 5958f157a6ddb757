package io.tidewater.scan.page;

import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TablesAtBatch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Each table's last few {@link IndexedTable}s. A snapshot does not hold them itself, since an old one would keep its tail alive. */
public final class IndexedTables {
    private static final int KEPT = 6;

    private final TableCaches caches;
    private final Map<Integer, List<IndexedTable>> tables = new ConcurrentHashMap<>();

    public IndexedTables(TableCaches caches) {
        this.caches = caches;
    }

    @SuppressWarnings("ReferenceEquality") // A snapshot lists a table once.
    public IndexedTable of(TablesAtBatch at, int tableId) {
        TableParts parts = at.parts(tableId);
        List<IndexedTable> known = tables.getOrDefault(tableId, List.of());
        for (int i = 0; i < known.size(); i++) {
            if (known.get(i).parts() == parts) {
                return known.get(i);
            }
        }
        var made = new IndexedTable(at, parts, caches);
        tables.put(
                tableId,
                Stream.concat(Stream.of(made), known.stream()).limit(KEPT).toList());
        return made;
    }

    /** So that they keep nothing alive that the tails have dropped. */
    public void clear() {
        tables.clear();
    }
}
