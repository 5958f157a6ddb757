package io.tidewater.testkit;

import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** A store that never fails. */
public final class MemoryStore implements ObjectStore {
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();

    @Override
    public synchronized CreateResult create(String key, byte[] bytes) {
        return objects.putIfAbsent(key, bytes) == null ? new CreateResult.Created() : new CreateResult.Exists();
    }

    @Override
    public synchronized Optional<byte[]> get(String key) {
        return Optional.ofNullable(objects.get(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return get(key).map(bytes -> {
            if (length <= 0 || offset + length > bytes.length) {
                throw new StoreException.PastTheEnd(key, offset, length);
            }
            return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
        });
    }

    @Override
    public synchronized List<ObjectInfo> list(String prefix, String after, int limit) {
        boolean fromPrefix = prefix.compareTo(after) > 0;
        return objects.tailMap(fromPrefix ? prefix : after, fromPrefix).entrySet().stream()
                .takeWhile(object -> object.getKey().startsWith(prefix))
                .limit(limit)
                .map(object -> new ObjectInfo(object.getKey(), object.getValue().length))
                .toList();
    }

    @Override
    public synchronized void delete(String key) {
        objects.remove(key);
    }

    public synchronized List<String> keys() {
        return List.copyOf(objects.keySet());
    }

    /** Flips one bit of a stored object, as a bad disk would. */
    public synchronized void damage(String key, int offset) {
        byte[] bytes = get(key).orElseThrow().clone();
        bytes[offset] ^= 1;
        objects.put(key, bytes);
    }
}
