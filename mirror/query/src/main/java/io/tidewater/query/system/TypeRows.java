package io.tidewater.query.system;

import com.google.common.collect.Iterables;
import io.tidewater.base.Json;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgwire.PgType;
import io.tidewater.pgwire.PrintedType;
import io.tidewater.pgwire.TypeIdentity;
import io.tidewater.pgwire.UserType;
import io.tidewater.pgwire.sql.Quoting;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes PostgreSQL's own types, and those of the source database that some tables use. */
public final class TypeRows {
    static final long DEFAULT_COLLATION = 100;

    private final Map<UserType, SqlType> userTypes = new LinkedHashMap<>();

    TypeRows(List<TableSchema> tables, List<SourceView> views) {
        Stream<SqlType> ofTables = tables.stream()
                .flatMap(table -> Stream.concat(
                        table.columns().stream().map(column -> SqlType.of(column.type())),
                        new Mirrored(table, false).computedColumns().stream().map(Relation.Computed::type)));
        Stream<SqlType> ofViews = views.stream()
                .flatMap(view -> MirroredViews.columns(view).stream())
                .map(ResultColumn::type);
        Stream.concat(ofTables, ofViews).map(SqlType::scalar).forEach(type -> {
            if (type.identity() instanceof UserType user) {
                userTypes.putIfAbsent(user, type);
            }
        });
    }

    Set<QualifiedName> names() {
        return userTypes.keySet().stream().map(TypeRows::name).collect(Collectors.toSet());
    }

    /**
     * A JSON object that maps the ids of the source's types to their names as they print, and each name that finds one to its id.
     *
     * @param isVisible whether the search path finds the type of this name
     */
    String directory(Predicate<QualifiedName> isVisible) {
        Map<String, Object> both = new TreeMap<>();
        for (UserType type : userTypes.keySet()) {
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
        return userTypes.keySet().stream().map(UserType::schema).toList();
    }

    void addTypes(SystemRows out) {
        for (SqlType type : Iterables.concat(SqlTypes.builtIn(), userTypes.values())) {
            TypeIdentity identity = type.identity();
            long schema = CatalogRows.schemaOid(identity instanceof UserType user ? user.schema() : "pg_catalog");
            char category = category(type);
            add(type, identity.typeName(), type.is(Kind.ENUM) ? "enum_" : identity.typeName(), out)
                    .with("typnamespace", schema)
                    .with("typarray", identity.arrayOid())
                    .with("typcategory", category)
                    .with("typtype", "ERP".indexOf(category) >= 0 ? Character.toLowerCase(category) : 'b');
            if (identity.arrayOid() != 0) {
                add(type.array(), "_" + identity.typeName(), "array_", out)
                        .with("typnamespace", schema)
                        .with("typelem", identity.oid())
                        .with("typcategory", 'A');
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

    private static SystemRows add(SqlType type, String name, String functionPrefix, SystemRows out) {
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
