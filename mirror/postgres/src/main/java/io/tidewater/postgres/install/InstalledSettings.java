package io.tidewater.postgres.install;

import com.google.common.collect.Maps;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.base.NamePatterns;
import io.tidewater.base.Setting;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The settings as the installed functions read them. They take effect on each table when it is next prepared.
 *
 * @param includeTables a regular expression, as are {@code excludeTables} and the two that allow
 * @param excludedTables by pattern, those that make up {@code excludeTables}
 * @param excludedColumns by pattern
 * @param allowances the patterns that make up the two that allow
 * @param choice see {@link Exclusions#choice}
 */
public record InstalledSettings(
        String includeTables,
        String excludeTables,
        Map<String, String> excludedTables,
        Map<String, Exclusion> excludedColumns,
        String allowTables,
        String allowColumns,
        Allowances allowances,
        Attributes choice,
        boolean guard,
        long maxBacklog) {
    /** PostgreSQL's disk is not ours to measure, so {@code auto} means this much. */
    private static final long DEFAULT_MAX_BACKLOG = 32L << 30;

    static final InstalledSettings NOTHING = new InstalledSettings(
            "^$", "^$", Map.of(), Map.of(), "^$", "^$", new Allowances(Map.of(), Map.of()), Attributes.NONE, false, 0);

    /** Regular expressions for {@code schema.table.column}, and for the name of a column that may be a copy of it. */
    public record Exclusion(String column, Optional<String> name) {}

    /** Both by pattern. */
    public record Allowances(Map<String, Allowance> tables, Map<String, Allowance> columns) {}

    /** @param exact whether it spells out the table's or column's own name, and so may let in what has been excluded */
    public record Allowance(String expression, boolean exact) {
        static Map<String, Allowance> of(String list, UnaryOperator<String> toExpression) {
            return Maps.toMap(
                    NamePatterns.items(list),
                    item -> new Allowance(toExpression.apply(item), NamePatterns.isExact(item)));
        }
    }

    public static InstalledSettings of(ClusterConfig config) {
        return new InstalledSettings(
                NamePatterns.tables(config.get(Settings.SOURCE_TABLES)),
                NamePatterns.tables(config.get(Settings.SOURCE_EXCLUDE_TABLES)),
                Maps.toMap(NamePatterns.items(config.get(Settings.SOURCE_EXCLUDE_TABLES)), NamePatterns::tables),
                NamePatterns.items(config.get(Settings.SOURCE_EXCLUDE_COLUMNS)).stream()
                        .distinct()
                        .collect(Collectors.toMap(
                                item -> item,
                                item -> new Exclusion(NamePatterns.columns(item), NamePatterns.columnName(item)))),
                NamePatterns.tables(config.get(Settings.SOURCE_ALLOW_TABLES)),
                NamePatterns.columns(config.get(Settings.SOURCE_ALLOW_COLUMNS)),
                new Allowances(
                        Allowance.of(config.get(Settings.SOURCE_ALLOW_TABLES), NamePatterns::tables),
                        Allowance.of(config.get(Settings.SOURCE_ALLOW_COLUMNS), NamePatterns::columns)),
                Exclusions.choice(config),
                config.get(Settings.SOURCE_GUARD).equals("on"),
                config.get(Settings.SOURCE_MAX_BACKLOG).orElse(DEFAULT_MAX_BACKLOG));
    }

    void record(SourceConnection link) {
        link.update("SELECT @mirror@.reset_headroom(), @mirror@.configure(?::jsonb)", Json.text(this));
    }

    /**
     * A mistyped exclusion would let data out, so each must match something when it is first set. Later its table may
     * be renamed or dropped.
     *
     * @param earlier a {@linkplain Exclusions#choice choice} that has passed, though a restored database may not know it
     */
    public static void requireMatches(SourceConnection link, ClusterConfig config, Attributes earlier) {
        requireMatches(
                link,
                config,
                earlier,
                (field, item) -> Installation.has(link, "settings")
                        && link.test("SELECT jsonb_exists(@mirror@.settings() -> ?::text, ?)", field, item));
    }

    /** @param wasSet is given the field that lists such patterns, and a pattern */
    static void requireMatches(
            SourceConnection link, ClusterConfig config, Attributes earlier, BiPredicate<String, String> wasSet) {
        requireMatches(
                link, config, earlier, Settings.SOURCE_EXCLUDE_TABLES, item -> wasSet.test("excluded_tables", item));
        requireMatches(
                link, config, earlier, Settings.SOURCE_EXCLUDE_COLUMNS, item -> wasSet.test("excluded_columns", item));
    }

    private static void requireMatches(
            SourceConnection link,
            ClusterConfig config,
            Attributes earlier,
            Setting<String> setting,
            Predicate<String> wasSet) {
        boolean ofColumns = setting.equals(Settings.SOURCE_EXCLUDE_COLUMNS);
        for (String item : NamePatterns.items(config.get(setting))) {
            String expression = ofColumns ? NamePatterns.columns(item) : NamePatterns.tables(item);
            if (!Exclusions.sets(earlier, setting, item)
                    && !wasSet.test(item)
                    && !link.test("""
                    SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                      LEFT JOIN pg_attribute ON ? AND attrelid = c.oid AND attnum > 0 AND NOT attisdropped
                      WHERE relkind IN ('r', 'p', 'm') AND NOT relispartition
                        AND nspname !~ '^(pg_|information_schema$|tidewater_[0-9a-f]{12}$)'
                        AND concat_ws('.', nspname, relname, attname) ~ ?)
                    """, ofColumns, expression)) {
                throw new UserError(
                        "Setting %s names '%s', which the database does not have.".formatted(setting.name(), item));
            }
        }
    }
}
