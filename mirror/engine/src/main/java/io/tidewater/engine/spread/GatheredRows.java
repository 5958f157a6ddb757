package io.tidewater.engine.spread;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The rows of all parts, as the rest of their query scans them. */
public record GatheredRows(List<Relation.Attribute> columns, List<Batch> batches) {
    /** So many batches are worth one more thread. */
    private static final int BATCHES_PER_THREAD = 32;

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
