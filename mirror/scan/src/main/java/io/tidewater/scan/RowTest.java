package io.tidewater.scan;

import java.util.List;

/** A condition that the statement tests itself. A scan may use it to drop rows early, but need not. */
public interface RowTest {
    /** The columns that it reads, all of which the scan yields. */
    List<Integer> columnIds();

    /** At least the rows that pass, ascending. It fails for no row, and any number of threads may call it. The vectors are as a
     * {@linkplain Scan.Pass#transientCursor transient cursor} gives them. */
    int[] passing(Batch rows);
}
