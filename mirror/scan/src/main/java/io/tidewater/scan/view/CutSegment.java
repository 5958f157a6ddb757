package io.tidewater.scan.view;

import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a segment again in memory without its later changes, so that a position inside a batch needs no path of its own in a scan. */
final class CutSegment {
    private CutSegment() {}

    /** The segment must have changes up to the position. */
    static EncodedFile upTo(long position, CachedFile segment, TableSchema table) {
        List<Column> columns = ChangeColumns.of(table);
        RowBlock all = RowBlock.concat(IntStream.range(0, segment.groups().size())
                .mapToObj(segment.groups()::get)
                .map(group -> new RowBlock(columns.stream()
                        .map(column -> group.column(column).vector())
                        .toList()))
                .toList());
        var positions = (LongVector) all.column(columns.indexOf(ChangeColumns.POSITION));
        RowBlock kept = all.take(IntStream.range(0, all.size())
                .filter(row -> positions.get(row) <= position)
                .toArray());
        return new ParquetWriter(columns, table.keyColumnIds()).append(kept).finish();
    }
}
