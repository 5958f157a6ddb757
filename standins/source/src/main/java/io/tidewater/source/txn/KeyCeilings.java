package io.tidewater.source.txn;

import com.google.common.primitives.Ints;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.replica.View;
import io.tidewater.source.schema.Table;
import io.tidewater.source.storage.KeyRange;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * For each table, a bound above all its stored keys, so that inserting ascending keys reads nothing from storage.
 *
 * <p>A writer raises the bound after its rows are stored but before it releases their locks. So whoever holds the lock on
 * a key at or above the bound knows that the key is free. Raising it no earlier lets concurrent writers, whose keys arrive
 * slightly out of order, all stay above it.
 */
final class KeyCeilings {
    private final Function<KeyRange, Optional<byte[]>> lastStored;
    private final Map<Integer, AtomicReference<byte[]>> byStorage = new ConcurrentHashMap<>();

    KeyCeilings(Replica replica) {
        this(range -> {
            try (View view = replica.view()) {
                return view.rows().lastKey(range);
            }
        });
    }

    KeyCeilings(Function<KeyRange, Optional<byte[]>> lastStored) {
        this.lastStored = lastStored;
    }

    boolean isAboveAll(byte[] key) {
        int storageId = Ints.fromByteArray(key);
        AtomicReference<byte[]> ceiling = byStorage.get(storageId);
        if (ceiling == null) {
            ceiling = byStorage.computeIfAbsent(storageId, this::find);
        }
        return Arrays.compareUnsigned(key, ceiling.get()) >= 0;
    }

    void raise(KeyRange written) {
        int storageId = Ints.fromByteArray(written.from());
        AtomicReference<byte[]> ceiling = byStorage.get(storageId);
        if (ceiling == null) {
            // This waits for a search that is under way, which may not see these rows. A later one will.
            ceiling = byStorage.compute(storageId, (_, found) -> found);
        }
        if (ceiling != null && Arrays.compareUnsigned(ceiling.get(), written.to()) < 0) {
            ceiling.accumulateAndGet(written.to(), (a, b) -> Arrays.compareUnsigned(a, b) >= 0 ? a : b);
        }
    }

    void forget(int storageId) {
        byStorage.remove(storageId);
    }

    private AtomicReference<byte[]> find(int storageId) {
        KeyRange range = Table.rangeOf(storageId);
        return new AtomicReference<>(
                lastStored.apply(range).map(KeyRange::justAfter).orElse(range.from()));
    }
}
