package io.tidewater.postgres.install;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NamePatterns;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;
import java.util.List;

/** Checks a change of {@code source.tables}, since a table that leaves the mirror takes its change feed along. */
public final class IncludedTables {
    private IncludedTables() {}

    /**
     * Once a table is mirrored, each new pattern must match some table. One that is in force may have outlived its
     * table, or still wait for it.
     *
     * @param earlier a {@linkplain Exclusions#choice choice} that has passed, though a restored database may not know it
     */
    public static void requireMatches(SourceConnection link, ClusterConfig config, Attributes earlier) {
        if (!Installation.has(link, "settings")
                || !link.test(
                        "SELECT EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '@mirror@')")) {
            return;
        }
        String inForce =
                link.one("SELECT coalesce(@mirror@.settings() ->> 'include_tables', '^()$')", row -> row.getString(1));
        List<String> items = NamePatterns.items(config.get(Settings.SOURCE_TABLES));
        for (String item : items.isEmpty() ? List.of("") : items) {
            String expression = NamePatterns.tables(item);
            if (!Exclusions.sets(earlier, Settings.SOURCE_TABLES, item)
                    && !alternatives(inForce).contains(alternatives(expression))
                    && !link.test("""
                    SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                      WHERE relkind IN ('r', 'p', 'm', 'v') AND NOT relispartition
                        AND nspname !~ '^(pg_|information_schema$|tidewater_[0-9a-f]{12}$)' AND nspname || '.' || relname ~ ?)
                    """, expression)) {
                throw new UserError(
                        "Setting %s names '%s', which the database does not have. A table that it no longer names would leave the mirror, with its change feed."
                                .formatted(Settings.SOURCE_TABLES.name(), item));
            }
        }
    }

    /** Turns {@code ^(a|b)$} into {@code |a|b|}. */
    private static String alternatives(String expression) {
        return expression.replaceAll("^\\^\\(|\\)\\$$", "|");
    }
}
