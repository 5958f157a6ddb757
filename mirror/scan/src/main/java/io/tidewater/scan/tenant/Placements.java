package io.tidewater.scan.tenant;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.page.IndexView;
import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.page.JoinKeys;
import io.tidewater.scan.page.PageFinder;
import io.tidewater.scan.page.PageFinder.Placement;
import io.tidewater.scan.page.PageSearch;
import io.tidewater.scan.page.Tenancy;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.Strays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out which parents are known to have belonged to a statement's tenants at the version. {@link Strays} say where the children
 * of those lie, and only the others need links.
 */
record Placements(TablesAtBatch at, TableCaches caches, Cancellation cancellation) {
    /** Null if nothing is known. */
    @Nullable
    Placement of(Descent child, IndexView index, JoinKeys parents) {
        Reference parent = requireNonNull(child.above()).reference();
        Tenancy tenants = parent.tenants;
        if (tenants == null) {
            return null;
        }
        List<Ancestor> placed = index.index().definition().ancestors();
        JoinKeys unproven = placed.equals(child.ancestors())
                        && !hasDoubtedAncestors(child, index.index().strays())
                ? unprovenAbove(child, tenants)
                : null;
        if (unproven == null && placed.size() == 1) {
            // The statement has come by another table, as to an order's lines by its invoice.
            unproven = notOfTenants(placed.getFirst(), child, parents, tenants);
        }
        return unproven == null ? null : new Placement(tenants.labels(), unproven);
    }

    /** A row that has not changed since the version lay then where it does now. So it takes a look only at those of the tail. */
    private @Nullable JoinKeys unprovenAbove(Descent child, Tenancy tenants) {
        Descent above = requireNonNull(child.above());
        Reference parent = above.reference();
        PageSearch search = parent.search;
        if (search == null
                || !child.reference().isKeyOf(parent.schema(), child.parentColumnId())
                || (parent.schema().isSharded() && !parent.equals(child.reference().shardOf))
                || !(search.view().hasTail()
                        || parent.parts().table().rewrites().isEmpty())) {
            return null;
        }
        JoinKeys rewritten = search.rewrittenValues(parent.column(child.parentColumnId()), cancellation);
        if (above.above() == null) {
            var ancestor = new Ancestor(
                    parent.tableId(), child.parentColumnId(), above.column().id());
            return rewritten.size() == 0 ? rewritten : notOfTenants(ancestor, child, rewritten, tenants);
        }
        JoinKeys higher = unprovenAbove(above, tenants);
        return higher != null && higher.size() == 0 ? rewritten : null;
    }

    private static boolean hasDoubtedAncestors(Descent child, Strays strays) {
        int level = 1;
        for (Descent step = child.above(); step != null && step.above() != null; step = step.above(), level++) {
            JoinKeys keys = step.reference().parents;
            for (int i = 0; keys != null && i < keys.size() && !strays.doubts().isEmpty(); i++) {
                if (strays.isDoubted(level, keys.codes()[i])) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Looks for the keys among the tenants' rows of the table that names them. Null if that has no index to look in. */
    private @Nullable JoinKeys notOfTenants(Ancestor ancestor, Descent child, JoinKeys keys, Tenancy tenants) {
        if (!at.has(ancestor.tableId())) {
            return null;
        }
        IndexedTable table = caches.indexedTables().of(at, ancestor.tableId());
        IndexedTable.Index index = table.ofValues(ancestor.nextColumnId(), ImmutableIntArray.of());
        TableSchema schema = table.parts().table().schema();
        if (index == null || !child.reference().isKeyOf(schema, ancestor.joinColumnId())) {
            return null;
        }
        Column key = table.parts().table().column(ancestor.joinColumnId());
        Column named = table.parts().table().column(ancestor.nextColumnId());
        if (!TenantScans.compareAlike(key, child.column())
                || !TenantScans.compareAlike(named, child.top().column())) {
            return null;
        }
        caches.of(ancestor.tableId()).noteQuery();
        PageSearch search =
                PageFinder.ofTenants(index.view(), tenants, child.reference().inShard(schema, tenants.in(named)));
        return search == null ? null : search.lackedOriginally(key, keys, cancellation);
    }
}
