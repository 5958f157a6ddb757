package io.tidewater.scan.index;

import io.tidewater.base.Background;
import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.cache.Cargo;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.cache.Waits;
import io.tidewater.table.state.Extent;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What a range of an object decodes to. The memory cache shelters it, since a query needs it before it can use any page. */
final class Fetched<T> {
    private record Held<T>(T value, long retainedBytes) implements BoundedCache.Weighed {}

    private final Storage storage;
    private final Extent extent;
    private final Function<byte[], T> decoder;
    private final ToLongFunction<T> weigher;
    private final BoundedCache.Slot<Held<T>> slot;

    Fetched(Storage storage, Extent extent, Function<byte[], T> decoder, ToLongFunction<T> weigher) {
        this.storage = storage;
        this.extent = extent;
        this.decoder = decoder;
        this.weigher = weigher;
        slot = storage.memory().newShelteredSlot(() -> true);
    }

    boolean isAtHand() {
        return slot.peek() != null;
    }

    T get() {
        Held<T> held = slot.getIfPresent();
        return (held != null ? held : Waits.forStoreForAll(this::load)).value;
    }

    /** For a query that is about to wait for it. */
    void getSoon() {
        if (!slot.isClaimed()) {
            var _ = Background.forAll(() -> storage.readSoon(this::load));
        }
    }

    void release() {
        slot.clear();
    }

    private Held<T> load() {
        return slot.get(() -> {
            T value =
                    decoder.apply(storage.fetch(Cargo.DIRECTORIES, extent.object(), extent.offset(), extent.length()));
            return new Held<>(value, weigher.applyAsLong(value));
        });
    }
}
