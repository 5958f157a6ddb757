package io.tidewater.postgres.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.base.NamePatterns;
import io.tidewater.base.Setting;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What stays out of the mirror. The mirror keeps its own record of that, which outlasts all that is installed. */
public final class Exclusions {
    /** The topic of the database's attributes that holds what {@code remember} in {@code memory.sql} returns. */
    public static final String RECORD = ChoiceMarks.RECORD;

    /** The topic that holds the {@link #lastChoice} under which every table was last described. */
    public static final String IN_FORCE = ChoiceMarks.IN_FORCE;

    static final String TRANSACTION = ChoiceMarks.TRANSACTION;

    private Exclusions() {}

    /** The settings that choose tables and columns, as far as they differ from their defaults. */
    public static Attributes choice(ClusterConfig config) {
        return Attributes.of(Stream.of(
                        Settings.SOURCE_TABLES,
                        Settings.SOURCE_EXCLUDE_TABLES,
                        Settings.SOURCE_EXCLUDE_COLUMNS,
                        Settings.SOURCE_ALLOW_TABLES,
                        Settings.SOURCE_ALLOW_COLUMNS,
                        Settings.SOURCE_REVISION)
                .filter(setting -> !config.get(setting).toString().equals(setting.defaultText()))
                .collect(Collectors.toMap(
                        Setting::name, setting -> config.get(setting).toString())));
    }

    /** Whether any table or column is excluded. Nothing is withheld otherwise. */
    public static boolean areSet(ClusterConfig config) {
        return Stream.of(Settings.SOURCE_EXCLUDE_TABLES, Settings.SOURCE_EXCLUDE_COLUMNS)
                .anyMatch(setting -> !NamePatterns.items(config.get(setting)).isEmpty());
    }

    /** Whether a {@link #choice} sets this very pattern. */
    static boolean sets(Attributes choice, Setting<String> setting, String pattern) {
        return choice.get(setting.name()).stream()
                .anyMatch(list -> NamePatterns.items(list).contains(pattern));
    }

    /** Names the last change of those settings, if there has been one. */
    public static Attributes lastChoice(SourceConnection link) {
        return Attributes.NONE.with(
                TRANSACTION,
                link.one("SELECT @mirror@.settings() ->> 'chosen_in'", row -> Optional.ofNullable(row.getString(1))));
    }

    /** Whether the database's settings may let in what these leave out, so that capture has yet to start with these. */
    public static boolean awaitRestart(SourceConnection link, ClusterConfig config) {
        return Installation.has(link, "settings") && !link.test("""
                SELECT bool_and(CASE jsonb_typeof(value)
                  WHEN 'object' THEN jsonb_exists_all(@mirror@.settings() -> key, ARRAY(SELECT jsonb_object_keys(value)))
                  ELSE @mirror@.settings() -> key = value END)
                FROM jsonb_each(?::jsonb) WHERE key ~ '_(tables|columns)$' AND key <> 'exclude_tables'
                """, Json.text(InstalledSettings.of(config)));
    }

    /**
     * Gives the database back what it may have forgotten.
     *
     * @param sameDatabase whether the catalog's oids still hold
     */
    public static void recall(
            SourceConnection link, ClusterConfig config, MirrorCatalog.Stored catalog, boolean sameDatabase) {
        Map<String, String> record = catalog.database().topic(RECORD).values();
        ObjectNode memory = parse(catalog);
        if (!record.containsKey("choices") && !catalog.equals(MirrorCatalog.Stored.EMPTY)) {
            memory.putArray("choices").addPOJO(ChoiceHistory.UNKNOWN);
        }
        if (record.containsKey("excluded_columns") || catalog.tables().isEmpty()) {
            // Installing again has taken the patterns on trust, and a new store has no record that vouches for them.
            InstalledSettings.requireMatches(
                    link,
                    config,
                    Attributes.NONE,
                    (field, item) ->
                            link.test("SELECT jsonb_exists(?::jsonb, ?)", record.getOrDefault(field, "{}"), item)
                                    || withholdsBy(link, field, item));
        }
        FormerRecord.complete(memory, catalog.tables(), config);
        recall(link, memory, sameDatabase);
    }

    /**
     * Comes before the mirror's {@link #RECORD} is given to another database. There only names are left to go by.
     *
     * @throws UserError if no trigger has watched since that record was made, and the revision has not been raised
     */
    public static void refuseUnwatchedMove(SourceConnection link, ClusterConfig config, MirrorCatalog.Stored catalog) {
        refuseUnwatchedMove(link, config, parse(catalog));
    }

    static void refuseUnwatchedMove(SourceConnection link, ClusterConfig config, JsonNode memory) {
        Setting<Long> revision = Settings.SOURCE_REVISION;
        long recorded =
                revision.parse(memory.path("choice").path(revision.name()).asText(revision.defaultText()));
        boolean excluded = !memory.path("excluded_tables").isEmpty()
                || !memory.path("excluded_columns").isEmpty();
        if (excluded
                && config.get(revision) <= recorded
                && link.test(
                        "SELECT @mirror@.settings() ->> 'allow_list' <> ? IS TRUE",
                        memory.path("allow_list").asText())) {
            throw new UserError(
                    "The database was dumped or upgraded while Tidewater was not installed, so a migration may have given excluded values a mirrored name. If one has, exclude that name too. Then set %s to %d."
                            .formatted(revision.name(), recorded + 1));
        }
    }

    private static ObjectNode parse(MirrorCatalog.Stored catalog) {
        ObjectNode memory = Json.MAPPER.createObjectNode();
        catalog.database()
                .topic(RECORD)
                .values()
                .forEach((key, json) -> memory.set(key, Json.parse(json.getBytes(UTF_8), JsonNode.class)));
        return memory;
    }

    static void recall(SourceConnection link, JsonNode memory, boolean sameDatabase) {
        link.update("SELECT @mirror@.recall(?::jsonb, ?)", Json.text(memory), sameDatabase);
    }

    private static boolean withholdsBy(SourceConnection link, String field, String pattern) {
        String lists = field.equals("excluded_tables") ? "$.*.excluded_by" : "$.*.hidden[*].patterns";
        return link.test(
                "SELECT EXISTS (SELECT FROM jsonb_path_query(@mirror@.remembered(), ?::jsonpath) list WHERE jsonb_exists(list, ?))",
                lists,
                pattern);
    }

    /** The full names of the tables or columns that one pattern of a setting keeps out now. */
    static List<String> keptOut(SourceConnection link, Setting<String> setting, String pattern) {
        String query = setting.equals(Settings.SOURCE_EXCLUDE_TABLES) ? """
                SELECT @mirror@.qualified_name(coalesce(pg_partition_root(oid), oid)) FROM pg_class
                WHERE CASE WHEN relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND oid >= 16384
                  THEN ? = ANY (@mirror@.excluded_by(oid)) END""" : """
                SELECT @mirror@.qualified_name(oid) || '.' || (hidden).name FROM (
                  SELECT oid FROM pg_class WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND oid >= 16384 OFFSET 0) c,
                  @mirror@.hidden_columns(oid) WHERE ? = ANY ((hidden).patterns)""";
        return link.query(query, row -> row.getString(1), pattern);
    }

    /** The same by the mirror's {@link #RECORD}. */
    static List<String> keptOut(Attributes record, Setting<String> setting, String pattern) {
        Predicate<JsonNode> hasPattern =
                list -> Streams.stream(list).anyMatch(it -> it.asText().equals(pattern));
        Stream<JsonNode> tables = record.values().entrySet().stream()
                .filter(entry -> entry.getKey().matches("[0-9]+"))
                .map(entry -> Json.parse(entry.getValue().getBytes(UTF_8), JsonNode.class));
        return setting.equals(Settings.SOURCE_EXCLUDE_TABLES)
                ? tables.filter(table -> hasPattern.test(table.path("excluded_by")))
                        .map(table -> table.path("name").asText())
                        .toList()
                : tables.flatMap(table -> Streams.stream(table.path("hidden"))
                                .filter(column -> hasPattern.test(column.path("patterns")))
                                .map(column -> table.path("name").asText() + "."
                                        + column.path("name").asText()))
                        .toList();
    }

    /** A sentence each on the tables and the columns that stay out although no pattern names them, if there are any. */
    public static List<String> withheld(SourceConnection link) {
        if (link.test(
                "SELECT @mirror@.settings() -> 'excluded_columns' = '{}' AND @mirror@.settings() -> 'excluded_tables' = '{}' AND @mirror@.settings() #> '{choice,source.tables}' IS NULL")) {
            return List.of();
        }
        return Stream.of(
                        sentence(link, "tables", Settings.SOURCE_ALLOW_TABLES, """
                        SELECT @mirror@.qualified_name(oid) FROM pg_class
                        WHERE CASE WHEN relkind IN ('r', 'p', 'm') AND oid >= 16384 AND NOT @mirror@.is_published(oid)
                          THEN starts_with(@mirror@.obstacle(oid), 'withheld') END ORDER BY 1"""),
                        sentence(link, "columns", Settings.SOURCE_ALLOW_COLUMNS, """
                        SELECT concat_ws('.', nspname, relname, (hidden).name) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
                          @mirror@.hidden_columns(c.oid)
                        WHERE relkind IN ('r', 'p', 'm') AND c.oid >= 16384 AND CASE WHEN NOT named AND NOT allowed THEN @mirror@.obstacle(c.oid) IS NULL END
                        ORDER BY 1"""))
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<String> sentence(
            SourceConnection link, String kind, Setting<String> allowance, String query) {
        return Optional.of(link.query(query, row -> row.getString(1)))
                .filter(names -> !names.isEmpty())
                .map(names -> "Withheld %s, which may hold excluded values: %s. To mirror one, add it to %s."
                        .formatted(kind, Names.some(names), allowance.name()));
    }
}
