package io.tidewater.query.owner;

import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The columns that name tenants. They follow from the tables' keys and indexes alone, so all nodes find the same tenant for a run. */
final class TenantColumns {
    /** A longer list is taken for an analysis. */
    static final int MOST_VALUES = 16;

    /** A row that has fewer under its key is something like an order, and no tenant. */
    private static final int LEAST_ROWS_UNDER_KEY = 128;

    record ColumnId(int table, int column) {}

    record Named(ColumnId column, TenantHash tenant) {}

    /** Why a column is taken to name tenants, from the weakest reason. */
    private enum Evidence {
        NONE,
        INDEX,
        LEADS_KEY,
        POLICY_OR_CHILDREN
    }

    private record Search(ColumnId column, List<Value> values) {}

    private final Map<ColumnId, Evidence> evidence = new HashMap<>();
    private final Map<Integer, Long> rows = new HashMap<>();
    /** The rows of each table whose whole key is one column. */
    private final Map<ColumnId, Long> wholeKeys = new HashMap<>();

    private long storedBytes;

    TenantColumns(Snapshot snapshot) {
        snapshot.tables().forEach(schema -> snapshot.target(schema.id()).ifPresent(table -> add(schema, table)));
    }

    private void add(TableSchema schema, TableState table) {
        List<IndexDefinition> indexes =
                table.indexes().values().stream().map(TableIndex::definition).toList();
        for (IndexDefinition index : indexes) {
            if (index.isChild()) {
                Ancestor top = index.ancestors().getLast();
                note(new ColumnId(top.tableId(), top.nextColumnId()), Evidence.POLICY_OR_CHILDREN);
            } else {
                boolean ofPolicy = index.origin() == IndexDefinition.Origin.POLICY;
                note(
                        new ColumnId(schema.id(), index.columnId()),
                        ofPolicy ? Evidence.POLICY_OR_CHILDREN : Evidence.INDEX);
            }
        }
        List<Integer> key = schema.keyColumnIds();
        boolean ledByTenant = key.size() > 1
                && indexes.stream().noneMatch(index -> index.isChild() && index.columnId() == key.getFirst());
        long liveRows = table.liveRows();
        rows.put(schema.id(), liveRows);
        if (ledByTenant) {
            note(new ColumnId(schema.id(), key.getFirst()), Evidence.LEADS_KEY);
        } else if (key.size() == 1) {
            wholeKeys.put(new ColumnId(schema.id(), key.getFirst()), liveRows);
        }
        if (ledByTenant || !indexes.isEmpty()) {
            storedBytes += table.files().values().stream()
                    .mapToLong(target -> target.file().length())
                    .sum();
        }
    }

    private void note(ColumnId column, Evidence found) {
        evidence.merge(column, found, (one, other) -> one.compareTo(other) > 0 ? one : other);
    }

    Set<ColumnId> all() {
        return evidence.keySet();
    }

    /** Of the tables that are read by tenant. */
    long storedBytes() {
        return storedBytes;
    }

    /** The one that the filters name with the best evidence. */
    Optional<Named> tenantOf(List<ScanRequest> requests) {
        List<Search> searches = searchesOf(requests);
        Evidence best = Evidence.INDEX;
        List<Search> chosen = new ArrayList<>();
        for (Search search : searches) {
            Evidence found = evidenceOf(search, searches);
            if (found.compareTo(best) > 0) {
                best = found;
                chosen.clear();
            }
            if (found == best) {
                chosen.add(search);
            }
        }
        List<Value> values = new ArrayList<>();
        chosen.forEach(search -> values.addAll(search.values));
        return TenantHash.ofAny(values).map(tenant -> new Named(chosen.getFirst().column, tenant));
    }

    /** For a run that has a table's tenants from a join with a much smaller one, which it searches. */
    Optional<TenantLookup> lookupFor(List<ScanRequest> requests) {
        for (ScanRequest target : requests) {
            for (SemiJoin join : target.semiJoins()) {
                var column = new ColumnId(target.tableId(), join.columnId());
                ScanRequest source = requests.get(join.otherScan());
                if (evidence.get(column) == Evidence.POLICY_OR_CHILDREN
                        && MOST_VALUES * rows.getOrDefault(source.tableId(), 0L)
                                <= rows.getOrDefault(target.tableId(), 0L)
                        && searchesOnly(source.tableId(), requests)) {
                    return Optional.of(new TenantLookup(
                            ScanRequest.of(source.tableId(), List.of(join.otherColumnId()), source.filter())));
                }
            }
        }
        return Optional.empty();
    }

    /** Whether that table is searched, and no other is for a tenant. */
    private boolean searchesOnly(int table, List<ScanRequest> requests) {
        List<Search> searches = searchesOf(requests);
        return searches.removeIf(search -> search.column.table == table)
                && searches.stream().noneMatch(search -> evidence.get(search.column) == Evidence.POLICY_OR_CHILDREN);
    }

    private Evidence evidenceOf(Search search, List<Search> all) {
        Evidence found = evidence.getOrDefault(search.column, Evidence.NONE);
        if (found == Evidence.LEADS_KEY || found == Evidence.INDEX) {
            long mostTenants = rows.getOrDefault(search.column.table, 0L) / LEAST_ROWS_UNDER_KEY;
            for (Search other : all) {
                if (wholeKeys.getOrDefault(other.column, 0L) > mostTenants && other.values.equals(search.values)) {
                    return Evidence.NONE;
                }
            }
        }
        return found;
    }

    /** With those that a join passes on. */
    private static List<Search> searchesOf(List<ScanRequest> requests) {
        List<Search> searches = new ArrayList<>();
        for (ScanRequest request : requests) {
            addSearches(request.tableId(), request.filter(), searches);
        }
        int own = searches.size();
        for (ScanRequest request : requests) {
            for (SemiJoin join : request.semiJoins()) {
                var from = new ColumnId(requests.get(join.otherScan()).tableId(), join.otherColumnId());
                for (int i = 0; i < own; i++) {
                    if (searches.get(i).column.equals(from)) {
                        searches.add(
                                new Search(new ColumnId(request.tableId(), join.columnId()), searches.get(i).values));
                    }
                }
            }
        }
        return searches;
    }

    private static void addSearches(int table, Filter filter, List<Search> searches) {
        if (filter instanceof Filter.And(List<Filter> terms)) {
            terms.forEach(term -> addSearches(table, term, searches));
        } else if (filter instanceof Filter.In in
                && !in.values().isEmpty()
                && in.values().size() <= MOST_VALUES) {
            searches.add(new Search(new ColumnId(table, in.columnId()), in.values()));
        } else if (filter instanceof Filter.Or(List<Filter> choices)
                && choices.stream().allMatch(TenantColumns::mayNameTenants)) {
            choices.forEach(choice -> addSearches(table, choice, searches));
        }
    }

    private static boolean mayNameTenants(Filter choice) {
        return Filter.conjuncts(choice).stream()
                .anyMatch(term -> term instanceof Filter.In || term instanceof Filter.IsNull);
    }
}
