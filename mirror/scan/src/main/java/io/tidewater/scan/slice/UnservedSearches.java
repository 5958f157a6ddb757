package io.tidewater.scan.slice;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.run.StatementScans;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Notes the searches of a statement that no slice has served, which may be worth an index. It goes by the statement's joins, so that
 * a child's runs are asked for together with its parent's, and its own filters are not taken for searches.
 */
final class UnservedSearches {
    private final @Nullable Reference[] references;
    private final @Nullable Descent[] descents;

    private UnservedSearches(@Nullable Reference[] references) {
        this.references = references;
        descents = new Descent[references.length];
    }

    /** Returns for each request the id of the column that finds its tenant's rows, if it has one. */
    static IntFunction<OptionalInt> note(@Nullable Reference[] references) {
        if (Arrays.stream(references).allMatch(reference -> reference == null || reference.scan != null)) {
            return _ -> OptionalInt.empty();
        }
        var searches = new UnservedSearches(references);
        for (int i = 0; i < references.length; i++) {
            Reference reference = references[i];
            if (reference != null && !reference.places.isEmpty()) {
                searches.descents[i] = reference.places.getFirst().descent();
            }
        }
        while (searches.noteChild() || searches.noteOwn()) {
            Work.check();
        }
        return index -> {
            Descent descent = searches.descents[index];
            return descent == null
                            || !descent.top().namesManyValues()
                            || (descent.above() != null && descent.ancestors().isEmpty())
                            || (descent.above() == null && descent.searched().leadsKey())
                    ? OptionalInt.empty()
                    : OptionalInt.of(descent.searched().column().id());
        };
    }

    private boolean noteChild() {
        for (int i = 0; i < references.length; i++) {
            Reference child = references[i];
            if (child == null || descents[i] != null || isByKey(child)) {
                continue;
            }
            for (SemiJoin join : child.request.semiJoins()) {
                Reference parent = references[join.otherScan()];
                Descent above = descents[join.otherScan()];
                SearchedColumn column = above == null ? null : child.table.by(join.columnId());
                if (parent != null
                        && above != null
                        && column != null
                        && !Descent.leadsNowhere(column, parent.table, join.otherColumnId())
                        && StatementScans.compareAlike(
                                column.column().type(),
                                parent.column(join.otherColumnId()).type())) {
                    var descent = new Descent(column, above, join.otherColumnId());
                    if (!descent.ancestors().isEmpty() && descent.top().namesManyValues()) {
                        SearchedColumn own = column.ownTenantsLike(descent.top());
                        descents[i] = own == null ? descent : Descent.from(own);
                        child.table.noteInUse();
                        if (own == null) {
                            column.noteUsed(child.needed);
                            column.noteSearchUnder(descent::ancestors);
                        } else {
                            child.noteSearch(own);
                        }
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Of all that are left, those of the request that has the column with the most values. */
    private boolean noteOwn() {
        int place = -1;
        SearchedColumn best = null;
        for (int i = 0; i < references.length; i++) {
            for (SearchedColumn column : descents[i] == null ? searchedBy(references[i]) : List.<SearchedColumn>of()) {
                if (best == null || column.variety() > best.variety()) {
                    place = i;
                    best = column;
                }
            }
        }
        if (best == null) {
            return false;
        }
        Reference reference = requireNonNull(references[place]);
        (best.namesManyValues() ? List.of(best) : searchedBy(reference)).forEach(reference::noteSearch);
        descents[place] = Descent.from(best);
        return true;
    }

    private static List<SearchedColumn> searchedBy(@Nullable Reference reference) {
        List<SearchedColumn> columns = new ArrayList<>(0);
        if (reference != null && !isByKey(reference)) {
            for (Filter term : reference.terms) {
                if (term instanceof Filter.In in && in.values().size() <= SliceScans.MOST_TENANTS) {
                    reference.table.noteInUse();
                    Optional.ofNullable(reference.table.by(in.columnId())).ifPresent(columns::add);
                }
            }
        }
        return columns;
    }

    private static boolean isByKey(Reference reference) {
        int keyId = reference.table.schema().keyColumnIds().getFirst();
        for (Filter term : reference.terms) {
            if (term instanceof Filter.In in
                    && in.columnId() == keyId
                    && in.values().size() <= SliceScans.MOST_TENANTS) {
                reference.table.noteInUse();
                return true;
            }
        }
        return false;
    }
}
