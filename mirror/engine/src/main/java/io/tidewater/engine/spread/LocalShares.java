package io.tidewater.engine.spread;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.tidewater.engine.worker.ShareWorker;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.split.Split;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Runs only a few shares at once, whichever nodes they come from: in a process apart, or else on their callers' threads. */
final class LocalShares {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private final Supplier<Optional<SplitRunner>> runner;
    private final ShareWorker process;
    private final Counter shares;
    private final int threads;
    private final Semaphore places;

    /** @param runner empty while the node loads the mirror's logs */
    LocalShares(Supplier<Optional<SplitRunner>> runner, ShareWorker process, Counter shares, int threads) {
        this.shares = shares;
        this.runner = runner;
        this.process = process;
        this.threads = threads;
        places = new Semaphore(threads, true);
    }

    int threads() {
        return threads;
    }

    Optional<SplitRunner> runner() {
        return runner.get();
    }

    /** Of a share that a peer has sent. */
    ColumnTotals totals(Split share, Cancellation cancellation) {
        return totals(
                runner.get().orElseThrow(() -> new IllegalStateException("This node is loading the mirror's logs")),
                share,
                cancellation);
    }

    /** For this node's own scans, which go on if it starts to load the mirror's logs again. */
    PartRunner<Split, ColumnTotals> through(SplitRunner loaded) {
        return (share, cancellation) -> totals(loaded, share, cancellation);
    }

    private ColumnTotals totals(SplitRunner loaded, Split share, Cancellation cancellation) {
        while (!Uninterruptibles.tryAcquireUninterruptibly(places, CHECK_INTERVAL)) {
            cancellation.check();
        }
        try {

            shares.increment();
            return process.totals(share, cancellation).orElseGet(() -> loaded.totals(share, cancellation));
        } finally {
            places.release();
        }
    }
}
