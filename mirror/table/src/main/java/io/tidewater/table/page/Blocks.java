package io.tidewater.table.page;

/** A page's rows are packed, skipped and unpacked in blocks. All but a page's last are full. */
public final class Blocks {
    /** A block of each of a few columns fits the processor's first cache. */
    public static final int ROWS = 1024;

    private Blocks() {}

    public static int count(int pageRows) {
        return (pageRows + ROWS - 1) / ROWS;
    }

    public static int rows(int pageRows, int block) {
        return Math.min(ROWS, pageRows - block * ROWS);
    }
}
