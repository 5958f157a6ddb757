package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.literal;

import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.collation.Recipe;
import io.tidewater.dialect.collation.SourceCollation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The source's collations. The companion's counts as the same if its library has the same version. Failing that, a
 * collation of libc is the node's own, which has been compared with the source on some characters.
 */
final class CollationDeclarations {
    private final Collations all;
    private final Map<ObjectName, SourceCollation> named = new HashMap<>();
    private final Set<Collation> partlyProven = new HashSet<>();
    private final boolean sameLibc;

    CollationDeclarations(Collations all, String defaultVersion) {
        this.all = all;
        Optional<SourceCollation> own = all.described(Collations.DEFAULT);
        sameLibc = own.filter(it -> isOfLibc(it) && it.version().equals(defaultVersion))
                .isPresent();
        own.filter(it -> !it.version().equals(defaultVersion) && !proveInPart(it))
                .ifPresent(it -> {
                    throw new Declined("its collation %s has the version %s, and the source's has %s"
                            .formatted(it.recipe().locale(), defaultVersion, it.version()));
                });
    }

    Set<Collation> partlyProven() {
        return partlyProven;
    }

    ObjectName named(@Nullable String schema, String name) {
        return withId(all.find(schema, name));
    }

    ObjectName withId(long id) {
        var _ = all.get(id); // It fails for one that capture has yet to examine.
        Optional<SourceCollation> source = all.described(id).filter(_ -> id != Collations.DEFAULT);
        var name = new ObjectName(
                ObjectName.Space.COLLATION,
                source.map(SourceCollation::schema).orElse("pg_catalog"),
                source.map(SourceCollation::name)
                        .orElse(id == Collations.DEFAULT ? "default" : id == Collations.POSIX ? "POSIX" : "C"));
        source.ifPresent(it -> named.put(name, it));
        return name;
    }

    Optional<Declaration> of(ObjectName name) {
        return Optional.ofNullable(named.get(name))
                .map(source -> new Declaration(creation(name, source.recipe()) + versionCheck(name, source), Set.of()));
    }

    private static String creation(ObjectName name, Recipe recipe) {
        if (name.schema().equals("pg_catalog")) {
            return "SELECT '' COLLATE %s;".formatted(name.quoted());
        }
        String locale = recipe.provider() == Recipe.Provider.LIBC
                ? "LC_COLLATE = %s, LC_CTYPE = %s".formatted(literal(recipe.locale()), literal(recipe.ctype()))
                : "LOCALE = " + literal(recipe.locale())
                        + (recipe.rules().isEmpty() ? "" : ", RULES = " + literal(recipe.rules()));
        return "CREATE COLLATION %s (PROVIDER = %s, %s, DETERMINISTIC = %s);"
                .formatted(name.quoted(), recipe.provider(), locale, recipe.deterministic());
    }

    private String versionCheck(ObjectName name, SourceCollation source) {
        if ((sameLibc && isOfLibc(source)) || proveInPart(source)) {
            return "";
        }
        return "DO "
                + literal(
                        "BEGIN ASSERT coalesce(pg_collation_actual_version(%s::regcollation), '') = %s, 'its library has another version at the source'; END"
                                .formatted(literal(name.quoted()), literal(source.version())));
    }

    private static boolean isOfLibc(SourceCollation source) {
        return source.recipe().provider() == Recipe.Provider.LIBC
                && !source.version().isEmpty();
    }

    private boolean proveInPart(SourceCollation source) {
        boolean proven = isOfLibc(source) && all.get(source.id()).isConfirmed(Aspect.ORDER);
        if (proven) {
            partlyProven.add(all.get(source.id()));
        }
        return proven;
    }
}
