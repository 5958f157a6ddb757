package io.tidewater.engine.worker;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.base.Processes;
import io.tidewater.base.Threads;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.admission.RunningQuery;
import java.io.File;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a node's {@link Worker}. */
public final class WorkerProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);
    private static final Duration BEAT = Duration.ofMillis(40);

    /** Counted in the node's own ticks, so that pausing the whole machine costs no worker its life. */
    private static final int SILENT_SECONDS = 60;

    private static final ThreadFactory FEEDERS = Thread.ofPlatform()
            .name("worker-feed-", 0)
            .uncaughtExceptionHandler(Threads::taskFailed)
            .daemon()
            .factory();

    private final EngineLimits limits;
    private final LongSupplier quickAnswers;

    private final ScanFeeds feeds = new ScanFeeds();
    private final Set<Long> toStop = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<LinkPool> ready = new CompletableFuture<>();
    private final AtomicInteger silentSeconds = new AtomicInteger();
    private final Thread parent =
            Thread.ofPlatform().name("worker-parent").daemon().unstarted(this::live);
    private volatile @Nullable Process process;
    private volatile @Nullable Thread control;
    private volatile long usedBytes;
    private volatile long cpuNanos;
    private volatile boolean closed;

    private WorkerProcess(EngineLimits limits, LongSupplier quickAnswers) {

        this.limits = limits;
        this.quickAnswers = quickAnswers;
    }

    /** Returns at once. */
    static WorkerProcess start(EngineLimits limits, LongSupplier quickAnswers) {
        var worker = new WorkerProcess(limits, quickAnswers);
        worker.parent.start();
        return worker;
    }

    /** Throws {@link Link.Broken} if it ends first. */
    WorkerProcess awaitReady(RunningQuery query) {
        if (!ready.isDone()) {
            query.waitFor(() -> {
                while (!Environment.SYSTEM.await(ready.handle((_, _) -> true), BEAT)) {
                    query.check();
                }
            });
        }
        if (ready.isCompletedExceptionally()) {
            throw new Link.Broken(new IOException("The worker did not start"));
        }
        return this;
    }

    boolean isReady() {
        return ready.state() == Future.State.SUCCESS;
    }

    /** One order and its reply, once it is ready. */
    <T> T call(Function<Link, T> exchange) {
        return ready.join().call(exchange);
    }

    long cpuNanos() {
        return cpuNanos;
    }

    boolean hasEnded() {
        return !parent.isAlive();
    }

    Link borrowLink() {
        return ready.join().borrow();
    }

    void giveBack(Link link, boolean inStep) {
        ready.join().giveBack(link, inStep);
    }

    ScanFeeds feeds() {
        return feeds;
    }

    /** Never waits. A run that has not reached the worker yet does not hear it, so repeat it. */
    void stop(long run) {
        toStop.add(run);
        LockSupport.unpark(control);
    }

    Optional<ProcessHandle> handle() {
        return Optional.ofNullable(process).filter(Process::isAlive).map(Process::toHandle);
    }

    long usedBytes() {
        return usedBytes;
    }

    /** Kills it, and waits until its memory and files are free for the next. */
    @Override
    public void close() {
        closed = true;
        kill();
        Uninterruptibles.joinUninterruptibly(parent);
    }

    private void kill() {
        Process running = process;
        if (running != null) {
            running.destroyForcibly();
        }
    }

    /** The kernel kills the worker when this thread ends. */
    private void live() {
        try {
            Process started = launch();
            process = started;
            // The path of a socket may have only 107 bytes, which the node's folder alone may pass.
            Path folder = Path.of("/proc", Long.toString(started.pid()), "cwd");
            try (ServerSocketChannel listener = Link.listen(folder.resolve(WorkerProtocol.NODE_SOCKET));
                    var links = new LinkPool(folder.resolve(WorkerProtocol.WORKER_SOCKET))) {
                started.getOutputStream().close();
                FEEDERS.newThread(() -> accept(listener, links, started.pid())).start();
                while (!started.waitFor(Duration.ofSeconds(closed ? 0 : 1))) {
                    if (closed || silentSeconds.incrementAndGet() > SILENT_SECONDS) {
                        started.destroyForcibly().waitFor();
                    } else if (silentSeconds.get() > 1) {
                        Processes.resume(Stream.of(started.toHandle()));
                    }
                }
            }
            if (started.exitValue() != Worker.KILLED || !closed) {
                LOG.warn(
                        "The query worker ended with status {}. The next query that needs one starts another.",
                        started.exitValue());
            }
        } catch (IOException | InterruptedException e) {
            if (!closed) {
                LOG.error("Cannot run the query worker.", e);
            }
        } finally {
            kill();
            removeSockets();
            usedBytes = 0;
            ready.cancel(false);
        }
    }

    private Path folder() {
        return limits.spillDirectory().resolveSibling("worker");
    }

    /** Tools that copy a folder stumble over them. */
    private void removeSockets() {
        for (String name : List.of(WorkerProtocol.NODE_SOCKET, WorkerProtocol.WORKER_SOCKET)) {
            var _ = folder().resolve(name).toFile().delete();
        }
    }

    private Process launch() throws IOException {
        Files.createDirectories(limits.spillDirectory());
        Path folder = Files.createDirectories(folder());
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
        removeSockets();
        var builder = new ProcessBuilder(Worker.command())
                .directory(folder.toFile())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().putAll(WorkerMemory.ENVIRONMENT);
        builder.environment()
                .put(
                        "CLASSPATH",
                        Splitter.on(File.pathSeparator)
                                .splitToStream(System.getProperty("java.class.path"))
                                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                                .collect(Collectors.joining(File.pathSeparator)));
        return Processes.start(builder);
    }

    private void accept(ServerSocketChannel listener, LinkPool links, long pid) {
        try {
            Link first = Link.accept(listener);
            control = Thread.ofPlatform().name("worker-control").daemon().start(() -> control(first, links));
            while (true) {
                Link link = Link.accept(listener);
                FEEDERS.newThread(() -> feeds.serve(link, pid)).start();
            }
        } catch (Link.Broken _) {
            // The worker has ended, or could not be fed.
        } finally {
            kill();
        }
    }

    private void control(Link link, LinkPool links) {
        try (link) {
            WorkerProtocol.write(link, limits);
            while (true) {
                List<Long> runs = List.copyOf(toStop);
                runs.forEach(toStop::remove);
                link.writeLong(quickAnswers.getAsLong())
                        .writeList(runs, link::writeLong)
                        .flush();
                usedBytes = link.readLong();
                cpuNanos = link.readLong();
                silentSeconds.set(0);
                ready.complete(links);
                LockSupport.parkNanos(BEAT.toNanos());
            }
        } catch (Link.Broken _) {
            // The worker has ended.
        } finally {
            kill();
        }
    }
}
