package io.tidewater.postgres.copy;

import java.util.OptionalLong;

/**
 * How far the copy of one table is in the mirror.
 *
 * @param resumable whether it can go on from here after a crash
 * @param leaf with {@code file} and {@code page}, the first page that has not been copied
 * @param rows how many the mirror has
 * @param horizon with a key, no change that the mirror has is by an older transaction. Without, none of its rows is by
 *     this or a later one.
 * @param since the start of the first commit whose changes the mirror lacks, if they wait on capture's disk
 * @param owesRows whether rows may be missing from the pages that have been copied
 */
public record CopyProgress(
        int tableId,
        boolean resumable,
        long leaf,
        long file,
        long page,
        long rows,
        long horizon,
        OptionalLong since,
        boolean owesRows) {
    public static CopyProgress lost(int tableId) {
        return new CopyProgress(tableId, false, 0, 0, 0, 0, 0, OptionalLong.empty(), false);
    }

    /** Whether a resume finds nothing of the work, as with the changes that wait for a held table. */
    public boolean losesAll() {
        return equals(lost(tableId));
    }
}
