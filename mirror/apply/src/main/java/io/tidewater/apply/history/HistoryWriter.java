package io.tidewater.apply.history;

import static io.tidewater.table.history.HistoryColumns.joined;

import com.google.common.collect.Iterators;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.RollingWriter;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryFile;
import io.tidewater.table.history.PastSchemas;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Stores history files. */
record HistoryWriter(Workbench bench, Staging staging) {
    /**
     * @param copy the schema of the copy that the versions are from
     * @param versions sorted by key, in these columns and then the {@link HistoryColumns}
     */
    List<HistoryFile> write(TableSchema copy, List<Column> columns, Iterator<RowPicks> versions) {
        List<HistoryFile> files = new ArrayList<>();
        var writer = new RollingWriter(
                joined(columns, HistoryColumns.ALL),
                copy.keyColumnIds(),
                bench.limits().fileBytes(),
                encoded -> {
                    String object = staging.nextKey();
                    bench.create(object, encoded.bytes());
                    files.add(new HistoryFile(copy.id(), encoded.unplaced().at(object, 0)));
                });
        versions.forEachRemaining(writer::append);
        writer.endFile();
        return files;
    }

    /**
     * Writes some files again as few, without the columns that have gone. All must be of one copy, and have the same types.
     *
     * @param erased rows to leave out, if there is only one file
     */
    List<HistoryFile> merge(PastSchemas schemas, List<HistoryFile> files, Mask erased) {
        HistoryFile first = files.getFirst();
        TableSchema copy = schemas.schemaOf(first.copyId());
        List<Column> columns = schemas.keptColumns(first.copyId(), first.file());
        List<Column> read = joined(columns, HistoryColumns.ALL);
        var inputs = new Inputs(bench, files.stream().map(HistoryFile::file));
        List<Iterator<RowBlock>> streams = files.stream()
                .map(file -> {
                    ParquetReader reader = inputs.open(file.file());

                    return Iterators.transform(
                            reader.index().rowGroups().iterator(),
                            group -> group.read(reader.source(), read)
                                    .take(erased.visibleRows(group.firstRow(), group.endRow())));
                })
                .toList();
        return bench.merge(
                files.stream().mapToLong(file -> file.file().groupBytesWith(read)),
                () -> write(
                        copy,
                        columns,
                        Iterators.transform(
                                new KeyMerge(new KeyEncoding(read, copy.keyColumnIds()), streams),
                                KeyMerge.Merged::rows)));
    }
}
