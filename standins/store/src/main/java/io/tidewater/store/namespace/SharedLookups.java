package io.tidewater.store.namespace;

import io.tidewater.base.HedgeBudget;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Lets concurrent lookups share one call to the leader. A batch takes no key once it has been sent, so each answer is
 * from after its request arrived. If the leader is late, the other voters are asked, so that objects can be read through an
 * election.
 */
final class SharedLookups {
    /** Lookups that arrive while this many batches are out form the next one. */
    private static final int MAX_IN_FLIGHT = 3;

    private static final Duration PATIENCE = Duration.ofMillis(40);

    /** Enough for an election. A leader that is late because all voters are busy must not make them much busier. */
    private static final int RECALL_BURST = 300;

    interface Leader {
        Map<String, StoredObject> lookup(List<String> keys) throws IOException;
    }

    private static final class Batch {
        final List<String> keys = new ArrayList<>();
        final CompletableFuture<Map<String, StoredObject>> answer = new CompletableFuture<>();
        boolean claimed;
    }

    private final Leader leader;
    private final Function<String, CompletableFuture<StoredObject>> voters;
    private final HedgeBudget recalls = new HedgeBudget(RECALL_BURST);
    private final AtomicLong answeredBatches = new AtomicLong();
    private final Semaphore inFlight = new Semaphore(MAX_IN_FLIGHT);
    private Batch open = new Batch();

    /** @param voters finds an object without the leader, or fails */
    SharedLookups(Leader leader, Function<String, CompletableFuture<StoredObject>> voters) {
        this.voters = voters;
        this.leader = leader;
    }

    /** @param slack how long the lookup may wait for company */
    Optional<StoredObject> lookup(String key, Duration slack) throws IOException {
        Batch batch = join(key);
        recalls.noteRequest();
        try {
            if (!isAnswered(batch, slack) && claim(batch)) {
                Thread.startVirtualThread(() -> send(batch));
            }
            long answered = answeredBatches.get();
            // A leader that answers other lookups meanwhile is busy, not silent.
            if (isAnswered(batch, PATIENCE) || answeredBatches.get() > answered || !recalls.tryHedge()) {
                return Optional.ofNullable(batch.answer.get().get(key));
            }
            CompletableFuture<Map<String, StoredObject>> first = batch.answer.copy();
            var _ = voters.apply(key).thenAccept(object -> first.complete(Map.of(key, object)));
            return Optional.ofNullable(first.get().get(key));
        } catch (ExecutionException e) {
            throw new IOException(batch.answer.exceptionNow().getMessage(), e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static boolean isAnswered(Batch batch, Duration within) throws InterruptedException, ExecutionException {
        try {
            batch.answer.get(within.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        }
    }

    private synchronized Batch join(String key) {
        open.keys.add(key);
        return open;
    }

    private synchronized boolean claim(Batch batch) {
        boolean first = !batch.claimed;
        batch.claimed = true;
        return first;
    }

    private void send(Batch batch) {
        inFlight.acquireUninterruptibly();
        try {
            synchronized (this) {
                open = new Batch();
            }
            batch.answer.complete(leader.lookup(batch.keys));
            answeredBatches.incrementAndGet();
        } catch (IOException | RuntimeException e) {
            batch.answer.completeExceptionally(e);
        } finally {
            inFlight.release();
        }
    }
}
