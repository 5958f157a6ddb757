package io.tidewater.engine.spread;

import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Gauges;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.DoubleAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a {@link ShareServer} run this node's shares. A scan of everything makes gigabytes of garbage a second, and in the
 * node's own heap each collection of that would pause the dashboards.
 */
final class ShareProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ShareProcess.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** A share is seconds of work. A process that takes this long is killed, since it holds one of few places. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int MOST_REPLY_BYTES = 1 << 20;
    private static final long HEAP_PER_THREAD = 400L << 20;

    private final NodeContext context;
    private final int threads;
    private final DoubleAdder cpuSeconds;
    private final Counter fetchedBytes;
    private final AtomicInteger numbers = new AtomicInteger(ShareMessage.GREETING);
    private @Nullable Child child;

    ShareProcess(NodeContext context, int threads) {
        this.context = context;
        this.threads = threads;
        cpuSeconds = new DoubleAdder();
        context.metrics().watch(Gauges.SHARE_CPU_SECONDS, cpuSeconds::sum);
        fetchedBytes = context.metrics().counter("share_fetched_bytes");
    }

    /** Empty while the process starts, or if it fails. The caller then runs the share, and meets any failure itself. */
    Optional<ColumnTotals> totals(Split share, Cancellation cancellation) {
        try {
            Child current = child();
            return current.ready ? current.totals(share, cancellation) : Optional.empty();
        } catch (IOException e) {
            LOG.debug("The process for shares cannot be reached", e);
            return Optional.empty();
        }
    }

    private synchronized Child child() throws IOException {
        if (child == null || !child.process.isAlive()) {
            Child started = new Child(launch());
            Thread.ofPlatform().name("share-replies").daemon().start(started::listen);
            started.send(new ShareMessage(ShareMessage.GREETING, Json.bytes(context.config())));
            child = started;
        }
        return child;
    }

    private Process launch() throws IOException {
        long heap = Math.min(HEAP_PER_THREAD * threads, Runtime.getRuntime().maxMemory() / 2);
        var builder = new ProcessBuilder(List.of(
                        "nice",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + (heap >> 20) + "m",
                        "-Xms" + (heap >> 20) + "m",
                        "-XX:+UseParallelGC",
                        "-XX:ParallelGCThreads=" + threads,
                        "-XX:+UseTransparentHugePages",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-XX:+PerfDisableSharedMem",
                        // Its standard output carries the replies.
                        "-XX:+DisplayVMOutputToStderr",
                        "-Xlog:all=off:stdout",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        ShareServer.class.getName()))
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    private final class Child {
        final Process process;
        volatile boolean ready;
        private final Map<Integer, CompletableFuture<byte[]>> awaited = new ConcurrentHashMap<>();

        Child(Process process) {
            this.process = process;
        }

        Optional<ColumnTotals> totals(Split share, Cancellation cancellation) throws IOException {
            int number = numbers.incrementAndGet();
            var reply = new CompletableFuture<byte[]>();
            awaited.put(number, reply);
            var ended =
                    new CompletableFuture<Boolean>().completeOnTimeout(false, PATIENCE.toSeconds(), TimeUnit.SECONDS);
            var _ = ended.thenAccept(inTime -> {
                if (!inTime) {
                    process.toHandle().destroyForcibly();
                }
            });
            try {
                return exchange(number, reply, share, cancellation);
            } finally {
                ended.complete(true);
            }
        }

        private Optional<ColumnTotals> exchange(
                int number, CompletableFuture<byte[]> reply, Split share, Cancellation cancellation)
                throws IOException {
            try {
                send(new ShareMessage(number, SplitCodec.encode(share)));
                while (!context.environment().await(reply, CHECK_INTERVAL) && process.isAlive()) {
                    cancellation.check();
                }
                return Optional.of(reply.getNow(ShareMessage.NOTHING))
                        .filter(bytes -> bytes.length > 0)
                        .map(ColumnTotals::decode);
            } finally {
                if (awaited.remove(number) != null && process.isAlive()) {
                    send(new ShareMessage(number, ShareMessage.NOTHING));
                }
            }
        }

        synchronized void send(ShareMessage message) throws IOException {
            message.writeTo(process.getOutputStream());
        }

        void listen() {
            try {
                while (true) {
                    ShareMessage reply = ShareMessage.readFrom(process.getInputStream(), MOST_REPLY_BYTES);
                    if (reply.number() == ShareMessage.GREETING) {
                        ShareServer.Costs costs = ShareServer.Costs.decode(reply.body());
                        cpuSeconds.add(costs.cpuNanos() / 1e9);
                        fetchedBytes.increment((double) costs.fetchedBytes());
                        ready = true;
                    } else {
                        Optional.ofNullable(awaited.remove(reply.number()))
                                .ifPresent(waiter -> waiter.complete(reply.body()));
                    }
                }
            } catch (IOException e) {
                LOG.debug("The process for shares has ended", e);
            } finally {
                process.destroyForcibly();
            }
        }
    }
}
