package io.tidewater.apply.work;

import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.Metalog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** Counts the reads and writes of rows that have succeeded, which tells slow work from none. */
public final class MeteredStore implements ObjectStore {
    private final ObjectStore store;
    private final LongAdder transfers = new LongAdder();

    public MeteredStore(ObjectStore store) {
        this.store = store;
    }

    public long transfers() {
        return transfers.sum();
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        CreateResult result = store.create(key, bytes);
        return result instanceof CreateResult.Unknown ? result : counted(key, result);
    }

    @Override
    public Optional<byte[]> get(String key) {
        return counted(key, store.get(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return counted(key, store.get(key, offset, length));
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        return store.list(prefix, after, limit);
    }

    @Override
    public void delete(String key) {
        store.delete(key);
    }

    private <T> T counted(String key, T result) {
        if (key.startsWith(ObjectNames.TABLES) || key.startsWith(Metalog.OBJECT_PREFIX)) {
            transfers.increment();
        }
        return result;
    }
}
