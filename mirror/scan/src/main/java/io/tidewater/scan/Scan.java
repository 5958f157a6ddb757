package io.tidewater.scan;

import org.jspecify.annotations.Nullable;

/** The rows that answer one {@link ScanRequest}, in no particular order. */
public interface Scan {
    /** The most rows in one batch. */
    int BATCH_ROWS = 2048;

    /** Starts a pass over the rows. There may be several, even at once. */
    Pass open();

    /** For a reader that will take all rows, and can take long batches. It may have them read ahead, on threads that are free. */
    default Cursor readAll() {
        return open().cursor(Integer.MAX_VALUE);
    }

    /** A guess at the number of rows, for ordering joins. */
    long estimatedRows();

    /** Whether its rows have been found, so that {@link #estimatedRows} is their very number. */
    default boolean isExact() {
        return false;
    }

    /** Whether it holds its rows, and gives its batches without copying them. */
    default boolean isInMemory() {
        return false;
    }

    /** Whether it reads more than the caches hold, however few rows it yields. */
    default boolean sweeps() {
        return false;
    }

    /** About how many rows it must decode to yield those that it has found. */
    default long rowsToDecode() {
        return 0;
    }

    /** Whether it is large only until an index has been built, and takes turns with others meanwhile. */
    default boolean awaitsIndex() {
        return false;
    }

    /** What was read and skipped so far. */
    ScanCounts counts();

    /** One pass, which its cursors share: each row comes from exactly one of them. */
    interface Pass {
        /** How many threads the pass can keep busy. */
        int parallelism();

        /** A cursor for one thread at a time. It needs no closing. */
        Cursor cursor();

        /** The same for a reader that can take longer batches, of up to so many rows. */
        default Cursor cursor(int maxRows) {
            return cursor();
        }

        /**
         * The same for a reader that has done with each batch before it asks for the next. A batch's vectors may be longer
         * than its size, and are overwritten. Only a dictionary is not: a code means the same in all vectors with the same offsets.
         */
        default Cursor transientCursor(int maxRows) {
            return cursor(maxRows);
        }

        /** The heap that it and its cursors keep alive between batches, whatever the caches evict. */
        default long heldBytes() {
            return 0;
        }
    }

    interface Cursor {
        /** The next rows, at least one, or null at the end. They never change, so they may be kept. */
        @Nullable
        Batch next();
    }
}
