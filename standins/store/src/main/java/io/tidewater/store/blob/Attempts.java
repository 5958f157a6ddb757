package io.tidewater.store.blob;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One request tried on several nodes in order of preference, moving on from those that fail or stall. */
final class Attempts<T> {
    private record Attempt<T>(String node, CompletableFuture<T> reply) {}

    interface Request<T> {
        /** @param advanced may be run, on any thread, whenever the node shows that it is getting on */
        CompletableFuture<T> send(String node, Runnable advanced);
    }

    private final Supplier<List<String>> nodes;
    private final Set<String> known = new HashSet<>();
    private final Deque<String> untried = new ArrayDeque<>();
    private final Request<T> request;
    private final List<CompletableFuture<T>> started = new ArrayList<>();
    private final BlockingQueue<Attempt<T>> finished = new LinkedBlockingQueue<>();
    private final Map<String, T> successes = new LinkedHashMap<>();
    private final Set<String> advancing = ConcurrentHashMap.newKeySet();
    private final List<String> failures = new ArrayList<>();

    /** @param nodes is asked again when all have been tried, since more may be known by then */
    Attempts(Supplier<List<String>> nodes, Request<T> request) {
        this.nodes = nodes;
        this.request = request;
        learnNodes();
    }

    /** Asks the next node, if there is one. */
    void startNext() {
        if (untried.isEmpty()) {
            learnNodes();
        }
        String node = untried.poll();
        if (node != null) {
            CompletableFuture<T> reply = request.send(node, () -> advancing.add(node));
            started.add(reply);
            var _ = reply.whenComplete((_, _) -> finished.add(new Attempt<>(node, reply)));
        }
    }

    /**
     * Waits for so many successes. It asks one more node after each failure, and after each spell of {@code patience} in
     * which too few advanced. Where all are merely busy, that would add to their load.
     */
    boolean await(int wanted, Duration patience, Runnable onAdvance) throws InterruptedIOException {
        while (successes.size() < wanted && successes.size() + running() + untried.size() >= wanted) {
            if (successes.size() + running() < wanted) {
                startNext();
                continue;
            }
            int succeeded = successes.size();
            boolean ended = collect(patience.toNanos());
            if (successes.size() > succeeded || !advancing.isEmpty()) {
                onAdvance.run();
            }
            if (!ended) {
                if (successes.size() + advancing.size() < wanted) {
                    startNext();
                }
                advancing.clear();
            }
        }
        return successes.size() >= wanted;
    }

    /** Gives the attempts that are still running a little longer, and replaces failed ones while fewer than wanted are left. */
    void linger(int wanted, Duration time) throws InterruptedIOException {
        long deadline = System.nanoTime() + time.toNanos();
        do {
            if (!failures.isEmpty() && successes.size() + running() < wanted) {
                startNext();
            }
        } while (running() > 0 && collect(deadline - System.nanoTime()));
    }

    Map<String, T> successes() {
        return successes;
    }

    String failures() {
        return failures.isEmpty() ? "too few nodes are known" : String.join("; ", failures);
    }

    CompletableFuture<Void> allFinished() {
        return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new));
    }

    private void learnNodes() {
        nodes.get().stream().filter(known::add).forEach(untried::add);
    }

    private int running() {
        return started.size() - successes.size() - failures.size();
    }

    private boolean collect(long nanos) throws InterruptedIOException {
        Attempt<T> attempt;
        try {
            attempt = finished.poll(nanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        if (attempt == null) {
            return false;
        }
        advancing.remove(attempt.node());
        if (attempt.reply().isCompletedExceptionally()) {
            failures.add(String.valueOf(attempt.reply().exceptionNow().getMessage()));
        } else {
            successes.put(attempt.node(), attempt.reply().resultNow());
        }
        return true;
    }
}
