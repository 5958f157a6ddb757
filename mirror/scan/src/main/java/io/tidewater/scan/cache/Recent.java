package io.tidewater.scan.cache;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What queries have just worked out, for others that run beside them, such as the panels of one dashboard. It keeps the last so many
 * bytes, however often they are used. So little of it lives until the next collection.
 */
public final class Recent<K, V> {
    private static final int BYTES_PER_ENTRY = 96;

    private record Halves<K, V>(Map<K, V> newer, AtomicLong newerBytes, Map<K, V> older) {}

    private final long mostBytes;
    private volatile Halves<K, V> halves = new Halves<>(new ConcurrentHashMap<>(), new AtomicLong(), Map.of());

    public Recent(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public @Nullable V get(K key) {
        Halves<K, V> now = halves;
        V value = now.newer.get(key);
        return value != null ? value : now.older.get(key);
    }

    /** The value must never change. */
    public void put(K key, V value, int bytes) {
        Halves<K, V> now = halves;
        now.newer.put(key, value);
        long before = now.newerBytes.getAndAdd(BYTES_PER_ENTRY + bytes);
        if (before <= mostBytes / 2 && before + BYTES_PER_ENTRY + bytes > mostBytes / 2) {
            halves = new Halves<>(new ConcurrentHashMap<>(now.newer.size()), new AtomicLong(), now.newer);
        }
    }
}
