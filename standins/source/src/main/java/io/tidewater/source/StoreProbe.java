package io.tidewater.source;

import io.tidewater.log.Epoch;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.Metalog;

/** Shows that this node can list, read and write the store, as capture must. */
final class StoreProbe {
    /** A route may pass small packets and lose full ones. */
    private static final int BYTES = 256 << 10;

    private StoreProbe() {}

    /**
     * Its object is of the epoch that has no writer, so cleanup takes one that is left behind for an orphan.
     *
     * @throws io.tidewater.objects.StoreException if a request gets no answer
     */
    static void run(ObjectStore store, String node) {
        String key = Metalog.objectKey(Epoch.ZERO, Integer.toUnsignedLong(node.hashCode()));
        var _ = store.list(Metalog.NAME + "/", "", 1);
        var _ = store.create(key, new byte[BYTES]).definite();
        var _ = store.get(key);
        store.delete(key);
    }
}
