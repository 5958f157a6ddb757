package io.tidewater.scan.slice;

import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.ChunkScan;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request of a statement, and what has been decided for it. */
final class Reference {
    private static final Set<ColumnType.Kind> TIMES =
            Sets.immutableEnumSet(ColumnType.Kind.DATE, ColumnType.Kind.TIMESTAMP, ColumnType.Kind.TIMESTAMPTZ);

    final ScanRequest request;
    final TableParts parts;
    final TableSlices table;
    final ImmutableIntArray needed;
    final List<Filter> terms = new ArrayList<>();
    final List<KeptSlice> places = new ArrayList<>(1);
    final List<Slice> slices = new ArrayList<>(1);
    /** The term that names its tenants, and about how many rows they have. */
    Filter.@Nullable In search;

    /** If the search is one choice of an OR, the lists and the one test for null that bound all its choices. Otherwise empty. */
    List<Filter.OnColumn> choices = List.of();

    long searchRows = Long.MAX_VALUE;

    List<Value> tenants = List.of();
    boolean settled;

    @Nullable
    ChunkScan scan;

    Reference(ScanRequest request, TableParts parts, TableSlices table, ImmutableIntArray needed) {
        this.request = request;
        this.needed = needed;
        this.parts = parts;
        this.table = table;
        addTerms(request.filter());
    }

    Column column(int id) {
        return parts.table().column(id);
    }

    /** False if its snapshot is from before a change to the columns that it needs. */
    boolean isServed() {
        return table.serves(parts.table().schema(), needed);
    }

    /** Whether one of its terms lists the column's values. */
    boolean lists(int columnId) {
        for (Filter term : terms) {
            if (term instanceof Filter.In in && in.columnId() == columnId) {
                return true;
            }
        }
        return false;
    }

    boolean seemsAFlag(int columnId) {
        SearchedColumn column = table.by(columnId);
        return column != null && column.seemsAFlag(parts);
    }

    /** So it is for one node's part of a large query. */
    boolean hasKeyRange() {
        int keyId = table.schema().keyColumnIds().getFirst();
        return terms.stream().anyMatch(term -> term instanceof Filter.Range range && range.columnId() == keyId);
    }

    void noteSearch(SearchedColumn column) {
        column.noteSearch();
        column.noteUsed(needed);
        for (Filter term : terms) {
            if (term instanceof Filter.Range range
                    && TIMES.contains(column(range.columnId()).type().kind())) {
                column.noteWindow(range.columnId());
            }
        }
    }

    private void addTerms(Filter filter) {
        if (filter instanceof Filter.And(List<Filter> inner)) {
            for (Filter term : inner) {
                addTerms(term);
            }
        } else {
            terms.add(filter);
        }
    }
}
