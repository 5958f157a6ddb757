package io.tidewater.apply.history;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.history.HistoryFile;
import io.tidewater.table.history.HistoryRequests;
import io.tidewater.table.history.PastSchemas;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.Mask;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Finds the versions that one request erases. */
final class Erasure {
    private final Workbench bench;
    private final PastSchemas schemas;
    private final List<Column> columns;
    private final Set<List<Value>> values;
    private final NavigableSet<Value> firsts;

    Erasure(Workbench bench, PastSchemas schemas, HistoryRequests.Request request) {
        this.bench = bench;
        this.schemas = schemas;
        columns = request.columnsIn(schemas.present());
        values = request.valuesIn(schemas.present());
        firsts = new TreeSet<>(ValueOrder.of(columns.getFirst().type()));
        values.forEach(listed -> firsts.add(listed.getFirst()));
    }

    /** It reads the compared columns of the row groups whose bounds allow a match. */
    Mask rowsIn(HistoryFile stored) {
        DataFile file = stored.file();
        List<Column> asked = columns.stream()
                .map(schemas.descentOf(stored.copyId())::resolve)
                .toList();
        if (!mayMatch(file.stats(asked.getFirst()))) {
            return Mask.NONE;
        }
        var found = new RoaringBitmap();
        ByteSource bytes = ByteSource.of(bench.environment(), bench.store(), file);
        for (RowGroup group : FileIndex.read(file, bytes).rowGroups()) {
            if (mayMatch(group.stats(asked.getFirst()))) {
                List<ColumnVector> vectors = group.read(bytes, asked).columns();
                IntStream.range(0, group.rows())
                        .filter(row -> values.contains(vectors.stream()
                                .map(vector -> vector.value(row))
                                .toList()))
                        .forEach(row -> found.add(group.firstRow() + row));
            }
        }
        return Mask.wrap(found);
    }

    private boolean mayMatch(ColumnStats stats) {
        Value min = stats.min();
        Value max = stats.max();
        return stats.nanCount() > 0
                || (min != null
                        && (max == null || !firsts.subSet(min, true, max, true).isEmpty()));
    }
}
