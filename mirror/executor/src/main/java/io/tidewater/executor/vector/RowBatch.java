package io.tidewater.executor.vector;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.scan.Batch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows, as a vector for each column. Choosing among them copies nothing: a column is gathered when it is first read.
 * So a batch belongs to one thread at a time.
 */
public final class RowBatch implements Rows {
    /** What a select without tables reads. */
    public static final RowBatch ONE_EMPTY_ROW = of(1);

    private final int size;
    private final Vector[] columns;

    /** For each column, the rows that are still to be gathered from it, or null. */
    private final int[] @Nullable [] picks;

    private RowBatch(int size, Vector[] columns, int[] @Nullable [] picks) {
        this.size = size;
        this.columns = columns;
        this.picks = picks;
    }

    /** It keeps the array. */
    public static RowBatch of(int size, Vector... columns) {
        return new RowBatch(size, columns, new int[columns.length][]);
    }

    /** @param slots of the scan, one for each column of the batch */
    public static RowBatch of(Batch scanned, List<Slot> slots) {
        Vector[] columns = new Vector[slots.size()];
        for (int i = 0; i < columns.length; i++) {
            columns[i] =
                    StoredColumns.read(scanned.columns().get(i), slots.get(i).type());
        }
        return of(scanned.size(), columns);
    }

    @Override
    public int size() {
        return size;
    }

    public int width() {
        return columns.length;
    }

    @Override
    public Vector column(int index) {
        int[] rows = picks[index];
        if (rows != null) {
            columns[index] = columns[index].take(rows);
            picks[index] = null;
        }
        return columns[index];
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Columns that were chosen together share their array.
    public RowBatch take(int[] rows) {
        int[] @Nullable [] composed = new int[columns.length][];
        for (int i = 0; i < composed.length; i++) {
            int[] pending = picks[i];
            if (pending == null) {
                composed[i] = rows;
                continue;
            }
            int first = 0;
            while (picks[first] != pending) {
                first++;
            }
            composed[i] = first < i ? composed[first] : Selections.compose(pending, rows);
        }
        return new RowBatch(rows.length, columns.clone(), composed);
    }

    @Override
    public RowBatch keep(int[] rows) {
        return rows.length == size ? this : take(rows);
    }

    /** These columns, in this order. */
    public RowBatch project(int[] indexes) {
        var chosen = of(size, new Vector[indexes.length]);
        for (int i = 0; i < indexes.length; i++) {
            chosen.columns[i] = columns[indexes[i]];
            chosen.picks[i] = picks[indexes[i]];
        }
        return chosen;
    }

    /** Its columns, and then those of as many other rows. */
    public RowBatch beside(RowBatch right) {
        int width = width() + right.width();
        var both = new RowBatch(size, Arrays.copyOf(columns, width), Arrays.copyOf(picks, width));
        System.arraycopy(right.columns, 0, both.columns, width(), right.width());
        System.arraycopy(right.picks, 0, both.picks, width(), right.width());
        return both;
    }
}
