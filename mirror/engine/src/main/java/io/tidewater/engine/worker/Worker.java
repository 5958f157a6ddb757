package io.tidewater.engine.worker;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Processes;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.Admission;
import io.tidewater.engine.admission.MemoryGuard;
import io.tidewater.engine.duckdb.ThisProcess;
import io.tidewater.engine.lane.Lane;
import io.tidewater.pgsql.codec.ZoneDatabase;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A query node's child process. It runs DuckDB for heavy queries and those whose strings have no known bound, and it runs shares
 * of large scans. It holds nothing that matters, so it meets any trouble by ending, and it ends with its node.
 */
public final class Worker {
    /** The status of a process that got SIGKILL. */
    static final int KILLED = 137;

    private static final int FAILED = 1;
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(10);
    private static final ThreadFactory SESSIONS = Thread.ofPlatform()
            .name("run-", 0)
            .daemon()
            .stackSize(QueryEngine.STACK_BYTES)
            .factory();

    final Lane quick;
    final Lane heavy;
    final Admission admission;
    final WorkerMemory memory;
    final PausedResults paused;
    final LinkPool node;
    final Map<Long, WorkerSession> runs = new ConcurrentHashMap<>();
    final AtomicLong starts = new AtomicLong();
    private final AtomicLong quickAnswers = new AtomicLong();

    private Worker(EngineLimits limits, LinkPool node) {
        this.node = node;
        MemoryAccount.STRINGS.limitTo(limits.stringBytes());
        // It has no caches.
        MemoryAccount.STATEMENTS.limitTo(Runtime.getRuntime().maxMemory() / 2);
        CompletableFuture<Lane> other = CompletableFuture.supplyAsync(() -> Lane.quick(limits.workerQuickBytes()));
        heavy = Lane.heavy(limits);
        quick = other.join();
        paused = new PausedResults(heavy, limits.heavyBytes());
        admission = new Admission(limits, new MemoryGuard(limits.workerBytes(), true));
        var _ = new SpareThreads(limits.spareThreads(), heavy::newShift, quickAnswers::get);
        memory = new WorkerMemory(limits.workerBytes());
    }

    static List<String> command() {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // Its heap holds only rows on their way, but those may be as large as the node's.
                "-Xmx" + Runtime.getRuntime().maxMemory(),
                "-Xms64m",
                "-Xmn48m",
                "-XX:+UseSerialGC",
                // So that the heap's size says how much of the resident memory is its own.
                "-XX:+AlwaysPreTouch",
                // The JVM ends if it is refused more of this, as it may be beside a runaway.
                "-XX:InitialCodeCacheSize=8m",
                "-XX:-ShrinkHeapInSteps",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=crash.log",
                "-XX:PerMethodRecompilationCutoff=10000",
                "-XX:PerBytecodeRecompilationCutoff=10000",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                Worker.class.getName());
    }

    /** It runs in the folder of the two sockets. Its input ends once the node listens. */
    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            try {
                if (!(failure instanceof Link.Broken)) {
                    failure.printStackTrace(System.err);
                }
            } finally {
                Runtime.getRuntime().halt(FAILED);
            }
        });
        var _ = System.in.read();
        ServerSocketChannel listener = Link.listen(Path.of(WorkerProtocol.WORKER_SOCKET));
        var node = new LinkPool(Path.of(WorkerProtocol.NODE_SOCKET));
        Link control = node.borrow();
        var worker = new Worker(WorkerProtocol.readLimits(control), node);
        Processes.unlinkUnpackedLibraries();
        ThisProcess.dieWithParent();
        // If the machine runs out of memory, the kernel takes this process before its node.
        Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        Collation.learnFrom(new NodeCollations(node));
        ZoneDatabase.learnFrom(digest -> NodeZones.fetch(node, digest));
        Thread.ofPlatform().name("accept").daemon().start(() -> worker.accept(listener));
        Thread.ofPlatform().name("watch").daemon().start(worker::watch);
        worker.obey(control);
    }

    static void end(String reason) {
        System.err.println("The query worker ends, because " + reason + ".");
        Runtime.getRuntime().halt(FAILED);
    }

    private void accept(ServerSocketChannel listener) {
        while (true) {
            var session = new WorkerSession(this, Link.accept(listener));
            memory.enforce();
            SESSIONS.newThread(session::serve).start();
        }
    }

    private void watch() {
        while (true) {
            LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
            if (admission.running() > 0) {
                memory.enforce();
                runs.values().forEach(session -> session.endIfDeaf(WATCH_INTERVAL));
            } else {
                memory.tidy();
            }
        }
    }

    private void obey(Link control) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        while (true) {
            quickAnswers.set(control.readLong());
            for (long run : control.readList(control::readLong)) {
                WorkerSession session = runs.get(run);
                if (session != null) {
                    session.stop(run);
                }
            }
            control.writeLong(memory.usedBytes())
                    .writeLong(system.getProcessCpuTime())
                    .flush();
        }
    }
}
