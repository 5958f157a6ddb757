package io.tidewater.query.access;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import io.tidewater.base.Environment;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.RoleIdentity;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.system.Denials;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.NewestAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.SourceAccess;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one session may read at each moment: its user's newest grants, under the role that it has taken. Unlike in PostgreSQL,
 * that role is checked again for each statement, so that revoking a membership reaches a pool's open connections.
 */
public final class SessionRights {
    private static final Duration POLL = Duration.ofMillis(20);

    /** A role is checked apart, a client's encoding is settled at its login, and only a grant here says who may write own views. */
    private static final Set<String> NOT_INHERITED =
            Set.of(SessionSettings.ROLE, "client_encoding", "default_transaction_read_only");

    /** Sessions with equal rights hold one object, so a plan that has accepted it need not check it again. */
    private static final Interner<Rights> INTERNED = Interners.newWeakInterner();

    /**
     * The setting {@code role}.
     *
     * @param taken empty unless SET has given it
     */
    private record RoleSetting(String name, Optional<RoleIdentity> taken) {}

    private record Known(Grants grants, SourceAccess access, RoleSetting role, Rights rights) {}

    private final Users users;
    private final Client client;
    private final Environment environment;
    private final Runnable checkWanted;
    private final Supplier<Grants> grants;
    private @Nullable Known known;

    /** What each name that the session has had as its default role stood for at the login, or else when it was first used. */
    private final Map<String, RoleIdentity> startingRoles = new HashMap<>();

    public SessionRights(Users users, Client client, Environment environment, Runnable checkWanted) {
        this.users = users;
        this.client = client;
        this.environment = environment;
        this.checkWanted = checkWanted;
        grants = users.grantsOf(client.user());
        client.settings().checkRolesWith(this::checkRole);
    }

    /** For a statement that reads this snapshot, or none. It is one object for as long as nothing changes. */
    public Rights at(Optional<Snapshot> read) {
        return at(read, roleSetting());
    }

    private RoleSetting roleSetting() {
        return new RoleSetting(client.settings().role(), client.settings().takenRole());
    }

    @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
    private Rights at(Optional<Snapshot> read, RoleSetting role) {
        Grants granted = grants.get();
        SourceAccess access = requireAccess(read, granted);
        if (known == null || known.grants != granted || known.access != access || !known.role.equals(role)) {
            Rights found = rights(granted, access, role.name);
            identityOf(found, role.name).ifPresent(now -> requireSameRole(role, now));
            known = new Known(granted, access, role, INTERNED.intern(found));
        }
        if (known.rights.haveLapsed()) {
            throw Denials.lapsed();
        }
        return known.rights;
    }

    private SourceAccess requireAccess(Optional<Snapshot> read, Grants granted) {
        return access(read)
                .or(() -> Optional.of(SourceAccess.NONE).filter(_ -> granted.owner() || read.isEmpty()))
                .orElseThrow(() -> Denials.unknown("the newest privileges"));
    }

    /** Empty for the user's own role, which is whichever has its name. */
    private Optional<RoleIdentity> identityOf(Rights found, String name) {
        return found.role()
                .filter(_ -> !isOwn(name))
                .map(role ->
                        new RoleIdentity(found.access().identity(), role.role().oid()));
    }

    private boolean isOwn(String role) {
        return role.equals(SessionSettings.NO_ROLE) || role.equals(client.user());
    }

    /** Across a restore or a dump, only its name tells a role. */
    private void requireSameRole(RoleSetting role, RoleIdentity now) {
        RoleIdentity taken = role.taken.orElseGet(() -> startingRoles.computeIfAbsent(role.name, _ -> now));
        if (taken.history().equals(now.history()) && taken.oid() != now.oid()) {
            throw new PgException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "permission denied: the role that this session took is no longer called \"%s\""
                                    .formatted(role.name))
                    .withHint("Use SET ROLE again.");
        }
    }

    /** The record as a read of this snapshot would have it, if the node can tell. */
    public Optional<SourceAccess> access(Optional<Snapshot> read) {
        return read.isEmpty()
                ? users.access().now()
                : users.access()
                        .forRead(new NewestAccess.At(
                                read.get().position(), read.get().database()));
    }

    /** Whether a change at the source can narrow them. */
    public boolean dependOnSource() {
        return (!grants.get().owner() || !client.settings().role().equals(SessionSettings.NO_ROLE))
                && users.access().now().filter(SourceAccess::exists).isPresent();
    }

    public void checkLogin() {
        var _ = patiently(() -> access(Optional.empty()).map(access -> ownRights(grants.get(), access)));
        String name = client.settings().role();
        access(Optional.empty())
                .flatMap(access -> access.role(name)
                        .map(role ->
                                new RoleIdentity(access.identity(), role.role().oid())))
                .ifPresent(identity -> startingRoles.putIfAbsent(name, identity));
    }

    /**
     * What the source gives this user's sessions, beside the conventions. The owner gets only the application's own settings.
     *
     * @param name that of the role whose defaults the user has
     */
    public Map<String, String> startingSettings(SourceAccess access, String name) {
        RoleRights own = Rights.of(client.user(), grants.get(), access).role().orElse(null);
        if (own == null) {
            return Maps.filterKeys(
                    access.role(name)
                            .filter(_ -> grants.get().owner())
                            .map(it -> access.settingsOf(it.role()))
                            .orElse(Map.of()),
                    SessionSettings::isCustom);
        }
        Map<String, String> starting = new HashMap<>(access.settingsOf(own.role()));
        starting.keySet()
                .removeIf(key -> NOT_INHERITED.contains(key)
                        || key.startsWith("tidewater.")
                        || Convention.of(key).isPresent());
        if (!own.startsAs().equals(own)) {
            starting.put(SessionSettings.ROLE, own.startsAs().role().name());
        }
        return starting;
    }

    /** That of the user's role. As in PostgreSQL, a superuser has none. */
    public OptionalInt connectionLimit() {
        return access(Optional.empty())
                .flatMap(
                        access -> Rights.of(client.user(), grants.get(), access).role())
                .stream()
                .map(RoleRights::role)
                .filter(role -> !role.superuser() && role.connectionLimit() >= 0)
                .mapToInt(Role::connectionLimit)
                .findAny();
    }

    /**
     * Runs a step again if it fails for what the record is about to tell, or for a grant that the store turns out to have. So a
     * new table or grant works at once.
     */
    public <T> T patiently(Supplier<T> step) {
        long start = environment.nanoTime();
        for (boolean mayAskStore = true; ; ) {
            Grants before = grants.get();
            try {
                return step.get();
            } catch (PgException e) {
                if (environment.nanoTime() - start < Denials.patienceWith(e).toNanos()) {
                    checkWanted.run();
                    environment.sleep(POLL);
                } else if (e.state() == SqlState.INSUFFICIENT_PRIVILEGE && mayAskStore && !before.owner()) {
                    mayAskStore = false;
                    users.refresh();
                    if (grants.get().equals(before)) {
                        throw e;
                    }
                } else {
                    throw e;
                }
            }
        }
    }

    /**
     * For a result that stays open. The returned check costs next to nothing until the rights have changed.
     *
     * @param accept gets new rights, under the role that the statement had, and throws if they do not cover the result
     */
    public Runnable watch(Optional<Snapshot> read, Rights held, Runnable atEachLook, Consumer<Rights> accept) {
        RoleSetting role = roleSetting();
        return new Runnable() {
            private long looks = users.looks();
            private Rights accepted = held;

            @Override
            public void run() {
                long now = users.looks();
                if (now != looks) {
                    accepted = patiently(() -> {
                        Rights current = at(read, role);
                        if (!current.equals(accepted)) {
                            accept.accept(current);
                        }
                        return current;
                    });
                    atEachLook.run();
                    looks = now;
                }
            }
        };
    }

    private Optional<RoleIdentity> checkRole(String role) {
        return patiently(() -> {
            Grants granted = grants.get();
            return identityOf(rights(granted, requireAccess(Optional.empty(), granted), role), role);
        });
    }

    /** Throws for a user that is as at the source, unless the source has its role and lets that in. */
    private Rights ownRights(Grants granted, SourceAccess access) {
        Rights own = Rights.of(client.user(), granted, access);
        if (!own.lackTheirRole()) {
            return own;
        } else if (access.role(client.user()).isEmpty()) {
            throw Denials.absentRole(client.user());
        }
        throw new PgException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                        "role \"%s\" is not permitted to log in".formatted(client.user()))
                .withHint(
                        "At the source it needs LOGIN, CONNECT on the database, and a VALID UNTIL that has not passed.");
    }

    private Rights rights(Grants granted, SourceAccess access, String role) {
        Rights own = ownRights(granted, access);
        if (isOwn(role)) {
            return own;
        } else if (!access.exists() && users.access().now().isEmpty()) {
            throw Denials.unknown("the roles");
        }
        RoleRights taken = access.role(role)
                .orElseThrow(() ->
                        new PgException(SqlState.INVALID_PARAMETER_VALUE, "role \"" + role + "\" does not exist"));
        if (!granted.owner()
                && own.role().filter(it -> it.maySetRole(taken.role().oid())).isEmpty()) {
            throw new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + role + "\"");
        }
        // Whoever takes a role wants its limits.
        return new Rights(
                granted.owner() ? Grants.AS_SOURCE : granted.withUnrestricted(Set.of()),
                access,
                Optional.of(taken.heldBy(Optional.of(client.user()).filter(_ -> !granted.owner()))));
    }
}
