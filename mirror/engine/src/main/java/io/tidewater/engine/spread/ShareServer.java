package io.tidewater.engine.spread;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.Settings;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.split.SplitCodec;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.state.DeleteVectors;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The process in which a query node runs shares. It knows only the store, and ends when it is idle or its node has gone. */
public final class ShareServer {
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);
    private static final Duration LONGEST_IDLE = Duration.ofMinutes(2);

    /** What it has spent since it last said so. */
    record Costs(long cpuNanos, long fetchedBytes) {
        byte[] encode() {
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(cpuNanos)
                    .putLong(fetchedBytes)
                    .array();
        }

        static Costs decode(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            return new Costs(in.getLong(), in.getLong());
        }
    }

    private final OutputStream out;
    private final Executor threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final Environment environment = Environment.onThreads(threads, threads);
    private final SplitRunner runner;
    private final Set<Integer> wanted = ConcurrentHashMap.newKeySet();
    private Costs reported = new Costs(0, 0);
    private volatile long usedNanos = environment.nanoTime();

    private ShareServer(ClusterConfig config, OutputStream out) {
        this.out = out;
        ObjectStore store = S3ObjectStore.open(config);
        int requests = Math.toIntExact(config.get(Settings.QUERY_SCAN_REQUESTS));
        // Only the keys of pending changes are kept, for the masks.
        long cacheBytes = Runtime.getRuntime().maxMemory() / 4;
        runner = new SplitRunner(new TableCaches(
                new Storage(store, environment, cacheBytes, cacheBytes / 2, null, requests),
                new DeleteVectors(environment, store, 0)));
    }

    public static void main(String[] arguments) throws IOException {
        OutputStream replies = System.out;
        System.setOut(System.err);
        try {
            ClusterConfig config = Json.parse(
                    ShareMessage.readFrom(System.in, Integer.MAX_VALUE).body(), ClusterConfig.class);
            new ShareServer(config, replies).serve();
        } catch (EOFException _) {
            System.exit(0);
        }
    }

    private void serve() throws IOException {
        threads.execute(this::tidy);
        reportCosts();
        while (true) {
            ShareMessage request = ShareMessage.readFrom(System.in, Integer.MAX_VALUE);
            if (request.body().length == 0) {
                wanted.remove(request.number());
            } else {
                wanted.add(request.number());
                threads.execute(() -> answer(request));
            }
        }
    }

    private void answer(ShareMessage request) {
        byte[] totals = ShareMessage.NOTHING;
        try {
            totals = runner.totals(SplitCodec.decode(request.body()), () -> {
                        if (!wanted.contains(request.number())) {
                            throw new CancellationException();
                        }
                    })
                    .encode();
        } catch (RuntimeException _) {
            // The node runs the share again, and so gets the failure with its type.
        } finally {
            usedNanos = environment.nanoTime();
            wanted.remove(request.number());
            reportCosts();
            send(new ShareMessage(request.number(), totals));
        }
    }

    private void tidy() {
        while (!wanted.isEmpty() || environment.nanoTime() - usedNanos < LONGEST_IDLE.toNanos()) {
            environment.sleep(SWEEP_INTERVAL);
            runner.caches().sweep(_ -> false, _ -> List.of());
        }
        System.exit(0);
    }

    private synchronized void reportCosts() {
        var now = new Costs(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
                runner.caches().storage().bytesFetched());
        send(new ShareMessage(
                ShareMessage.GREETING,
                new Costs(now.cpuNanos - reported.cpuNanos, now.fetchedBytes - reported.fetchedBytes).encode()));
        reported = now;
    }

    private synchronized void send(ShareMessage message) {
        try {
            message.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
