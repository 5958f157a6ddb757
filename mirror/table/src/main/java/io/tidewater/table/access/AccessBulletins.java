package io.tidewater.table.access;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.table.schema.Attributes;
import java.util.List;
import java.util.Optional;

/**
 * The records of {@link SourceAccess} that capture stores beside the metalog while it publishes nothing there. Records have
 * numbers in the order of their looks, and the highest holds wherever it is, so a stale writer does no harm. Any thread may call.
 */
public final class AccessBulletins {
    /** The topic of the database's attributes with the {@link #NUMBER} of their record. */
    public static final String TOPIC = "access_look";

    public static final String NUMBER = "number";

    private static final String PREFIX = "source-access/";

    /** @param postedMillis since 1970, by capture's clock */
    public record Bulletin(long number, long postedMillis, Attributes entries) {
        /** Whether it is a later word on the same history than the record in these attributes. */
        public boolean supersedes(Attributes database) {
            return number > numberIn(database)
                    && entries.get(SourceAccess.IDENTITY).equals(SourceAccess.identityIn(database));
        }
    }

    private final ObjectStore store;
    private final Environment environment;
    private final Listing listing;
    private volatile Optional<Bulletin> newest = Optional.empty();

    public AccessBulletins(ObjectStore store, Environment environment) {
        this.store = store;
        this.environment = environment;
        listing = new Listing(environment, store, PREFIX, "\\d{20}");
    }

    public static long numberIn(Attributes database) {
        return database.get(TOPIC + "." + NUMBER).map(Long::parseLong).orElse(0L);
    }

    /** The newest that {@link #refresh} has found. */
    public Optional<Bulletin> current() {
        return newest;
    }

    /** That takes one listing if nothing has changed. */
    public void refresh() {
        long known = newest.map(Bulletin::number).orElse(0L);
        numbers().stream()
                .filter(number -> number > known)
                .max(Long::compare)
                .flatMap(number -> store.get(key(number)))
                .ifPresent(bytes -> adopt(Json.parse(bytes, Bulletin.class)));
    }

    /** Of those in the store, in ascending order. */
    public List<Long> numbers() {
        return listing.all().stream()
                .map(key -> Long.valueOf(key.substring(PREFIX.length())))
                .toList();
    }

    public void post(Bulletin bulletin) {
        Retries.createUnique(environment, store, key(bulletin.number), Json.bytes(bulletin));
        withdrawThrough(bulletin.number - 1);
    }

    public void withdrawThrough(long last) {
        numbers().stream().filter(number -> number <= last).forEach(number -> store.delete(key(number)));
    }

    private synchronized void adopt(Bulletin found) {
        newest = newest.filter(known -> known.number > found.number).or(() -> Optional.of(found));
    }

    private static String key(long number) {
        return PREFIX + "%020d".formatted(number);
    }
}
