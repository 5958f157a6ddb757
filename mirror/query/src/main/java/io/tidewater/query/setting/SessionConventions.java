package io.tidewater.query.setting;

import io.tidewater.base.ClusterConfig;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Conventions;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.session.DumpWarnings;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.system.SourceIdentifiers;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SessionDefaults;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceServer;
import io.tidewater.table.schema.SourceZones;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The settings that give one session's queries their meaning, on top of the source's defaults. As there, a session
 * follows reloads of the server, and keeps the defaults that its role and database had when it began. Here it begins
 * with its first read, since only that has a proven position.
 */
public final class SessionConventions {
    /**
     * @param appliesPolicies the setting {@code row_security}
     * @param generation counts the defaults that the session has inherited before it began
     */
    public record Meaning(
            Conventions conventions, SearchPath path, Rights rights, boolean appliesPolicies, int generation) {
        public Meaning with(Conventions others) {
            return new Meaning(others, path, rights, appliesPolicies, generation);
        }

        public Meaning with(Rights others) {
            return new Meaning(conventions, path, others, appliesPolicies, generation);
        }

        public Catalog catalog(RelationNamespace namespace, String database) {
            return namespace.catalog(database, path, rights, appliesPolicies);
        }
    }

    private final Client client;
    private final BiFunction<SourceAccess, String, Map<String, String>> startingSettings;
    private final Predicate<Attributes> isAwaited;
    private Attributes followed = Attributes.NONE;
    private SourceAccess access = SourceAccess.NONE;
    private Rights rights = Rights.OWNER;
    private String role;
    private @Nullable Map<String, String> overrides;
    private boolean begun;
    private int generation;

    private SessionSettings.@Nullable State parsed;
    private @Nullable Meaning meaning;

    /**
     * @param isAwaited tells by a database's attributes whether its defaults are still to come
     * @param startingSettings gives the user's further defaults
     */
    public SessionConventions(
            Client client,
            Predicate<Attributes> isAwaited,
            BiFunction<SourceAccess, String, Map<String, String>> startingSettings) {
        this.startingSettings = startingSettings;
        this.client = client;
        this.isAwaited = isAwaited;
        client.settings().markProvisional(isAwaited.test(followed));
        role = client.user();
        client.settings().derive("server_version_num", () -> Integer.toString(SourceServer.releaseOf(followed)));
        client.settings().derive("server_version", () -> {
            int release = SourceServer.releaseOf(followed);
            return "%d.%d (Tidewater)".formatted(release / 10_000, release % 10_000);
        });
    }

    @SuppressWarnings("ReferenceEquality") // A record is one object until it changes.
    public void follow(Attributes database, SourceAccess newest) {
        if (database.equals(followed) && (begun || newest == access)) {
            followed = database; // The next comparison is then by identity.
            return;
        }
        followed = database;
        access = newest;
        client.settings().markProvisional(isAwaited.test(database));
        SessionDefaults.of(database).ifPresent(defaults -> {
            role = client.user().equals(ClusterConfig.OWNER) ? defaults.owner() : client.user();
            if (!begun || overrides == null) {
                overrides = new HashMap<>(defaults.overridesFor(role));
                overrides.putAll(startingSettings.apply(newest, role));
                generation++;
            }
            client.settings().inherit(defaults.server(), overrides, SourceZones.of(database));
            meaning = null;
        });
    }

    /** Those that the next statement has. */
    @SuppressWarnings("ReferenceEquality") // They are one object until they change.
    public void take(Rights now) {
        if (now != rights) {
            rights = now;
            parsed = null;
        }
    }

    public void noteRead() {
        begun = true;
    }

    @SuppressWarnings("ReferenceEquality") // The state is one object until it changes.
    public Meaning meaning() {
        SessionSettings settings = client.settings();
        if (meaning == null || parsed != settings.state()) {
            parsed = settings.state();
            Map<Convention, String> unfollowed = new EnumMap<>(Convention.class);
            for (Convention convention : Convention.values()) {
                String value = settings.get(convention.setting());
                if (!convention.follows(value)) {
                    unfollowed.put(convention, value);
                }
            }
            var times = new Conventions.Times(parsed.zone(), parsed.inputStyle());
            var now = new Meaning(
                    new Conventions(times, times, Map.copyOf(unfollowed), DumpWarnings.isDump(client)),
                    SearchPath.parse(
                            settings.get(Convention.SEARCH_PATH.setting()),
                            searcher(),
                            SourceIdentifiers.rulesOf(SourceServer.of(followed))),
                    rights,
                    settings.getBoolean("row_security"),
                    generation);
            // A pool may set the same values in each transaction.
            meaning = meaning != null && meaning.equals(now) ? meaning : now;
        }
        return meaning;
    }

    /** What the search path goes by. The owner's is that of the role which the mirror connects as. */
    private SourceRole searcher() {
        if (!rights.access().exists()) {
            return SourceRole.stored(followed, role);
        }
        Optional<RoleRights> acting = rights.grants().owner()
                ? rights.access().role(role).map(RoleRights::startsAs).map(it -> it.heldBy(Optional.empty()))
                : rights.role();
        return acting.map(RoleRights::searcher).orElseGet(() -> rights.access().searcher(role, Set.of()));
    }
}
