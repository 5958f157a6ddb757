package io.tidewater.table.state;

import static java.util.Objects.requireNonNullElseGet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.vector.Mask;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Reads the masks of target files, and keeps their stored parts in a bounded cache. Any thread may use it. */
public final class DeleteVectors {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Environment environment;
    private final ObjectStore store;
    private final Cache<Deletes.Stored, Mask> cache;
    private final Map<Deletes.Stored, CompletableFuture<Mask>> loading = new ConcurrentHashMap<>();

    public DeleteVectors(Environment environment, ObjectStore store, long cacheBytes) {
        this.environment = environment;
        this.store = store;
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes)
                .weigher((Deletes.Stored _, Mask mask) -> 200 + (int) mask.retainedBytes())
                .build();
    }

    /** Makes at most one request, which throws {@link MissingFileException} if the version has outlived its retention. */
    public Mask mask(Deletes deletes) {
        return deletes.stored().map(this::load).orElse(Mask.NONE).union(deletes.recent());
    }

    /** Whether {@link #mask} would need no request just now. */
    public boolean isAtHand(Deletes deletes) {
        return deletes.stored().map(cache.asMap()::containsKey).orElse(true);
    }

    /** Saves reading back a vector that this node has just stored. */
    public void remember(Deletes.Stored stored, Mask mask) {
        cache.put(stored, mask);
    }

    public long cachedBytes() {
        return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    /** Whether another vector is unlikely to push one out. */
    public boolean hasRoom() {
        return cachedBytes() < cache.policy().eviction().orElseThrow().getMaximum() / 8 * 7;
    }

    /** Drops all vectors but these. */
    public void retain(Predicate<Extent> wanted) {
        cache.asMap().keySet().removeIf(stored -> !wanted.test(stored.extent()));
    }

    /** Makes one request, and leaves the cache alone. */
    private Mask fetch(Deletes.Stored stored) {
        try {
            return stored.decode(stored.extent().read(environment, store));
        } catch (CorruptDataException e) {
            new SuspectObjects(environment, store).report(e);
            throw e;
        }
    }

    /** All queries of a cold node want the same vectors, so one fetches each. If it fails or stalls, the next tries. */
    private Mask load(Deletes.Stored stored) {
        Mask mask = cache.getIfPresent(stored);
        while (mask == null) {
            var mine = new CompletableFuture<Mask>();
            CompletableFuture<Mask> other = loading.putIfAbsent(stored, mine);
            if (other == null) {
                return loadForAll(stored, mine);
            }
            boolean hasEnded = environment.await(other, PATIENCE);
            if (!hasEnded && loading.replace(stored, other, mine)) {
                return loadForAll(stored, mine);
            }
            if (hasEnded && !other.isCancelled()) {
                mask = other.join();
            }
        }
        return mask;
    }

    private Mask loadForAll(Deletes.Stored stored, CompletableFuture<Mask> awaited) {
        try {
            Mask mask = requireNonNullElseGet(cache.getIfPresent(stored), () -> fetch(stored));
            remember(stored, mask);
            awaited.complete(mask);
            return mask;
        } finally {
            loading.remove(stored, awaited);
            awaited.cancel(false);
        }
    }
}
