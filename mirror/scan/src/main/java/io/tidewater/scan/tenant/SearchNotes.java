package io.tidewater.scan.tenant;

import com.google.common.collect.Sets;
import io.tidewater.base.Work;
import io.tidewater.scan.Scan;
import io.tidewater.scan.page.IndexView;
import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.page.Tenancy;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.state.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notes a statement's searches, which may be worth an index. It goes by the statement's joins, so that a child's runs are asked for
 * together with its parent's, and its own filters are not taken for searches.
 */
final class SearchNotes {
    private static final Set<ColumnType.Kind> TIMES =
            Sets.immutableEnumSet(ColumnType.Kind.DATE, ColumnType.Kind.TIMESTAMP, ColumnType.Kind.TIMESTAMPTZ);

    private final @Nullable Reference[] references;

    SearchNotes(@Nullable Reference[] references) {
        this.references = references;
    }

    static void noteRead(Reference reference, IndexView index, Tenancy tenants) {
        SearchedColumn searched = reference.searched(index.column().id());
        searched.noteIndex(index.index().definition());
        if (!searched.namesManyValues()) {
            tenants.values().forEach(searched::noteValue);
        }
        noteOwn(reference, index.column());
    }

    /** For a child that was reached from an index. */
    static void noteUnder(Descent child) {
        if (child.top().searched().repeats() && !child.namesTenants()) {
            child.searched().noteSearchUnder(child::ancestors, child.reference().needed);
        }
    }

    private static void noteOwn(Reference reference, Column column) {
        SearchedColumn searched = reference.searched(column.id());
        searched.noteSearch(reference.needed);
        for (Filter term : reference.terms) {
            if (term instanceof Filter.Range range
                    && TIMES.contains(reference.column(range.columnId()).type().kind())) {
                searched.noteWindow(range.columnId());
            }
        }
    }

    /** Gives the requests that no index has served their ways from a tenant, as far as they have any. */
    void noteUnserved() {
        for (Reference reference : references) {
            if (reference != null && reference.descent == null) {
                for (Filter.In search : searchesOf(reference)) {
                    SearchedColumn column = reference.searched(search.columnId());
                    search.values().forEach(column::noteValue);
                    IndexedTable.Index index = reference.table.best(search.columnId(), List.of(), reference.needed);
                    if (index != null) {
                        column.noteIndex(index.definition());
                    }
                }
            }
        }
        while (noteChild() || noteTop()) {
            Work.check();
        }
    }

    /** Of a request, the column that finds its tenant's rows, by its own values or by a parent's. */
    OptionalInt tenantColumnOf(int index) {
        Reference reference = references[index];
        Descent descent = reference == null ? null : reference.descent;
        return descent == null
                        || !descent.top().searched().namesManyValues()
                        || (descent.namesTenants()
                                && descent.reference().leadsKey(descent.column().id()))
                ? OptionalInt.empty()
                : OptionalInt.of(descent.column().id());
    }

    /** Learns which columns have several rows for a value. */
    void noteRows(List<Scan> scans) {
        for (int i = 0; i < references.length; i++) {
            Reference reference = references[i];
            Descent descent = reference == null ? null : reference.descent;
            if (descent != null
                    && descent.above() == null
                    && !descent.searched().repeats()) {
                long values = searchesOf(descent.reference()).stream()
                        .mapToLong(search -> search.values().size())
                        .sum();
                if (scans.get(i).isExact() && scans.get(i).estimatedRows() > values) {
                    descent.searched().noteRepeat();
                }
            }
        }
    }

    private boolean noteChild() {
        for (Reference child : references) {
            if (child == null || child.descent != null || child.isByKey()) {
                continue;
            }
            for (SemiJoin join : child.request.semiJoins()) {
                Descent descent = TenantScans.descentOf(child, join, references);
                SearchedColumn top = descent == null ? null : descent.top().searched();
                if (descent != null
                        && top != null
                        && top.namesManyValues()
                        && (top.repeats() || descent.namesTenants())) {
                    Column own = descent.namesTenants()
                            ? descent.column()
                            : child.ownTenantsLike(descent.top(), join.columnId());
                    child.descent = own == null ? descent : Descent.from(child, own);
                    if (own == null) {
                        descent.searched().noteSearchUnder(descent::ancestors, child.needed);
                    } else {
                        child.searched(own.id()).noteTenantsOf(top);
                        noteOwn(child, own);
                    }
                    return true;
                }
            }
        }
        return false;
    }

    /** Of all that are left, the column with the most values. Beside a tenant, only one that seems to name the same tenants. */
    private boolean noteTop() {
        Descent best = null;
        for (Reference reference : references) {
            if (reference != null && reference.descent == null) {
                for (Filter.In search : searchesOf(reference)) {
                    Descent way = Descent.from(reference, reference.column(search.columnId()));
                    if ((reference.namesTenants || !isBesideOtherTenants(way))
                            && (best == null
                                    || way.searched().variety()
                                            > best.searched().variety())) {
                        best = way;
                    }
                }
            }
        }
        if (best == null) {
            return false;
        }
        Reference reference = best.reference();
        reference.descent = best;
        for (Filter.In search : listsAmong(reference.terms, reference)) {
            // Until one of its columns has shown many values, any may be the tenant's.
            if (search.columnId() != best.column().id() && !best.searched().namesManyValues() && !reference.isByKey()) {
                noteOwn(reference, reference.column(search.columnId()));
            }
        }
        noteOwn(reference, best.column());
        noteChoices(reference, best.column());
        return true;
    }

    /** Each choice of an OR needs an index of its own, unless it is a flag. */
    static void noteChoices(Reference reference, Column noted) {
        for (Filter.In choice : choicesOf(reference)) {
            SearchedColumn column = reference.searched(choice.columnId());
            choice.values().forEach(column::noteValue);
            if (choice.columnId() != noted.id() && column.namesManyValues()) {
                noteOwn(reference, reference.column(choice.columnId()));
            }
        }
    }

    private boolean isBesideOtherTenants(Descent way) {
        boolean beside = false;
        for (Reference other : references) {
            Descent top = other == null || other.descent == null ? null : other.descent.top();
            if (top != null && top.searched().namesManyValues()) {
                if (TenantScans.nameTheSameTenants(top.column(), way.column()) || sharesValues(top, way)) {
                    return false;
                }
                beside = true;
            }
        }
        return beside;
    }

    private static boolean sharesValues(Descent one, Descent other) {
        return searchesOf(one.reference()).stream()
                .filter(search -> search.columnId() == one.column().id())
                .anyMatch(search -> searchesOf(other.reference()).stream()
                        .anyMatch(like -> like.columnId() == other.column().id()
                                && like.values().equals(search.values())));
    }

    /** Its short lists, also those in the choices of an OR. A search by key has only that one. */
    private static List<Filter.In> searchesOf(Reference reference) {
        List<Filter.In> searches = listsAmong(reference.terms, reference);
        if (reference.isByKey()) {
            searches.removeIf(search -> !reference.leadsKey(search.columnId()));
        } else {
            searches.addAll(choicesOf(reference));
        }
        return searches;
    }

    private static List<Filter.In> choicesOf(Reference reference) {
        List<Filter.In> searches = new ArrayList<>(0);
        for (Filter term : reference.terms) {
            if (term instanceof Filter.Or(List<Filter> choices) && choices.size() <= OwnSearch.MOST_TENANTS) {
                choices.forEach(choice -> searches.addAll(listsAmong(Filter.conjuncts(choice), reference)));
            }
        }
        return searches;
    }

    private static List<Filter.In> listsAmong(List<Filter> terms, Reference reference) {
        List<Filter.In> searches = new ArrayList<>(1);
        for (Filter term : terms) {
            if (term instanceof Filter.In in
                    && in.values().size() <= OwnSearch.MOST_TENANTS
                    && Labels.hasCodes(reference.column(in.columnId()).type())) {
                searches.add(in);
            }
        }
        return searches;
    }
}
