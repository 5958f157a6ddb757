package io.tidewater.apply;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An apply node: a thread for each duty of an {@link ApplyWorker}. */
public final class ApplyNode implements Node {
    private static final Logger LOG = LoggerFactory.getLogger(ApplyNode.class);
    private static final RetryPolicy AFTER_FAILURE = RetryPolicy.every(Duration.ofSeconds(1));
    /** The request's own retries have backed off already. */
    private static final RetryPolicy AFTER_OUTAGE = RetryPolicy.every(Duration.ofMillis(200));

    private final Environment environment;
    private final ApplyWorker worker;
    private final List<Thread> threads;
    private volatile boolean closed;

    private ApplyNode(Environment environment, ApplyWorker worker) {
        this.environment = environment;
        this.worker = worker;
        threads = Stream.concat(
                        Stream.of(Duty.values())
                                .map(duty -> thread(duty.name(), duty.purpose(), () -> worker.step(duty))),
                        Stream.of(thread("stock_keys", "keep keys on disk", worker::stockKeys)))
                .toList();
    }

    public static Node start(NodeContext context, ObjectStore store) {
        KeyDisk keyDisk = KeyDisk.in(context.self().dataDir().resolve("keys"), context.get(Settings.APPLY_KEY_DISK));
        return start(
                context.environment(),
                new ApplyWorker(context.environment(), store, ApplyOptions.of(context), keyDisk),
                context.metrics());
    }

    public static Node start(Environment environment, ObjectStore store, ApplyOptions options, Metrics metrics) {
        return start(environment, new ApplyWorker(environment, store, options), metrics);
    }

    private static Node start(Environment environment, ApplyWorker worker, Metrics metrics) {
        worker.register(metrics);
        ApplyNode node = new ApplyNode(environment, worker);
        node.threads.forEach(Thread::start);
        return node;
    }

    @Override
    public NodeReport report() {
        return worker.report();
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1)));
    }

    private Thread thread(String name, String purpose, Supplier<Duration> step) {
        return Thread.ofPlatform()
                .name("apply-" + name.toLowerCase(Locale.ROOT))
                .daemon()
                .unstarted(() -> perform(purpose, step));
    }

    private void perform(String purpose, Supplier<Duration> step) {
        try {
            while (!closed) {
                environment.sleep(untilItSucceeds(purpose, step));
            }
        } catch (RuntimeException e) {
            // Closing interrupts a step or a pause, and whatever that throws ends the thread.
            if (!closed) {
                throw e;
            }
        }
    }

    private Duration untilItSucceeds(String purpose, Supplier<Duration> step) {
        AtomicReference<String> lastFailure = new AtomicReference<>("");
        Predicate<RuntimeException> tryAgain = e -> {
            if (!closed && !e.toString().equals(lastFailure.getAndSet(e.toString()))) {
                LOG.warn(
                        "Cannot {}, and will try again: {}",
                        purpose,
                        e.getMessage(),
                        e instanceof StoreException || e instanceof UserError ? null : e);
            }
            return !closed;
        };
        return AFTER_FAILURE.call(
                environment,
                () -> AFTER_OUTAGE.call(
                        environment, step, StoreException.class, e -> !e.permanent() && tryAgain.test(e)),
                RuntimeException.class,
                tryAgain);
    }
}
