package io.tidewater.follow;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.objects.ObjectStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * What proving its position adds to a read, and costs. Followers in one process call each other over loopback, on a store
 * with S3's GET latency whose metalog moves four times a second. The arguments are {@code head} or {@code agreement}, the
 * nodes, the reads a second on each, a first port and an empty folder.
 */
final class ReadOrderBenchmark {
    private static final Environment ENVIRONMENT = Environment.SYSTEM;
    private static final Duration WARM_UP = Duration.ofSeconds(10);
    private static final Duration MEASURED = Duration.ofSeconds(10);

    private ReadOrderBenchmark() {}

    static void main(String[] arguments) {
        int nodes = Integer.parseInt(arguments[1]);
        int rate = Integer.parseInt(arguments[2]);
        var written = new WrittenMirror(ENVIRONMENT);
        var requests = new AtomicLong();
        ObjectStore store = HeadCheckBenchmark.slowed(written.store, requests);
        List<NodeSpec> specs = IntStream.range(0, nodes)
                .mapToObj(i -> new NodeSpec(
                        "query-" + i,
                        Role.QUERY,
                        "127.0.0.1",
                        Integer.parseInt(arguments[3]) + i * NodeSpec.PORTS,
                        Path.of(arguments[4], "query-" + i)))
                .toList();
        var config = new ClusterConfig(
                written.id,
                specs,
                Map.of(),
                ClusterConfig.generate(specs, Map.of()).secrets());
        repeat(() -> {
            ENVIRONMENT.sleep(Duration.ofMillis(250));
            written.begin();
            written.publish(1);
        });
        List<MirrorFollower> followers = new ArrayList<>();
        for (NodeSpec spec : specs) {
            var context = new NodeContext(config, spec, false, ENVIRONMENT);
            followers.add(
                    arguments[0].equals("agreement")
                            ? MirrorFollower.start(context, store, new PeerPort(context, store))
                            : new MirrorFollower(ENVIRONMENT, store, written.id, FollowerOptions.of(context))
                                    .startThreads());
        }
        while (!followers.stream().allMatch(follower -> follower.report().serving())) {
            ENVIRONMENT.sleep(Duration.ofMillis(100));
        }
        Queue<Long> waits = new ConcurrentLinkedQueue<>();
        int clients = Math.min(200, rate / 5);
        for (Mirror mirror : followers) {
            for (int i = 0; i < clients; i++) {
                repeat(() -> {
                    LockSupport.parkNanos((long) (ENVIRONMENT.random().nextExponential() * 1e9 * clients / rate));
                    waits.add(timeRead(mirror));
                });
            }
        }
        ENVIRONMENT.sleep(WARM_UP);
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        waits.clear();
        requests.set(0);
        long cpuBefore = system.getProcessCpuTime();
        ENVIRONMENT.sleep(MEASURED);
        double cores = (double) (system.getProcessCpuTime() - cpuBefore) / MEASURED.toNanos();
        long sent = requests.get();
        List<Long> sorted = waits.stream().sorted().toList();
        System.out.printf(
                "%s, %d nodes: %d reads/s, median %.2f ms, p99 %.2f ms, %d store requests/s, %.2f cores%n",
                arguments[0],
                nodes,
                sorted.size() / MEASURED.toSeconds(),
                sorted.get(sorted.size() / 2) / 1e6,
                sorted.get(sorted.size() * 99 / 100) / 1e6,
                sent / MEASURED.toSeconds(),
                cores);
    }

    private static long timeRead(Mirror mirror) {
        long start = ENVIRONMENT.nanoTime();
        while (!mirror.begin(Database.LIVE, ReadOptions.DEFAULT).confirm()) {
            Thread.onSpinWait();
        }
        return ENVIRONMENT.nanoTime() - start;
    }

    private static void repeat(Runnable step) {
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                step.run();
            }
        });
    }
}
