package io.tidewater.postgres.facts;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.postgres.connection.BareConnection;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceUrl;
import io.tidewater.table.schema.AskedSettings;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Equipment;
import io.tidewater.table.schema.SessionDefaults;
import io.tidewater.table.schema.SourceServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the {@link SessionDefaults}. The server's own take a new connection, so they are read only after a change. */
final class DefaultSettings implements Fact {
    private static final Logger LOG = LoggerFactory.getLogger(DefaultSettings.class);
    private static final List<String> NAMES = Arrays.stream(Convention.values())
            .map(convention -> Ascii.toLowerCase(convention.setting()))
            .toList();

    /** The companion's extensions go by these. No view lists one until its library is loaded. */
    private static final List<String> OF_EXTENSIONS = List.of(
            "pg_trgm.similarity_threshold",
            "pg_trgm.strict_word_similarity_threshold",
            "pg_trgm.word_similarity_threshold");

    private static final String AMONG_NAMES =
            " IN ('" + String.join("', '", Iterables.concat(NAMES, OF_EXTENSIONS)) + "')";

    /** Those for one database come last, and so beat those for all. A search path without a form in UTF-8 finds nothing. */
    private static final String OVERRIDES = """
            SELECT coalesce(rolname, ''), lower(option_name COLLATE "C"), CASE WHEN @mirror@.is_convertible(option_value) THEN option_value
              WHEN option_name = 'search_path' THEN '' ELSE '%s' END
            FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole, pg_options_to_table(setconfig)
            WHERE (setdatabase = 0 OR setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database()))
              AND lower(option_name COLLATE "C") %s AND @mirror@.is_convertible(rolname)
            ORDER BY setdatabase, 1, 2""".formatted(Convention.UNKNOWN, AMONG_NAMES);

    /** It runs under the search path that the database's owner has chosen, so it finds nothing by that. */
    private static final String OF_SERVER = """
            SELECT name, source, setting FROM pg_catalog.pg_settings WHERE setting IS NOT NULL
            UNION ALL SELECT name, '', coalesce(pg_catalog.current_setting(name, true), '') FROM (VALUES ('%s')) names(name)""".formatted(String.join("'), ('", OF_EXTENSIONS));

    private static final Set<String> OVERRIDING_SOURCES = Set.of("global", "database", "user", "database user");

    private static final String OF_FILES = """
            SELECT lower(s.name COLLATE "C"), coalesce((SELECT f.setting FROM pg_file_settings f
              WHERE lower(f.name COLLATE "C") = lower(s.name COLLATE "C") AND applied ORDER BY seqno DESC LIMIT 1), boot_val, 'Default')
            FROM pg_settings s WHERE lower(s.name COLLATE "C") %s""".formatted(AMONG_NAMES);

    /** A long value of the application's may be a key that is kept out of the database, so it stays there. */
    static final String IF_SHORT =
            "CASE WHEN setting COLLATE \"C\" ~ '^[ -~]{0,7}$' THEN setting ELSE '%s' END".formatted(Convention.UNKNOWN);

    /** The application's own, which no other view lists. */
    private static final String CUSTOM_OF_FILES = """
            SELECT lower(name COLLATE "C"), %s
            FROM pg_file_settings WHERE applied AND name COLLATE "C" ~* '^(?!tidewater[.])[!-~]+[.][!-~]+$'
              AND lower(name COLLATE "C") NOT IN (SELECT lower(name COLLATE "C") FROM pg_settings)
            ORDER BY seqno DESC""".formatted(IF_SHORT);

    private static final String MAY_READ_COMMAND_LINE =
            "SELECT has_function_privilege('pg_read_binary_file(text, bigint, bigint, boolean)', 'EXECUTE')";

    /** Whether the command line may set one of the application's settings. The server keeps it in a file, with each word in quotes. */
    private static final String HAS_CUSTOM_OPTION = """
            SELECT line IS NULL OR EXISTS (SELECT FROM regexp_matches(line, '"(?:--|-c)?([^"=]*[.][^"=]*)=', 'g') hit
              WHERE lower(replace(hit[1], '-', '_') COLLATE "C") NOT IN (SELECT lower(name COLLATE "C") FROM pg_settings))
            FROM encode(pg_read_binary_file('postmaster.opts', 0, 1 << 22, true), 'escape') line""";

    private record Assignment(String role, String name, String value) {}

    /** All that the defaults change with. */
    private record Version(
            String owner,
            String loaded,
            boolean readsFiles,
            boolean readsCommandLine,
            List<Assignment> overrides,
            Attributes equipment,
            Set<String> named) {
        boolean hides(String name) {
            return overrides.stream()
                    .anyMatch(it -> it.name.equals(name) && (it.role.isEmpty() || it.role.equals(owner)));
        }
    }

    private final SourceUrl url;
    private final Fact equipmentAlone;
    private final Fact equipmentWithFiles;
    private final NamedSettings named;
    private @Nullable Version version;
    private Attributes defaults = Attributes.NONE;

    DefaultSettings(CatalogChanges changes, SourceUrl url) {
        equipmentAlone = new PolledFact(changes, Equipment.TOPIC, Equipment.QUERY);
        equipmentWithFiles = new PolledFact(changes, Equipment.TOPIC, Equipment.QUERY_WITH_FILES);
        named = new NamedSettings(changes);
        this.url = url;
    }

    @Override
    public String topic() {
        return SessionDefaults.TOPIC;
    }

    @Override
    public Attributes read(SourceConnection link) {
        List<Assignment> overrides =
                link.query(OVERRIDES, row -> new Assignment(row.getString(1), row.getString(2), row.getString(3)));
        Attributes equipment = (link.test(Equipment.READS_FILES) ? equipmentWithFiles : equipmentAlone).read(link);
        Set<String> names = named.names(link);
        boolean readsCommandLine = link.test(MAY_READ_COMMAND_LINE);
        Version now = link.one(
                """
                SELECT session_user, pg_conf_load_time()::text, has_table_privilege('pg_file_settings', 'SELECT')
                  AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')""",
                row -> new Version(
                        row.getString(1),
                        row.getString(2),
                        row.getBoolean(3),
                        readsCommandLine,
                        overrides,
                        equipment,
                        names));
        if (now.equals(version)) {
            return defaults;
        }
        Map<String, String> server = guess(link, now);
        boolean areAllListed = now.readsFiles() && readsCommandLine && !link.test(HAS_CUSTOM_OPTION);
        Set<String> asked = Set.of();
        try {
            BareConnection.query(url, link, OF_SERVER).stream()
                    .filter(row -> !OVERRIDING_SOURCES.contains(row.get(1)) && !now.hides(row.getFirst()))
                    .forEach(row -> server.replace(Ascii.toLowerCase(row.getFirst()), row.getLast()));
            if (!names.isEmpty()) {
                BareConnection.query(url, link, NamedSettings.query(names))
                        .forEach(row -> server.putIfAbsent(row.getFirst(), row.getLast()));
            }
            asked = Sets.difference(names, NamedSettings.overridden(link));
            version = now;
        } catch (IOException | SQLException e) {
            LOG.warn("The server's default settings could not be read: {}", e.toString());
            if (!defaults.equals(Attributes.NONE)) {
                return defaults;
            }
        }
        OF_EXTENSIONS.forEach(name -> server.remove(name, ""));
        Map<String, Map<String, String>> roles = new TreeMap<>();
        overrides.forEach(
                it -> roles.computeIfAbsent(it.role(), _ -> new TreeMap<>()).put(it.name(), it.value()));
        Map<String, String> database = roles.getOrDefault("", Map.of());
        roles.remove("");
        defaults = new SessionDefaults(now.owner(), server, database, roles)
                .toTopic()
                .withTopic(SourceServer.TOPIC, server(link))
                .withTopic(Equipment.TOPIC, equipment)
                .withTopic(AskedSettings.TOPIC, areAllListed ? Attributes.NONE : AskedSettings.toTopic(asked));
        return defaults;
    }

    /** None of it changes while the server runs. */
    private static Attributes server(SourceConnection link) {
        return Attributes.of(link.query("""
                    SELECT key, value FROM pg_database d, json_each_text(json_build_object(
                      'version', current_setting('server_version_num')::int / 10000, 'release', current_setting('server_version_num'),
                      'provider', datlocprovider, 'collate', datcollate,
                      'ctype', datctype, 'locale', coalesce(to_json(d) ->> 'datlocale', to_json(d) ->> 'daticulocale', ''),
                      'encoding', pg_encoding_to_char(encoding), 'database', datname))
                    WHERE datname = current_database()""", row -> Map.entry(row.getString(1), row.getString(2))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** For the settings that the database or the mirror's own role overrides, so that no connection of ours shows them. */
    private static Map<String, String> guess(SourceConnection link, Version version) {
        Map<String, String> server = new TreeMap<>();
        Iterables.concat(NAMES, OF_EXTENSIONS).forEach(name -> server.put(name, Convention.UNKNOWN));
        // The driver asks for ISO, which leaves the server's order of day and month in place.
        server.put("datestyle", link.one("SELECT current_setting('DateStyle')", row -> row.getString(1)));
        if (version.readsFiles()) {
            link.query(OF_FILES, row -> Map.entry(row.getString(1), row.getString(2)))
                    .forEach(setting -> server.put(setting.getKey(), setting.getValue()));
            link.query(CUSTOM_OF_FILES, row -> Map.entry(row.getString(1), row.getString(2)))
                    .forEach(setting -> server.putIfAbsent(setting.getKey(), setting.getValue()));
        }
        return server;
    }
}
