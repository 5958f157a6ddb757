package io.tidewater.objects;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * All that the mirror asks of S3. Every call is linearizable, blocks, and makes one attempt: {@link Retries} makes
 * more. A call that gets no definite answer throws {@link StoreException}; it never reports an object as absent.
 * Callers change neither the arrays that they pass nor those that they get.
 */
public interface ObjectStore {
    /** Stores the bytes unless the key holds an object. */
    CreateResult create(String key, byte[] bytes);

    Optional<byte[]> get(String key);

    /** Exactly {@code length} bytes from {@code offset}. The range is not empty and lies inside the object. */
    Optional<byte[]> get(String key, long offset, int length);

    /** The same at the start of an array that {@code arrays} gives for a length. It may be longer, and is the caller's to change. */
    default Optional<byte[]> get(String key, long offset, int length, IntFunction<byte[]> arrays) {
        return get(key, offset, length).map(bytes -> {
            byte[] copy = arrays.apply(length);
            System.arraycopy(bytes, 0, copy, 0, length);
            return copy;
        });
    }

    /** The objects whose keys have the prefix and sort after {@code after}, in order: fewer than the limit only at the end. */
    List<ObjectInfo> list(String prefix, String after, int limit);

    /** Does nothing if the key is absent. */
    void delete(String key);
}
