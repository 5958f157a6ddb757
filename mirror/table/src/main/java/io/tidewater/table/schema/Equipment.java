package io.tidewater.table.schema;

import java.util.Optional;

/** What can make two servers of one version answer differently. The source and the companion are asked by the same query. */
public record Equipment(Attributes items) {
    /** Within that of the {@link SessionDefaults}. */
    public static final String TOPIC = "equipment";

    /**
     * The version of each extension, and a digest of the text search objects that it or PostgreSQL itself brings. Their
     * namesakes count too, since a search path may find those first. It also tells of a hosted service, whose files nobody can edit.
     */
    public static final String QUERY = """
            WITH objects(catalog, id, name, definition) AS (
              SELECT c.tableoid, c.oid, cfgname, concat_ws(' ', cfgparser, maptokentype, mapseqno, dictname) FROM pg_ts_config c
                LEFT JOIN pg_ts_config_map ON mapcfg = c.oid LEFT JOIN pg_ts_dict d ON d.oid = mapdict
              UNION ALL SELECT tableoid, oid, dictname, dictinitoption FROM pg_ts_dict),
            brought AS (
              SELECT catalog, name, coalesce(extname, 'built_in') AS maker FROM (SELECT DISTINCT catalog, id, name FROM objects) o
                LEFT JOIN pg_depend ON (classid, objid, deptype) = (catalog, id, 'e') LEFT JOIN pg_extension e ON e.oid = refobjid
              WHERE id < 16384 OR e.oid IS NOT NULL)
            SELECT 'text_search.' || maker, sum(hashtext(concat_ws(' ', name, definition)))::text
              FROM objects JOIN brought USING (catalog, name) GROUP BY maker
            UNION ALL SELECT 'version.' || extname, extversion FROM pg_extension
            UNION ALL SELECT DISTINCT 'hosted', 'true' FROM pg_roles
              WHERE rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'alloydbsuperuser', 'azure_pg_admin', 'supabase_admin', 'neon_superuser')""";

    /** Whether the session may run {@link #QUERY_WITH_FILES}. */
    public static final String READS_FILES = """
            SELECT has_function_privilege('pg_config()', 'EXECUTE')
              AND has_function_privilege('pg_read_binary_file(text, bigint, bigint, boolean)', 'EXECUTE') AND pg_has_role('pg_read_server_files', 'USAGE')""";

    /** Adds, for PostgreSQL and each extension, a digest of the files of stop words and rules that its dictionaries read. */
    public static final String QUERY_WITH_FILES = QUERY + " " + """
            UNION ALL SELECT 'files.' || coalesce(extname, 'built_in'), sum(hashtext(coalesce(encode(sha256(pg_read_binary_file(
                format('%s/tsearch_data/%s.%s', setting, file[2], replace(file[1], 'words', '')), 0, 1 << 24, true)), 'hex'), '')))::text
            FROM pg_config() c, pg_ts_dict d LEFT JOIN pg_depend ON (classid, objid, deptype) = (d.tableoid, d.oid, 'e')
              LEFT JOIN pg_extension e ON e.oid = refobjid, regexp_matches(dictinitoption, '(stopwords|rules) = ''([a-z0-9_]+)') file
            WHERE c.name = 'SHAREDIR' AND (d.oid < 16384 OR e.oid IS NOT NULL) GROUP BY 1""";

    /** Stands for PostgreSQL itself among the names of extensions. */
    public static final String BUILT_IN = "built_in";

    public static Equipment of(Attributes database) {
        return new Equipment(database.topic(SessionDefaults.TOPIC).topic(TOPIC));
    }

    /** Empty for some seconds after it is created. */
    public Optional<String> version(String extension) {
        return items.get("version." + extension);
    }

    /** Whether another server has an extension, and in nothing that is known of this one's differs from it. */
    public boolean isMatchedBy(Equipment other, String extension) {
        return (extension.equals(BUILT_IN) || other.version(extension).isPresent())
                && agrees(other, "version." + extension)
                && agrees(other, "text_search." + extension)
                && agrees(other, "files." + extension)
                && !hidesFilesOf(extension, other);
    }

    /** Whether files that the other server's extension reads may have been edited on this one, with no way to tell. */
    public boolean hidesFilesOf(String extension, Equipment other) {
        return items.get("text_search." + BUILT_IN).isPresent()
                && items.get("files." + BUILT_IN).isEmpty()
                && items.get("hosted").isEmpty()
                && other.items.get("files." + extension).isPresent();
    }

    private boolean agrees(Equipment other, String item) {
        return items.get(item).isEmpty() || items.get(item).equals(other.items.get(item));
    }
}
