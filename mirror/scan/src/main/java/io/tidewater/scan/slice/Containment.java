package io.tidewater.scan.slice;

import io.tidewater.table.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proof that one of a tenant's slices has all the values of another, as its invoices may have the ids of all its orders.
 *
 * @param position that both are at
 */
record Containment(SliceValues.OfParents inner, SliceValues.OfParents outer, long position) {
    /** @param earlier one that held for the same two columns. Only what has changed since is then compared. */
    boolean holds(@Nullable Containment earlier) {
        if (earlier == null || earlier.position > position) {
            return outer.lacking(inner.vectors()) == null;
        }
        ColumnVector gone = outer.lacking(earlier.outer.newSince(outer, Long.MIN_VALUE));
        ColumnVector goneFromBoth = gone == null ? null : inner.lacking(List.of(gone));
        return (gone == null || (goneFromBoth != null && goneFromBoth.size() == gone.size()))
                && outer.lacking(inner.newSince(earlier.inner, earlier.position)) == null;
    }
}
