package io.tidewater.dialect;

import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import java.util.Iterator;
import java.util.List;

/** A scan of rows that a test has made. */
record GivenScan(List<Batch> batches) implements Scan, Scan.Pass {
    @Override
    public Pass open() {
        return this;
    }

    @Override
    public int parallelism() {
        return 1;
    }

    @Override
    public Cursor cursor() {
        Iterator<Batch> rest = batches.iterator();
        return () -> rest.hasNext() ? rest.next() : null;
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
