package io.tidewater.query.system;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tidewater.companion.TemporaryRelation;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.RowSecurity;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.dialect.value.SourceEncoding;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.type.Field;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.query.view.StoredTable;
import io.tidewater.query.view.StoredView;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.AwaitedNames;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.FormerLabels;
import io.tidewater.table.schema.OwnedSequence;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.table.schema.SourceRoutine;
import io.tidewater.table.schema.SourceServer;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.UnmirroredKinds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every relation, for as long as no schema changes. A name means what it means at the source, even if that is not
 * mirrored, and only failing that one of the mirror's own relations.
 */
public final class RelationNamespace {
    public static final RelationNamespace EMPTY = new RelationNamespace(List.of(), Attributes.NONE);

    /** No source can have a schema of this name, so here nothing hides the mirror's own relations. */
    private static final String OWN_SCHEMA_ALIAS = "pg_tidewater";

    private static final int CATALOGS_KEPT = 16;

    private final List<TableSchema> tables;
    private final Attributes database;
    private final Set<Integer> historyIds;
    private final boolean isRebuilt;
    private final Supplier<TypeRows> typeRows;
    private final MirroredViews views;
    private final OwnViews own;
    private final ColumnOrigins origins = new ColumnOrigins(this);
    private final MirroredFunctions functions;
    private final SourceNames sourceNames;
    private final AwaitedNames awaited;
    private final SchemaOwners schemaOwners;
    private final ShardDefinitions shards;
    private final Map<String, List<SourceRoutine>> routines;
    private final Collations collations;
    private final SourceServer server;
    private final Supplier<Set<QualifiedName>> types;
    private final Supplier<Map<QualifiedName, MirroredPartition>> partitions;
    private final Map<QualifiedName, Mirrored> mirrored = new HashMap<>();

    private final LoadingCache<Viewer, CatalogRows> catalogRows = CacheBuilder.newBuilder()
            .maximumSize(CATALOGS_KEPT)
            .softValues()
            .build(CacheLoader.from(viewer ->
                    new CatalogRows(this, viewer.rights(), viewer.path(), viewer.dumps(), viewer.temporaries())));

    private record Viewer(Rights rights, SearchPath path, boolean dumps, List<TemporaryRelation> temporaries) {}

    /**
     * The namespace as one session sees it.
     *
     * @param confinedTo within a function of a further source, which may read nothing else, its number. Otherwise 0.
     */
    private record View(
            RelationNamespace namespace,
            String database,
            SearchPath path,
            Rights rights,
            boolean appliesPolicies,
            boolean decidesAccess,
            boolean checksGrants,
            int confinedTo)
            implements Catalog {
        @Override
        public Optional<String> sourceDatabase() {
            return namespace.server().database();
        }

        @Override
        public void requireGrant(@Nullable String schema, String name) {
            if (checksGrants) {
                Optional.ofNullable(schema)
                        .or(() -> namespace.schemaOf(name, path))
                        .flatMap(found -> namespace.rule(found, name).apply(rights))
                        .ifPresent(denial -> {
                            throw denial;
                        });
            }
        }

        @Override
        public void requireSchema(@Nullable String schema, String name, Actor actor) {
            if (actor.equals(Actor.SESSION) && rights.grants().asSource()) {
                Optional.ofNullable(schema)
                        .or(() -> namespace.schemaOf(name, path))
                        .ifPresent(found -> guard().requireSchema(new QualifiedName(found, name), schema != null));
            }
        }

        @Override
        public Actor ownerOf(Relation.SourceView view) {
            return guard().ownerOf(view);
        }

        @Override
        public Catalog within(Relation.OwnView view) {
            StoredView stored = namespace.own.find(QualifiedName.of(view)).orElseThrow();
            var ownPath = new SearchPath(stored.query().searchPath(), SearchPath.EMPTY.role());
            if (view.invoker()) {
                return new View(namespace, database, ownPath, rights, appliesPolicies, false, checksGrants, 0);
            }
            Rights lent = rights.grants().unrestricted().contains(stored.id())
                    ? new Rights(Grants.OWNER, rights.access(), Optional.empty())
                    : rights.withoutGrants();
            return new View(namespace, database, ownPath, lent, appliesPolicies, false, true, 0);
        }

        @Override
        public boolean isOwn(Relation relation) {
            return relation instanceof Relation.OwnView
                    || namespace.own.table(relation).isPresent();
        }

        @Override
        public List<ResultColumn> columnsOf(Relation.OwnView view) {
            return namespace.own.columns(
                    namespace.own.find(QualifiedName.of(view)).orElseThrow());
        }

        @Override
        public Optional<RowSecurity> rowSecurity(Relation.Table table, Actor actor) {
            return guard().rowSecurity(table, actor);
        }

        @Override
        public Set<String> closedColumns(Relation relation, Actor actor) {
            return guard().closedColumns(relation, actor);
        }

        @Override
        public void requireExecute(long function, String name, Actor caller) {
            guard().requireExecute(function, name, caller);
        }

        @Override
        public void requireSchemaOf(long function, String schema, Actor caller) {
            guard().requireSchemaOf(function, schema, caller);
        }

        @Override
        public boolean mayUseSchemaOf(long function, Actor caller) {
            return guard().mayUseSchemaOf(function, caller);
        }

        @Override
        public void requireBuiltIn(String name, Actor caller) {
            guard().requireBuiltIn(name, caller);
        }

        @Override
        public Actor ownerOfFunction(long function) {
            return guard().ownerOfFunction(function);
        }

        @Override
        public boolean needsGrantsInDefiners() {
            return !rights.grants().asSource();
        }

        @Override
        public boolean inheritsCustomSettings() {
            return rights.role().isPresent();
        }

        private SourceGuard guard() {
            return new SourceGuard(namespace, rights);
        }

        @Override
        public Optional<String> schemaOfType(String name) {
            return namespace.schemaOfType(name, path);
        }

        @Override
        public Optional<Field.Origin> origin(Relation relation, String column) {
            return namespace.origins.of(relation, column);
        }

        /** A session that has a schema on its path would have it at a further source too, and compare that source's values so. */
        @Override
        public boolean findsOperatorsOf(String schema) {
            return path.schemas().contains(schema)
                    || (confinedTo == 0
                            && namespace
                                    .schemaOwners
                                    .atFurtherSource(schema)
                                    .filter(path.schemas()::contains)
                                    .isPresent());
        }

        @Override
        public void requireOfSameSource(String schema, String name) {
            namespace.schemaOwners.require(schema, name, confinedTo);
        }

        @Override
        public List<String> searchedSchemas() {
            return path.schemas();
        }

        @Override
        public Optional<Relation> relation(@Nullable String schema, String name) {
            requireOneMeaning(schema, name);
            Optional<String> found = Optional.ofNullable(schema).or(() -> namespace.schemaOf(name, path));
            if (found.isEmpty() && path.isUnknown()) {
                throw Convention.SEARCH_PATH.refusal(Convention.UNKNOWN);
            }
            if (found.map(List::of).orElseGet(path::withImplicit).stream()
                    .anyMatch(it -> namespace.systemSchema().lacks(new QualifiedName(it, name)))) {
                throw PgException.unsupported("the catalog " + name);
            }
            Optional<Relation> relation =
                    found.flatMap(it -> namespace.find(new QualifiedName(it, name), this::inForce));
            if (relation.isEmpty()) {
                found.map(List::of).orElseGet(path::schemas).forEach(it -> namespace.explainAbsence(it, name));
            }
            return relation;
        }

        private void requireOneMeaning(@Nullable String schema, String name) {
            if (!namespace.schemaOwners.isEmpty()) {
                Optional.ofNullable(schema)
                        .or(() -> namespace.schemaOf(name, path))
                        .ifPresent(found -> namespace.schemaOwners.require(found, name, confinedTo));
            }
            namespace.own.requireOneMeaning(
                    name,
                    schema != null
                            ? List.of(schema)
                            : Stream.concat(path.schemas().stream(), path.closed())
                                    .toList());
        }

        private SourceView inForce(SourceView view) {
            namespace.shards.requireAlike(view, rights);
            return rights.access()
                    .definitions()
                    .view(view.oid())
                    .filter(_ -> decidesAccess || !rights.grants().owner())
                    .map(newest -> decidesAccess ? view.definedAs(newest) : view.guardedAs(newest))
                    .orElse(view);
        }

        @Override
        public boolean mayUseSchema(String schema, Actor actor) {
            return guard().mayUseSchema(schema, actor);
        }

        @Override
        public Optional<SourceDomain> domain(String schema, String name) {
            namespace.schemaOwners.requireOneOwner(schema);
            boolean isNewest = decidesAccess && rights.access().exists();
            Optional<SourceDomain> found = isNewest
                    ? rights.access().definitions().domain(schema, name)
                    : SourceDomain.find(namespace.database, schema, name);
            found.ifPresent(it ->
                    namespace.shards.requireAlike(schema, name, it, isNewest ? rights.access() : SourceAccess.NONE));
            return found;
        }

        @Override
        public Optional<Relation.Partition> partition(@Nullable String schema, String name, Actor actor) {
            requireOneMeaning(schema, name);
            return Optional.ofNullable(schema)
                    .or(() -> namespace.schemaOf(name, path))
                    .flatMap(found -> namespace.partition(new QualifiedName(found, name)))
                    .map(partition -> {
                        namespace.requirePartitionsOf(partition.table());
                        if (partition.table().isSharded()) {
                            throw PgException.unsupported(
                                    "reading a partition of the shards' table \"%s\" by its own name"
                                            .formatted(partition.table().name()));
                        }
                        return partition;
                    })
                    .map(partition -> partition.relation(actor.equals(Actor.SESSION) && partition.isOpenTo(rights)));
        }

        @Override
        public int sourceVersion() {
            return namespace.server().version();
        }

        @Override
        public SourceEncoding sourceEncoding() {
            return SourceEncoding.named(namespace.server().encoding());
        }

        @Override
        public NameRules nameRules() {
            return SourceIdentifiers.rulesOf(namespace.server());
        }

        @Override
        public Map<String, String> formerLabels(SqlType type) {
            Map<String, String> labels = new HashMap<>();
            namespace.tables.stream()
                    .flatMap(table -> table.columns().stream())
                    .filter(column -> !FormerLabels.of(column).isEmpty()
                            && SqlType.of(column.type()).scalar().equals(type))
                    .forEach(column -> labels.putAll(FormerLabels.of(column)));
            return labels;
        }

        @Override
        public Collations collations() {
            return namespace.collations;
        }

        @Override
        public List<CatalogFunction> functions(String name) {
            return namespace.systemSchema().functions(name);
        }

        @Override
        public Optional<String> relationOfFunction(String name, int arguments) {
            return namespace.systemSchema().relationOfFunction(name, arguments);
        }

        @Override
        public Optional<FunctionCatalog> sourceFunctions() {
            return Optional.of(namespace.functions.seenFrom(
                    new MirroredFunctions.Place(path, appliesPolicies, decidesAccess, confinedTo),
                    rights,
                    inner -> new View(
                            namespace,
                            database,
                            inner.path(),
                            rights,
                            inner.appliesPolicies(),
                            inner.decidesAccess(),
                            checksGrants,
                            inner.confinedTo()),
                    () -> namespace.catalog(database, SearchPath.EMPTY)));
        }

        @Override
        public List<SourceRoutine> routines(String name) {
            return namespace.routines.getOrDefault(name, List.of()).stream()
                    .filter(path::finds)
                    .toList();
        }

        @Override
        public boolean appliesFilters(Relation.Table table) {
            return namespace.mirrored(table) != null;
        }

        @Override
        public List<String> shardsOf(Relation relation) {
            Mirrored table = relation instanceof Relation.Table ? namespace.mirrored(relation) : null;
            boolean isOfShards = table != null
                    ? table.schema().isSharded() && table.isTable()
                    : relation instanceof Relation.SourceView
                            && namespace
                                    .views
                                    .find(QualifiedName.of(relation))
                                    .filter(view -> namespace.shards.has(view.oid()))
                                    .isPresent();
            return isOfShards ? namespace.shards.names() : List.of();
        }

        @Override
        public Optional<String> tableOid(Relation.Table table) {
            return Optional.ofNullable(namespace.mirrored(table))
                    .filter(_ -> !isOwn(table))
                    .filter(found -> found.isTable() && !rights.goesBySource(Rights.Target.of(found.schema())))
                    .filter(found -> !(found.isPartitioned() && found.schema().isSharded()))
                    .map(found -> found.isPartitioned()
                            ? MirroredPartition.oidOfRow(found.schema(), namespace.partitionsFor(found.schema()))
                            : Long.toString(CatalogRows.Part.TABLE.oid(found.schema())))
                    .map("(%s)::pg_catalog.oid"::formatted);
        }

        @Override
        public boolean isPartitioned(Relation.Table table) {
            Mirrored found = namespace.mirrored(table);
            return found != null && found.isPartitioned();
        }

        @Override
        public List<Relation.Computed> computedColumns(Relation.Table table) {
            Mirrored found = namespace.mirrored(table);
            return found == null ? List.of() : found.computedColumns();
        }

        @Override
        public Set<String> generatedColumns(Relation.Table table) {
            Mirrored found = namespace.mirrored(table);
            return found == null ? Set.of() : found.generatedColumns();
        }

        @Override
        public List<Relation.Excluded> excludedColumns(Relation.Table table) {
            Mirrored found = namespace.mirrored(table);
            return found == null ? List.of() : found.excludedColumns();
        }
    }

    public RelationNamespace(List<TableSchema> tables, Attributes database) {
        this(tables, database, OwnObjects.NONE);
    }

    public RelationNamespace(List<TableSchema> tables, Attributes database, OwnObjects created) {
        this(tables, database, created, Set.of(), false);
    }

    /**
     * @param historyIds the first ids of the tables whose histories the catalogs list
     * @param isRebuilt whether the tables' rows come from their histories, while the database is described as it is now
     */
    public RelationNamespace(
            List<TableSchema> tables,
            Attributes database,
            OwnObjects created,
            Set<Integer> historyIds,
            boolean isRebuilt) {
        this.historyIds = historyIds;
        this.isRebuilt = isRebuilt;
        own = new OwnViews(this, created);
        this.tables = tables;
        this.database = database;
        views = new MirroredViews(tables, database);
        shards = new ShardDefinitions(tables, database, views);
        schemaOwners = new SchemaOwners(tables, views.all(), database);
        functions = new MirroredFunctions(tables, database, views, schemaOwners);
        typeRows = Suppliers.memoize(() ->
                new TypeRows(database, tables, List.copyOf(views.all()), new Domains(database, tables, views.all())));
        types = Suppliers.memoize(() -> typeRows.get().names());
        partitions = Suppliers.memoize(() -> MirroredPartition.byName(tables, database));
        sourceNames = SourceNames.of(database);
        awaited = AwaitedNames.of(database);
        routines = SourceRoutine.byName(database);
        server = SourceServer.of(database);
        collations = CollationAttributes.of(database);
        // Tables come last, so that one whose own name ends in $changes hides the feed and not the reverse.
        for (ScanRequest.Kind kind : List.of(ScanRequest.Kind.values()).reversed()) {
            for (TableSchema table : tables) {
                var relation = new Mirrored(table, kind);
                var name = new QualifiedName(table.namespace(), relation.name());
                if (relation.isTable()
                        || !(sourceNames.hasRelation(name.schema(), name.name())
                                || views.find(name).isPresent())) {
                    mirrored.put(name, relation);
                }
            }
        }
    }

    public List<TableSchema> tables() {
        return tables;
    }

    public OwnViews own() {
        return own;
    }

    ShardDefinitions shards() {
        return shards;
    }

    public MirroredViews views() {
        return views;
    }

    /** The column as the protocol describes and sends it. */
    public Field field(ResultColumn column) {
        Field field = column.field();
        return TypeRows.madeOfOthers(field).isPresent() ? typeRows.get().laidOut(field) : field;
    }

    public SourceServer server() {
        return server;
    }

    public Collations collations() {
        return collations;
    }

    /** @param dumps whether to leave out what no dump could restore, such as a table's partitioning without its partitions */
    public CatalogRows catalogRows(Rights rights, SearchPath path, boolean dumps) {
        return catalogRows(rights, path, dumps, List.of());
    }

    /** The same for a session that may have temporary tables. */
    public CatalogRows catalogRows(Rights rights, SearchPath path, boolean dumps, List<TemporaryRelation> temporaries) {
        return catalogRows.getUnchecked(new Viewer(rights, path, dumps, temporaries));
    }

    /** Whether the body of one of the source's functions may name a relation so. */
    public boolean functionsMention(String name) {
        var word = Pattern.compile("(?<!\\w)" + Pattern.quote(name) + "(?!\\w)", Pattern.CASE_INSENSITIVE);
        return functions().stream()
                .flatMap(function -> function.body().filter(SourceFunction.Body::quoted).stream())
                .flatMap(body -> body.definition().query().stream())
                .anyMatch(word.asPredicate());
    }

    List<SourceFunction> functions() {
        return functions.all();
    }

    public Attributes database() {
        return database;
    }

    /** What a relation from {@link #catalog} stands for, or null if it is a system table. */
    public @Nullable Mirrored mirrored(Relation relation) {
        QualifiedName name = QualifiedName.of(relation);
        Optional<StoredTable> created = own.table(relation);
        if (created.isPresent()) {
            return new Mirrored(created.get().schema(), false);
        }
        return relation.equals(systemSchema().relation(name)) ? null : mirrored.get(name);
    }

    /** As the owner sees it. */
    public Catalog catalog(String databaseName, SearchPath path) {
        return catalog(databaseName, path, Rights.OWNER, true);
    }

    /**
     * Equal for users who differ only in their grants, which each {@link #rule} checks afterwards.
     *
     * @param appliesPolicies the setting {@code row_security}
     */
    public Catalog catalog(String databaseName, SearchPath path, Rights rights, boolean appliesPolicies) {
        return new View(this, databaseName, path, rights.withoutGrants(), appliesPolicies, false, false, 0);
    }

    /** One that checks the {@link #rule} of each relation before anything is learned of that. */
    public Catalog guardedCatalog(String databaseName, SearchPath path, Rights rights, boolean appliesPolicies) {
        return new View(this, databaseName, path, rights, appliesPolicies, false, true, 0);
    }

    /** Gives the error for rights that do not cover the table, feed or view of this name. */
    public Function<Rights, Optional<PgException>> rule(String schema, String name) {
        var qualified = new QualifiedName(schema, name);
        StoredTable kept = own.unhiddenTable(qualified).orElse(null);
        if (kept != null) {
            return rights -> own.denial(kept, rights);
        }
        StoredView created =
                own.find(qualified).filter(_ -> !isAtSource(schema, name)).orElse(null);
        if (created != null) {
            return rights -> own.isGranted(created, rights.grants())
                    ? Optional.empty()
                    : Optional.of(Denials.denied("view " + name));
        }
        Mirrored table = partition(qualified)
                .map(part -> new Mirrored(part.table(), false))
                .orElse(mirrored.get(qualified));
        return table != null
                ? table.rule()
                : rights -> views.find(qualified).flatMap(view -> views.denial(view, rights));
    }

    /** The table or view of this name, or the table whose feed it is. */
    Optional<Rights.Target> target(QualifiedName name, SourceAccess access) {
        return Optional.ofNullable(mirrored.get(name))
                .map(table -> Rights.Target.of(table.schema()))
                .or(() -> views.find(name).map(view -> views.target(view, access)));
    }

    /** The first schema on the path that has a type of this name, which may be that of a relation's rows. */
    Optional<String> schemaOfType(String name, SearchPath path) {
        return path.firstWith(
                name,
                schema -> (schema.equals(SystemSchema.PG_CATALOG)
                                && SqlTypes.find(TypeName.of(name, List.of())).isPresent())
                        || hasName(new QualifiedName(schema, name)));
    }

    private boolean hasName(QualifiedName name) {
        return types.get().contains(name)
                || SourceDomain.exists(database, name.schema(), name.name())
                || isMirrored(name)
                || (name.schema().equals(SearchPath.TEMPORARY) && own.has(name.schema(), name.name()))
                || sourceNames.hasRelation(name.schema(), name.name());
    }

    boolean hasHistory(TableSchema table) {
        return historyIds.contains(Grants.firstId(table));
    }

    boolean contains(Mirrored relation) {
        return relation.equals(mirrored.get(new QualifiedName(relation.schema().namespace(), relation.name())));
    }

    boolean isMirrored(QualifiedName name) {
        return mirrored.containsKey(name) || views.find(name).isPresent();
    }

    /** Whether the source is known to have such a relation, or the mirror such a feed. */
    public boolean isAtSource(String schema, String name) {
        var qualified = new QualifiedName(schema, name);
        return isMirrored(qualified)
                || partition(qualified).isPresent()
                || sourceNames.hasRelation(schema, name)
                || awaited.contains(schema, name);
    }

    /** The first schema on the path that has a relation of this name. */
    public Optional<String> schemaOf(String name, SearchPath path) {
        return path.firstWith(name, schema -> {
            var qualified = new QualifiedName(schema, name);
            return isAtSource(schema, name)
                    || own.has(schema, name)
                    || (showsSystemSchema(schema, path) && system(qualified) != null);
        });
    }

    /** Whether a schema on the path exists. */
    public boolean hasSchema(String name, SearchPath path) {
        return own.hasSchema(name)
                || (SystemSchema.SCHEMAS.contains(name) && showsSystemSchema(name, path))
                || isSchemaAtSource(name);
    }

    /** Whether the name is kept for catalogs. */
    public static boolean isReservedSchema(String name) {
        return name.startsWith("pg_") || SystemSchema.SCHEMAS.contains(name);
    }

    public boolean isSchemaAtSource(String name) {
        return sourceNames.hasSchema(name)
                || awaited.hasSchema(name)
                || (name.equals("public") && sourceNames.unmirrored().isEmpty())
                || tables.stream().anyMatch(table -> table.namespace().equals(name))
                || views.all().stream()
                        .anyMatch(view -> view.heading().namespace().equals(name));
    }

    /** Through {@code $user}, a role called tidewater would get {@code tidewater.status} ahead of a table called status. */
    private static boolean showsSystemSchema(String schema, SearchPath path) {
        return schema.equals(SystemSchema.PG_CATALOG) || path.named().contains(schema);
    }

    private Optional<Relation> find(QualifiedName name, UnaryOperator<SourceView> inForce) {
        Mirrored table = mirrored.get(name);
        if (table != null) {
            return Optional.of(table.relation());
        }
        Optional<Relation> view = views.find(name)
                .map(inForce)
                .<Relation>map(views::relation)
                .or(() -> own.find(name).map(StoredView::relation))
                .or(() -> own.unhiddenTable(name).map(kept -> new Mirrored(kept.schema(), false).relation()));
        if (view.isPresent()) {
            return view;
        }
        Relation system = system(name);
        if (system == null && awaited.contains(name.schema(), name.name())) {
            throw new PgException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "relation \"%s.%s\" is about to be read from the source"
                                    .formatted(name.schema(), name.name()))
                    .withHint("Try again once capture has caught up.");
        }
        if (sourceNames.hasRelation(name.schema(), name.name())
                && (system == null || name.schema().equals(SystemSchema.OWN))) {
            explainAbsence(name.schema(), name.name());
            throw new PgException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"%s.%s\" exists at the source but is not mirrored"
                            .formatted(name.schema(), name.name()));
        }
        return Optional.ofNullable(system);
    }

    private void explainAbsence(String schema, String name) {
        if (Description.isListing(schemaOwners.factsOf(schema))) {
            throw new PgException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "relation \"%s\" is not among the tables that have joined the mirror so far"
                                    .formatted(name))
                    .withHint("Try again once the first copy has ended.");
        }
        boolean isOwnedSequence = tables.stream()
                .flatMap(table -> OwnedSequence.of(database, table).stream())
                .anyMatch(sequence -> sequence.isCalled(schema, name));
        Optional<String> known =
                isOwnedSequence ? Optional.of("a sequence") : UnmirroredKinds.of(database, schema, name);
        known.ifPresent(kind -> {
            throw new PgException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"%s.%s\" exists at the source but is not mirrored, since it is %s"
                            .formatted(schema, name, kind));
        });
    }

    List<MirroredPartition> partitions() {
        return partitions.get().keySet().stream()
                .flatMap(name -> partition(name).stream())
                .toList();
    }

    /** For telling which of them holds a row of the table. */
    private List<MirroredPartition> partitionsFor(TableSchema table) {
        requirePartitionsOf(table);
        return partitions();
    }

    private void requirePartitionsOf(TableSchema table) {
        if (isRebuilt) {
            throw new PgException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "snapshot too old: the partitions of table \"%s\" are not known further back than tables.retention"
                                    .formatted(table.name()))
                    .withHint("Read the table by its own name, and without tableoid.");
        }
    }

    /** One that has been detached is a table of its own. */
    private Optional<MirroredPartition> partition(QualifiedName name) {
        return Optional.ofNullable(partitions.get().get(name))
                .filter(_ -> !isMirrored(name) && !awaited.contains(name.schema(), name.name()));
    }

    SystemSchema systemSchema() {
        return SystemSchema.of(server.version());
    }

    private @Nullable Relation system(QualifiedName name) {
        return systemSchema()
                .relation(
                        name.schema().equals(OWN_SCHEMA_ALIAS)
                                ? new QualifiedName(SystemSchema.OWN, name.name())
                                : name);
    }
}
