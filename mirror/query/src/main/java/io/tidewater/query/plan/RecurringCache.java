package io.tidewater.query.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache that keeps only what is asked for twice. A new entry waits in a short queue, so a stream of keys that never recur
 * evicts nothing, and is collected while it is young. Of those that leave the queue, the hash is remembered.
 */
public final class RecurringCache<K, V> {
    public static final Duration LIFETIME = Duration.ofMinutes(10);
    private static final int QUEUE_LENGTH = 32;

    private final long maxQueueWeight;
    private final ToIntFunction<V> weight;
    private final Cache<K, V> recurring;
    private final Map<K, V> queue = new LinkedHashMap<>();
    private final int[] hashesSeen = new int[1 << 16];
    private long queueWeight;

    RecurringCache(long maxWeight, ToIntFunction<V> weight) {
        this.weight = weight;
        maxQueueWeight = maxWeight / 8;
        recurring = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxWeight - maxQueueWeight)
                .<K, V>weigher((_, value) -> weight.applyAsInt(value))
                .expireAfterAccess(LIFETIME)
                .build();
    }

    @Nullable
    V get(K key) {
        V known = recurring.getIfPresent(key);
        return known != null ? known : promote(key);
    }

    /** Returns the value that the key has from now on. */
    synchronized V addIfAbsent(K key, V value) {
        V known = promote(key);
        if (known != null) {
            return known;
        }
        int hash = key.hashCode();
        int slot = Math.floorMod(hash ^ (hash >>> 16), hashesSeen.length);
        if (hashesSeen[slot] == hash) {
            recurring.put(key, value);
            return value;
        }
        hashesSeen[slot] = hash;
        queue.put(key, value);
        queueWeight += weight.applyAsInt(value);
        for (Iterator<V> oldest = queue.values().iterator();
                queue.size() > QUEUE_LENGTH || queueWeight > maxQueueWeight;
                oldest.remove()) {
            queueWeight -= weight.applyAsInt(oldest.next());
        }
        return value;
    }

    private synchronized @Nullable V promote(K key) {
        V waiting = queue.remove(key);
        if (waiting == null) {
            return recurring.getIfPresent(key);
        }
        queueWeight -= weight.applyAsInt(waiting);
        recurring.put(key, waiting);
        return waiting;
    }
}
