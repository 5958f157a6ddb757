package io.tidewater.table.state;

import com.google.common.base.Throwables;
import io.tidewater.base.Environment;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import io.tidewater.table.codec.CorruptDataException;
import java.util.List;
import java.util.stream.Stream;

/** Where readers name the objects whose bytes failed a checksum. A cache may be at fault, so apply looks for itself. */
public record SuspectObjects(Environment environment, ObjectStore store) {
    private static final String PREFIX = "suspects/";

    public void add(String object) {
        Retries.createUnique(environment, store, PREFIX + object, new byte[0]);
    }

    /** Adds the object, if the failure is one of damage. Should that fail, whoever meets the damage next tries again. */
    public void report(Throwable failure) {
        try {
            Throwables.getCausalChain(failure).stream()
                    .flatMap(cause ->
                            cause instanceof CorruptDataException damage ? damage.object().stream() : Stream.empty())
                    .findFirst()
                    .ifPresent(this::add);
        } catch (StoreException e) {
            failure.addSuppressed(e);
        }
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
