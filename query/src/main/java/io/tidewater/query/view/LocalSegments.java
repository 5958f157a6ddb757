package io.tidewater.query.view;

import io.tidewater.query.cache.BoundedCache;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Segments that are written in memory on this node, so that two rare cases need no path of their own in a scan. */
public final class LocalSegments {
    private LocalSegments() {}

    /** A truncation as the feed shows it. */
    static Part feedRow(Truncation truncation, BoundedCache memory) {
        var row = RowBlock.of(
                LongVector.of(truncation.commit().position()),
                LongVector.of(truncation.sequence()),
                LongVector.of(truncation.commit().timeMicros()),
                BytesVector.of("truncate"));
        CachedFile file = CachedFile.inMemory(
                new ParquetWriter(ChangeColumns.ALL, List.of(ChangeColumns.SEQUENCE.id()))
                        .append(row)
                        .finish(),
                memory);
        return new Part.Feed(file, new Segment(Segment.Kind.REWRITES, file.description(), 1, Optional.empty()));
    }

    /** The segment without its changes beyond the position, of which it must have some and not only those. */
    public static Part.Pending trimmed(Part.Pending part, TableSchema table, long position, BoundedCache memory) {
        List<Column> columns = ChangeColumns.of(table);
        RowBlock all = RowBlock.concat(part.groups().stream()
                .map(group -> new RowBlock(columns.stream()
                        .map(column -> group.column(column).vector())
                        .toList()))
                .toList());
        var positions = (LongVector) all.column(columns.indexOf(ChangeColumns.POSITION));
        RowBlock kept = all.take(IntStream.range(0, all.size())
                .filter(row -> positions.get(row) <= position)
                .toArray());
        var operations = (BytesVector) kept.column(columns.indexOf(ChangeColumns.OPERATION));
        int deadRows = new SortedChanges(KeyEncoding.of(table).keys(kept), operations)
                .deadRows()
                .count();
        CachedFile file = CachedFile.inMemory(
                new ParquetWriter(columns, table.keyColumnIds()).append(kept).finish(), memory);
        var segment = new Segment(part.segment().kind(), file.description(), deadRows, Optional.empty());
        return new Part.Pending(file, segment, part.step(), part.through(), position);
    }
}
