package io.tidewater.cli.cluster;

import com.google.common.base.Throwables;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.objects.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** A command's reads of a store that may be away. Left to their retries, they would wait for a silent one for 90 s each. */
final class StoreQuestions implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final S3ObjectStore store;
    private final Duration patience;

    StoreQuestions(ClusterConfig config) {
        this(config, PATIENCE);
    }

    StoreQuestions(ClusterConfig config, Duration patience) {
        this.store = S3ObjectStore.open(config);
        this.patience = patience;
    }

    /** Empty if the store does not answer. */
    <T> Optional<T> ask(Function<ObjectStore, T> question) {
        CompletableFuture<T> answer =
                CompletableFuture.supplyAsync(() -> question.apply(store), Environment.SYSTEM.io());
        try {
            return Environment.SYSTEM.await(answer, patience) ? Optional.of(answer.join()) : Optional.empty();
        } catch (CompletionException e) {
            if (e.getCause() instanceof StoreException) {
                return Optional.empty();
            }
            Optional.ofNullable(e.getCause()).ifPresent(Throwables::throwIfUnchecked);
            throw e;
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
