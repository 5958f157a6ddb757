package io.tidewater.scan.tenant;

import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Ancestor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step on a statement's way down from a tenant's table to a child's.
 *
 * @param column the one that names the tenant, or refers to the parent
 * @param above absent at the tenant's table
 * @param parentColumnId the column above that this one refers to
 */
record Descent(Reference reference, Column column, @Nullable Descent above, int parentColumnId) {
    static Descent from(Reference reference, Column tenants) {
        return new Descent(reference, tenants, null, 0);
    }

    Descent top() {
        return above == null ? this : above.top();
    }

    SearchedColumn searched() {
        return reference.searched(column.id());
    }

    /** A table that is joined to itself by a value that is no key, such as a category, brings in all tenants' rows that have it. */
    boolean leadsNowhere() {
        return above != null
                && above.reference.tableId() == reference.tableId()
                && column.id() == parentColumnId
                && !reference.leadsKey(column.id());
    }

    /** Whether its column has the values of the tenant's table, so that its own table names the tenant too. */
    boolean namesTenants() {
        return above == null || (parentColumnId == above.column.id() && above.namesTenants());
    }

    /** As an index of its table would have them. */
    List<Ancestor> ancestors() {
        List<Ancestor> way = new ArrayList<>(1);
        for (Descent step = this; step.above != null && !step.namesTenants(); step = step.above) {
            way.add(new Ancestor(step.above.reference.tableId(), step.parentColumnId, step.above.column.id()));
        }
        return way;
    }
}
