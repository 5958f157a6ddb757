package io.tidewater.iceberg;

import static io.tidewater.table.history.HistoryColumns.joined;

import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.history.Debt;
import io.tidewater.table.history.Endings;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.StoredChanges;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Makes files of the versions that have ended and are in no history file yet. That is about one round of apply. */
record OwedVersions(Environment environment, ObjectStore store, Rewrites rewrites, TableHistory history) {
    private static final long MOST_BYTES = 256 << 20;

    /** @throws Refusal if that would take long */
    List<Part> parts(DeleteVectors vectors) {
        long bytes = history.debts().stream()
                .flatMap(debt -> debt.rows().stream())
                .mapToLong(rows -> Math.min(
                        rows.file().length(), (long) rows.count() * rows.file().groupBytes()))
                .sum();
        if (bytes > MOST_BYTES || !history.owesOnlyPresentCopy()) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "HistoryIsBeingWritten",
                    "Many rows of %s are still being moved into its history. Try again later, or read it with SQL."
                            .formatted(history.table().name()));
        }
        List<Part> parts = new ArrayList<>();
        for (Debt debt : history.debts()) {
            var endings = new Endings(debt.enders(), this::groupsOf, history.gaps(), Long.MAX_VALUE);
            ColumnConversions.inWaves(
                            environment, debt.rows(), rows -> part(rows.file(), rows.others(vectors::mask), endings))
                    .flatMap(Optional::stream)
                    .forEach(parts::add);
        }
        return parts;
    }

    private Optional<Part> part(DataFile file, Mask others, Endings endings) {
        List<Column> columns = history.table().columns();
        if (columns.stream().anyMatch(column -> file.asStored(column).id() != column.id())) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "HistoryIsBeingWritten",
                    "Rows from before a change of type are still being moved into the history of %s. Try again later."
                            .formatted(history.table().name()));
        }
        Supplier<Optional<EncodedFile>> write = () -> rewrites.within(
                4L * file.groupBytesWith(columns) + 3L * file.length() * (file.rows() - others.count()) / file.rows(),
                () -> {
                    var writer = new ParquetWriter(joined(columns, HistoryColumns.ALL), List.of());
                    for (RowGroup group : FileIndex.read(file, bytesOf(file)).rowGroups()) {
                        if (!others.hidesAll(group.firstRow(), group.rows())) {
                            RowBlock rows = group.read(bytesOf(file), joined(columns, HistoryColumns.OF_CHANGE))
                                    .take(others.visibleRows(group.firstRow(), group.endRow()));
                            RowPicks versions = endings.ended(KeyEncoding.of(history.table()), rows);
                            if (versions.size() > 0) {
                                writer.append(versions);
                            }
                        }
                    }
                    return writer.rows() == 0 ? Optional.empty() : Optional.of(writer.finish());
                });
        return write.get().map(EncodedFile::unplaced).map(written -> {
            var content = new Content.Rewritten(
                    written.length(), () -> write.get().orElseThrow().bytes());
            return new Part(
                    written,
                    "%s@%d without %s".formatted(file.object(), file.offset(), environment.newId()),
                    () -> ByteSource.of(content.read(environment, store, 0, content.length()), 0),
                    content,
                    Mask.NONE);
        });
    }

    private List<Endings.Changes> groupsOf(List<Segment> segments) {
        return ColumnConversions.inWaves(
                        environment, segments, it -> StoredChanges.of(history.table(), it.file(), bytesOf(it.file())))
                .flatMap(List::stream)
                .toList();
    }

    private ByteSource bytesOf(DataFile file) {
        return ByteSource.of(environment, store, file);
    }
}
