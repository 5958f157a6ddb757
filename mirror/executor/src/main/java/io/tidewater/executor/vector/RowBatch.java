package io.tidewater.executor.vector;

import java.util.List;

/** Rows whose columns are all at hand. */
public record RowBatch(int size, List<Vector> columns) implements Rows {
    /** What a select without tables reads. */
    public static final RowBatch ONE_EMPTY_ROW = of(1);

    public static RowBatch of(int size, Vector... columns) {
        return new RowBatch(size, List.of(columns));
    }

    @Override
    public Vector column(int index) {
        return columns.get(index);
    }

    @Override
    public RowBatch take(int[] rows) {
        return new RowBatch(
                rows.length, columns.stream().map(column -> column.take(rows)).toList());
    }
}
