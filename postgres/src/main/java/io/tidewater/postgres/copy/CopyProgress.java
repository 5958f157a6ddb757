package io.tidewater.postgres.copy;

/**
 * How far the copy of one table is in the mirror.
 *
 * @param since the changes of commits after this place in the log must follow the copied rows
 * @param layout names the files that were read; zero before any row was
 * @param leaf with {@code page} and {@code slot}, the first place that may not have been copied. Of a table without a
 *     key, the mirror has nothing from there on.
 * @param rows how many the mirror has been given
 * @param horizon the {@linkplain CopySnapshot#horizon horizon} of the snapshot that saw them; zero from version 0.1.0
 */
public record CopyProgress(
        int tableId, long since, long layout, long leaf, long page, int slot, long rows, long horizon) {
    static CopyProgress unstarted(int tableId, long since) {
        return new CopyProgress(tableId, since, 0, 0, 0, 0, 0, 0);
    }

    boolean hasRows() {
        return layout != 0;
    }

    Place next() {
        return new Place(leaf, page, slot);
    }

    CopyProgress after(RowBundle bundle, CopyJob.Plan plan) {
        Place next = bundle.next();
        return new CopyProgress(
                tableId,
                since,
                plan.layout(),
                next.leaf(),
                next.page(),
                next.slot(),
                rows + bundle.rows(),
                plan.snapshot().horizon());
    }
}
