package io.tidewater.query.system;

import com.google.common.base.Strings;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.collation.Recipe;
import io.tidewater.dialect.collation.SourceCollation;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes PostgreSQL's standard collations, and those that some tables and views use. */
final class CollationRows {
    private final List<SourceCollation> used;

    CollationRows(Collations collations, List<TableSchema> tables, List<SourceView> views) {
        List<CatalogColumn> columns = tables.stream()
                .flatMap(table -> CatalogColumn.of(table).values().stream())
                .toList();
        Stream<String> printed = Stream.concat(
                columns.stream().flatMap(column -> Stream.ofNullable(column.generation())),
                views.stream().flatMap(view -> view.definition().flatMap(SourceView.Definition::query).stream()));
        used = Stream.concat(
                        columns.stream().map(CatalogColumn::collation),
                        printed.flatMap(sql -> namedIn(sql, collations)).map(SourceCollation::id))
                .distinct()
                .filter(id -> id != 0 && id != Collations.DEFAULT && id != Collations.C && id != Collations.POSIX)
                .flatMap(id -> collations.described(id).stream())
                .toList();
    }

    /** The source prints a collation that is not built in with its schema. */
    private static Stream<SourceCollation> namedIn(String sql, Collations collations) {
        List<Token> tokens = sql.contains("COLLATE") ? Lexer.tokenize(sql) : List.of();
        return IntStream.range(0, tokens.size() - 3)
                .filter(i ->
                        tokens.get(i).isKeyword("collate") && tokens.get(i + 2).isSymbol("."))
                .mapToObj(i -> collations.described(
                        tokens.get(i + 1).text(), tokens.get(i + 3).text()))
                .flatMap(Optional::stream);
    }

    List<String> schemas() {
        return used.stream().map(SourceCollation::schema).toList();
    }

    /** The catalog is PostgreSQL 15's and has no rules, so a dump would create another order under the same name. */
    List<SourceCollation> unrestorable() {
        return used.stream()
                .filter(collation -> !collation.recipe().rules().isEmpty())
                .toList();
    }

    void addTo(SystemRows out) {
        out.add().with("oid", Collations.DEFAULT).with("collname", "default").with("collprovider", "d");
        out.add()
                .with("oid", Collations.C)
                .with("collname", "C")
                .with("collcollate", "C")
                .with("collctype", "C");
        out.add()
                .with("oid", Collations.POSIX)
                .with("collname", "POSIX")
                .with("collcollate", "POSIX")
                .with("collctype", "POSIX");
        for (SourceCollation collation : used) {
            Recipe recipe = collation.recipe();
            out.add()
                    .with("oid", collation.id())
                    .with("collname", collation.name())
                    .with("collnamespace", CatalogRows.schemaOid(collation.schema()))
                    .with("collisdeterministic", recipe.deterministic());
            if (recipe.provider() == Recipe.Provider.LIBC) {
                out.with("collcollate", recipe.locale()).with("collctype", recipe.ctype());
            } else {
                out.with("collprovider", recipe.provider() == Recipe.Provider.ICU ? "i" : "b")
                        .withIfPresent("colliculocale", recipe.locale())
                        .withIfPresent("colllocale", recipe.locale())
                        .withIfPresent("collicurules", Strings.emptyToNull(recipe.rules()));
            }
        }
    }
}
