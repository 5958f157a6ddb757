package io.tidewater.apply.history;

import static io.tidewater.table.history.HistoryColumns.joined;

import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.history.Debt;
import io.tidewater.table.history.EndedRows;
import io.tidewater.table.history.Endings;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryFile;
import io.tidewater.table.history.StoredChanges;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Copies the rows of a debt into history files, with their spans. It reads only the row groups that hold some. */
final class DebtPayer {
    /** One row group's share of the rows, counted from its start. */
    private record Share(DataFile file, RowGroup group, int[] rows, List<Column> columns) {
        long decodedBytes() {
            return file.groupBytesWith(columns) * rows.length / Math.min(file.rows(), ParquetWriter.ROW_GROUP_ROWS);
        }
    }

    private static final int MOST_FILES = 4096;

    private final Workbench bench;
    private final DeleteVectors vectors;
    private final TableHistory history;
    private final Debt debt;
    private final TableSchema table;

    /** For the history's first debt. */
    DebtPayer(Workbench bench, DeleteVectors vectors, TableHistory history) {
        this.bench = bench;
        this.vectors = vectors;
        this.history = history;
        debt = history.debts().getFirst();
        table = history.schemas().schemaOf(debt.copyId());
    }

    /** As many of its first files as make one step. */
    List<EndedRows> nextSources(int most) {
        return Tiers.within(
                        4L * bench.limits().fileBytes(),
                        debt.rows().subList(0, Math.min(debt.rows().size(), Math.min(most, MOST_FILES))),
                        ended -> (long) ended.file().length()
                                * ended.count()
                                / ended.file().rows())
                .getFirst();
    }

    List<HistoryFile> write(List<EndedRows> sources, HistoryWriter writer) {
        var endings = new Endings(debt.enders(), this::groupsOf, history.gaps(), Long.MAX_VALUE);
        Map<List<Column>, List<Share>> byTypes = bench.request(sources, this::sharesOf).stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Share::columns, LinkedHashMap::new, Collectors.toList()));
        List<HistoryFile> files = new ArrayList<>();
        byTypes.forEach((columns, shares) -> {
            for (List<Share> some : Tiers.within(bench.limits().taskBytes() / 4, shares, Share::decodedBytes)) {
                files.addAll(writer.write(
                        table, columns, List.of(versionsOf(some, endings)).iterator()));
            }
        });
        return files;
    }

    private List<Share> sharesOf(EndedRows ended) {
        DataFile file = ended.file();
        Mask others = ended.others(vectors::mask);
        List<Column> columns = history.schemas().keptColumns(debt.copyId(), file);
        return FileIndex.read(file, bytesOf(file)).rowGroups().stream()
                .filter(group -> !others.hidesAll(group.firstRow(), group.rows()))
                .map(group -> new Share(file, group, others.visibleRows(group.firstRow(), group.endRow()), columns))
                .toList();
    }

    /** Sorted by key. */
    private RowPicks versionsOf(List<Share> shares, Endings endings) {
        List<Column> columns = shares.getFirst().columns();
        List<Column> read = joined(columns, HistoryColumns.OF_CHANGE);
        long bytesEach = shares.stream()
                .mapToLong(share -> 2 * share.file.groupBytesWith(read))
                .max()
                .orElseThrow();
        RowBlock rows = RowBlock.concat(bench.lookUp(
                shares,
                bytesEach,
                share -> new RowBlock(share.group.read(bytesOf(share.file), read).take(share.rows).columns().stream()
                        // Otherwise the rows would keep their whole group's strings alive.
                        .map(vector -> vector instanceof BytesVector strings ? strings.flatten() : vector)
                        .toList())));
        return endings.ended(new KeyEncoding(columns, table.keyColumnIds()), rows);
    }

    private List<Endings.Changes> groupsOf(List<Segment> segments) {
        return bench
                .request(segments, segment -> StoredChanges.of(table, segment.file(), bytesOf(segment.file())))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private ByteSource bytesOf(DataFile file) {
        return ByteSource.of(bench.environment(), bench.store(), file);
    }
}
