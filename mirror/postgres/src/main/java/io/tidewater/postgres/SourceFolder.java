package io.tidewater.postgres;

import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.source.SourceScope;
import java.util.List;
import java.util.Optional;

/** The bucket as a further source's capture sees it: what it keeps for itself lies in a folder of its own, and all else is shared. */
record SourceFolder(ObjectStore store, SourceScope source) implements ObjectStore {
    private static final List<String> OWN = List.of("postgres/", "source-access/");

    String prefix() {
        return "sources/" + source.number() + "/";
    }

    private String stored(String key) {
        return OWN.stream().anyMatch(key::startsWith) ? prefix() + key : key;
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        return store.create(stored(key), bytes);
    }

    @Override
    public Optional<byte[]> get(String key) {
        return store.get(stored(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return store.get(stored(key), offset, length);
    }

    @Override
    public List<ObjectInfo> list(String folder, String after, int limit) {
        int added = stored(folder).length() - folder.length();
        return store.list(stored(folder), stored(after), limit).stream()
                .map(object -> new ObjectInfo(object.key().substring(added), object.size()))
                .toList();
    }

    @Override
    public void delete(String key) {
        store.delete(stored(key));
    }
}
