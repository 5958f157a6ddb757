package io.tidewater.store.blob;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One request tried on several nodes in order of preference, moving on from those that fail or are slow. */
final class Attempts<T> {
    private record Attempt<T>(String node, CompletableFuture<T> reply) {}

    private final Deque<String> untried;
    private final Function<String, CompletableFuture<T>> request;
    private final List<CompletableFuture<T>> started = new ArrayList<>();
    private final BlockingQueue<Attempt<T>> finished = new LinkedBlockingQueue<>();
    private final Map<String, T> successes = new LinkedHashMap<>();
    private final List<String> failures = new ArrayList<>();

    Attempts(List<String> nodes, Function<String, CompletableFuture<T>> request) {
        this.untried = new ArrayDeque<>(nodes);
        this.request = request;
    }

    /** Asks the next node, if there is one. */
    void startNext() {
        String node = untried.poll();
        if (node != null) {
            CompletableFuture<T> reply = request.apply(node);
            started.add(reply);
            var _ = reply.whenComplete((_, _) -> finished.add(new Attempt<>(node, reply)));
        }
    }

    /** Waits for so many successes, asking one more node after each failure and each spell of {@code patience}. */
    boolean await(int wanted, Duration patience) throws InterruptedIOException {
        while (successes.size() < wanted && successes.size() + running() + untried.size() >= wanted) {
            if (successes.size() + running() < wanted || !collect(patience.toNanos())) {
                startNext();
            }
        }
        return successes.size() >= wanted;
    }

    /** Gives the attempts that are still running a little longer. */
    void linger(Duration time) throws InterruptedIOException {
        long deadline = System.nanoTime() + time.toNanos();
        boolean inTime = true;
        while (inTime && running() > 0) {
            inTime = collect(deadline - System.nanoTime());
        }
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
        if (attempt.reply().isCompletedExceptionally()) {
            failures.add(String.valueOf(attempt.reply().exceptionNow().getMessage()));
        } else {
            successes.put(attempt.node(), attempt.reply().resultNow());
        }
        return true;
    }
}
