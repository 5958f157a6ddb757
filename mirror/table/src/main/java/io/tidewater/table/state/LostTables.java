package io.tidewater.table.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Environment;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import java.util.List;
import java.util.Optional;

/** Where apply names the tables of which the store has lost rows, so that capture can copy them again. */
public final class LostTables {
    private static final String PREFIX = "lost/";

    private final Environment environment;
    private final ObjectStore store;

    public LostTables(Environment environment, ObjectStore store) {
        this.environment = environment;
        this.store = store;
    }

    public List<Integer> ids() {
        return new Listing(environment, store, PREFIX, "\\d{1,9}")
                .all().stream()
                        .map(key -> Integer.valueOf(key.substring(PREFIX.length())))
                        .toList();
    }

    /** One of the objects that the table has lost. */
    public Optional<String> objectOf(int tableId) {
        return Retries.call(environment, () -> store.get(PREFIX + tableId)).map(bytes -> new String(bytes, UTF_8));
    }

    public void add(int tableId, String object) {
        Retries.createUnique(environment, store, PREFIX + tableId, object.getBytes(UTF_8));
    }

    public void remove(int tableId) {
        Retries.call(environment, () -> {
            store.delete(PREFIX + tableId);
            return tableId;
        });
    }
}
