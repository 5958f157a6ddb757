package io.tidewater.table.access;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The access list as numbered objects, {@code access/1}, {@code access/2} and so on. Each holds the whole list and is
 * created only if absent, so two changes never overwrite one another. None is ever deleted. Each change is
 * stored under two numbers and readers list, so no one object that the store loses can undo or hide it. A reader
 * that finds the newest gone puts it back. One that has restarted since repeats only what that took away, since the bucket
 * may have been restored, and a later grant could name another table there. Any thread may call.
 *
 * <p>An empty object such as {@code access/3.1234} dates a change by the mirror's position.
 */
public final class AccessStore {
    private static final String PREFIX = "access/";
    private static final int FORMAT = 3;
    private static final int MAX_SEEN_IDS = 1000;
    private static final Logger LOG = LoggerFactory.getLogger(AccessStore.class);

    /** @param id lets a writer whose reply was lost recognize its own revision */
    record Revision(int format, long number, UUID id, AccessList list) {}

    /** The keys that date the changes up to a number. */
    private record Dates(long through, List<String> keys) {}

    private final ObjectStore store;
    private final Environment environment;
    private final AccessBulletins bulletins;
    private final Cache<Long, AccessList> listsBefore =
            CacheBuilder.newBuilder().maximumSize(16).build();
    private volatile Dates dates = new Dates(0, List.of());
    private volatile Revision newest = new Revision(FORMAT, 0, new UUID(0, 0), AccessList.EMPTY);

    private final Optional<Path> file;
    private volatile Optional<SeenUsers> seenBeforeStart;
    private List<UUID> seenIds;
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    public AccessStore(ObjectStore store, Environment environment) {
        this(store, environment, Optional.empty());
    }

    /** One that keeps the newest list in the node's folder too. */
    public AccessStore(ObjectStore store, NodeContext node) {
        this(
                store,
                node.environment(),
                Optional.of(
                        node.self().dataDir().resolve("users-" + node.config().id())));
    }

    AccessStore(ObjectStore store, Environment environment, Optional<Path> file) {
        this.file = file;
        seenBeforeStart = file.flatMap(SeenUsers::read);
        seenIds = seenBeforeStart.map(SeenUsers::earlier).orElse(List.of());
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
        seenBeforeStart.ifPresent(this::repeatLostRevocations);
        return head().list();
    }

    private void repeatLostRevocations(SeenUsers seen) {
        var other = new AccessStore(store, environment);
        Revision stored = other.head();
        if (seen.follows(stored)
                && !stored.list().narrowedTo(seen.revision().list()).equals(stored.list())) {
            LOG.warn("The bucket lacks the last changes to the users. What those took away is taken away again.");
            other.update(list -> list.narrowedTo(seen.revision().list()));
        }
        seenBeforeStart = Optional.empty();
    }

    /** Stores a change to the newest list, asking again if another change came first. */
    public void update(UnaryOperator<AccessList> change) {
        update(Optional.empty(), change);
    }

    /** The same for one that gives access, and that {@link #at} must leave out before the mirror's present position. */
    public void grant(Position present, UnaryOperator<AccessList> change) {
        update(Optional.of(present), change);
    }

    /**
     * The {@link #current} list as it was before the first grant that came after this position. Releases up to 0.5.0 dated none.
     *
     * @throws StoreException if the store gives no answer
     */
    public AccessList at(Position position) {
        Revision head = newest;
        Dates known = dates;
        if (known.through < head.number()) {
            known = new Dates(head.number(), new Listing(environment, store, PREFIX, "\\d{12}\\.\\d{1,18}").all());
            dates = known;
        }
        return known.keys.stream()
                .filter(key -> Long.parseLong(key.substring(key.indexOf('.') + 1)) > position.value())
                .map(key -> Long.parseLong(key.substring(PREFIX.length(), key.indexOf('.'))))
                .filter(number -> number <= head.number())
                .findFirst()
                .map(number -> listsBefore.asMap().computeIfAbsent(number, this::readBefore))
                .orElse(head.list());
    }

    private AccessList readBefore(long number) {
        return Retries.call(environment, () -> read(key(number - 1)))
                .map(Revision::list)
                .orElse(AccessList.EMPTY);
    }

    private void update(Optional<Position> date, UnaryOperator<AccessList> change) {
        while (true) {
            Revision head = Retries.call(environment, this::head);
            var next = new Revision(FORMAT, head.number() + 1, environment.newId(), change.apply(head.list()));
            date.ifPresent(position ->
                    Retries.createUnique(environment, store, key(next.number()) + "." + position.value(), new byte[0]));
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
        List<ObjectInfo> fromKnown = store.list(PREFIX, after.isEmpty() ? "" : key(known.number() - 1) + "z", 2);
        if (fromKnown.stream().noneMatch(object -> object.key().matches(PREFIX + "\\d{12}"))) {
            putBack(known);
        }
        if (fromKnown.stream().allMatch(object -> object.key().equals(after))) {
            return known;
        }
        return new Listing(environment, store, PREFIX, "\\d{12}")
                .after(after, Integer.MAX_VALUE).reversed().stream()
                        .map(this::read)
                        .flatMap(Optional::stream)
                        .findFirst()
                        .map(found -> adopt(found, predecessors(found)))
                        .orElse(known);
    }

    /** Others would go by an older list. A bucket that has none was emptied, and stays so. */
    private void putBack(Revision lost) {
        if (lost.number() > 0 && !store.list(PREFIX, "", 1).isEmpty()) {
            Retries.createUnique(environment, store, key(lost.number()), Json.bytes(lost));
        }
    }

    /** One of the two before it is of the previous change, which this node may have missed. */
    private List<UUID> predecessors(Revision found) {
        return LongStream.of(found.number() - 1, found.number() - 2)
                .filter(number -> file.isPresent() && number > newest.number())
                .mapToObj(number -> read(key(number)))
                .flatMap(Optional::stream)
                .map(Revision::id)
                .toList();
    }

    private synchronized Revision adopt(Revision found, List<UUID> predecessors) {
        if (found.number() > newest.number()) {
            newest = found;
            seenIds = Streams.concat(Stream.of(found.id()), predecessors.stream(), seenIds.stream())
                    .distinct()
                    .limit(MAX_SEEN_IDS)
                    .toList();
            var seen = new SeenUsers(found, seenIds);
            // A disk that hangs must not keep a revocation from taking effect.
            file.ifPresent(path -> writing = writing.thenRunAsync(() -> seen.write(path), environment.io()));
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
