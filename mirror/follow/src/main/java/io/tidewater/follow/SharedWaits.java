package io.tidewater.follow;

import io.tidewater.base.Environment;
import io.tidewater.follow.HeadCheck.NoAnswerException;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.cache.Waits;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Lets one caller do a wait for all with an equal key, so that its cost does not grow with their number. */
final class SharedWaits<K> {
    private final Environment environment;
    private final Map<K, CompletableFuture<Void>> running = new ConcurrentHashMap<>();

    SharedWaits(Environment environment) {
        this.environment = environment;
    }

    /** All share a {@link NoAnswerException}. After any other failure, such as its caller's cancel, another takes over. */
    void await(K key, Cancellation cancellation, Runnable wait) {
        var mine = new CompletableFuture<Void>();
        for (CompletableFuture<Void> theirs; (theirs = running.putIfAbsent(key, mine)) != null; ) {
            Waits.inCrowd(environment, theirs, cancellation);
            if (!theirs.isCancelled()) {
                Waits.outcome(theirs);
                return;
            }
        }
        try {
            wait.run();
            mine.complete(null);
        } catch (NoAnswerException e) {
            mine.completeExceptionally(e);
            throw e;
        } finally {
            running.remove(key);
            mine.cancel(false);
        }
    }
}
