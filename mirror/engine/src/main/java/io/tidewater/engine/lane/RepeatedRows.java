package io.tidewater.engine.lane;

import io.tidewater.engine.duckdb.DuckVector;

/** Finds most of a chunk's rows that repeat an earlier one. DuckDB gives a function no dictionaries. */
final class RepeatedRows {
    /** After this many rows, looking for equal ones goes on only if one in {@link #WORTHWHILE} has had one. */
    private static final int TRIAL_ROWS = 512;

    private static final int WORTHWHILE = 16;

    private final DuckVector[] columns;
    private final char[] rowsPlusOne;
    private int found;

    RepeatedRows(int rows, DuckVector... columns) {
        this.columns = columns;
        rowsPlusOne = new char[rows < WORTHWHILE ? 0 : 4 * Integer.highestOneBit(rows - 1)];
    }

    boolean areWorthFinding(int row) {
        return rowsPlusOne.length > 0 && (row < TRIAL_ROWS || found * WORTHWHILE >= row);
    }

    /** An equal row that was asked about before, or -1. */
    int earlierLike(int row) {
        long hash = 0;
        for (DuckVector column : columns) {
            hash = (Long.rotateLeft(hash, 23) + (column.isNull(row) ? 0 : column.cellHash(row))) * 0x9E3779B97F4A7C15L;
        }
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(rowsPlusOne.length - 1L));
        int earlier = rowsPlusOne[slot] - 1;
        if (earlier >= 0 && areEqual(row, earlier)) {
            found++;
            return earlier;
        }
        rowsPlusOne[slot] = (char) (row + 1);
        return -1;
    }

    private boolean areEqual(int row, int other) {
        for (DuckVector column : columns) {
            if (column.isNull(row) ? !column.isNull(other) : (column.isNull(other) || !column.sameCell(row, other))) {
                return false;
            }
        }
        return true;
    }
}
