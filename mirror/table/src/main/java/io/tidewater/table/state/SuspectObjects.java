package io.tidewater.table.state;

import io.tidewater.base.Environment;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import java.util.List;

/** Where readers name the objects whose bytes failed a checksum. A cache may be at fault, so apply looks for itself. */
public record SuspectObjects(Environment environment, ObjectStore store) {
    private static final String PREFIX = "suspects/";

    public void add(String object) {
        Retries.createUnique(environment, store, PREFIX + object, new byte[0]);
    }

    public List<String> all() {
        return new Listing(environment, store, PREFIX, ".*[^/]")
                .all().stream().map(key -> key.substring(PREFIX.length())).toList();
    }

    public void remove(String object) {
        Retries.call(environment, () -> {
            store.delete(PREFIX + object);
            return object;
        });
    }
}
