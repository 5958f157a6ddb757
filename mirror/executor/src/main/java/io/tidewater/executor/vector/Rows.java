package io.tidewater.executor.vector;

/** What an expression reads. A column is asked only of the rows that come to it, so it may be computed on demand. */
public interface Rows {
    int size();

    Vector column(int index);

    /** The same, or one value that stands for all rows. */
    default Vector columnOrUniform(int index) {
        return column(index);
    }

    /** These rows, in this order. It may keep the array. */
    Rows take(int[] rows);

    /** As {@link #take}, for distinct rows in ascending order. */
    default Rows keep(int[] rows) {
        return rows.length == size() ? this : take(rows);
    }
}
