package io.tidewater.postgres.facts;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.SessionDefaults;
import java.util.Set;

/**
 * No view lists the application's settings that the server's command line gives, nor those of files that capture may not read.
 * So the server is asked for each literal in a policy, view or function that could be the name of one. Where a reader of
 * settings has a prefix such as {@code 'app.'}, any literal word could be the rest.
 */
final class NamedSettings {
    /** Printing a stored tree would lock its tables, so its constants are read as bytes. It takes tests of the tree and of those. */
    private static final String CONSTANTS = """
            SELECT (SELECT string_agg(chr(code::int), '') FROM unnest(codes[5:]) code)
            FROM trees, string_to_table(tree, ':constvalue ') rest, string_to_array(split_part(split_part(left(rest, 1000), ' ]', 1), '[ ', 2), ' ') codes
            WHERE %s AND CASE WHEN %s THEN array_to_string(codes[5:], ' ') || ' ' ~ '^(([3-9]|1[01])[0-9] |12[012] )+$' END""";

    /** The numbers are the oids of {@code current_setting}. */
    private static final String NAMES = """
            WITH trees(tree) AS (
              SELECT polqual::text FROM pg_policy UNION ALL SELECT ev_action::text FROM pg_rewrite WHERE oid >= 16384
              UNION ALL SELECT concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384),
            prefixes(prefix) AS MATERIALIZED (
              SELECT DISTINCT substring(text COLLATE "C" FROM '^([A-Za-z0-9_.]+[.])(?:%%[sI])?$') FROM (%s
                UNION SELECT hit[1] FROM pg_proc, regexp_matches(prosrc, '[''$]([A-Za-z0-9_.%%]+)(?=[''$])', 'g') hit
                WHERE oid >= 16384 AND prosrc ~* 'current_setting') found(text)),
            literals(name) AS (%s
              UNION SELECT hit[1] FROM pg_proc, regexp_matches(prosrc, '[''$]([A-Za-z0-9_]+[.][A-Za-z0-9_.]+)(?=[''$])', 'g') hit WHERE oid >= 16384
              UNION SELECT (prefix || word COLLATE "C") COLLATE "default" FROM prefixes, (%s
                UNION SELECT hit[1] FROM pg_proc, regexp_matches(prosrc, '[''$]([A-Za-z0-9_]+)(?=[''$])', 'g') hit WHERE oid >= 16384) words(word)
              WHERE prefix IS NOT NULL AND EXISTS (SELECT FROM prefixes WHERE prefix IS NOT NULL))
            SELECT DISTINCT lower(name COLLATE "C"), '' FROM (TABLE literals OFFSET 0) found
            WHERE name COLLATE "C" ~* '^(?!tidewater[.])[a-z_][a-z0-9_]*([.][a-z_][a-z0-9_]*)+$'""".formatted(
                    CONSTANTS.formatted("tree ~ ':funcid (2077|3294) '", "'46' = ANY (codes)"),
                    CONSTANTS.formatted("strpos(tree, ' 46 ') > 0", "'46' = ANY (codes)"),
                    CONSTANTS.formatted("true", "true"));

    /** The names that the database or the mirror's role sets. Its connections tell nothing of the server's values for those. */
    private static final String OVERRIDDEN = """
            SELECT lower(option_name COLLATE "C") FROM pg_db_role_setting, pg_options_to_table(setconfig)
            WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user)) AND option_name COLLATE "C" ~ '^[!-~]+$'
              AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))""";

    private final Fact literals;

    NamedSettings(CatalogChanges changes) {
        literals = new PolledFact(changes, SessionDefaults.TOPIC, NAMES);
    }

    Set<String> names(SourceConnection link) {
        return literals.read(link).values().keySet();
    }

    /**
     * For a new connection. It gives those of the names that the server sets, with their values.
     * Only applications' settings are unlisted.
     */
    static String query(Set<String> names) {
        return """
                SET search_path = pg_catalog, pg_temp;
                SELECT name, %s FROM (
                  SELECT name, current_setting(name, true) FROM unnest('{%s}'::text[]) name
                  WHERE 'NO_SHOW_ALL' = ANY (pg_settings_get_flags(name)) AND name NOT IN (%s)
                  OFFSET 0) found(name, setting) WHERE setting IS NOT NULL""".formatted(DefaultSettings.IF_SHORT, String.join(",", names), OVERRIDDEN);
    }

    static Set<String> overridden(SourceConnection link) {
        return Set.copyOf(link.query(OVERRIDDEN, row -> row.getString(1)));
    }
}
