package io.tidewater.query.system;

import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.query.view.StoredTable;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceRoutine;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The schemas in which a bare name is looked for.
 *
 * @param named as the setting has them
 * @param temporaries the companion's relations in {@link #TEMPORARY}. A path that has any serves only to learn whether a statement finds one.
 */
public record SearchPath(List<String> named, SourceRole role, Set<String> temporaries) {
    /** A name has turned out to mean a temporary relation, or the type of its rows. */
    public static final class TemporaryFound extends RuntimeException {
        private static final long serialVersionUID = 1;

        private TemporaryFound() {
            super(null, null, false, false);
        }
    }

    public static final String TEMPORARY = StoredTable.TEMPORARY;
    public static final SearchPath EMPTY = new SearchPath(List.of(), new SourceRole("", Set.of()));
    static final String USER = "$user";

    public SearchPath(List<String> named, SourceRole role) {
        this(named, role, Set.of());
    }

    public SearchPath with(Set<String> temporaryNames) {
        return new SearchPath(named, role, temporaryNames);
    }

    /**
     * The first schema that has a relation or type of this name. The temporary one comes first, unless the path gives it another place.
     *
     * @throws TemporaryFound if it is one of the companion's
     */
    Optional<String> firstWith(String name, Predicate<String> hasIt) {
        List<String> searched = Stream.concat(withImplicit().stream(), closed()).toList();
        Optional<String> first = searched.stream().filter(hasIt).findFirst();
        if (searched.indexOf(TEMPORARY) >= first.map(searched::indexOf).orElse(searched.size())) {
            return first;
        } else if (temporaries.contains(name)) {
            throw new TemporaryFound();
        }
        return hasIt.test(TEMPORARY) ? Optional.of(TEMPORARY) : first;
    }

    public static SearchPath parse(String setting, SourceRole role, NameRules names) {
        return new SearchPath(SettingValues.parseNames(setting, names), role);
    }

    boolean isUnknown() {
        return named.equals(List.of(Convention.UNKNOWN));
    }

    public List<String> schemas() {
        return named.stream()
                .map(name -> name.equals(USER) ? role.ownSchema() : name)
                .distinct()
                .filter(name -> !role.closedSchemas().contains(name))
                .toList();
    }

    /** Those that the source passes over. A grant on the mirror may open their tables, so they come after all others. */
    Stream<String> closed() {
        return named.stream()
                .map(name -> name.equals(USER) ? role.ownSchema() : name)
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
