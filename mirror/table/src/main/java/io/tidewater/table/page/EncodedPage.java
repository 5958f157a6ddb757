package io.tidewater.table.page;

import io.tidewater.table.parquet.ColumnStats;
import java.util.List;
import java.util.Map;

/**
 * A finished page that is in no part yet.
 *
 * @param decodedBytes roughly the heap that its columns take as vectors
 * @param bounds of the layout's bounded columns
 * @param bases by the id of each column that it looks up, that of its base
 */
public record EncodedPage(
        byte[] bytes, int rows, int decodedBytes, List<ColumnStats> bounds, Map<Integer, Integer> bases) {
    public EncodedPage(byte[] bytes, int rows, int decodedBytes, List<ColumnStats> bounds) {
        this(bytes, rows, decodedBytes, bounds, Map.of());
    }
}
