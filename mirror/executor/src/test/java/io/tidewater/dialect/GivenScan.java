package io.tidewater.dialect;

import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A scan of rows that a test has made. */
record GivenScan(List<Batch> batches) implements Scan {
    @Override
    public Pass open() {
        Queue<Batch> rest = new ConcurrentLinkedQueue<>(batches);
        return new Pass() {
            @Override
            public int parallelism() {
                return batches.size();
            }

            @Override
            public Cursor cursor() {
                return rest::poll;
            }
        };
    }

    @Override
    public long estimatedRows() {
        return batches.stream().mapToLong(Batch::size).sum();
    }

    @Override
    public ScanCounts counts() {
        return new ScanCounts(0, 0, 0, estimatedRows(), 0, 0, estimatedRows());
    }
}
