package io.tidewater.engine.worker;

import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.engine.EngineLimits;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitCodec;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second {@link Worker} for this node's shares of large scans, for as long as there are any. They make gigabytes of
 * garbage a second, and each collection of that would pause the queries in the node or in its first worker.
 */
public final class ShareWorker {
    private static final Logger LOG = LoggerFactory.getLogger(ShareWorker.class);
    private static final Duration LONGEST_IDLE = Duration.ofMinutes(2);
    private static final long HEAP_PER_THREAD = 400L << 20;

    private final NodeContext context;
    private final int threads;
    private final Counter fetchedBytes;
    private final AtomicLong runs = new AtomicLong();
    private volatile long usedNanos;
    private @Nullable WorkerProcess current;
    private long formerCpuNanos;

    public ShareWorker(NodeContext context, int threads) {
        this.context = context;
        this.threads = threads;
        context.metrics().watch(Gauges.SHARE_CPU_SECONDS, () -> cpuNanos() / 1e9);
        fetchedBytes = context.metrics().counter("share_fetched_bytes");
    }

    /** Empty while the worker starts, or if it fails. The caller then runs the share, and meets any failure itself. */
    public Optional<ColumnTotals> totals(Split share, Cancellation cancellation) {
        WorkerProcess worker = current();
        try {
            return worker.isReady() ? worker.call(link -> ask(worker, link, share, cancellation)) : Optional.empty();
        } catch (Link.Broken e) {
            LOG.debug("The worker for shares has ended", e);
            return Optional.empty();
        }
    }

    private Optional<ColumnTotals> ask(WorkerProcess worker, Link link, Split share, Cancellation cancellation) {
        long run = runs.incrementAndGet();
        link.writeChoice(WorkerProtocol.Order.RUN_SHARE)
                .writeLong(run)
                .writeBytes(Json.bytes(context.config()))
                .writeBytes(SplitCodec.encode(share))
                .flush();
        link.awaitInput(() -> {
            usedNanos = System.nanoTime();
            try {
                cancellation.check();
            } catch (RuntimeException e) {
                worker.stop(run);
                throw e;
            }
        });
        if (link.readChoice(WorkerProtocol.Reply.class) != WorkerProtocol.Reply.TOTALS) {
            LOG.debug("The worker could not run a share", WorkerProtocol.readError(link));
            return Optional.empty();
        }
        fetchedBytes.increment((double) link.readLong());
        return Optional.of(ColumnTotals.decode(link.readBytes()));
    }

    private synchronized WorkerProcess current() {
        usedNanos = System.nanoTime();
        if (current == null || current.hasEnded()) {
            formerCpuNanos = cpuNanos();
            long heap = Math.min(HEAP_PER_THREAD * threads, Runtime.getRuntime().maxMemory() / 2);
            WorkerProcess started = WorkerProcess.start(
                    EngineLimits.of(context).ofShareWorker(), () -> 0, Worker.Launch.forShares(heap, threads));
            Thread.ofPlatform().name("end-idle-worker").daemon().start(() -> endOnceIdle(started));
            current = started;
        }
        return current;
    }

    private void endOnceIdle(WorkerProcess worker) {
        while (!worker.hasEnded() && System.nanoTime() - usedNanos < LONGEST_IDLE.toNanos()) {
            Environment.SYSTEM.sleep(LONGEST_IDLE.dividedBy(10));
        }
        worker.close();
    }

    private synchronized long cpuNanos() {
        return formerCpuNanos + (current == null ? 0 : current.cpuNanos());
    }
}
