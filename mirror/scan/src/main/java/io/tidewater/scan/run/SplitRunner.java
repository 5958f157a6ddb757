package io.tidewater.scan.run;

import io.tidewater.base.Environment;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.PartialAggregate;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.TableCaches;
import java.util.Collections;

/** Runs splits through one process's caches. */
public record SplitRunner(TableCaches caches) {

    /** The split's rows. */
    public Scan open(Split split, Cancellation cancellation) {
        int files = split.slices().size();
        int pending = (int) split.slices().stream()
                .filter(slice -> slice.part() instanceof Part.Pending)
                .count();
        return new SplitScan(
                split,
                caches.view(split.table()),
                new Reading(caches.storage(), cancellation),
                new ScanCounts(files, pending, files, split.rows(), split.rows(), 0, 0));
    }

    /** The partial aggregate of a scan's rows, worked out on at most so many threads. */
    public static <T> T aggregate(Scan scan, PartialAggregate<T> aggregate, Environment environment, int threads) {
        return aggregate(scan.open(), aggregate, environment, threads);
    }

    public static <T> T aggregate(Scan.Pass pass, PartialAggregate<T> aggregate, Environment environment, int threads) {
        return environment
                .inParallel(Collections.nCopies(Math.min(pass.parallelism(), threads), pass), shared -> {
                    Scan.Cursor cursor = shared.cursor();
                    T partial = aggregate.empty();
                    for (Batch batch; (batch = cursor.next()) != null; ) {
                        partial = aggregate.add(partial, batch);
                    }
                    return partial;
                })
                .stream()
                .reduce(aggregate.empty(), aggregate::merge);
    }
}
