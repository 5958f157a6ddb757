package io.tidewater.log;

import io.tidewater.base.Environment;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import java.time.Duration;
import java.util.Optional;

/**
 * Objects numbered from 1, each created only if absent and never deleted, for what changes seldom. Their keys count down,
 * so that a listing gives the newest first.
 */
public final class Series {
    /** Reads may be waiting, so a write is sent again as soon as it is slower than most. */
    private static final Duration PATIENCE = Duration.ofMillis(75);

    public record Item(String key, long number, byte[] bytes) {}

    private final ObjectStore store;
    private final Environment environment;
    private final String prefix;
    private final Listing keys;

    public Series(ObjectStore store, Environment environment, String prefix) {
        this.store = store;
        this.environment = environment;
        this.prefix = prefix;
        keys = new Listing(environment, store, prefix, "\\d{19}");
    }

    /** The newest as of some moment after this call began, unless that is the known one. Then it takes one GET. */
    public Optional<Item> newestAfter(long known) {
        if (get(known + 1).isEmpty()) {
            return Optional.empty();
        }
        String key = keys.after("", 1).getFirst();
        long number = Long.MAX_VALUE - Long.parseLong(key.substring(prefix.length()));
        return Optional.of(new Item(key, number, existing(number)));
    }

    /** Creates that object unless it exists, and returns what it holds. The one before it must exist. */
    public byte[] offer(long number, byte[] bytes) {
        CreateResult result = Retries.call(
                environment,
                () -> environment.hedged(
                        PATIENCE, () -> store.create(key(number), bytes).definite()));
        return result instanceof CreateResult.Created ? bytes : existing(number);
    }

    private byte[] existing(long number) {
        return get(number).orElseThrow(() -> new DamagedLogException(key(number) + " has been deleted."));
    }

    private Optional<byte[]> get(long number) {
        return Retries.call(environment, () -> store.get(key(number)));
    }

    String key(long number) {
        return prefix + (Long.MAX_VALUE - number);
    }
}
