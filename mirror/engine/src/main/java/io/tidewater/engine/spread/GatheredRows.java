package io.tidewater.engine.spread;

import com.google.common.collect.Iterables;
import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of all parts, as the rest of their query scans them. */
public record GatheredRows(List<Relation.Attribute> columns, List<Batch> batches) {
    /** So many batches are worth one more thread. */
    private static final int BATCHES_PER_THREAD = 32;

    private static final int MOST_LISTED_VALUES = 400_000;

    /** In a set, in a list, and in the scan's own form. */
    private static final int BYTES_PER_VALUE = 128;

    /** Keeps at least the rows of a table in which a column has a value that one of these rows has in its own. */
    public Filter partnersBy(int ownColumnId, Column other) {
        int own = Iterables.indexOf(columns, column -> column.id() == ownColumnId);
        List<Value> listed = Work.ifAffordable(() -> values(own)
                        .distinct()
                        .limit(MOST_LISTED_VALUES + 1)
                        .peek(_ -> Work.charge(BYTES_PER_VALUE))
                        .toList())
                .orElse(null);
        if (listed != null && listed.size() <= MOST_LISTED_VALUES) {
            return listed.isEmpty() ? Filter.FALSE : new Filter.In(other.id(), listed);
        }
        ValueOrder order = ValueOrder.of(other.type());
        return new Filter.Range(
                other.id(),
                new Filter.Bound(values(own).min(order).orElseThrow(), true),
                new Filter.Bound(values(own).max(order).orElseThrow(), true));
    }

    private Stream<Value> values(int column) {
        return batches.stream()
                .map(batch -> batch.columns().get(column))
                .flatMap(vector -> IntStream.range(0, vector.size())
                        .filter(row -> !vector.isNull(row))
                        .<Value>mapToObj(row -> switch (vector) {
                            case LongVector longs -> new Value.OfLong(longs.get(row));
                            case BytesVector bytes -> new Value.OfBytes(bytes.get(row));
                        }));
    }

    public Scan scan(ScanPlan plan) {
        List<Integer> wanted = plan.outputs().stream()
                .map(output -> columns.indexOf(output.column()))
                .toList();
        long rows = batches.stream().mapToLong(Batch::size).sum();
        return new Scan() {
            @Override
            public Pass open() {
                return pass(wanted);
            }

            @Override
            public long estimatedRows() {
                return rows;
            }

            @Override
            public ScanCounts counts() {
                return new ScanCounts(0, 0, 0, rows, 0, 0, rows);
            }
        };
    }

    private Scan.Pass pass(List<Integer> wanted) {
        Queue<Batch> left = new ConcurrentLinkedQueue<>(batches);
        return new Scan.Pass() {
            @Override
            public int parallelism() {
                return 1 + batches.size() / BATCHES_PER_THREAD;
            }

            @Override
            public Scan.Cursor cursor() {
                return () -> {
                    Batch batch = left.poll();
                    return batch == null
                            ? null
                            : new Batch(
                                    batch.size(),
                                    wanted.stream().map(batch.columns()::get).toList());
                };
            }
        };
    }
}
