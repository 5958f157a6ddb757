package io.tidewater.capture;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Settings;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.state.AppliedReader;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;

/**
 * Runs {@link Capture} for as long as its node leads the source. It shares the source's process, so it works on
 * platform threads of its own, whose CPU time can be told apart.
 */
public final class CaptureWorker implements Node {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int MAX_ENCODERS = 12;
    private static final Duration STEP_PATIENCE = Duration.ofMillis(100);
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

    private final ExecutorService waiters = Executors.newCachedThreadPool(named("capture-io-"));
    private final ExecutorService encoders = Executors.newFixedThreadPool(
            Math.min(MAX_ENCODERS, Runtime.getRuntime().availableProcessors()), named("capture-encode-"));
    private final LongAdder cpuNanos = new LongAdder();
    private final Capture capture;
    private final Thread reader;
    private volatile boolean closed;

    private CaptureWorker(
            ObjectStore store, UUID mirror, ChangeSource source, SourceList further, CaptureOptions options) {
        Environment environment = Environment.onThreads(
                task -> waiters.execute(() -> meter(task)), task -> encoders.execute(() -> meter(task)));
        AppliedReader applied = new AppliedReader(environment, store, mirror);
        capture = new Capture(
                environment,
                store,
                mirror,
                source,
                further,
                options,
                () -> applied.poll().totalRows());
        reader = named("capture-read-").newThread(this::run);
    }

    public static CaptureWorker start(NodeContext context, ObjectStore store, ChangeSource source) {
        return start(context, store, source, SourceList.NONE);
    }

    public static CaptureWorker start(NodeContext context, ObjectStore store, ChangeSource source, SourceList further) {
        CaptureOptions options = CaptureOptions.of(
                context.get(Settings.CAPTURE_INTERVAL), Runtime.getRuntime().maxMemory());
        return new CaptureWorker(store, context.config().id(), source, further, options).start(context.metrics());
    }

    static CaptureWorker start(
            ObjectStore store, UUID mirror, ChangeSource source, CaptureOptions options, Metrics metrics) {
        return new CaptureWorker(store, mirror, source, SourceList.NONE, options).start(metrics);
    }

    private CaptureWorker start(Metrics metrics) {
        metrics.watch(
                Gauges.CAPTURED_POSITION,
                "The newest position known to be in the bucket.",
                this::published,
                entry -> entry.through().value());
        metrics.watch("captured_rows_total", "Changes captured.", this::published, MetalogEntry::totalRows);
        metrics.watch(
                Gauges.CAPTURE_CPU_SECONDS,
                "Processor time of capture's threads.",
                () -> closed ? Double.NaN : cpuNanos.sum() / 1e9);
        reader.start();
        return this;
    }

    /** See {@link Capture#isStandingBy}. */
    public boolean isStandingBy() {
        return capture.isStandingBy();
    }

    @Override
    public NodeReport report() {
        return capture.report();
    }

    /** See {@link Capture#published}. */
    public Optional<MetalogEntry> published() {
        return capture.published().filter(_ -> !closed);
    }

    @Override
    public void close() {
        boolean hasReaders =
                published().filter(entry -> !entry.head().sources().isEmpty()).isPresent();
        closed = true;
        // An interrupt can close a file that the source is reading, so it is kept for a reader that is stuck.
        Uninterruptibles.joinUninterruptibly(reader, STEP_PATIENCE);
        reader.interrupt();
        Uninterruptibles.joinUninterruptibly(reader, CLOSE_PATIENCE);
        encoders.shutdownNow();
        waiters.shutdownNow();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(waiters, hasReaders ? CLOSE_PATIENCE : Duration.ZERO);
    }

    private void run() {
        try {
            while (!closed) {
                meter(capture::step);
            }
        } catch (CancellationException e) {
            if (!closed) {
                throw e;
            }
        } finally {
            capture.stop();
        }
    }

    private void meter(Runnable task) {
        long before = THREADS.getCurrentThreadCpuTime();
        try {
            task.run();
        } finally {
            cpuNanos.add(THREADS.getCurrentThreadCpuTime() - before);
        }
    }

    private static ThreadFactory named(String prefix) {
        return Thread.ofPlatform().name(prefix, 0).daemon().factory();
    }
}
