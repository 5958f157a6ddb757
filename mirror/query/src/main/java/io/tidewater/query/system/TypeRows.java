package io.tidewater.query.system;

import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Json;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.Layout;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes PostgreSQL's own types, and those of the source database that some tables use. */
public final class TypeRows {
    static final long DEFAULT_COLLATION = 100;

    private static final Map<String, String> ENUM = Splitter.on(' ')
            .withKeyValueSeparator('=')
            .split(
                    "typlen=4 typbyval=true typtype=e typcategory=E typispreferred=false typinput=enum_in typoutput=enum_out typreceive=enum_recv typsend=enum_send typalign=i typstorage=p");

    private static final Pattern MODIFIER = Pattern.compile("(\\([^()]*\\))(?:\\[])?$");

    private final Map<UserType, SqlType> userTypes = new LinkedHashMap<>();
    private final Map<UserType, SourceType> described = new HashMap<>();
    private final Table<UserType, Integer, String> modifiers = HashBasedTable.create();
    private final Attributes database;
    private final Domains domains;

    TypeRows(Attributes database, List<TableSchema> tables, List<SourceView> views, Domains domains) {
        this.database = database;
        this.domains = domains;
        Stream<SqlType> ofTables = tables.stream()
                .flatMap(table -> Stream.concat(
                        table.columns().stream().map(column -> SqlType.of(column.type())),
                        new Mirrored(table, false).computedColumns().stream().map(Relation.Computed::type)));
        Stream<SqlType> ofViews = views.stream()
                .flatMap(view -> MirroredViews.columns(view).stream())
                .map(ResultColumn::type);
        Stream<SqlType> ofDomains = domains.all().stream().map(Domains.Domain::base);
        Streams.concat(ofTables, ofViews, ofDomains).forEach(this::include);
        for (TableSchema table : tables) {
            table.columns()
                    .forEach(column -> learnModifier(
                            column.type().sourceName(), CatalogColumn.of(column).modifier()));
        }
        views.stream()
                .flatMap(view -> view.heading().columns().stream())
                .forEach(column -> learnModifier(column.type(), column.modifier()));
        described.values().stream()
                .flatMap(source -> source.fields().stream().flatMap(List::stream))
                .forEach(field -> learnModifier(field.type(), field.modifier()));
    }

    /** Only an extension can spell its modifiers, so each is taken from a type's name as the source printed it. */
    private void learnModifier(String printed, int modifier) {
        Matcher spelling = MODIFIER.matcher(printed);
        if (modifier >= 0 && spelling.find() && SqlType.parse(printed).scalar().identity() instanceof UserType user) {
            modifiers.put(user, modifier, spelling.group(1));
        }
    }

    private void include(SqlType type) {
        if (type.scalar().identity() instanceof UserType user
                && !domains.has(name(user))
                && userTypes.putIfAbsent(user, type.scalar()) == null) {
            SourceType.of(database, user).ifPresent(source -> {
                described.put(user, source);
                Streams.concat(
                                source.fields().stream().flatMap(List::stream).map(SourceType.Field::type),
                                source.bounds().stream(),
                                source.partner().stream())
                        .forEach(part -> include(SqlType.parse(part)));
            });
        }
    }

    /** By each composite type, its fields by their numbers. Its {@code typrelid} is the type's own id. */
    Map<UserType, NavigableMap<Integer, CatalogColumn>> composites() {
        Map<UserType, NavigableMap<Integer, CatalogColumn>> all = new HashMap<>();
        described.forEach((type, source) -> source.fields().ifPresent(fields -> {
            NavigableMap<Integer, CatalogColumn> columns = new TreeMap<>();
            fields.forEach(field -> columns.put(
                    field.number(), new CatalogColumn(field.name(), SqlType.parse(field.type()), field.modifier())));
            all.put(type, columns);
        }));
        return all;
    }

    /** A driver that has read in the catalog what a type is made of asks for its binary form. */
    Field laidOut(Field field) {
        return madeOfOthers(field).flatMap(this::layout).map(field::with).orElse(field);
    }

    /** The field's type, or that of its elements, if it may have a layout. */
    static Optional<UserType> madeOfOthers(Field field) {
        Field.Printed printed = field.printed();
        return printed != null && printed.type() instanceof UserType user && !user.isEnum()
                ? Optional.of(user)
                : Optional.empty();
    }

    private Optional<Layout> layout(UserType type) {
        SourceType source = described.get(type);
        if (source == null) {
            return domains.all().stream()
                    .filter(domain -> name(domain.identity()).equals(name(type)))
                    .findAny()
                    .map(domain -> new Layout.Domain(part(domain.base())));
        }
        return source.fields()
                .<Layout>map(fields -> new Layout.Composite(fields.stream()
                        .map(field -> part(SqlType.parse(field.type())))
                        .toList()))
                .or(() -> bound(source).map(Layout.Range::new))
                .or(() -> source.partner()
                        .map(range -> described.get(SqlType.parse(range).identity()))
                        .flatMap(this::bound)
                        .map(Layout.Multirange::new));
    }

    private Optional<Field> bound(SourceType range) {
        return range.bounds().map(SqlType::parse).map(this::part);
    }

    private Field part(SqlType type) {
        return laidOut(new ResultColumn("", type, -1).field());
    }

    /** What {@code pg_type} says of how a type is stored and called. A column that it lacks is not known. */
    Map<String, String> facts(SqlType type) {
        if (!(type.scalar().identity() instanceof UserType user)) {
            return BuiltInTypes.row(type.oid());
        } else if (type.is(Kind.ARRAY)) {
            // An array is aligned as an int, unless its elements need more.
            String align = facts(type.scalar()).get("typalign");
            Map<String, String> facts = new HashMap<>(
                    BuiltInTypes.row("d".equals(align) ? PgType.INT8_ARRAY.oid() : PgType.INT4_ARRAY.oid()));
            facts.computeIfPresent("typalign", (_, usual) -> align == null ? null : usual);
            return facts;
        }
        return user.isEnum()
                ? ENUM
                : Optional.ofNullable(described.get(user))
                        .map(SourceType::catalog)
                        .orElse(Map.of());
    }

    private String arrayName(TypeIdentity type) {
        return Optional.ofNullable(type instanceof UserType user ? described.get(user) : null)
                .flatMap(SourceType::arrayName)
                .orElse("_" + type.typeName());
    }

    private List<UserType> identities() {
        return Stream.concat(userTypes.keySet().stream(), domains.all().stream().map(Domains.Domain::identity))
                .toList();
    }

    Set<QualifiedName> names() {
        return identities().stream().map(TypeRows::name).collect(Collectors.toSet());
    }

    /**
     * A JSON object that maps the ids of the source's types to their names as they print, and each name that finds one to its id.
     * The key {@code ID/MODIFIER} has the name with that modifier.
     *
     * @param isVisible whether the search path finds the type of this name
     * @param closedSchemas each maps, with a dot after it, to the same
     */
    String directory(Predicate<QualifiedName> isVisible, Set<String> closedSchemas) {
        Map<String, Object> both = new TreeMap<>();
        closedSchemas.forEach(schema -> both.put(Quoting.identifierIfNeeded(schema) + ".", schema + "."));
        for (UserType type : identities()) {
            String full = name(type).printed();
            String shown = isVisible.test(name(type)) ? Quoting.identifierIfNeeded(type.typeName()) : full;
            Map.of("", type.oid(), "[]", type.arrayOid()).forEach((brackets, oid) -> {
                both.put(oid.toString(), shown + brackets);
                modifiers
                        .row(type)
                        .forEach((modifier, spelling) -> both.put(oid + "/" + modifier, shown + spelling + brackets));
                both.put(shown + brackets, oid);
                both.put(full + brackets, oid);
            });
            var array = new QualifiedName(type.schema(), arrayName(type));
            both.putIfAbsent(array.printed(), type.arrayOid());
            if (isVisible.test(name(type))) {
                both.putIfAbsent(Quoting.identifierIfNeeded(array.name()), type.arrayOid());
            }
        }
        return Json.text(both);
    }

    private static QualifiedName name(UserType type) {
        return new QualifiedName(type.schema(), type.typeName());
    }

    /** The source's types of which the mirror knows only the names. */
    List<Integer> opaqueIds() {
        return userTypes.keySet().stream()
                .filter(type -> !type.isEnum())
                .map(UserType::oid)
                .toList();
    }

    List<String> schemas() {
        return identities().stream().map(UserType::schema).toList();
    }

    /** @param functionIds finds the function of a name */
    void addTypes(Function<String, Optional<Long>> functionIds, SystemRows out) {
        for (SqlType type : Iterables.concat(SqlTypes.builtIn(), userTypes.values())) {
            TypeIdentity identity = type.identity();
            long schema = CatalogRows.schemaOid(identity instanceof UserType user ? user.schema() : "pg_catalog");
            add(type, identity.typeName(), out).with("typnamespace", schema).with("typarray", identity.arrayOid());
            if (identity instanceof UserType user && !user.isEnum()) {
                out.with("typrelid", relationOf(user));
            }
            if (identity.arrayOid() != 0) {
                addArray(type, schema, out);
            }
        }
        domains.all().forEach(domain -> addDomain(domain, out));
        for (String column : List.of("typinput", "typoutput", "typreceive", "typsend")) {
            out.replace(column, functionIds);
        }
    }

    /** Null if it is the row of a table, or not yet described. */
    private @Nullable Integer relationOf(UserType type) {
        SourceType source = described.get(type);
        if (source != null && source.fields().isPresent()) {
            return type.oid();
        }
        return source == null || "c".equals(source.catalog().get("typtype")) ? null : 0;
    }

    @CanIgnoreReturnValue
    private SystemRows addArray(SqlType element, long schema, SystemRows out) {
        return add(element.array(), arrayName(element.identity()), out)
                .with("typnamespace", schema)
                .with("typelem", element.identity().oid());
    }

    private void addDomain(Domains.Domain domain, SystemRows out) {
        UserType identity = domain.identity();
        SqlType base = domain.base();
        long schema = CatalogRows.schemaOid(identity.schema());
        Optional<UserType> parent = domains.parentOf(domain).map(Domains.Domain::identity);
        add(base, identity.typeName(), out)
                .with("oid", identity.oid())
                .with("typnamespace", schema)
                .with("typarray", identity.arrayOid())
                .with("typelem", 0)
                .with("typispreferred", false)
                .with("typtype", 'd')
                .with("typinput", "domain_in")
                .with("typreceive", "domain_recv")
                .with("typbasetype", parent.map(UserType::oid).orElse(base.oid()))
                .with("typtypmod", parent.isPresent() ? -1 : domain.modifier())
                .with("typndims", base.is(Kind.ARRAY) && parent.isEmpty() ? 1 : 0)
                .with("typnotnull", domain.notNull());
        addArray(SqlType.opaque(identity), schema, out)
                .with("typcollation", collation(base))
                .with(
                        "typalign",
                        facts(base.is(Kind.ARRAY) ? base : base.array()).get("typalign"));
    }

    /** By these pg_dump writes an enum or a domain before a domain over it. */
    void addDependencies(SystemRows out) {
        for (Domains.Domain domain : domains.all()) {
            TypeIdentity needed = domains.parentOf(domain)
                    .<TypeIdentity>map(Domains.Domain::identity)
                    .orElse(domain.base().scalar().identity());
            if (needed instanceof UserType base) {
                Dependencies.add("pg_type", domain.identity().oid(), "pg_type", base.oid(), 'n', out);
            }
        }
    }

    void addRanges(SystemRows out) {
        for (PrintedType multirange : PrintedType.values()) {
            multirange
                    .ranges()
                    .ifPresent(range -> out.add()
                            .with("rngtypid", range.oid())
                            .with("rngsubtype", range.bounds().orElseThrow().oid())
                            .with("rngmultitypid", multirange.oid())
                            .with("rngcollation", 0));
        }
        described.forEach((type, source) -> source.bounds()
                .map(SqlType::parse)
                .ifPresent(bounds -> out.add()
                        .with("rngtypid", type.oid())
                        .with("rngsubtype", bounds.oid())
                        .with(
                                "rngmultitypid",
                                source.partner()
                                        .map(name -> SqlType.parse(name).oid())
                                        .orElse(null))
                        .with("rngcollation", collation(bounds) == 0 ? 0 : null)));
    }

    void addLabels(SystemRows out) {
        userTypes.values().forEach(type -> {
            for (int i = 1; i <= type.labels().size(); i++) {
                out.add()
                        .with("oid", (long) type.oid() + 1 + i)
                        .with("enumtypid", type.oid())
                        .with("enumsortorder", i)
                        .with("enumlabel", type.labels().get(i - 1));
            }
        });
    }

    private SystemRows add(SqlType type, String name, SystemRows out) {
        return out.add()
                .with(facts(type))
                .with("oid", type.oid())
                .with("typname", name)
                .with("typdelim", type.scalar().identity().delimiter())
                .with("typcollation", collation(type));
    }

    static long collation(SqlType type) {
        if (type.scalar().is(Kind.NAME)) {
            return Collations.C;
        }
        return type.scalar().kind().isString() || type.scalar().isCitext() ? DEFAULT_COLLATION : 0;
    }
}
