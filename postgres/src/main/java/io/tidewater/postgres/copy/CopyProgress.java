package io.tidewater.postgres.copy;

/**
 * How far the copy of one table is in the mirror.
 *
 * @param since the changes of commits after this place in the log must follow the copied rows
 * @param layout names the files that were read; zero before any row was
 * @param leaf with {@code page}, the first place that may not have been copied
 */
public record CopyProgress(int tableId, long since, long layout, long leaf, long page) {
    boolean hasRows() {
        return layout != 0;
    }

    boolean holds(PageRange range) {
        return range.leaf() < leaf || (range.leaf() == leaf && range.endPage() <= page);
    }
}
