package io.tidewater.table.page;

import io.tidewater.table.schema.Column;
import java.util.List;

/**
 * What all pages of a part have in common.
 *
 * @param bounded those of the columns whose bounds the directory gives for each page. Pages are sorted by the first.
 */
public record PageLayout(List<Column> columns, List<Column> bounded) {
    public static final int MOST_PAGE_ROWS = 64 * Blocks.ROWS;

    public PageLayout {
        columns = List.copyOf(columns);
        bounded = List.copyOf(bounded);
    }

    /** A page begins with the end of each of its chunks, and a checksum of those. */
    static int headBytes(int columns) {
        return Integer.BYTES * (columns + 1);
    }

    /** One empty buffer for each column. */
    public List<ColumnBuffer> newBuffers() {
        return columns.stream()
                .map(column -> new ColumnBuffer(column.type().isLong()))
                .toList();
    }
}
