package io.tidewater.scan.run;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.page.JoinKeys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A scan whose rows have been read for one statement, since they are needed twice: by its joins, and then by the statement. */
public final class HeldScan implements TableScan {
    private final List<Column> columns;
    private final int yielded;
    private final List<Batch> batches;
    private final long rows;
    private final Supplier<ScanCounts> counts;

    private HeldScan(List<Column> columns, int yielded, List<Batch> batches, long rows, Supplier<ScanCounts> counts) {
        this.columns = columns;
        this.yielded = yielded;
        this.batches = batches;
        this.rows = rows;
        this.counts = counts;
    }

    /**
     * Null if there are more rows than the limit, or there is no memory for them.
     *
     * @param columns those of the scan, of which it yields the first so many
     */
    static @Nullable HeldScan of(Scan scan, List<Column> columns, int yielded, long limit) {
        return Work.ifAffordable(() -> {
                    List<Batch> batches = new ArrayList<>(1);
                    long rows = 0;
                    Cursor cursor = scan.open().cursor(Integer.MAX_VALUE);
                    for (Batch batch; rows <= limit && (batch = cursor.next()) != null; rows += batch.size()) {
                        for (ColumnVector vector : batch.columns()) {
                            Work.charge(vector.retainedBytes());
                        }
                        batches.add(batch);
                    }
                    return rows > limit ? null : new HeldScan(columns, yielded, batches, rows, scan::counts);
                })
                .orElse(null);
    }

    /** The column must be one that it holds. */
    private List<ColumnVector> vectors(Column column) {
        int place = columns.indexOf(column);
        return Lists.transform(batches, batch -> batch.columns().get(place));
    }

    /** The column must be one that it holds. Null if there is no memory for them. */
    public @Nullable JoinKeys keys(Column column) {
        return Work.ifAffordable(() -> JoinKeys.of(
                        column.type().isLong(),
                        (int) rows,
                        add -> vectors(column).forEach(vector -> add.accept(vector, vector.size()))))
                .orElse(null);
    }

    /** Those of the keys that none of its rows has in the column, which it holds. Each of its rows has another of them. */
    public JoinKeys lacking(Column column, JoinKeys keys) {
        if (rows == keys.size()) {
            return JoinKeys.none(column.type().isLong());
        }
        var found = new BitSet();
        vectors(column).forEach(vector -> keys.mark(vector, vector.size(), found));
        return keys.without(found);
    }

    boolean holds(Column column) {
        return columns.contains(column);
    }

    @Override
    public Optional<ValueSet> values(Column column) {
        return holds(column) ? TableScan.valuesOf(column, vectors(column)) : Optional.empty();
    }

    @Override
    public long estimatedRows() {
        return rows;
    }

    @Override
    public boolean isInMemory() {
        return true;
    }

    @Override
    public boolean isExact() {
        return true;
    }

    @Override
    public ScanCounts counts() {
        return counts.get();
    }

    @Override
    public Pass open() {
        Iterator<Batch> left = batches.iterator();
        return new Pass() {
            @Override
            public int parallelism() {
                return HitPass.threadsFor(rows);
            }

            @Override
            public Cursor cursor() {
                return cursor(BATCH_ROWS);
            }

            @Override
            public Cursor cursor(int maxRows) {
                Iterator<Batch> pieces =
                        Iterators.concat(Iterators.transform(TableScan.until(this::take), batch -> batch.cut(maxRows)));
                return () -> pieces.hasNext() ? pieces.next() : null;
            }

            private synchronized @Nullable Batch take() {
                Batch batch = left.hasNext() ? left.next() : null;
                return batch == null || yielded == columns.size()
                        ? batch
                        : new Batch(batch.size(), batch.columns().subList(0, yielded));
            }
        };
    }
}
