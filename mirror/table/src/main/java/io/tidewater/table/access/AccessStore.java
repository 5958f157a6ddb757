package io.tidewater.table.access;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.UserError;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * The access list as numbered objects, {@code access/1}, {@code access/2} and so on. Each holds the whole list and is
 * created only if absent, so two changes never overwrite one another. None is ever deleted. Each change is
 * stored under two numbers and readers list, so no one object that the store loses can undo or hide it. Any thread may call.
 */
public final class AccessStore {
    private static final String PREFIX = "access/";
    private static final int FORMAT = 3;

    /** @param id lets a writer whose reply was lost recognize its own revision */
    record Revision(int format, long number, UUID id, AccessList list) {}

    private final ObjectStore store;
    private final Environment environment;
    private final AccessBulletins bulletins;
    private volatile Revision newest = new Revision(FORMAT, 0, new UUID(0, 0), AccessList.EMPTY);

    public AccessStore(ObjectStore store, Environment environment) {
        this.store = store;
        this.environment = environment;
        bulletins = new AccessBulletins(store, environment);
    }

    /** Where the users are, and so what they create. */
    public ObjectStore bucket() {
        return store;
    }

    /** Those in the same store. */
    public AccessBulletins bulletins() {
        return bulletins;
    }

    /** The list as last read: empty, and so admitting no one, until {@link #refresh} has succeeded. */
    public AccessList current() {
        return newest.list();
    }

    /**
     * Reads the newest list. That takes one listing if nothing has changed.
     *
     * @throws StoreException if the store gives no answer
     */
    public AccessList refresh() {
        return head().list();
    }

    /** Stores a change to the newest list, asking again if another change came first. */
    public void update(UnaryOperator<AccessList> change) {
        while (true) {
            Revision head = Retries.call(environment, this::head);
            var next = new Revision(FORMAT, head.number() + 1, environment.newId(), change.apply(head.list()));
            Retries.createUnique(environment, store, key(next.number()), Json.bytes(next));
            if (Retries.call(environment, () -> read(key(next.number())))
                    .orElseThrow()
                    .id()
                    .equals(next.id())) {
                // Whoever takes this number first has built on the change.
                var twin = new Revision(FORMAT, next.number() + 1, next.id(), next.list());
                Retries.createUnique(environment, store, key(twin.number()), Json.bytes(twin));
                return;
            }
        }
    }

    private Revision head() {
        Revision known = newest;
        String after = known.number() == 0 ? "" : key(known.number());
        // A single request shows soon that the store is away, where a listing repeats it.
        if (store.list(PREFIX, after, 1).isEmpty()) {
            return known;
        }
        return new Listing(environment, store, PREFIX, "\\d{12}")
                .after(after, Integer.MAX_VALUE).reversed().stream()
                        .map(this::read)
                        .flatMap(Optional::stream)
                        .findFirst()
                        .map(this::adopt)
                        .orElse(known);
    }

    private synchronized Revision adopt(Revision found) {
        if (found.number() > newest.number()) {
            newest = found;
        }
        return newest;
    }

    private Optional<Revision> read(String key) {
        return store.get(key).map(bytes -> {
            Revision revision = Json.parse(bytes, Revision.class);
            if (revision.format() > FORMAT) {
                throw new UserError("The users in %s were stored by a newer release of Tidewater.".formatted(key));
            }
            return revision;
        });
    }

    private static String key(long number) {
        return PREFIX + "%012d".formatted(number);
    }
}
