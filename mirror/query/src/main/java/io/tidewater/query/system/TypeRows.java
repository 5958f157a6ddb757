package io.tidewater.query.system;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Json;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes PostgreSQL's own types, and those of the source database that some tables use. */
public final class TypeRows {
    static final long DEFAULT_COLLATION = 100;

    private final Map<UserType, SqlType> userTypes = new LinkedHashMap<>();
    private final Domains domains;

    TypeRows(List<TableSchema> tables, List<SourceView> views, Domains domains) {
        this.domains = domains;
        Stream<SqlType> ofTables = tables.stream()
                .flatMap(table -> Stream.concat(
                        table.columns().stream().map(column -> SqlType.of(column.type())),
                        new Mirrored(table, false).computedColumns().stream().map(Relation.Computed::type)));
        Stream<SqlType> ofViews = views.stream()
                .flatMap(view -> MirroredViews.columns(view).stream())
                .map(ResultColumn::type);
        Stream<SqlType> ofDomains = domains.all().stream().map(Domains.Domain::base);
        Streams.concat(ofTables, ofViews, ofDomains).map(SqlType::scalar).forEach(type -> {
            if (type.identity() instanceof UserType user && !domains.has(name(user))) {
                userTypes.putIfAbsent(user, type);
            }
        });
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
     *
     * @param isVisible whether the search path finds the type of this name
     */
    String directory(Predicate<QualifiedName> isVisible) {
        Map<String, Object> both = new TreeMap<>();
        for (UserType type : identities()) {
            String full = name(type).printed();
            String shown = isVisible.test(name(type)) ? Quoting.identifierIfNeeded(type.typeName()) : full;
            Map.of("", type.oid(), "[]", type.arrayOid()).forEach((brackets, oid) -> {
                both.put(oid.toString(), shown + brackets);
                both.put(shown + brackets, oid);
                both.put(full + brackets, oid);
            });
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

    void addTypes(SystemRows out) {
        for (SqlType type : Iterables.concat(SqlTypes.builtIn(), userTypes.values())) {
            TypeIdentity identity = type.identity();
            long schema = CatalogRows.schemaOid(identity instanceof UserType user ? user.schema() : "pg_catalog");
            char category = category(type);
            add(type, identity.typeName(), out)
                    .with("typnamespace", schema)
                    .with("typarray", identity.arrayOid())
                    .with("typcategory", category)
                    .with("typtype", "ERP".indexOf(category) >= 0 ? Character.toLowerCase(category) : 'b');
            if (identity.arrayOid() != 0) {
                addArray(type, schema, out);
            }
        }
        domains.all().forEach(domain -> addDomain(domain, out));
    }

    @CanIgnoreReturnValue
    private static SystemRows addArray(SqlType element, long schema, SystemRows out) {
        return add(element.array(), "_" + element.identity().typeName(), out)
                .with("typnamespace", schema)
                .with("typelem", element.identity().oid())
                .with("typcategory", 'A');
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
                .with("typcategory", base.is(Kind.ARRAY) ? 'A' : category(base))
                .with("typtype", 'd')
                .with("typinput", "domain_in")
                .with("typreceive", "domain_recv")
                .with("typbasetype", parent.map(UserType::oid).orElse(base.oid()))
                .with("typtypmod", parent.isPresent() ? -1 : domain.modifier())
                .with("typndims", base.is(Kind.ARRAY) && parent.isEmpty() ? 1 : 0)
                .with("typnotnull", domain.notNull());
        addArray(SqlType.opaque(identity), schema, out).with("typcollation", collation(base));
    }

    private static String functionPrefix(SqlType type) {
        if (type.is(Kind.ARRAY) && !type.isVector()) {
            return "array_";
        }
        return type.is(Kind.ENUM) ? "enum_" : type.identity().typeName();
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

    static void addRanges(SystemRows out) {
        for (PrintedType range : PrintedType.values()) {
            range.bounds()
                    .ifPresent(bounds -> out.add()
                            .with("rngtypid", range.oid())
                            .with("rngsubtype", bounds.oid())
                            .with(
                                    "rngmultitypid",
                                    PrintedType.valueOf(range.name().replace("RANGE", "MULTIRANGE"))
                                            .oid())
                            .with("rngcollation", 0));
        }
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

    private static SystemRows add(SqlType type, String name, SystemRows out) {
        String functionPrefix = functionPrefix(type);
        return out.add()
                .with("oid", type.oid())
                .with("typname", name)
                .with("typdelim", type.scalar().identity().delimiter())
                .with("typlen", length(type))
                .with("typstorage", length(type) < 0 ? "x" : "p")
                .with("typinput", functionPrefix + "in")
                .with("typoutput", functionPrefix + "out")
                .with("typreceive", functionPrefix + "recv")
                .with("typsend", functionPrefix + "send")
                .with("typcollation", collation(type));
    }

    private static char category(SqlType type) {
        Kind kind = type.kind();
        if (type.identity().arrayOid() == 0 || type.identity() == PrintedType.RECORD) {
            return 'P';
        } else if (type.identity() instanceof PrintedType printed
                && printed.bounds().isPresent()) {
            return 'R';
        } else if (type.identity() == PrintedType.INET || type.identity() == PrintedType.CIDR) {
            return 'I';
        }
        return switch (kind) {
            case ARRAY -> 'A';
            case BOOL -> 'B';
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> 'D';
            case ENUM -> 'E';
            case INTERVAL -> 'T';
            default ->
                kind.isNumber() || type.identity() == PrintedType.MONEY || kind.isObjectId()
                        ? 'N'
                        : kind.isString() ? 'S' : 'U';
        };
    }

    static int length(SqlType type) {
        return PgType.byOid(type.oid()).map(PgType::size).orElse(-1);
    }

    static long collation(SqlType type) {
        return type.scalar().kind().isString() ? DEFAULT_COLLATION : 0;
    }
}
