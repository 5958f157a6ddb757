package io.tidewater.dialect;

import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** A scan of rows that a test has made. */
record GivenScan(List<Batch> batches, AtomicLong streamedRows) implements Scan {
    GivenScan(List<Batch> batches) {
        this(batches, new AtomicLong());
    }

    /** Overwrites all that a transient cursor may, and is longer than its rows. */
    private static final class ReusedColumn {
        private static final int ROOM = 256;
        private final long[] longs = new long[ROOM];
        private final int[] ints = new int[ROOM];
        private final long[] nulls = Bits.allocate(ROOM);
        private byte[] data = {};

        ColumnVector holding(ColumnVector column) {
            long[] given = column.nulls();
            if (given != null) {
                System.arraycopy(given, 0, nulls, 0, given.length);
            }
            long[] own = given == null ? null : nulls;
            if (column instanceof LongVector values) {
                System.arraycopy(values.values(), 0, longs, 0, column.size());
                return new LongVector(longs, own);
            }
            var strings = (BytesVector) column;
            if (strings.codes() != null) {
                System.arraycopy(strings.codes(), 0, ints, 0, column.size());
                return strings.withCodes(ints, own);
            }
            data = data.length < strings.data().length ? new byte[2 * strings.data().length] : data;
            System.arraycopy(strings.data(), 0, data, 0, strings.data().length);
            System.arraycopy(strings.offsets(), 0, ints, 0, column.size() + 1);
            return new BytesVector(data, ints, null, own);
        }
    }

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

            @Override
            public Cursor transientCursor(int maxRows) {
                List<ReusedColumn> buffers = new ArrayList<>();
                return () -> {
                    Batch batch = rest.poll();
                    if (batch == null) {
                        return null;
                    }
                    streamedRows.addAndGet(batch.size());
                    List<ColumnVector> columns = new ArrayList<>();
                    for (ColumnVector column : batch.columns()) {
                        if (buffers.size() == columns.size()) {
                            buffers.add(new ReusedColumn());
                        }
                        columns.add(buffers.get(columns.size()).holding(column));
                    }
                    return new Batch(batch.size(), columns);
                };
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
