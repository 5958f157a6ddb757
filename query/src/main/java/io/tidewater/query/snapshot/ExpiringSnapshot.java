package io.tidewater.query.snapshot;

import io.tidewater.base.Environment;
import io.tidewater.query.scan.Cancellation;
import io.tidewater.query.scan.ReadException;
import io.tidewater.query.scan.Scan;
import io.tidewater.query.scan.ScanRequest;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Ends a read that outlasts the retention of replaced files, whether or not it would have met a missing one. */
record ExpiringSnapshot(Snapshot snapshot, Environment environment, long startNanos, Duration retention)
        implements Snapshot {
    @Override
    public long position() {
        return snapshot.position();
    }

    @Override
    public Optional<Instant> commitTime() {
        return snapshot.commitTime();
    }

    @Override
    public List<TableSchema> tables() {
        return snapshot.tables();
    }

    @Override
    public TableSummary summary(int tableId) {
        return snapshot.summary(tableId);
    }

    @Override
    public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
        return snapshot.scan(requests, () -> {
            cancellation.check();
            if (environment.nanoTime() - startNanos > retention.toNanos()) {
                throw new ReadException(
                        ReadException.Reason.EXPIRED,
                        "snapshot too old: this read has lasted longer than tables.retention (%d s)"
                                .formatted(retention.toSeconds()));
            }
        });
    }
}
