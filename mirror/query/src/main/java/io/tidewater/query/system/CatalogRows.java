package io.tidewater.query.system;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.tidewater.companion.TemporaryRelation;
import io.tidewater.dialect.CatalogIds;
import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.query.view.OwnRelation;
import io.tidewater.query.view.OwnSchema;
import io.tidewater.query.view.OwnState;
import io.tidewater.query.view.StoredFile;
import io.tidewater.query.view.StoredTable;
import io.tidewater.query.view.StoredView;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.CatalogFacts;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Comment;
import io.tidewater.table.schema.Generation;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.OwnedSequence;
import io.tidewater.table.schema.SourceServer;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TablePartition;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes, in PostgreSQL's catalog tables, the relations that one user may read. Each part is built when it is first asked for. Any thread may call. */
public final class CatalogRows {
    private static final Map<String, Long> WELL_KNOWN_SCHEMAS = Map.of("pg_catalog", 11L, "public", 2200L);
    private static final long FIRST_USER_OID = 16_384;
    private static final long FIRST_GENERATION_OID = 1L << 31;
    private static final long FIRST_TEMPORARY_OID = 0x5800_0000L;
    private static final long TEMPORARY_OIDS = 1L << 27;
    private static final long HEAP = 2;
    private static final long BTREE = 403;

    /** A table's objects have consecutive ids, in this order. */
    enum Part {
        TABLE,
        FEED,
        INDEX,
        CONSTRAINT;

        /** An oid is unique only within its catalog, and no constraint is in {@code pg_class}. */
        static final Part HISTORY = CONSTRAINT;

        long oid(TableSchema table) {
            return oid(table.id());
        }

        long oid(int tableOrViewId) {
            return FIRST_USER_OID + (long) values().length * tableOrViewId + ordinal();
        }
    }

    private record Entry(
            long oid,
            String schema,
            String name,
            char kind,
            boolean indexed,
            Supplier<NavigableMap<Integer, CatalogColumn>> columns,
            Map<String, String> facts) {
        Entry {
            columns = Suppliers.memoize(columns::get);
        }

        Entry(long oid, String schema, String name, char kind, Supplier<NavigableMap<Integer, CatalogColumn>> columns) {
            this(oid, schema, name, kind, false, columns, Map.of());
        }

        int lastNumber() {
            return columns.get().isEmpty() ? 0 : columns.get().lastKey();
        }
    }

    private final RelationNamespace namespace;
    private final Rights rights;
    private final SearchPath path;
    private final List<TableSchema> tables;
    private final List<TableSchema> feeds;
    private final List<TableSchema> histories;
    private final List<SourceView> views;
    private final List<StoredView> ownViews;
    private final List<StoredTable> ownTables;
    private final List<OwnSchema> ownSchemas;
    private final List<TemporaryRelation> temporaries;
    private final Supplier<KeyNames> keyNames;

    private final boolean forDump;
    private final Supplier<List<Entry>> entries = Suppliers.memoize(this::listEntries);
    private final Supplier<Map<Long, PrivilegeRows.Partial>> partial;
    private final Supplier<ShownTexts> texts;
    private final Supplier<TypeRows> types;
    private final Supplier<Domains> domains;
    private final Supplier<ForeignKeyRows> foreignKeys;
    private final Supplier<CollationRows> collations;
    private final Supplier<FunctionRows> functions;
    private final Supplier<PartitionRows> partitions = Suppliers.memoize(this::listPartitions);
    private final Supplier<Set<Long>> parents =
            Suppliers.memoize(() -> partitions.get().parents());
    private final Map<String, SystemRows> filled = new ConcurrentHashMap<>();

    CatalogRows(
            RelationNamespace namespace,
            Rights rights,
            SearchPath path,
            boolean forDump,
            List<TemporaryRelation> temporaries) {
        this.temporaries = temporaries;
        this.forDump = forDump;
        this.rights = rights;
        this.namespace = namespace;
        this.path = path;
        tables = namespace.tables().stream()
                .filter(table -> rights.allows(table, Rights.Use.QUERY))
                .filter(table -> !(forDump && MaterializedViews.isUnpopulated(table)))
                .toList();
        histories = namespace.tables().stream()
                .filter(table -> namespace.hasHistory(table)
                        && rights.allows(table, Rights.Use.HISTORY)
                        && namespace.contains(new Mirrored(table, ScanRequest.Kind.HISTORY)))
                .toList();
        feeds = namespace.tables().stream()
                .filter(table -> rights.allows(table, Rights.Use.FEED))
                .toList();
        views = namespace.views().all().stream()
                .filter(view -> namespace.views().isGranted(view, rights))
                .toList();
        // A dump is a copy of the source.
        ownViews = forDump ? List.of() : namespace.own().views(rights.grants());
        ownTables = forDump ? List.of() : namespace.own().tables(rights);
        ownSchemas = forDump ? List.of() : namespace.own().schemas(rights.grants());
        keyNames = Suppliers.memoize(() -> new KeyNames(
                tables,
                views,
                table -> ForeignKeyRows.keysOf(namespace, table),
                SourceIdentifiers.rulesOf(namespace.server()).length()));
        List<TableSchema> described = namespace.tables().stream()
                .filter(table -> rights.allows(table, Rights.Use.QUERY) || rights.allows(table, Rights.Use.FEED))
                .toList();
        partial = Suppliers.memoize(
                () -> rights.role().isEmpty() ? Map.of() : new PrivilegeRows(namespace, rights).partialRelations());
        texts = Suppliers.memoize(() -> new ShownTexts(namespace, rights, tables, views, partial.get()));
        domains = Suppliers.memoize(() -> new Domains(namespace.database(), tables, views));
        types = Suppliers.memoize(() -> new TypeRows(namespace.database(), described, views, domains.get()));
        foreignKeys =
                Suppliers.memoize(() -> new ForeignKeyRows(namespace, tables, this::showsColumns, path, keyNames));
        collations = Suppliers.memoize(() -> new CollationRows(namespace.collations(), described, views));
        functions = Suppliers.memoize(() -> new FunctionRows(
                forDump ? List.of() : namespace.functions(), rights, path, sourceOids(), texts.get()::shows));
    }

    /** At least the wanted rows of a catalog. */
    public SystemRows rows(Relation.Table catalog, WantedRows wanted, Supplier<Snapshot> snapshot) {
        var out = new SystemRows(catalog);
        switch (catalog.name()) {
            case "pg_class" -> addClasses(wanted, snapshot, out);
            case "pg_attribute" ->
                entries.get().stream()
                        .filter(entry -> wanted.allows("attrelid", entry.oid()))
                        .forEach(entry -> addAttributes(entry, out));
            default -> {
                return filled.computeIfAbsent(catalog.name(), name -> {
                    fill(name, out);
                    return out;
                });
            }
        }
        return out;
    }

    private void addClasses(WantedRows wanted, Supplier<Snapshot> snapshot, SystemRows out) {
        Set<Long> linked = foreignKeys.get().tableOids();
        Map<Long, List<String>> options = viewOptions();
        Map<Long, TableSchema> byOid = Maps.uniqueIndex(tables, Part.TABLE::oid);
        for (Entry entry : entries.get()) {
            if (wanted.allows("oid", entry.oid()) && wanted.allows("relname", entry.name())) {
                addClass(entry, out)
                        .with(forDump ? Map.of() : entry.facts())
                        .with("relhastriggers", unlessUnknown(entry, linked.contains(entry.oid())))
                        .with("reloptions", options.get(entry.oid()));
                TableSchema table = byOid.get(entry.oid());
                if (table != null && !forDump && rights.allows(table, Rights.Use.WHOLE)) {
                    out.with("reltuples", (Supplier<Long>)
                            () -> snapshot.get().summary(table.id()).targetRows());
                }
            }
        }
    }

    /**
     * The id of a relation that is listed.
     *
     * @param schema empty to use the search path
     */
    public Optional<Long> relationId(String schema, String name) {
        if (schema.equals("pg_temp")) {
            return relationId(TemporaryRelation.SCHEMA, name);
        } else if (schema.isEmpty()
                && relationId(TemporaryRelation.SCHEMA, name).isEmpty()) {
            namespace.own().requireOneMeaning(name, path.schemas());
        }
        return entries.get().stream()
                .filter(entry -> entry.name().equals(name)
                        && (schema.isEmpty() ? isVisible(entry) : entry.schema().equals(schema)))
                .min(Comparator.comparing(Entry::schema))
                .map(Entry::oid);
    }

    private PartitionRows listPartitions() {
        return new PartitionRows(namespace.partitions().stream()
                .filter(each -> !forDump && rights.allows(each.table(), Rights.Use.QUERY) && each.isOpenTo(rights))
                .toList());
    }

    private static Entry entryOf(MirroredPartition partition) {
        TablePartition source = partition.source();
        Map<String, String> facts =
                new HashMap<>(Map.of("relispartition", "true", "relkind", source.leaf() ? "r" : "p"));
        source.bound().ifPresent(bound -> facts.put("relpartbound", bound));
        return new Entry(partition.oid(), source.namespace(), source.name(), 'r', false, partition::columns, facts);
    }

    /** Of the tables and views that are listed. */
    private Set<Long> sourceOids() {
        return Stream.concat(
                        tables.stream().flatMap(table -> SourceView.oidOf(table).stream()),
                        views.stream().map(SourceView::oid))
                .collect(Collectors.toSet());
    }

    /** @param users the mirror's, with the owner first */
    public PolicyRows policies(List<String> users) {
        return new PolicyRows(forDump ? List.of() : tables, rights, texts.get()::shows, users);
    }

    /** See {@link PartitionRows#keyDirectory}. */
    public String partitionKeys() {
        return partitions.get().keyDirectory();
    }

    /** See {@link FunctionRows#directory}. */
    public String functionDirectory() {
        return functions.get().directory();
    }

    private void fill(String table, SystemRows out) {
        switch (table) {
            case "pg_namespace" ->
                schemas().forEach(name -> out.add().with("oid", schemaOid(name)).with("nspname", name));
            case "pg_type" -> types.get().addTypes(functions.get()::idOfSupport, out);
            case "pg_inherits" -> partitions.get().addInherits(out);
            case "pg_partitioned_table" -> partitions.get().addPartitionedTables(out);

            case "tidewater_partitions" -> partitions.get().addAncestors(out);
            case "pg_proc" -> functions.get().addFunctions(out);
            case "pg_language" -> functions.get().addLanguages(out);
            case "tidewater_functions" -> functions.get().addDescriptions(out);
            case "tidewater_keywords" -> ReferenceRows.keywords(out);
            case "pg_sequences" ->
                tables.stream()
                        // Each is named after its column.
                        .filter(each -> texts.get().closedOf(each.id()).isEmpty())
                        .flatMap(each -> OwnedSequence.of(namespace.database(), each).stream())
                        .forEach(sequence -> out.add().with(sequence.catalog().values()));
            case "pg_range" -> types.get().addRanges(out);
            case "pg_enum" -> types.get().addLabels(out);
            case "pg_index" -> primaryKeys().forEach(key -> key.addIndex(out));
            case "pg_constraint" -> addConstraints(out);
            case "tidewater_not_nulls" -> NotNullRows.addDefinitions(notNulls(), out);
            case "tidewater_foreign_key_columns" -> foreignKeys.get().addColumns(out);
            case "pg_description" -> addComments(out);
            case "tidewater_view_queries" -> addViewQueries(out);
            case "tidewater_view_ids" -> addViewIds(out);
            case "tidewater_key_columns" -> primaryKeys().forEach(key -> key.addColumns(out));
            case "tidewater_visible" ->
                entries.get().stream()
                        .filter(this::isVisible)
                        .forEach(entry -> out.add().with("oid", entry.oid()));
            case "tidewater_partial" -> new PrivilegeRows(namespace, rights).addPartialRelations(out);
            case "tidewater_closed_schemas" -> new PrivilegeRows(namespace, rights).addClosedSchemas(out);
            case "tidewater_closed_names" -> new PrivilegeRows(namespace, rights).addClosedNames(path, out);
            case "tidewater_memberships" -> new PrivilegeRows(namespace, rights).addMemberships(out);
            case "tidewater_source_pg_roles" -> new PrivilegeRows(namespace, rights).addSourceRoles(out);
            case "tidewater_source_pg_auth_members" -> new PrivilegeRows(namespace, rights).addSourceMembers(out);
            case "pg_extension" -> OwnExtension.describe(out);
            case "pg_depend" -> {
                addOwnObjects(out);
                types.get().addDependencies(out);
                viewDependencies().addDependencies(out);
            }
            case "pg_rewrite" -> viewDependencies().addRules(out);
            case "pg_attrdef" -> addGenerations(out);
            case "tidewater_generations" -> tables.forEach(each -> addDeclaredGenerations(each, out));
            case "pg_am" -> {
                out.add()
                        .with("oid", HEAP)
                        .with("amname", "heap")
                        .with("amtype", "t")
                        .with(
                                "amhandler",
                                functions
                                        .get()
                                        .idOfSupport("heap_tableam_handler")
                                        .orElseThrow());
                out.add()
                        .with("oid", BTREE)
                        .with("amname", "btree")
                        .with("amtype", "i")
                        .with(
                                "amhandler",
                                functions.get().idOfSupport("bthandler").orElseThrow());
            }
            case "pg_collation" -> collations.get().addTo(out);

            case "pg_tablespace" -> out.add().with("oid", 1663).with("spcname", "pg_default");
            case "pg_database" -> {
                addDatabase("live", out);
                addDatabase("applied", out);
                namespace
                        .server()
                        .database()
                        .filter(name -> !name.matches("live|applied"))
                        .ifPresent(name -> addDatabase(name, out));
            }

            default -> {}
        }
    }

    private Stream<OwnRelation> ownRelations() {
        return Stream.concat(ownViews.stream(), ownTables.stream());
    }

    private void addViewIds(SystemRows out) {
        views.forEach(view -> out.add()
                .with("id", view.id())
                .with("schema", view.heading().namespace())
                .with("name", view.heading().name()));
        ownRelations()
                .forEach(view -> out.add()
                        .with("id", view.id())
                        .with("schema", view.name().schema())
                        .with("name", view.name().name()));
    }

    /** Tools expect every view to have a definition, so those whose query is not at hand have a comment. */
    private void addViewQueries(SystemRows out) {
        Stream.concat(ownViews.stream(), ownTables.stream().flatMap(table -> table.queryAsView().stream()))
                .forEach(view -> out.add()
                        .with("oid", Part.TABLE.oid(view.id()))
                        .with(
                                "query",
                                texts.get().shows(view) ? " " + view.query().sql() + ";" : null));
        views.forEach(view -> out.add()
                .with("oid", Part.TABLE.oid(view.id()))
                .with(
                        "query",
                        namespace
                                .views()
                                .query(view)
                                .filter(_ -> texts.get().shows(view))
                                .orElse(null)));
        histories.forEach(
                table -> out.add().with("oid", Part.HISTORY.oid(table)).with("query", "/* a history */"));
        feeds.forEach(table -> out.add().with("oid", Part.FEED.oid(table)).with("query", "/* a change feed */"));
        temporaries.stream()
                .filter(relation -> relation.kind() == 'v')
                .forEach(view ->
                        out.add().with("oid", temporaryOid(view.oid())).with("query", "/* a temporary view */"));
        tables.stream()
                .filter(table -> MaterializedViews.isOne(table.attributes()))
                .forEach(table ->
                        out.add().with("oid", Part.TABLE.oid(table)).with("query", "/* its query is not mirrored */"));
    }

    /** By oid, for the views that have any. */
    private Map<Long, List<String>> viewOptions() {
        Map<Long, List<String>> all = new HashMap<>();
        views.forEach(view ->
                addOptions(view.id(), view.heading().barrier(), view.heading().invoker(), all));
        ownViews.forEach(view -> addOptions(view.id(), view.query().barrier(), view.readsAsInvoker(), all));
        return all;
    }

    private static void addOptions(int viewId, boolean barrier, boolean invoker, Map<Long, List<String>> all) {
        List<String> options = new ArrayList<>();
        if (barrier) {
            options.add("security_barrier=true");
        }
        if (invoker) {
            options.add("security_invoker=true");
        }
        if (!options.isEmpty()) {
            all.put(Part.TABLE.oid(viewId), options);
        }
    }

    /** Any other name is the source's. */
    public static long databaseOid(String name) {
        return switch (name) {
            case "live" -> 4;
            case "applied" -> 5;
            default -> 6;
        };
    }

    private void addDatabase(String name, SystemRows out) {
        SourceServer server = namespace.server();
        out.add()
                .with("oid", databaseOid(name))
                .with("datname", name)
                .with("datlocprovider", server.provider())
                .with("datcollate", server.collate())
                .with("datctype", server.ctype())
                .withIfPresent("daticulocale", Strings.emptyToNull(server.locale()))
                .withIfPresent("datlocale", Strings.emptyToNull(server.locale()));
    }

    private void addOwnObjects(SystemRows out) {
        namespace.systemSchema().relations().stream()
                .filter(relation -> relation.schema().equals(SystemSchema.OWN))
                .forEach(relation -> OwnExtension.addMember(
                        "pg_class", namespace.systemSchema().oid(relation), out));
        if (tables.stream().noneMatch(table -> table.namespace().equals(SystemSchema.OWN))) {
            OwnExtension.addMember("pg_namespace", schemaOid(SystemSchema.OWN), out);
        }
        histories.forEach(table -> OwnExtension.addMember("pg_class", Part.HISTORY.oid(table), out));
        feeds.forEach(table -> OwnExtension.addMember("pg_class", Part.FEED.oid(table), out));
        types.get().opaqueIds().forEach(oid -> OwnExtension.addMember("pg_type", oid, out));
        collations
                .get()
                .unrestorable()
                .forEach(collation -> OwnExtension.addMember("pg_collation", collation.id(), out));
    }

    /** By these pg_dump has the restored table compute the columns, and does not read them. */
    private void addGenerations(SystemRows out) {
        long oid = FIRST_GENERATION_OID;
        for (TableSchema table : tables) {
            for (var numbered : columnsOf(table).entrySet()) {
                CatalogColumn column = numbered.getValue();
                if (column.generation() != null && isOpen(Part.TABLE.oid(table), numbered.getKey())) {
                    out.add()
                            .with("oid", oid++)
                            .with("adrelid", Part.TABLE.oid(table))
                            .with("adnum", numbered.getKey())
                            .with("adbin", column.generation());
                }
            }
        }
    }

    /** A column whose expression may not be shown passes for a plain one, so a dump holds its values. */
    private NavigableMap<Integer, CatalogColumn> columnsOf(TableSchema table) {
        NavigableMap<Integer, CatalogColumn> columns = CatalogColumn.of(table, forDump);
        columns.replaceAll(
                (_, column) -> column.generation() == null || texts.get().shows(table, column.generation())
                        ? column
                        : column.asPlain());
        return columns;
    }

    /** These include the generated columns that are stored here, whose values a dump holds. */
    private void addDeclaredGenerations(TableSchema table, SystemRows out) {
        for (Generation generation : Generation.of(table)) {
            List<Integer> id = List.of(generation.id());
            if (showsColumns(table, id)) {
                out.add()
                        .with("relation", Part.TABLE.oid(table))
                        .with("number", generation.id())
                        .with(
                                "expression",
                                generation
                                        .expression()
                                        .filter(text -> texts.get().shows(table, text))
                                        .orElse(null));
            }
        }
    }

    /** A sentence for each view, column, collation or foreign key that the user is granted, and that no dump could restore. */
    public List<String> leftOutOfDumps() {
        Stream<String> ofViews = viewDependencies().unrestorable().stream()
                .map(view -> new QualifiedName(
                                view.heading().namespace(), view.heading().name())
                        .printed())
                .map("dumps leave out the view %s, since they lack something that it uses"::formatted);
        Stream<String> ofColumns = tables.stream()
                .flatMap(table -> new Mirrored(table, false)
                        .computedColumns().stream()
                                .filter(column -> !hasColumns(table, List.of(column.id())))
                                .map(column -> new QualifiedName(table.namespace(), table.name()).printed() + "."
                                        + Quoting.identifierIfNeeded(column.name())))
                .map("dumps leave out the generated column %s, since the mirror lacks its expression"::formatted);
        Stream<String> ofCollations = collations.get().unrestorable().stream()
                .map(collation -> new QualifiedName(collation.schema(), collation.name()).printed())
                .map("dumps leave out the collation %s, since they cannot state its rules"::formatted);
        Stream<String> ofClosed = tables.stream()
                .filter(table ->
                        !showsColumns(table, List.copyOf(CatalogColumn.of(table).keySet())))
                .map(table -> new QualifiedName(table.namespace(), table.name()).printed())
                .map("dumps leave out the columns of %s that the user may not read"::formatted);
        return Streams.concat(
                        ofViews,
                        ofColumns,
                        ofClosed,
                        ofCollations,
                        foreignKeys.get().leftOutOfDumps())
                .toList();
    }

    /** The bytes of each table's target files, unless they would tell of what the user may not read. */
    public void addSizes(Snapshot snapshot, OwnState own, SystemRows out) {
        ownTables.forEach(table -> out.add()
                .with("oid", Part.TABLE.oid(table.id()))
                .with("bytes", StoredFile.bytesOf(own.filesOf(table))));
        // A partition has no files of its own, and what is not listed counts as empty.
        partitions
                .get()
                .partitions()
                .forEach(partition -> out.add().with("oid", partition.oid()).with("bytes", null));
        for (TableSchema table : tables) {
            out.add()
                    .with("oid", Part.TABLE.oid(table))
                    .with(
                            "bytes",
                            rights.allows(table, Rights.Use.WHOLE)
                                    ? snapshot.summary(table.id()).targetBytes()
                                    : null);
        }
    }

    /** See {@link TypeRows#directory}. */
    public String typeDirectory() {
        // A grant here opens a table, with the names of its columns' types, whatever their schemas.
        Set<String> closed = rights.grants().asSource() ? path.role().closedSchemas() : Set.of();
        return types.get()
                .directory(
                        type -> !closed.contains(type.schema())
                                && namespace.schemaOfType(type.name(), path).equals(Optional.of(type.schema())),
                        closed);
    }

    private ViewDependencies viewDependencies() {
        return new ViewDependencies(tables, views, types.get().names(), texts.get()::shows);
    }

    private Set<String> schemas() {
        Set<String> schemas = new LinkedHashSet<>(SystemSchema.SCHEMAS);
        schemas.add("public");
        tables.forEach(table -> schemas.add(table.namespace()));
        feeds.forEach(table -> schemas.add(table.namespace()));
        views.forEach(view -> schemas.add(view.heading().namespace()));
        ownSchemas.forEach(schema -> schemas.add(schema.name()));
        ownRelations().forEach(view -> schemas.add(view.name().schema()));
        temporaries.forEach(_ -> schemas.add(TemporaryRelation.SCHEMA));
        schemas.addAll(types.get().schemas());
        schemas.addAll(collations.get().schemas());
        schemas.addAll(functions.get().schemas());
        partitions
                .get()
                .partitions()
                .forEach(partition -> schemas.add(partition.source().namespace()));
        return schemas;
    }

    /** Schemas have no ids of their own, and clients expect an oid to stay the same from one query to the next. */
    public static long schemaOid(String name) {
        return WELL_KNOWN_SCHEMAS.getOrDefault(
                name,
                FIRST_USER_OID
                        + (Hashing.murmur3_32_fixed().hashUnencodedChars(name).asInt() >>> 2));
    }

    private void addComments(SystemRows out) {
        ownSchemas.forEach(schema ->
                schema.comment().ifPresent(text -> addComment("pg_namespace", schemaOid(schema.name()), 0, text, out)));
        ownRelations()
                .forEach(view -> view.comments()
                        .forEach((column, text) ->
                                addComment("pg_class", Part.TABLE.oid(view.id()), column, text, out)));
        for (TableSchema table : tables) {
            SourceView.oidOf(table)
                    .ifPresent(oid -> addComments(
                            oid, table.id(), List.copyOf(CatalogColumn.of(table).keySet()), out));
        }
        for (SourceView view : views) {
            addComments(
                    view.oid(),
                    view.id(),
                    IntStream.rangeClosed(1, view.heading().columns().size())
                            .boxed()
                            .toList(),
                    out);
        }
    }

    private void addComments(long sourceOid, int id, List<Integer> columnIds, SystemRows out) {
        for (Comment comment : Comment.of(namespace.database(), sourceOid)) {
            if (comment.columnId() == 0
                    || (columnIds.contains(comment.columnId()) && isOpen(Part.TABLE.oid(id), comment.columnId()))) {
                addComment("pg_class", Part.TABLE.oid(id), comment.columnId(), comment.text(), out);
            }
        }
    }

    private static void addComment(String catalog, long oid, int column, String text, SystemRows out) {
        out.add()
                .with("objoid", oid)
                .with("classoid", CatalogIds.BY_NAME.get(catalog))
                .with("objsubid", column)
                .with("description", text);
    }

    private Stream<PrimaryKeyRows> primaryKeys() {
        return Stream.concat(
                tables.stream()
                        .filter(this::showsKey)
                        .map(table -> new PrimaryKeyRows(
                                new QualifiedName(table.namespace(), table.name()),
                                keyNames.get().of(table),
                                Part.TABLE.oid(table),
                                Part.INDEX.oid(table),
                                Part.CONSTRAINT.oid(table),
                                table.keyColumnIds(),
                                table.keyColumns().stream()
                                        .map(CatalogColumn::of)
                                        .toList())),
                temporaries.stream().flatMap(table -> keyOf(table).stream()));
    }

    private static Optional<PrimaryKeyRows> keyOf(TemporaryRelation table) {
        return table.key()
                .map(key -> new PrimaryKeyRows(
                        new QualifiedName(TemporaryRelation.SCHEMA, table.name()),
                        key.name(),
                        temporaryOid(table.oid()),
                        temporaryOid(key.indexOid()),
                        temporaryOid(key.oid()),
                        key.columns(),
                        key.columns().stream().map(CatalogColumn.of(table)::get).toList()));
    }

    public static long oidOf(StoredTable table) {
        return Part.TABLE.oid(table.id());
    }

    private static long temporaryOid(long inCompanion) {
        return FIRST_TEMPORARY_OID + inCompanion % TEMPORARY_OIDS;
    }

    private static Stream<Entry> entriesOf(TemporaryRelation relation) {
        var entry = new Entry(
                temporaryOid(relation.oid()),
                TemporaryRelation.SCHEMA,
                relation.name(),
                relation.kind() == 'v' ? 'v' : 'r',
                relation.key().isPresent(),
                () -> CatalogColumn.of(relation),
                Map.of("relpersistence", "t", "relkind", String.valueOf(relation.kind())));
        return Stream.concat(
                Stream.of(entry),
                keyOf(relation).stream()
                        .map(key -> new Entry(
                                key.indexOid(),
                                TemporaryRelation.SCHEMA,
                                key.name(),
                                'i',
                                false,
                                () -> CatalogColumn.ofIndex(key.columns().stream()),
                                Map.of("relpersistence", "t"))));
    }

    private List<Entry> listEntries() {
        List<Entry> entries = new ArrayList<>();
        for (Relation relation : namespace.systemSchema().relations()) {
            entries.add(new Entry(
                    namespace.systemSchema().oid(relation),
                    relation.schema(),
                    relation.name(),
                    'v',
                    () -> CatalogColumn.ofSystem(namespace.systemSchema(), relation)));
        }
        entries.removeIf(entry -> namespace.isMirrored(new QualifiedName(entry.schema(), entry.name())));
        for (TableSchema table : tables) {
            boolean keyed = showsKey(table);
            String schema = table.namespace();
            entries.add(new Entry(
                    Part.TABLE.oid(table),
                    schema,
                    table.name(),
                    'r',
                    keyed,
                    () -> columnsOf(table),
                    CatalogFacts.of(table.attributes())));
            if (keyed) {
                entries.add(new Entry(
                        Part.INDEX.oid(table),
                        schema,
                        keyNames.get().of(table),
                        'i',
                        () -> CatalogColumn.of(table.keyColumns())));
            }
        }
        for (SourceView view : views) {

            SourceView.Heading heading = view.heading();
            entries.add(new Entry(
                    Part.TABLE.oid(view.id()), heading.namespace(), heading.name(), 'v', () -> CatalogColumn.of(view)));
        }
        for (StoredTable table : ownTables) {
            entries.add(new Entry(
                    Part.TABLE.oid(table.id()),
                    table.name().schema(),
                    table.name().name(),
                    'r',
                    false,
                    () -> CatalogColumn.of(table.schema()),
                    Map.of(
                            "relkind",
                            table.query().isPresent() ? "m" : "r",
                            "relispopulated",
                            String.valueOf(table.populated()))));
        }
        for (StoredView view : ownViews) {
            entries.add(new Entry(
                    Part.TABLE.oid(view.id()),
                    view.name().schema(),
                    view.name().name(),
                    'v',
                    () -> CatalogColumn.ofView(namespace.own().columns(view))));
        }
        partitions.get().partitions().forEach(partition -> entries.add(entryOf(partition)));
        temporaries.stream().flatMap(CatalogRows::entriesOf).forEach(entries::add);
        for (TableSchema table : histories) {
            var history = new Mirrored(table, ScanRequest.Kind.HISTORY);
            entries.add(new Entry(
                    Part.HISTORY.oid(table),
                    table.namespace(),
                    history.name(),
                    'v',
                    () -> CatalogColumn.of(history.columns())));
        }
        for (TableSchema table : feeds) {
            var feed = new Mirrored(table, true);
            if (namespace.contains(feed)) {
                entries.add(new Entry(
                        Part.FEED.oid(table),
                        table.namespace(),
                        feed.name(),
                        'v',
                        () -> CatalogColumn.of(feed.columns())));
            }
        }
        types.get()
                .composites()
                .forEach((type, fields) ->
                        entries.add(new Entry(type.oid(), type.schema(), type.typeName(), 'c', () -> fields)));
        return entries;
    }

    private boolean isVisible(Entry entry) {
        if (entry.schema().equals(TemporaryRelation.SCHEMA)) {
            return true;
        } else if (temporaries.stream().anyMatch(other -> other.name().equals(entry.name()))) {
            return false;
        }
        return (entry.kind() == 'i' || entry.kind() == 'c')
                ? path.schemas().contains(entry.schema())
                : namespace
                        .schemaOf(entry.name(), path)
                        .filter(entry.schema()::equals)
                        .isPresent();
    }

    private SystemRows addClass(Entry entry, SystemRows out) {
        return out.add()
                .with("oid", entry.oid())
                .with("relname", entry.name())
                .with("relnamespace", schemaOid(entry.schema()))
                .with("relam", entry.kind() == 'r' ? HEAP : entry.kind() == 'i' ? BTREE : 0)
                .with("relkind", entry.kind())
                .with(
                        "reltype",
                        entry.kind() == 'c' ? Long.valueOf(entry.oid()) : entry.kind() == 'i' ? Long.valueOf(0) : null)
                .with("relhasindex", unlessUnknown(entry, entry.indexed()))
                // ODBC fails on a null in these two, so they tell of the mirror's own rules and partitions.
                .with(
                        "relhasrules",
                        entry.kind() == 'v'
                                || (!forDump && "m".equals(entry.facts().get("relkind"))))
                .with("relhassubclass", parents.get().contains(entry.oid()))
                .with("relreplident", entry.kind() == 'r' ? null : 'n')
                .with("relnatts", (Supplier<Integer>) entry::lastNumber);
    }

    /** Whether it has objects of a kind. A table that has none here may have some at the source. */
    private static @Nullable Boolean unlessUnknown(Entry entry, boolean has) {
        return (has || entry.kind() != 'r') ? has : null;
    }

    /** A column that the mirror lacks, or that the user may not read, shows as a dropped one. */
    private void addAttributes(Entry entry, SystemRows out) {
        for (int number = 1; number <= entry.lastNumber(); number++) {
            out.add().with("attrelid", entry.oid()).with("attnum", number);
            CatalogColumn column = entry.columns().get().get(number);
            if (column == null || !isOpen(entry.oid(), number)) {
                out.with("attname", "........pg.dropped.%d........".formatted(number))
                        .with("atttypid", 0)
                        .with("attnotnull", false)
                        .with("attisdropped", true);
                continue;
            }
            Map<String, String> type = types.get().facts(column.type());
            out.with("attname", column.name())
                    .with("atttypid", column.type().oid())
                    .with("atttypmod", column.modifier())
                    .with("attlen", type.get("typlen"))
                    .with("attbyval", type.get("typbyval"))
                    .with("attalign", type.get("typalign"))
                    .with("attstorage", type.get("typstorage"))
                    .with("attnotnull", column.notNull())
                    .with("atthasdef", column.generation() != null)
                    .with("attgenerated", column.generation() != null ? "s" : "")
                    .with("attcollation", column.collation())
                    .with(forDump ? Map.of() : column.facts());
            domains.get()
                    .of(entry.oid(), number)
                    .ifPresent(domain -> out.with("atttypid", domain.identity().oid())
                            .with("atttypmod", -1)
                            .with("attndims", 0));
        }
    }

    private void addConstraints(SystemRows out) {
        primaryKeys().forEach(key -> key.addConstraint(out));
        foreignKeys.get().addConstraints(forDump, out);
        NotNullRows.addConstraints(
                notNulls(), SourceIdentifiers.rulesOf(namespace.server()).length(), out);
    }

    private List<NotNullRows> notNulls() {
        return entries.get().stream()
                .filter(entry -> namespace.server().version() >= NotNullRows.SINCE && entry.kind() == 'r')
                .flatMap(entry -> entry.columns().get().entrySet().stream()
                        .filter(column -> column.getValue().notNull() && isOpen(entry.oid(), column.getKey()))
                        .map(column -> new NotNullRows(
                                new QualifiedName(entry.schema(), entry.name()),
                                entry.oid(),
                                column.getKey(),
                                column.getValue().name())))
                .toList();
    }

    private boolean isOpen(long relation, int column) {
        PrivilegeRows.Partial part = partial.get().get(relation);
        return part == null || !part.closed().containsKey(column);
    }

    private boolean showsColumns(TableSchema table, List<Integer> numbers) {
        return hasColumns(table, numbers) && numbers.stream().allMatch(number -> isOpen(Part.TABLE.oid(table), number));
    }

    private boolean showsKey(TableSchema table) {
        return table.hasSourceKey()
                && table.keyColumnIds().stream().allMatch(id -> isOpen(Part.TABLE.oid(table), Column.place(id)));
    }

    static boolean hasColumns(TableSchema table, List<Integer> ids) {
        return CatalogColumn.of(table).keySet().containsAll(ids);
    }

    static List<String> names(TableSchema table, List<Integer> ids) {
        NavigableMap<Integer, CatalogColumn> columns = CatalogColumn.of(table);
        return ids.stream()
                .map(id -> Objects.requireNonNull(columns.get(id)).name())
                .toList();
    }
}
