package io.tidewater.scan.run;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.PendingKeys;
import io.tidewater.scan.view.TableCache;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table of a statement. It makes the table's scan, through an index where one helps.
 *
 * @param needed the ids of all columns that the statement reads of it
 * @param tenantColumnId the column that finds a tenant's rows, by its own values or by a parent's
 * @param servesTenant whether any table of the statement has such a column. Such a statement asks for no other index.
 * @param mayServeTenant whether any of its tables is searched for a list of values, as it would be for a tenant
 * @param indexes absent for a feed
 */
public record TableReference(
        ScanRequest request,
        ImmutableIntArray needed,
        OptionalInt tenantColumnId,
        boolean servesTenant,
        boolean mayServeTenant,
        TableParts parts,
        @Nullable IndexedTable indexes,
        TableCaches caches,
        Reading reading) {
    private static final long MOST_ROWS_FOR_A_LIST = 1_000_000;

    TableScan open() {
        Predicate filter = SplitPlanner.filterOf(parts.table(), request);
        int[] keys = keyHashes(filter);
        if (keys != null) {
            return lookUp(filter, keys);
        }
        Split split = SplitPlanner.plan(parts, request, filter);
        TableView view = caches.view(parts.table());
        Optional<TableScan> indexed = IndexChoice.read(split, this);
        if (indexed.isPresent()) {
            return indexed.get();
        }
        var scan = new SplitScan(split, view, reading, parts.allSkipped());
        if (request.topN() == null && tenantColumnId.isEmpty()) {
            AwaitedIndexes.delay(scan, parts, caches);
        }
        return scan;
    }

    /** Its rows, with these columns too, if they are few and quick to find. Otherwise null. */
    public @Nullable HeldScan heldIfFew(List<Column> joinColumns, int mostRows) {
        List<Integer> ids = Stream.concat(
                        request.columnIds().stream(), joinColumns.stream().map(Column::id))
                .toList();
        var wider = ScanRequest.of(request.tableId(), ids, request.filter());
        TableScan scan = new TableReference(
                        wider, needed, tenantColumnId, servesTenant, mayServeTenant, parts, indexes, caches, reading)
                .open();
        if (scan instanceof SplitScan unfound) {
            if (unfound.rowsRead() > MOST_ROWS_FOR_A_LIST) {
                return null;
            }
            unfound.prefetchKeys();
        }
        return scan.awaitsIndex()
                ? null
                : HeldScan.of(
                        scan,
                        ids.stream().map(parts.table()::column).toList(),
                        request.columnIds().size(),
                        mostRows);
    }

    /** The scan's first rows, if the request has a top-N. */
    TableScan best(TableScan scan) {
        if (scan instanceof SplitScan unfound) {
            unfound.prefetchKeys();
        }
        TopN topN = request.topN();
        if (topN == null || topN.limit() <= 0 || topN.limit() > BestRows.MAX_LIMIT) {
            return scan;
        }
        return switch (scan) {
            case SplitScan unfound -> inTurn(unfound).findBest(topN);
            case PageScan pages -> pages.best(topN).held(List.of());
            case FoundScan _, HeldScan _ -> scan;
        };
    }

    /** For a scan whose rows are about to be read. A top-N may end early, so it waits only for an index that is certain. */
    SplitScan inTurn(SplitScan scan) {
        if (tenantColumnId.isPresent()
                && AwaitedIndexes.readsHistory(scan.split(), parts, caches)
                && AwaitedIndexes.isComing(tenantColumnId.getAsInt(), request.topN() == null, parts, caches)) {
            AwaitedIndexes.awaitTurn(scan.split(), parts, caches, reading);
            scan.startAt(caches.storage().environment().nanoTime());
        }
        return scan;
    }

    /** Null unless the filter takes only a few values of the first key column. */
    private int @Nullable [] keyHashes(Predicate filter) {
        if (!request.feed() && !parts.pending().isEmpty() && filter instanceof Predicate.All(List<Predicate> terms)) {
            for (Predicate term : terms) {
                if (term instanceof Predicate.Within(Column column, ValueSet values)
                        && column.id() == parts.table().schema().keyColumnIds().getFirst()
                        && values.listed() >= 0
                        && values.listed() <= KeyPrefetcher.MAX_KEYS) {
                    return values.hashes();
                }
            }
        }
        return null;
    }

    /** Leaves out the pending segments that lack the keys, unless so many rows have them that shared masks cost less. */
    private SplitScan lookUp(Predicate filter, int[] keys) {
        TableAt table = parts.table();
        TableCache cache = caches.of(table.schema().id());
        TableView whole = caches.view(table);
        PendingKeys pending = cache.pendingKeys(parts);
        List<Part.Pending> holding = pending.holding(keys, whole);
        Split split =
                SplitPlanner.plan(new TableParts(table, parts.settled(), holding, parts.version()), request, filter);
        TableView view = KeyPrefetcher.suits(split) ? cache.viewOfKeys(table, holding) : whole;
        return new SplitScan(split, view, reading, pending.allSkipped());
    }

    /** The scan with the values that the other side of a join has. */
    TableScan narrowed(SplitScan scan, Predicate.Within values) {
        SplitScan narrowed = scan.narrowed(values);
        boolean mayGain = values.values().listed() > 0
                && (tenantColumnId.isEmpty() ? scan.estimatedRows() : scan.rowsRead()) > ParquetWriter.ROW_GROUP_ROWS;
        Optional<TableScan> indexed = mayGain ? IndexChoice.read(narrowed.split(), this) : Optional.empty();
        if (indexed.isEmpty() && tenantColumnId.isEmpty()) {
            AwaitedIndexes.delay(narrowed, parts, caches);
        }
        return indexed.orElse(narrowed);
    }
}
