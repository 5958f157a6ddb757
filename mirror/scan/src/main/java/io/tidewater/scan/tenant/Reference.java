package io.tidewater.scan.tenant;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.page.JoinKeys;
import io.tidewater.scan.page.PageSearch;
import io.tidewater.scan.page.Tenancy;
import io.tidewater.scan.run.TableScan;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One request of a statement, and what has been decided for it. */
final class Reference {
    final ScanRequest request;
    final IndexedTable table;
    final ImmutableIntArray needed;
    final List<Filter> terms = new ArrayList<>();
    private final SearchedColumns searchedColumns;
    private @Nullable Predicate filter;

    /** How its own filter would have it read. */
    @Nullable
    OwnSearch own;

    /** It has its scan, or is left to the plain ones. */
    boolean settled;

    /** It has been tried as a list of tenants, and has too many rows. */
    boolean seemsMany;

    /** It has served as such a list. */
    boolean namesTenants;

    @Nullable
    TableScan scan;

    /** Its way from a tenant, whether or not an index serves that yet. */
    @Nullable
    Descent descent;

    /** The tenants at the top of that way, if it is read by them. */
    @Nullable
    Tenancy tenants;

    /** The one search that has all its rows, if each is known to lie on that way. */
    @Nullable
    PageSearch search;

    /** For a child, its parents' keys. */
    @Nullable
    JoinKeys parents;

    /** The one shard whose rows can have partners in the statement, if its parents have shown that. */
    @Nullable
    Value shard;

    /** Those parents, which are all of that shard. */
    @Nullable
    Reference shardOf;

    Reference(ScanRequest request, IndexedTable table, ImmutableIntArray needed, SearchedColumns searchedColumns) {
        this.request = request;
        this.table = table;
        this.needed = needed;
        this.searchedColumns = searchedColumns;
        addTerms(request.filter());
    }

    private void addTerms(Filter all) {
        if (all instanceof Filter.And(List<Filter> inner)) {
            inner.forEach(this::addTerms);
        } else {
            terms.add(all);
        }
    }

    int tableId() {
        return request.tableId();
    }

    TableParts parts() {
        return table.parts();
    }

    TableSchema schema() {
        return parts().table().schema();
    }

    Column column(int id) {
        return parts().table().column(id);
    }

    List<Column> output() {
        List<Column> columns = new ArrayList<>(request.columnIds().size());
        request.columnIds().forEach(id -> columns.add(column(id)));
        return columns;
    }

    Predicate filter() {
        Predicate known = filter;
        if (known == null) {
            known = SplitPlanner.filterOf(parts().table(), request);
            filter = known;
        }
        return known;
    }

    SearchedColumn searched(int columnId) {
        return searchedColumns.of(tableId(), columnId);
    }

    boolean leadsKey(int columnId) {
        return schema().keyColumnIds().getFirst() == columnId;
    }

    boolean isKey(int columnId) {
        return isKeyOf(schema(), columnId);
    }

    /** Whether the column tells apart the rows of a table, as far as they can be partners of this one's. */
    boolean isKeyOf(TableSchema table, int columnId) {
        List<Integer> key = shard == null ? table.keyColumnIds() : table.sourceKeyIds();
        return key.size() == 1 && key.getFirst() == columnId;
    }

    /** Of the rows of a table that pass a test, those that can be partners of this one's. */
    Predicate inShard(TableSchema table, Predicate rows) {
        return shard == null || !table.isSharded()
                ? rows
                : Predicate.All.of(Stream.of(
                        rows, Predicate.of(Filter.equal(TableSchema.SHARD.id(), shard), _ -> TableSchema.SHARD)));
    }

    /** Whether it lists a few values of the first key column, by which the table's files are sorted. */
    boolean isByKey() {
        for (Filter term : terms) {
            if (term instanceof Filter.In in
                    && leadsKey(in.columnId())
                    && in.values().size() <= OwnSearch.MOST_TENANTS) {
                return true;
            }
        }
        return false;
    }

    /** For a table that is joined by its key: its column that most likely has the same tenants as another table's. */
    @Nullable
    Column ownTenantsLike(Descent top, int joinColumnId) {
        if (isKey(joinColumnId) && top.reference().tableId() != tableId()) {
            for (Column own : schema().columns()) {
                if (own.id() != joinColumnId && TenantScans.nameTheSameTenants(own, top.column())) {
                    return own;
                }
            }
        }
        return null;
    }
}
