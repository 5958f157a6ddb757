package io.tidewater.query.server;

import io.tidewater.base.ClusterConfig;
import io.tidewater.dialect.Conventions;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.system.SourceIdentifiers;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SessionDefaults;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceServer;
import io.tidewater.table.schema.SourceZones;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The settings that give one session's queries their meaning, on top of the source's defaults. As there, a session
 * follows reloads of the server, and keeps the defaults that its role and database had when it began. Here it begins
 * with its first read, since only that has a proven position.
 */
final class SessionConventions {
    /** @param generation counts the defaults that the session has inherited before it began */
    record Meaning(Conventions conventions, SearchPath path, int generation) {}

    private final Client client;
    private final Predicate<Attributes> isAwaited;
    private Attributes followed = Attributes.NONE;
    private String role;
    private @Nullable Map<String, String> overrides;
    private boolean begun;
    private int generation;

    private SessionSettings.@Nullable State parsed;
    private @Nullable Meaning meaning;

    /** @param isAwaited tells by a database's attributes whether its defaults are still to come */
    SessionConventions(Client client, Predicate<Attributes> isAwaited) {
        this.client = client;
        this.isAwaited = isAwaited;
        client.settings().markProvisional(isAwaited.test(followed));
        role = client.user();
    }

    void follow(Attributes database) {
        if (database.equals(followed)) {
            followed = database; // The next comparison is then by identity.
            return;
        }
        followed = database;
        client.settings().markProvisional(isAwaited.test(database));
        SessionDefaults.of(database).ifPresent(defaults -> {
            role = client.user().equals(ClusterConfig.OWNER) ? defaults.owner() : client.user();
            if (!begun || overrides == null) {
                overrides = defaults.overridesFor(role);
                generation++;
            }
            client.settings().inherit(defaults.server(), overrides, SourceZones.of(database));
            meaning = null;
        });
    }

    void noteRead() {
        begun = true;
    }

    @SuppressWarnings("ReferenceEquality") // The state is one object until it changes.
    Meaning meaning() {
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
            meaning = new Meaning(
                    new Conventions(times, times, Map.copyOf(unfollowed), DumpWarnings.isDump(client)),
                    SearchPath.parse(
                            settings.get(Convention.SEARCH_PATH.setting()),
                            SourceRole.of(followed, role),
                            SourceIdentifiers.rulesOf(SourceServer.of(followed))),
                    generation);
        }
        return meaning;
    }
}
