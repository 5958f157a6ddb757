package io.tidewater.scan.slice;

import io.tidewater.table.state.Ancestor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step on the way down from a tenant's table to a child's.
 *
 * @param above absent at the tenant's table
 * @param parentColumnId the column above that this one refers to
 */
record Descent(SearchedColumn searched, @Nullable Descent above, int parentColumnId) {
    static Descent from(SearchedColumn tenants) {
        return new Descent(tenants, null, 0);
    }

    /** A table that is joined to itself by a value that is no key, such as a category, brings in all tenants' rows that have it. */
    static boolean leadsNowhere(SearchedColumn child, TableSlices parent, int parentColumnId) {
        return child.table().equals(parent) && child.column().id() == parentColumnId && !child.leadsKey();
    }

    SearchedColumn top() {
        return above == null ? searched : above.top();
    }

    /** Empty if it is no way to place rows by. */
    List<Ancestor> ancestors() {
        List<Ancestor> way = new ArrayList<>();
        Descent top = this;
        for (Descent next; (next = top.above) != null; top = next) {
            way.add(new Ancestor(
                    next.searched.table().schema().id(),
                    top.parentColumnId,
                    next.searched.column().id()));
        }
        if (!way.isEmpty() && way.getLast().joinColumnId() == way.getLast().nextColumnId()) {
            // The table below the top one has the tenant itself.
            way.removeLast();
        } else if (top.searched.isKey() || top.searched.findsSingleRows()) {
            way.clear();
        }
        return List.copyOf(way);
    }
}
