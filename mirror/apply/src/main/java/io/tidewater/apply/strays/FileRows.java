package io.tidewater.apply.strays;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/** A list of rows in any files, whose values are read a row group at a time. */
final class FileRows {
    interface Sink {
        /** The row at this place in the list has the vector's value at this index. Several threads call it. */
        void accept(int place, ColumnVector values, int index);
    }

    private final List<DataFile> files = new ArrayList<>();
    private int[] rows = new int[16];

    void add(DataFile file, int row) {
        if (size() == rows.length) {
            rows = Arrays.copyOf(rows, 2 * size());
        }
        rows[size()] = row;
        files.add(file);
    }

    int size() {
        return files.size();
    }

    DataFile file(int place) {
        return files.get(place);
    }

    int row(int place) {
        return rows[place];
    }

    void read(Workbench bench, ColumnCache cache, Column column, Sink sink) {
        // A row's number is in the high half, and its place in the low.
        IdentityHashMap<DataFile, ImmutableLongArray.Builder> byFile = new IdentityHashMap<>();
        List<DataFile> distinct = new ArrayList<>();
        for (int place = 0; place < size(); place++) {
            byFile.computeIfAbsent(file(place), file -> {
                        distinct.add(file);
                        return ImmutableLongArray.builder();
                    })
                    .add(((long) rows[place] << Integer.SIZE) | place);
        }
        bench.lookUp(distinct, ColumnCache.readBytes(distinct, column), file -> {
            long[] sorted = requireNonNull(byFile.get(file)).build().toArray();
            Arrays.sort(sorted);
            cache.read(
                    file,
                    column,
                    group -> first(sorted, group.firstRow()) < first(sorted, group.endRow()),
                    (group, values) -> {
                        for (int at = first(sorted, group.firstRow()), end = first(sorted, group.endRow());
                                at < end;
                                at++) {
                            sink.accept(
                                    (int) sorted[at], values, (int) (sorted[at] >>> Integer.SIZE) - group.firstRow());
                        }
                    });
            return file;
        });
    }

    private static int first(long[] sorted, int row) {
        int found = Arrays.binarySearch(sorted, (long) row << Integer.SIZE);
        return found >= 0 ? found : ~found;
    }
}
