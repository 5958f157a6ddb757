package io.tidewater.dialect.type;

import com.google.common.collect.ImmutableMap;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Finds types by name and by object id. */
public final class SqlTypes {
    /** How mirrors named an enum before its labels were mirrored. */
    private static final String UNLABELLED_ENUM = "enum ";

    /** The bit of each in an interval's modifier. */
    private static final ImmutableMap<String, Integer> INTERVAL_FIELDS =
            ImmutableMap.of("year", 2, "month", 1, "day", 3, "hour", 10, "minute", 11, "second", 12);

    private static final List<SqlType> BUILT_IN = new ArrayList<>();
    private static final Map<String, SqlType> BY_NAME = new HashMap<>();
    private static final Map<Integer, SqlType> BY_OID = new HashMap<>();

    static {
        EnumSet.complementOf(EnumSet.of(Kind.ARRAY, Kind.RECORD, Kind.ENUM, Kind.OPAQUE))
                .forEach(kind -> add(SqlType.of(kind)));
        add(SqlType.INT2.vector(PrintedType.INT2VECTOR));
        add(SqlType.OID.vector(PrintedType.OIDVECTOR));
        Arrays.stream(PrintedType.values())
                .filter(type -> !BY_OID.containsKey(type.oid()))
                .forEach(type -> add(SqlType.opaque(type)));
    }

    private SqlTypes() {}

    private static void add(SqlType type) {
        TypeIdentity identity = type.identity();
        BUILT_IN.add(type);
        BY_NAME.put(identity.typeName(), type);
        BY_OID.put(identity.oid(), type);
        if (identity.arrayOid() != 0) {
            BY_NAME.put("_" + identity.typeName(), type.array());
            BY_OID.put(identity.arrayOid(), type.array());
        }
    }

    /** PostgreSQL's own types, without their arrays. */
    public static List<SqlType> builtIn() {
        return List.copyOf(BUILT_IN);
    }

    /** The built-in type of a name, without its modifiers and brackets. */
    public static Optional<SqlType> find(TypeName name) {
        return Optional.ofNullable(name.schema() == null ? BY_NAME.get(name.name()) : null);
    }

    public static Optional<SqlType> find(int oid) {
        return Optional.ofNullable(BY_OID.get(oid));
    }

    /** The name that {@code format_type} gives a built-in type with this {@code atttypmod}. */
    public static String format(SqlType type, int modifier) {
        TypeIdentity identity = type.scalar().identity();
        if (modifier < 0) {
            return type.toString();
        } else if (!type.scalar().equals(type)) {
            return format(type.scalar(), modifier) + "[]";
        } else if (type.is(Kind.INTERVAL)) {
            int digits = modifier & 0xffff;
            List<String> fields = INTERVAL_FIELDS.entrySet().stream()
                    .filter(field -> (modifier >> 16 >> field.getValue() & 1) == 1)
                    .map(Map.Entry::getKey)
                    .toList();
            String range = fields.isEmpty() || fields.size() == INTERVAL_FIELDS.size()
                    ? ""
                    : " " + fields.getFirst() + (fields.size() == 1 ? "" : " to " + fields.getLast());
            return type + range + (digits == 0xffff ? "" : "(" + digits + ")");
        } else if (identity == PrintedType.TIMETZ) {
            return type.toString().replaceFirst(" ", "(" + modifier + ") ");
        } else if (identity == PrintedType.BIT || identity == PrintedType.VARBIT) {
            return type + "(" + modifier + ")";
        }
        return identity instanceof PgType known ? new DataType(known, modifier).toString() : type.toString();
    }

    static SqlType parse(String text) {
        if (BY_NAME.containsKey(text)) {
            return BY_NAME.get(text);
        } else if (text.startsWith(UNLABELLED_ENUM)) {
            return SqlType.enumeration(
                    new UserType("public", text.substring(UNLABELLED_ENUM.length()), true, ',', false), List.of());
        }
        boolean isEnum = text.startsWith("enum(");
        // The modifiers of an extension's type need not be numbers.
        TokenCursor tokens =
                TokenCursor.of(isEnum ? text : text.replaceFirst("\\([^\"()]*[A-Za-z][^\"()]*\\)(?=(\\[])?$)", ""));
        List<String> labels = isEnum && tokens.acceptKeyword("enum") ? labels(tokens) : List.of();
        char delimiter = text.startsWith("delimiter(") && tokens.acceptKeyword("delimiter")
                ? tokens.parenthesized(tokens::expectString).getFirst().charAt(0)
                : ',';
        boolean isStray = tokens.peek(1).isIdentifier() && tokens.acceptKeyword("stray");
        TypeName name = TypeName.parse(tokens);
        var user = new UserType(
                Objects.requireNonNullElse(name.schema(), "public"), name.name(), isEnum, delimiter, isStray);
        SqlType type = find(name)
                .map(found -> found.kind().isString() && !name.modifiers().isEmpty()
                        ? SqlType.sized(found.kind(), name.modifiers().getFirst())
                        : found)
                .orElseGet(() -> isEnum ? SqlType.enumeration(user, labels) : SqlType.opaque(user));
        return name.array() ? type.array() : type;
    }

    private static List<String> labels(TokenCursor tokens) {
        if (tokens.peek(1).isSymbol(")")) {
            tokens.expectSymbol("(");
            tokens.expectSymbol(")");
            return List.of();
        }
        return tokens.parenthesized(tokens::expectString);
    }
}
