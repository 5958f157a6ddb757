package io.tidewater.source;

import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.Metalog;

/** Shows that this node can list, read and write the store, as capture must, without adding anything to it. */
final class StoreProbe {
    private StoreProbe() {}

    /**
     * It sends the metalog's oldest entry again. Should cleanup have just deleted that, it comes back below the floor, as it
     * would from a stalled writer.
     *
     * @throws io.tidewater.objects.StoreException if a request gets no answer
     */
    static void run(ObjectStore store) {
        for (ObjectInfo entry : store.list(Metalog.NAME + "/", "", 1)) {
            store.get(entry.key())
                    .ifPresent(bytes -> store.create(entry.key(), bytes).definite());
        }
    }
}
