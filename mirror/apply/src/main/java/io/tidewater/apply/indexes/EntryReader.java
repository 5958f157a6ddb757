package io.tidewater.apply.indexes;

import io.tidewater.table.index.IndexPages;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Turns the live rows of target files into entries, on one thread. */
final class EntryReader {
    /** A file with a longer entry is left out of the index. */
    private static final int MOST_ENTRY_BYTES = 256 << 10;

    private final IndexSource source;
    private final Optional<CodeMap> labels;
    private final EntryBuffer entries;
    private final int indexedPlace;
    private final int filePlace;

    /** By place. Each thread has its own, since every row group looks up thousands of strings. */
    private final Map<Integer, StringTable> strings = new HashMap<>();

    /** @param labels for a child table */
    EntryReader(IndexSource source, Optional<CodeMap> labels, EntryBuffer entries) {
        this.source = source;
        this.labels = labels;
        this.entries = entries;
        indexedPlace = source.layout().placeOf(source.index().columnId());
        filePlace = source.layout().placeOf(IndexPages.FILE.id());
    }

    /**
     * Returns the ids of the files that the index must leave out.
     *
     * @param goesOn is asked after each row group, and may empty the buffer
     */
    List<Long> read(List<Loads.Share> shares, BooleanSupplier goesOn) {
        return source.readHeld(
                shares, (place, group, rows, live) -> add(place, group, rows, live) && goesOn.getAsBoolean());
    }

    private boolean add(int place, RowGroup group, RowBlock block, int[] live) {
        ColumnVector all = block.column(indexedPlace);
        boolean holdsNull = source.index().byTenant() && !source.index().isChild();
        int[] rows = all.nulls() == null || holdsNull
                ? live
                : Arrays.stream(live).filter(row -> !all.isNull(row)).toArray();
        if (rows.length == 0) {
            return true;
        }
        var taken = new RowBlock(block.columns().stream()
                .map(column -> Entries.asDictionary(column, rows))
                .toList());
        ColumnVector values = taken.column(indexedPlace);
        if (Entries.stringBytes(values) > source.limits().indexedGroupBytes()
                || Entries.anyIsLongerThan(MOST_ENTRY_BYTES, taken)) {
            return false;
        }
        for (int column = 0; column < filePlace; column++) {
            append(column, taken.column(column));
        }
        long[] numbers = new long[rows.length];
        Arrays.fill(numbers, place);
        append(filePlace, LongVector.of(numbers));
        Arrays.setAll(numbers, at -> (long) group.firstRow() + rows[at]);
        append(filePlace + 1, LongVector.of(numbers));
        if (source.index().byTenant()) {
            var children = new Codes(
                    values,
                    source.isByShard()
                            ? (BytesVector) taken.column(source.layout().placeOf(TableSchema.SHARD.id()))
                            : null);
            append(
                    filePlace + 2,
                    LongVector.of(labels.map(it -> it.labels(children)).orElseGet(() -> Labels.of(values))));
        }
        return true;
    }

    private void append(int place, ColumnVector values) {
        if (values instanceof LongVector) {
            entries.column(place).append(values, 0, values.size());
        } else {
            entries.column(place).append(values, strings.computeIfAbsent(place, _ -> Entries.newTable()));
        }
    }
}
