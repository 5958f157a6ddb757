package io.tidewater.scan.tenant;

import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.page.PageFinder;
import io.tidewater.scan.page.PageSearch;
import io.tidewater.scan.page.Tenancy;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Labels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a request is read by the tenants that its own filter names: with a list, a test for NULL, or an OR of such choices. Choices
 * by several columns, as in {@code buyer = 5 OR seller = 5}, take a search each, which leaves out the rows of those before it.
 *
 * @param column that of the first search, and {@code tenants} its tenants
 * @param unnamed the choices that name no tenant, such as {@code is_public}
 * @param others the scan for those, if there are any
 */
record OwnSearch(
        Column column,
        Tenancy tenants,
        List<PageSearch> searches,
        List<Filter> unnamed,
        List<Split> others,
        long rows) {
    static final int MOST_TENANTS = 64;

    /** The tenants that the choices of an OR name in one column. */
    private static final class Named {
        final List<Value> values = new ArrayList<>();
        boolean withNull;
    }

    /** The way with the fewest rows. Null if no term names tenants that have an index. */
    static @Nullable OwnSearch best(Reference reference) {
        OwnSearch best = null;
        for (Filter term : reference.terms) {
            OwnSearch search = of(reference, term);
            if (search != null && (best == null || search.rows < best.rows)) {
                best = search;
            }
        }
        return best;
    }

    private static @Nullable OwnSearch of(Reference reference, Filter term) {
        if (term instanceof Filter.Or(List<Filter> choices)) {
            return choices.size() <= MOST_TENANTS ? ofChoices(reference, choices) : null;
        } else if (!namesTenants(reference, term)) {
            return null;
        }
        Column column = reference.column(((Filter.OnColumn) term).columnId());
        Tenancy tenants = term instanceof Filter.In in ? new Tenancy(in.values(), false) : new Tenancy(List.of(), true);
        return of(reference, column, tenants, reference.filter());
    }

    /** @param filter allows no other tenants */
    static @Nullable OwnSearch of(Reference reference, Column column, Tenancy tenants, Predicate filter) {
        IndexedTable.Index index = reference.table.ofValues(column.id(), reference.needed);
        PageSearch search = index == null ? null : PageFinder.ofTenants(index.view(), tenants, filter);
        return search == null
                ? null
                : new OwnSearch(column, tenants, List.of(search), List.of(), List.of(), search.estimatedRows());
    }

    /** The first of its terms that lists tenants which have an index. */
    static Filter.@Nullable In firstList(Reference reference) {
        for (Filter term : reference.terms) {
            if (term instanceof Filter.In in && namesTenants(reference, in)) {
                return in;
            }
        }
        return null;
    }

    private static boolean namesTenants(Reference reference, Filter term) {
        if (term instanceof Filter.In in && in.values().size() <= MOST_TENANTS) {
            return Labels.hasCodes(reference.column(in.columnId()).type())
                    && reference.table.ofValues(in.columnId(), reference.needed) != null;
        }
        IndexedTable.Index index = term instanceof Filter.IsNull(int columnId)
                ? reference.table.ofValues(columnId, reference.needed)
                : null;
        return index != null && index.definition().byTenant();
    }

    private static @Nullable OwnSearch ofChoices(Reference reference, List<Filter> choices) {
        Map<Integer, Named> named = new LinkedHashMap<>();
        List<Filter> unnamed = new ArrayList<>(0);
        for (Filter choice : choices) {
            Filter.OnColumn bound = Filter.conjuncts(choice).stream()
                    .filter(term -> namesTenants(reference, term))
                    .map(Filter.OnColumn.class::cast)
                    .reduce((first, next) -> first instanceof Filter.IsNull ? next : first)
                    .orElse(null);
            if (bound instanceof Filter.In in) {
                named.computeIfAbsent(in.columnId(), _ -> new Named()).values.addAll(in.values());
            } else if (bound != null) {
                named.computeIfAbsent(bound.columnId(), _ -> new Named()).withNull = true;
            } else {
                unnamed.add(choice);
            }
        }
        List<OwnSearch> each = new ArrayList<>(1);
        Predicate left = reference.filter();
        for (Map.Entry<Integer, Named> entry : named.entrySet()) {
            Column column = reference.column(entry.getKey());
            var tenants = new Tenancy(entry.getValue().values, entry.getValue().withNull);
            OwnSearch search = of(reference, column, tenants, Predicate.All.of(Stream.of(tenants.in(column), left)));
            if (search == null) {
                return null;
            }
            each.add(search);
            left = Predicate.All.of(Stream.of(left, tenants.notIn(column)));
        }
        if (each.isEmpty()) {
            return null;
        }
        List<Split> others = unnamed.isEmpty()
                ? List.of()
                : List.of(SplitPlanner.plan(
                        reference.parts(),
                        List.of(),
                        Predicate.All.of(Stream.of(Predicate.of(new Filter.Or(unnamed), reference::column), left))));
        return new OwnSearch(
                each.getFirst().column,
                each.getFirst().tenants,
                each.stream().map(search -> search.searches.getFirst()).toList(),
                unnamed,
                others,
                each.stream().mapToLong(OwnSearch::rows).sum()
                        + others.stream().mapToLong(Split::rows).sum());
    }

    /** Whether all its rows are those of its tenants in its column. */
    boolean isOfOneColumn() {
        return searches.size() == 1 && others.isEmpty();
    }
}
