package io.tidewater.table.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Orders in which a file's chunks can lie. Readers follow offsets, so they read any. */
final class ChunkOrder {
    /** A chunk, by the places of its row group and its column. */
    record Cell(int group, int column) {}

    private ChunkOrder() {}

    static List<Cell> byGroup(int groups, int columns) {
        return together(groups, IntStream.range(0, columns).boxed().toList());
    }

    /**
     * The key's columns stay together in each group, so that a group's keys take one request. The first column leads, since
     * Spark takes its chunk for the group's start, and would pass over a group that seems to lie beyond the file's end.
     */
    static List<Cell> byColumn(int groups, int columns, List<Integer> keyColumns) {
        List<Cell> cells = together(groups, keyColumns.contains(0) ? List.of() : List.of(0));
        cells.addAll(together(groups, keyColumns));
        for (int column = 1; column < columns; column++) {
            if (!keyColumns.contains(column)) {
                cells.addAll(together(groups, List.of(column)));
            }
        }
        return cells;
    }

    private static List<Cell> together(int groups, List<Integer> columns) {
        List<Cell> cells = new ArrayList<>();
        for (int group = 0; group < groups; group++) {
            for (int column : columns) {
                cells.add(new Cell(group, column));
            }
        }
        return cells;
    }
}
