package io.tidewater.query.system;

import com.google.common.base.Suppliers;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.access.Definitions;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceServer;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The source's own functions, for as long as no schema changes. */
final class MirroredFunctions {
    private final Attributes database;
    private final MirroredViews views;
    private final SchemaOwners schemaOwners;
    private final Definitions own;
    private final Supplier<Map<QualifiedName, SqlType>> enums;

    /**
     * Where a session's catalog stands in a statement.
     *
     * @param appliesPolicies the setting {@code row_security}
     * @param decidesAccess within a policy or a {@code SECURITY DEFINER} function, where the newest definitions hold
     * @param confinedTo within a function, the number of its source
     */
    record Place(SearchPath path, boolean appliesPolicies, boolean decidesAccess, int confinedTo) {}

    MirroredFunctions(List<TableSchema> tables, Attributes database, MirroredViews views, SchemaOwners schemaOwners) {
        this.schemaOwners = schemaOwners;
        this.database = database;
        this.views = views;
        own = new Definitions(database);
        enums = Suppliers.memoize(() -> findEnums(tables));
    }

    List<SourceFunction> all() {
        return own.functions();
    }

    /** @param at gives the session's catalog at another place */
    FunctionCatalog seenFrom(Place place, Rights rights, Function<Place, Catalog> at, Supplier<Catalog> ofWriters) {
        SearchPath path = place.path();
        SourceAccess access = rights.access();
        Definitions newest = access.definitions();
        return new FunctionCatalog() {
            @Override
            public List<SourceFunction> named(String name) {
                return place.decidesAccess() && !newest.functions(name).isEmpty()
                        ? newest.functions(name)
                        : own.functions(name).stream().map(this::inForce).toList();
            }

            @Override
            public Optional<SourceFunction> find(long oid) {
                return place.decidesAccess()
                        ? newest.function(oid).or(() -> own.function(oid))
                        : own.function(oid).map(this::inForce);
            }

            // A function that lends its owner's rights is itself a rule of access.
            private SourceFunction inForce(SourceFunction function) {
                return lendsRights(function) ? newest.function(function.oid()).orElse(function) : function;
            }

            private boolean lendsRights(SourceFunction function) {
                return !rights.grants().owner()
                        && function.sql().filter(SourceFunction.Sql::definer).isPresent();
            }

            @Override
            public Optional<SqlType> enumeration(String schema, String name) {
                return Optional.ofNullable(enums.get().get(new QualifiedName(schema, name)));
            }

            @Override
            public Catalog ofPolicies() {
                return at.apply(new Place(path, place.appliesPolicies(), true, place.confinedTo()));
            }

            @Override
            public List<String> path() {
                if (path.isUnknown()) {
                    throw Convention.SEARCH_PATH.refusal(Convention.UNKNOWN);
                }
                return path.withImplicit();
            }

            @Override
            public Optional<List<ResultColumn>> columnsOf(long relation) {
                return views.columnsOf(relation);
            }

            @Override
            public Optional<Relation.SourceView> view(long oid) {
                return views.viewOf(oid);
            }

            @Override
            public List<Relation.Bound> inputs(SourceFunction function) {
                SourceView.Definition definition = function.body().orElseThrow().definition();
                if (!views.hasRowTypesOf(definition, newest::function)) {
                    throw FunctionCatalog.outdated(function);
                }
                return MirroredViews.inputsToBind(definition).stream()
                        .map(input -> views.bind(
                                input,
                                reason -> FunctionCatalog.refusal(function, reason),
                                () -> FunctionCatalog.outdated(function)))
                        .toList();
            }

            @Override
            public boolean isMirrored(Relation relation) {
                return !relation.equals(
                        SystemSchema.of(SourceServer.of(database).version()).relation(QualifiedName.of(relation)));
            }

            @Override
            public Catalog ofWriters() {
                return ofWriters.get();
            }

            @Override
            public Catalog within(SourceFunction function, Actor caller) {
                schemaOwners.requireOneOwner(function.namespace());
                SourceRole role = caller instanceof Actor.Role owner && access.exists()
                        ? access.role(owner.oid())
                                .map(RoleRights::searcher)
                                .orElseThrow(() -> Denials.unknown("the owner of a function"))
                        : path.role();
                Map<String, String> settings = function.sql().orElseThrow().settings();
                String rowSecurity = settings.get("row_security");
                return at.apply(new Place(
                        pathWithin(function, place, role, access),
                        rowSecurity == null ? place.appliesPolicies() : SettingValues.parseBoolean(rowSecurity),
                        place.decidesAccess() || lendsRights(function),
                        SourceScope.ofOid(function.oid())));
            }
        };
    }

    /** A function finds only its own source's schemas. A session's path is the first source's, so a further one has its database's. */
    private SearchPath pathWithin(SourceFunction function, Place caller, SourceRole role, SourceAccess access) {
        int source = SourceScope.ofOid(function.oid());
        NameRules rules = SourceIdentifiers.rulesOf(SourceServer.of(database));
        Optional<List<String>> ownPath = Optional.ofNullable(
                        function.sql().orElseThrow().settings().get("search_path"))
                .map(path -> SettingValues.parseNames(path, rules));
        List<String> inherited = caller.path().named();
        if (source == 0) {
            return new SearchPath(
                    ownPath.orElse(inherited).stream()
                            .filter(schema -> !access.isOnlyFurther(schema))
                            .toList(),
                    role);
        }
        SourceScope scope = SourceAttributes.further(database).stream()
                .filter(it -> it.number() == source)
                .findAny()
                .orElseThrow(() -> FunctionCatalog.outdated(function));
        return new SearchPath(
                ownPath.orElseGet(() -> caller.confinedTo() == source ? inherited : defaultPath(scope, rules)),
                new SourceRole(role.actsAs(), scope.schema(role.actsAs()), role.closedSchemas()));
    }

    private List<String> defaultPath(SourceScope source, NameRules rules) {
        return SourceAttributes.factsOf(database, source.number())
                .get(SourceAttributes.PATH)
                .filter(path -> !path.equals(Convention.UNKNOWN))
                .map(path -> source.searchPath(SettingValues.parseNames(path, rules)))
                .orElseGet(() -> List.of(SearchPath.USER, source.name()));
    }

    /** A column's labels come first, since they may be newer than a function's. */
    private Map<QualifiedName, SqlType> findEnums(List<TableSchema> tables) {
        Stream<SqlType> ofColumns =
                tables.stream().flatMap(table -> table.columns().stream()).map(column -> SqlType.of(column.type()));
        Stream<SqlType> declared = own.functions().stream()
                .flatMap(function -> function.sql().stream()
                        .flatMap(sql -> Stream.concat(
                                Stream.of(sql.result()),
                                function.signature().parameters().stream().map(SourceFunction.Parameter::type))))
                .map(SourceFunction.Type::name)
                .filter(name -> name.startsWith("enum("))
                .map(SqlType::parse);
        Map<QualifiedName, SqlType> found = new HashMap<>();
        Stream.concat(ofColumns, declared).map(SqlType::scalar).forEach(type -> {
            if (type.identity() instanceof UserType user && user.isEnum()) {
                found.putIfAbsent(new QualifiedName(user.schema(), user.typeName()), type);
            }
        });
        return found;
    }
}
