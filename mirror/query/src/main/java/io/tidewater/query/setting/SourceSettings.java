package io.tidewater.query.setting;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.query.system.SearchPath;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.AskedSettings;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceServer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings as a policy, a view or a function reads them. Its author meant the source's, so it gets only values that this session is
 * known to have there too.
 */
public record SourceSettings(SessionSettings session, Rights rights, SearchPath path, Attributes database) {
    /** Beside the conventions and those with a dot in their names. */
    private static final Set<String> AS_AT_SOURCE = Set.of(
            SessionSettings.ROLE,
            "session_authorization",
            "row_security",
            "transaction_isolation",
            "lc_collate",
            "lc_ctype");

    /** PostgreSQL replaces all others in an application's name, each version in its own way. */
    private static final CharMatcher PRINTABLE = CharMatcher.inRange(' ', '~');

    /** See {@link SessionSettings#known(String, boolean)}. */
    public @Nullable String known(String name, boolean missingOk) {
        String key = Ascii.toLowerCase(name);
        String ofDatabase =
                isKeptFromUser(key) ? rights.access().settingsOfDatabase().get(key) : null;
        if (SessionSettings.UNREADABLE.equals(ofDatabase)) {
            throw PgException.unsupported("reading the source's %s, which has no form in UTF-8,".formatted(key));
        }
        if (ofDatabase == null && mayBeOfServer(key)) {
            throw PgException.unsupported(
                            "reading the source's %s, which capture cannot tell is missing,".formatted(key))
                    .withHint(
                            "SET it. A name that is new to the source's definitions is known within seconds, and any name if capture can list the server's settings.");
        }
        String value = ofDatabase != null ? ofDatabase : session.known(name, missingOk);
        if (value == null
                || key.contains(".")
                || AS_AT_SOURCE.contains(key)
                || Convention.of(key).isPresent()
                || (key.equals("application_name") && PRINTABLE.matchesAllOf(value))) {
            return value;
        }
        return switch (key) {
            case "is_superuser" -> isSuperuser() ? "on" : "off";
            case "server_encoding" -> SourceServer.of(database).encoding();
            default ->
                throw PgException.unsupported(
                        "reading the setting %s in a view, a function or a policy".formatted(key));
        };
    }

    /** Whether the session has no value of its own for one that the server's files may give unseen. */
    public boolean mayBeOfServer(String key) {
        return SessionSettings.isCustom(key)
                && !session.isGiven(key)
                && !session.hasDefault(key)
                && !AskedSettings.isKnown(database, key);
    }

    /** Those of the database that only the source's definitions may read. Every session inherits the thresholds of {@code pg_trgm}. */
    public Set<String> keptFromUser() {
        return Sets.filter(
                rights.access().settingsOfDatabase().keySet(),
                key -> isKeptFromUser(key) && !key.startsWith("pg_trgm."));
    }

    /** A user without a role at the source is not shown the database's settings, which may hold secrets. */
    private boolean isKeptFromUser(String key) {
        return !rights.grants().owner()
                && rights.role().isEmpty()
                && SessionSettings.isCustom(key)
                && !session.isGiven(key);
    }

    /** The owner counts as the role that the mirror connects as. */
    private boolean isSuperuser() {
        return (rights.grants().owner() ? rights.access().role(path.role().actsAs()) : rights.role())
                .filter(acting -> acting.role().superuser())
                .isPresent();
    }
}
