package io.tidewater.query.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.RepeatedJob;
import io.tidewater.base.Settings;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.query.view.OwnObjectLog;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.query.view.SharedIds;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.AccessList;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.NewestAccess;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who may connect, and what each may read. A node that is cut off from the store cannot learn of a revocation, so the last
 * known list holds only for a limited time. After that the node serves the owner alone. An outage of the
 * whole store does not count, since nobody can revoke anything during one.
 */
public final class Users {
    private static final Logger LOG = LoggerFactory.getLogger(Users.class);

    /** A store that has answered nothing for so long is away, and no client waits out its time-out. */
    private static final Duration SILENCE = Duration.ofSeconds(6);
    /** In case it has just come back. */
    private static final Duration LEAST_WAIT = Duration.ofSeconds(2);

    /** Looks are a second apart, so a longer gap means that the node was paused or the store is slow. */
    private static final Duration GAP = Duration.ofSeconds(3);

    /** @param live the node's position when it asked */
    private record Answer(long askedNanos, Optional<Position> live) {}

    /** Schemas that have no {@link SharedIds} left. */
    private record Parted(List<TableSchema> tables, Attributes database) {}

    private final Mirror mirror;
    private final ScramVerifier owner;
    private final AccessStore store;
    private final OwnObjectLog views;
    private final Environment environment;
    private final Standstill standstill;
    private final RepeatedJob reading;
    private final CaptureSilence silence;
    private final Duration timeout;
    private final AtomicLong trustedUntilNanos;
    private final NewestAccess access;
    private final AtomicLong looks = new AtomicLong();
    private volatile boolean everRead;
    private volatile boolean hasSkippedLook;
    private volatile Answer answer;
    private volatile Parted parted = new Parted(List.of(), Attributes.NONE);

    /** The one extra look that clients share until the store next answers. */
    private volatile Supplier<Boolean> extraLook = newExtraLook();

    /**
     * @param silenceAtWriters how long ago the store last answered the nodes that write to it
     * @param sourceTimeout see {@link CaptureSilence}
     */
    public Users(
            String ownerPassword,
            AccessStore store,
            Mirror mirror,
            Supplier<Duration> silenceAtWriters,
            Environment environment,
            Duration timeout,
            Duration sourceTimeout) {
        this.silence = new CaptureSilence(mirror, store.bulletins(), environment, sourceTimeout);
        this.standstill = new Standstill(mirror, silenceAtWriters, environment);
        this.environment = environment;
        this.timeout = timeout;
        reading = new RepeatedJob(
                environment,
                "read the users and their grants",
                Comparators.min(timeout.dividedBy(2), Duration.ofSeconds(30)));
        this.trustedUntilNanos = new AtomicLong(environment.nanoTime());
        this.owner = ScramVerifier.forPassword(ownerPassword);
        this.store = store;
        views = new OwnObjectLog(store.bucket(), environment);
        this.mirror = mirror;
        answer = new Answer(environment.nanoTime(), Optional.empty());
        access = new NewestAccess(
                () -> mirror.latest(Database.LIVE)
                        .map(live -> new NewestAccess.Live(
                                new NewestAccess.At(live.position(), live.database()),
                                live.tables(),
                                mirror.followsMetalog())),
                store.bulletins()::current,
                silence::silentSources);
    }

    /** What the source says of who may read what. */
    public NewestAccess access() {
        return access;
    }

    /** What users have created. It is read, and trusted, along with them. */
    public OwnObjectLog views() {
        return views;
    }

    public ObjectStore bucket() {
        return store.bucket();
    }

    /** Whether the store has answered lately. */
    public boolean hearsStore() {
        return everRead && !isOld(answer);
    }

    /** Looks for changes to the {@link #views} alone. False if the store has not answered in time. */
    public boolean refreshViews() {
        return CompletableFuture.runAsync(views::refresh, environment.io())
                .handle((_, failure) -> failure == null)
                .completeOnTimeout(false, patience().toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    public Optional<UUID> idOf(String name) {
        refreshUnlessAway();
        return requireTrusted().user(name).map(User::id);
    }

    /** Rises about once a second, and then results that are still open check their rights again. */
    long looks() {
        return looks.get();
    }

    /** Until then only the owner could log in. */
    public boolean hasLooked() {
        return looks() > 0;
    }

    /** The outcomes of {@link #refresh}. */
    public RepeatedJob reading() {
        return reading;
    }

    /** In place of {@link #refresh} while no client is connected. It leaves out every other look, which the next client makes up for. */
    public void refreshSeldom() {
        if (everRead && !hasSkippedLook) {
            hasSkippedLook = true;
        } else {
            refresh();
        }
    }

    /** Looks for changes to the users. */
    public void refresh() {
        // Counted from the request, since a slow reply says nothing of the time in between.
        long asked = environment.nanoTime();
        long until = asked + timeout.toNanos();
        try {
            var now = new Answer(asked, mirror.latest(Database.LIVE).map(Snapshot::position));
            store.refresh();
            views.refresh();
            mirror.latest(Database.LIVE).ifPresent(this::partSharedIds);
            if (mayHaveBulletin(now)) {
                store.bulletins().refresh();
            }
            answer = now;
            extraLook = newExtraLook();
            hasSkippedLook = false;
            everRead = true;
            standstill.noteAnswer(asked);
            reading.succeeded();
            trustUntil(until);
        } catch (StoreException e) {
            LOG.debug("The users could not be read", e);
            reading.failed(e);
            if (standstill.hasLasted(timeout.dividedBy(2))) {
                trustUntil(until);
            }
        } catch (RuntimeException e) {
            LOG.warn("The stored users are unreadable: {}", e.getMessage());
            reading.failed(e);
        }
        silence.listen();
        looks.incrementAndGet();
    }

    @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
    private void partSharedIds(Snapshot live) {
        Parted known = parted;
        if (known.tables != live.tables() || known.database != live.database()) {
            new SharedIds(live.tables(), SourceView.all(live.database())).part(store, views);
            parted = new Parted(live.tables(), live.database());
        }
    }

    /** While {@code live} moves, its commits bring the source's privileges. */
    private boolean mayHaveBulletin(Answer now) {
        Answer last = answer;
        return access.now().map(SourceAccess::exists).orElse(true)
                && (isOld(last) || last.live.isEmpty() || last.live.equals(now.live));
    }

    private boolean isOld(Answer last) {
        return environment.nanoTime() - last.askedNanos > GAP.toNanos();
    }

    /** Waits for a look if the regular ones have been missed. If the store is away, only the first clients wait. */
    public void makeUpForPause() {
        if (hasSkippedLook || isOld(answer)) {
            var _ = extraLook.get();
        }
    }

    private Supplier<Boolean> newExtraLook() {
        return Suppliers.memoize(() -> {
            refreshUnlessAway();
            return true;
        });
    }

    private Duration patience() {
        return Comparators.max(LEAST_WAIT, SILENCE.minus(standstill.unanswered()));
    }

    /** Looks for changes on behalf of a client. */
    void refreshUnlessAway() {

        CompletableFuture.runAsync(this::refresh, environment.io())
                .completeOnTimeout(null, patience().toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    public Optional<ScramVerifier> verifier(String name) {
        if (name.equals(ClusterConfig.OWNER)) {
            return Optional.of(owner);
        }
        refreshUnlessAway();
        return requireTrusted().user(name).map(user -> ScramVerifier.parse(user.passwordVerifier()));
    }

    /** The grants, whenever asked, of the user who has this name now. It throws once that user has been removed, or
     * may have been. It is for one thread at a time. */
    public Supplier<Grants> grantsOf(String name) {
        if (name.equals(ClusterConfig.OWNER)) {
            return () -> Grants.OWNER;
        }
        var id = trusted().user(name).orElseThrow(() -> removed(name)).id();
        return new Supplier<>() {
            private AccessList list = AccessList.EMPTY;
            private OwnObjects created = OwnObjects.NONE;
            private Grants grants = Grants.NONE;

            @Override
            @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
            public Grants get() {
                AccessList now = trusted();
                if (now != list || created != views.current()) {
                    OwnObjects newest = views.current();
                    grants = newest.addedTo(
                            now.user(name).filter(user -> user.id().equals(id)).orElseThrow(() -> removed(name)));
                    created = newest;
                    list = now;
                }
                return grants;
            }
        };
    }

    /** What a user who holds these grants now held at a position. What the source gives has its own past. */
    public Grants grantsAt(String name, Grants held, Position position) {
        Optional<UUID> id = store.current().user(name).map(User::id);
        try {
            return (held.asSource() ? Grants.AS_SOURCE : Grants.NONE)
                    .plus(store.at(position)
                            .user(name)
                            .filter(user -> id.equals(Optional.of(user.id())))
                            .map(views.current()::addedTo)
                            .orElse(Grants.NONE));
        } catch (StoreException _) {
            throw unconfirmed();
        }
    }

    /** The owner first. */
    public List<String> names() {
        AccessList list = store.current();
        return Stream.concat(
                        Stream.of(ClusterConfig.OWNER), list.users().stream().map(User::name))
                .toList();
    }

    private AccessList trusted() {
        if (hasLapsed()) {
            refreshUnlessAway();
        } else {
            makeUpForPause();
        }
        return requireTrusted();
    }

    private AccessList requireTrusted() {
        if (!everRead || hasLapsed()) {
            throw unconfirmed();
        }
        return store.current();
    }

    private static PgException unconfirmed() {
        return new PgException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "this node cannot confirm your grants, because it cannot read them from the store")
                .withHint("Try another query node. One that is cut off trusts grants for the setting %s."
                        .formatted(Settings.QUERY_ACCESS_TIMEOUT.name()));
    }

    private void trustUntil(long nanos) {
        trustedUntilNanos.updateAndGet(known -> nanos - known > 0 ? nanos : known);
    }

    private boolean hasLapsed() {
        return environment.nanoTime() - trustedUntilNanos.get() >= 0;
    }

    private static PgException removed(String name) {
        return new PgException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "user \"" + name + "\" has been removed");
    }
}
