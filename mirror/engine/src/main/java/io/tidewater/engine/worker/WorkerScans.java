package io.tidewater.engine.worker;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Settings;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.state.DeleteVectors;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** A worker's own way to the store, for the splits that it is sent. */
final class WorkerScans {
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);

    private final SplitRunner runner;
    private long reportedBytes;

    WorkerScans(ClusterConfig config) {
        Executor threads =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        Environment environment = Environment.onThreads(threads, threads);
        ObjectStore store = S3ObjectStore.open(config);
        int requests = Math.toIntExact(config.get(Settings.QUERY_SCAN_REQUESTS));
        // Only the keys of pending changes are kept, for the masks.
        long cacheBytes = Runtime.getRuntime().maxMemory() / 4;
        var caches = new TableCaches(
                new Storage(store, environment, cacheBytes, cacheBytes / 2, null, requests),
                new DeleteVectors(environment, store, 0));
        runner = new SplitRunner(caches);
        threads.execute(() -> {
            while (true) {
                environment.sleep(SWEEP_INTERVAL);
                caches.sweep(_ -> false, _ -> List.of());
            }
        });
    }

    ColumnTotals totals(Split share, Cancellation cancellation) {
        return runner.totals(share, cancellation);
    }

    /** Since it was last asked. */
    synchronized long newlyFetchedBytes() {
        long before = reportedBytes;
        reportedBytes = runner.caches().storage().bytesFetched();
        return reportedBytes - before;
    }
}
