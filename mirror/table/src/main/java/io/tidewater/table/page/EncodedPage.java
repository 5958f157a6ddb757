package io.tidewater.table.page;

import io.tidewater.table.parquet.ColumnStats;
import java.util.List;

/**
 * A finished page that is in no part yet.
 *
 * @param decodedBytes roughly the heap that its columns take as vectors
 * @param bounds of the layout's bounded columns
 */
public record EncodedPage(byte[] bytes, int rows, int decodedBytes, List<ColumnStats> bounds) {}
