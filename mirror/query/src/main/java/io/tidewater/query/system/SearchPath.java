package io.tidewater.query.system;

import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceRoutine;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The schemas in which a bare name is looked for.
 *
 * @param named as the setting has them
 */
public record SearchPath(List<String> named, SourceRole role) {
    public static final SearchPath EMPTY = new SearchPath(List.of(), new SourceRole("", Set.of()));
    static final String USER = "$user";

    private static final Pattern ITEM = Pattern.compile("\"(?:[^\"]|\"\")++\"|\"\"|[^,\\s]+");

    /** Reads the {@code search_path} setting. Its items are not SQL: without quotes, one may hold any punctuation. */
    public static SearchPath parse(String setting, SourceRole role, NameRules names) {
        return new SearchPath(
                ITEM.matcher(setting)
                        .results()
                        .map(item -> item.group().matches("\".*\"")
                                ? names.read(
                                        item.group()
                                                .substring(1, item.group().length() - 1)
                                                .replace("\"\"", "\""),
                                        true)
                                : names.read(item.group(), false))
                        .toList(),
                role);
    }

    boolean isUnknown() {
        return named.equals(List.of(Convention.UNKNOWN));
    }

    public List<String> schemas() {
        return named.stream()
                .map(name -> name.equals(USER) ? role.actsAs() : name)
                .distinct()
                .filter(name -> !role.closedSchemas().contains(name))
                .toList();
    }

    /** Those that the source passes over. A grant on the mirror may open their tables, so they come after all others. */
    Stream<String> closed() {
        return named.stream()
                .map(name -> name.equals(USER) ? role.actsAs() : name)
                .filter(role.closedSchemas()::contains);
    }

    /** Whether the routine may be a candidate for a call by its bare name. Of two alike, only the earlier is. */
    boolean finds(SourceRoutine routine) {
        List<String> schemas = withImplicit();
        int place = schemas.indexOf(routine.schema());
        return routine.repeatsBuiltIn()
                ? place >= 0 && place < schemas.indexOf(SystemSchema.PG_CATALOG)
                : place >= 0 || isUnknown();
    }

    /** With {@code pg_catalog} first, unless the path gives it another place. */
    public List<String> withImplicit() {
        List<String> schemas = schemas();
        return schemas.contains(SystemSchema.PG_CATALOG)
                ? schemas
                : Stream.concat(Stream.of(SystemSchema.PG_CATALOG), schemas.stream())
                        .toList();
    }
}
