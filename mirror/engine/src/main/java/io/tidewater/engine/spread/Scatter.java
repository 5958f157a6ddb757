package io.tidewater.engine.spread;

import io.tidewater.base.Environment;
import io.tidewater.base.Threads;
import io.tidewater.engine.QueryEngine;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.cache.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a crew run the parts of one query. Each node is dealt a stretch of neighbouring parts, the same one each time, so that it finds
 * their rows in its caches.
 *
 * <pre>
 * a node has finished its own parts   it takes the last one of whoever has most left
 * a peer fails                        its part goes to another node, and after a second failure to this one; it gets no more
 * a peer's part is overdue            this node runs it too, and the first result counts
 * this node fails                     so does the whole
 * </pre>
 */
final class Scatter<P, R> {
    static final ThreadFactory THREADS = Thread.ofPlatform()
            .name("part-", 0)
            .stackSize(QueryEngine.STACK_BYTES)
            .uncaughtExceptionHandler(Threads::taskFailed)
            .daemon()
            .factory();

    private static final Logger LOG = LoggerFactory.getLogger(Scatter.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

    /** A part is overdue after this, and twice the time of the slowest that has ended. */
    private static final Duration GRACE = Duration.ofMillis(200);

    /** Or after this, if none has ended. */
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(5);

    /** The second failure suggests that the fault is the part's. */
    private static final int MOST_FAILURES = 2;

    /** When this node, having nothing else to do, runs a part that a peer still has. */
    enum Takeover {
        /** For parts that fill its caches, or take places from other queries. */
        ONCE_OVERDUE,
        AT_ONCE
    }

    private final class Task {
        final P part;
        final CompletableFuture<R> result = new CompletableFuture<>();
        long startNanos;
        int failures;

        Task(P part) {
            this.part = part;
        }
    }

    private final Crew<P, R> crew;
    private final Takeover takeover;
    private final Environment environment;
    private final List<Task> tasks;
    private final CompletableFuture<?> ended;
    private final Queue<R> arrived = new ConcurrentLinkedQueue<>();

    private final List<Deque<Task>> dealt;
    private final List<Task> orphans = new ArrayList<>();
    private final List<Task> onPeers = new ArrayList<>();
    private final BitSet finishedOne = new BitSet();
    private final BitSet failed = new BitSet();
    private long slowestNanos;

    /** @param firstNode where fewer parts than nodes begin, so that not all small queries load the same nodes */
    Scatter(List<P> parts, Crew<P, R> crew, int firstNode, Takeover takeover, Environment environment) {
        this.takeover = takeover;
        this.crew = crew;
        this.environment = environment;
        tasks = parts.stream().map(Task::new).toList();
        ended = CompletableFuture.allOf(tasks.stream().map(task -> task.result).toArray(CompletableFuture[]::new));
        int nodes = crew.nodes().size();
        dealt = Stream.<Deque<Task>>generate(ArrayDeque::new).limit(nodes).toList();
        for (int i = 0; i < tasks.size(); i++) {
            dealt.get(tasks.size() < nodes ? Math.floorMod(firstNode + i, nodes) : i * nodes / tasks.size())
                    .add(tasks.get(i));
        }
    }

    /**
     * The parts' results, in their order.
     *
     * @param atOnce how many parts a node is given at a time
     * @param onArrival is shown each result, on this thread
     */
    List<R> run(int atOnce, Cancellation cancellation, Consumer<R> onArrival) {
        try {
            IntStream.range(0, atOnce * dealt.size())
                    .forEach(slot ->
                            THREADS.newThread(() -> work(slot % dealt.size())).start());
            for (boolean done = false; !done; ) {
                cancellation.check();
                done = environment.await(ended, CHECK_INTERVAL);
                for (R result; (result = arrived.poll()) != null; ) {
                    onArrival.accept(result);
                }
            }
            Waits.outcome(ended);
        } finally {
            ended.cancel(false);
        }
        return tasks.stream().map(task -> task.result.join()).toList();
    }

    private void work(int node) {
        while (!ended.isDone() && !hasFailed(node)) {
            Task task = take(node);
            if (task == null) {
                environment.await(ended, CHECK_INTERVAL);
            } else {
                attempt(task, node);
            }
        }
    }

    private void attempt(Task task, int node) {
        Cancellation unwanted = () -> {
            if (ended.isDone() || task.result.isDone()) {
                throw new CancellationException();
            }
        };
        try {
            unwanted.check();
            finish(task, node, crew.nodes().get(node).run(task.part, unwanted));
        } catch (RuntimeException | Error e) {
            if (task.result.isDone() || ended.isDone()) {
                return;
            }
            if (node == crew.here() || e instanceof PartsTooLarge) {
                ended.completeExceptionally(e);
            } else {
                LOG.debug("A peer did not finish its part", e);
                giveUp(task, node);
            }
        }
    }

    private synchronized @Nullable Task take(int node) {
        boolean isHere = node == crew.here();
        Task task = dealt.get(node).poll();
        if (task == null) {
            task = removeFirst(orphans, orphan -> isHere || orphan.failures < MOST_FAILURES);
        }
        boolean isLate = isHere && onPeers.stream().anyMatch(this::isOverdue);
        if (task == null && (finishedOne.get(node) || isLate)) {
            task = Collections.max(dealt, Comparator.comparingInt(Deque::size)).pollLast();
        }
        if (task == null && isLate) {
            task = removeFirst(onPeers, this::isOverdue);
        }
        if (task != null) {
            task.startNanos = environment.nanoTime();
            if (!isHere) {
                onPeers.add(task);
            }
        }
        return task;
    }

    private boolean isOverdue(Task task) {
        return takeover == Takeover.AT_ONCE
                || environment.nanoTime() - task.startNanos
                        > (finishedOne.isEmpty() ? FIRST_PATIENCE.toNanos() : GRACE.toNanos() + 2 * slowestNanos);
    }

    private @Nullable Task removeFirst(List<Task> among, Predicate<Task> test) {
        Optional<Task> first = among.stream().filter(test).findFirst();
        first.ifPresent(among::remove);
        return first.orElse(null);
    }

    private synchronized void finish(Task task, int node, R result) {
        if (!task.result.isDone()) {
            onPeers.remove(task);
            finishedOne.set(node);
            slowestNanos = Math.max(slowestNanos, environment.nanoTime() - task.startNanos);
            arrived.add(result);
            task.result.complete(result);
        }
    }

    private synchronized void giveUp(Task task, int node) {
        failed.set(node);
        task.failures++;
        if (onPeers.remove(task)) {
            orphans.add(task);
        }
        orphans.addAll(dealt.get(node));
        dealt.get(node).clear();
    }

    private synchronized boolean hasFailed(int node) {
        return failed.get(node);
    }
}
