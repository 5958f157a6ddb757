package io.tidewater.query.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.io.Resources;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.CatalogIds;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The system tables, views and functions, as the SQL files beside this class define them for one version of PostgreSQL. */
final class SystemSchema {
    static final String PG_CATALOG = "pg_catalog";
    static final String OWN = "tidewater";
    static final List<String> SCHEMAS = List.of(PG_CATALOG, "information_schema", OWN);
    private static final long FIRST_OID = 12_000;
    private static final Map<Integer, SystemSchema> BY_VERSION = new ConcurrentHashMap<>();

    private final int version;

    private final Map<QualifiedName, Relation> relations = new LinkedHashMap<>();
    private final Map<QualifiedName, Map<String, String>> defaults = new HashMap<>();
    private final Map<Relation.View, List<Relation.Attribute>> viewColumns = new ConcurrentHashMap<>();
    private final ListMultimap<String, CatalogFunction> functions = ArrayListMultimap.create();
    private final Map<String, String> relationsOfFunctions = new HashMap<>();

    static SystemSchema of(int version) {
        return BY_VERSION.computeIfAbsent(version, SystemSchema::new);
    }

    private SystemSchema(int version) {
        this.version = version;
        for (String file : Iterables.concat(SCHEMAS, List.of("absent_objects"))) {
            Lexer.split(read(file + ".sql")).forEach(statement -> define(TokenCursor.of(statement.sql())));
        }
    }

    static String read(String file) {
        try {
            return Resources.toString(Resources.getResource(SystemSchema.class, file), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether PostgreSQL has a catalog of this name, and the mirror does not. */
    boolean lacks(QualifiedName name) {
        return PostgresCatalogs.contains(name) && !relations.containsKey(name);
    }

    @Nullable
    Relation relation(QualifiedName name) {
        return relations.get(name);
    }

    Collection<Relation> relations() {
        return relations.values();
    }

    long oid(Relation relation) {
        return CatalogIds.BY_NAME.getOrDefault(
                relation.name(), FIRST_OID + Iterables.indexOf(relations.keySet(), QualifiedName.of(relation)::equals));
    }

    /** A view's columns are known only by translating it, which is put off until someone asks. */
    List<Relation.Attribute> columns(Relation relation) {
        return switch (relation) {
            case Relation.Table table -> table.columns();
            case Relation.SourceView _, Relation.OwnView _ ->
                throw new IllegalArgumentException(relation.name() + " is no system view");
            case Relation.View view -> viewColumns.computeIfAbsent(view, SystemSchema::describe);
        };
    }

    private static List<Relation.Attribute> describe(Relation.View view) {
        Catalog catalog = RelationNamespace.EMPTY.catalog("", SearchPath.EMPTY);
        List<Relation.Attribute> columns = new ArrayList<>();
        for (ResultColumn column : Translator.translate(view.sql(), List.of(), ZoneOffset.UTC, catalog)
                .columns()) {
            columns.add(new Relation.Attribute(columns.size() + 1, column.name(), column.type()));
        }
        return columns;
    }

    /** By column, the text of the value that a row has unless it is given another. It has the columns of all versions. */
    static Map<String, String> defaults(Relation.Table table) {
        return of(PostgresCatalogs.OLDEST).defaults.getOrDefault(QualifiedName.of(table), Map.of());
    }

    List<CatalogFunction> functions(String name) {
        return functions.containsKey(name) ? functions.get(name) : List.of();
    }

    Optional<String> relationOfFunction(String name, int arguments) {
        return Optional.ofNullable(relationsOfFunctions.get(name + "/" + arguments));
    }

    private void define(TokenCursor tokens) {
        tokens.expectKeyword("create");
        if (tokens.acceptKeyword("function")) {
            defineFunction(tokens);
            return;
        }
        boolean view = tokens.next().isKeyword("view");
        String schema = tokens.expectIdentifier();
        tokens.expectSymbol(".");
        var name = new QualifiedName(schema, tokens.expectIdentifier());
        if (view) {
            tokens.expectKeyword("as");
            relations.put(
                    name,
                    new Relation.View(schema, name.name(), PostgresCatalogs.completed(name, version, rest(tokens))));
        } else {
            defineTable(name, tokens);
        }
    }

    private void defineTable(QualifiedName name, TokenCursor tokens) {
        List<Relation.Attribute> columns = new ArrayList<>();
        Map<String, String> values = new HashMap<>();
        tokens.expectSymbol("(");
        Map<String, SqlType> types = PostgresCatalogs.columns(name, version);
        while (!tokens.acceptSymbol(")")) {
            String column = tokens.expectIdentifier();
            SqlType type = type(tokens);
            if (!PostgresCatalogs.anyVersionHas(name, column)) {
                types.put(column, type);
            }
            if (tokens.acceptKeyword("default")) {
                values.put(column, tokens.next().text());
            }
            tokens.acceptSymbol(",");
        }
        types.forEach(
                (column, type) -> columns.add(new Relation.Attribute(columns.size() + 1, column, type, Collations.C)));
        Long id = CatalogIds.BY_NAME.get(name.name());
        if (id != null) {
            columns.add(new Relation.Attribute(columns.size() + 1, "tableoid", SqlType.of(Kind.OID), Collations.C));
            values.put("tableoid", id.toString());
        }
        relations.put(name, new Relation.Table(name.schema(), name.name(), List.copyOf(columns), List.of()));
        defaults.put(name, values);
    }

    private void defineFunction(TokenCursor tokens) {
        String name = tokens.expectIdentifier();
        tokens.expectSymbol("(");
        List<SqlType> parameters = tokens.peekSymbol(")") ? List.of() : tokens.commaSeparated(() -> type(tokens));
        tokens.expectSymbol(")");
        tokens.expectKeyword("returns");
        if (tokens.acceptKeyword("setof")) {
            relationsOfFunctions.put(name + "/" + parameters.size(), tokens.expectIdentifier());
            return;
        }
        SqlType result = type(tokens);
        functions.put(
                name,
                tokens.acceptKeyword("return")
                        ? new CatalogFunction.Inline(parameters, result, rest(tokens))
                        : new CatalogFunction.Hosted(parameters, result));
    }

    private static SqlType type(TokenCursor tokens) {
        SqlType type = SqlType.parse(tokens.expectIdentifier());
        return tokens.acceptSymbol("[") && tokens.acceptSymbol("]") ? type.array() : type;
    }

    private static String rest(TokenCursor tokens) {
        return tokens.sql().substring(tokens.peek().start());
    }
}
