package io.tidewater.dialect.type;

import io.tidewater.dialect.collation.Collations;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.PgTypes;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A PostgreSQL type.
 *
 * @param precision the length of a string type, or the digits of a numeric; 0 for any. A numeric with a precision is
 *     <em>fixed</em>: all its values have the same scale, and the engine holds them as decimals. Any other numeric is
 *     held as its text.
 * @param scale of a fixed numeric. An array that is no vector has its {@link Start} here.
 * @param members an array's element, or a record's fields
 * @param identity of a vector (a catalog array that counts from 0), an enum or an opaque type; otherwise the kind's
 * @param labels an enum's, in order; none if the mirror has yet to learn them
 */
public record SqlType(
        Kind kind, int precision, int scale, List<Field> members, TypeIdentity identity, List<String> labels) {
    public static final int MAX_FIXED_DIGITS = ColumnType.MAX_DIGITS;

    public static final SqlType UNKNOWN = of(Kind.UNKNOWN);
    public static final SqlType BOOL = of(Kind.BOOL);
    public static final SqlType INT2 = of(Kind.INT2);
    public static final SqlType INT4 = of(Kind.INT4);
    public static final SqlType INT8 = of(Kind.INT8);
    public static final SqlType NUMERIC = of(Kind.NUMERIC);
    public static final SqlType FLOAT8 = of(Kind.FLOAT8);
    public static final SqlType OID = of(Kind.OID);
    public static final SqlType TEXT = of(Kind.TEXT);
    public static final SqlType TIMESTAMP = of(Kind.TIMESTAMP);
    public static final SqlType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
    public static final SqlType INTERVAL = of(Kind.INTERVAL);
    public static final SqlType JSON = of(Kind.JSON);

    public record Field(String name, SqlType type) {}

    /** The subscript of an array's first element. The engine's lists have none, so only the type can tell. */
    public enum Start {
        ONE,
        /** Of a vector, and of an array that is cast from one. */
        ZERO,
        /** Where both kinds of arrays have met. */
        EITHER,
        /** As {@link #ZERO}, of a vector that is cast to an array of its own elements. Even empty, it has a dimension. */
        VECTOR;

        /** Of an array that is built anew from one with this start. */
        public Start rebuilt() {
            return this == VECTOR ? ZERO : this;
        }
    }

    private SqlType(Kind kind, int precision, int scale, List<Field> members) {
        this(kind, precision, scale, members, kind.identity(), List.of());
    }

    public static SqlType of(Kind kind) {
        return sized(kind, 0);
    }

    public static SqlType sized(Kind kind, int length) {
        return new SqlType(kind, length, 0, List.of());
    }

    public static SqlType numeric(int precision, int scale) {
        return new SqlType(Kind.NUMERIC, precision, scale, List.of());
    }

    public static SqlType opaque(TypeIdentity identity) {
        return new SqlType(Kind.OPAQUE, 0, 0, List.of(), identity, List.of());
    }

    static SqlType enumeration(UserType identity, List<String> labels) {
        return new SqlType(Kind.ENUM, 0, 0, List.of(), identity, List.copyOf(labels));
    }

    public static SqlType record(List<Field> fields) {
        return new SqlType(Kind.RECORD, 0, 0, List.copyOf(fields));
    }

    /** The type of a mirrored column. */
    public static SqlType of(ColumnType type) {
        return type.kind() == ColumnType.Kind.OTHER
                ? stored(parse(type.sourceName()))
                : new SqlType(Kind.of(PgTypes.base(type)), type.precision(), type.scale(), List.of());
    }

    /** The source's object ids are stored as their text, and do not point into the mirror's catalog. */
    private static SqlType stored(SqlType type) {
        if (type.kind.isObjectId()) {
            return opaque(type.identity);
        }
        return type.scalar().kind.isObjectId() && !type.scalar().is(Kind.OID)
                ? opaque(type.scalar().identity).array()
                : type;
    }

    /** Reads a {@linkplain ColumnType#sourceName mirrored type's name}. An unknown one is opaque. */
    public static SqlType parse(String name) {
        return SqlTypes.parse(name);
    }

    /** Arrays hold their elements without modifiers. */
    public SqlType array() {
        return plain().list();
    }

    /** An array that keeps this type's modifiers. Only the steps of a rewrite use it. */
    public SqlType list() {
        return new SqlType(Kind.ARRAY, 0, 0, List.of(new Field("", this)));
    }

    /** An array that counts from 0, and prints with spaces, as those of the catalogs do. */
    public SqlType vector(TypeIdentity vector) {
        return new SqlType(Kind.ARRAY, 0, 0, array().members, vector, List.of());
    }

    public Start start() {
        return isVector() ? Start.ZERO : Start.values()[kind == Kind.ARRAY ? scale : 0];
    }

    /** An array of the same elements, and no vector. */
    public SqlType startingAt(Start start) {
        return new SqlType(Kind.ARRAY, 0, start.ordinal(), members);
    }

    public SqlType element() {
        return members.getFirst().type();
    }

    /** This type without length, precision or scale. */
    public SqlType plain() {
        return precision == 0 ? this : of(kind);
    }

    /** Whether it, or any element or field within it, is of such a kind. */
    public boolean holds(Predicate<Kind> test) {
        return test.test(kind())
                || members().stream().anyMatch(member -> member.type().holds(test));
    }

    public boolean is(Kind other) {
        return kind == other;
    }

    public boolean isFixed() {
        return kind == Kind.NUMERIC && precision > 0;
    }

    /** Whether this is a numeric whose values each have their own scale. */
    public boolean isFree() {
        return kind == Kind.NUMERIC && precision == 0;
    }

    public boolean isCollatable() {
        SqlType scalar = scalar();
        return scalar.kind.isString() || scalar.is(Kind.UNKNOWN) || scalar.isCitext();
    }

    /** The id of the collation that a value has unless it takes one from elsewhere. */
    public long defaultCollation() {
        return scalar().is(Kind.NAME) ? Collations.C : Collations.DEFAULT;
    }

    /** A stray one counts as any other type of the source's own, since it is not known who finds its operators. */
    public boolean isCitext() {
        return kind == Kind.OPAQUE
                && identity instanceof UserType user
                && user.typeName().equals("citext")
                && !user.isStray();
    }

    public boolean isVector() {
        return kind == Kind.ARRAY && !identity.equals(kind.identity());
    }

    /** Whether scans deliver, and results carry, this type as PostgreSQL's text for it. */
    public boolean travelsAsText() {
        return switch (kind) {
            case TIME, INTERVAL, ARRAY, RECORD, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC, REGPROCEDURE, REGROLE -> true;
            default -> engineName().equals("VARCHAR");
        };
    }

    /** The DuckDB type that holds it inside a query. */
    public String engineName() {
        return switch (kind) {
            case ARRAY -> element().engineName() + "[]";
            case RECORD ->
                IntStream.range(0, members.size())
                        .mapToObj(i -> "f" + i + " " + members.get(i).type().engineName())
                        .collect(Collectors.joining(", ", "STRUCT(", ")"));
            default -> isFixed() ? "DECIMAL(" + precision + "," + scale + ")" : kind.engineName();
        };
    }

    /** An array's element; any other type itself. */
    public SqlType scalar() {
        return kind == Kind.ARRAY && !isVector() ? element() : this;
    }

    public int oid() {
        return kind == Kind.ARRAY && !isVector() ? element().identity.arrayOid() : identity.oid();
    }

    /** PostgreSQL's {@code atttypmod}. */
    public int modifier() {
        if (precision == 0) {
            return -1;
        }
        return (isFixed() ? DataType.numeric(precision, scale) : DataType.varchar(precision)).typmod();
    }

    /** The name that {@code format_type} gives. */
    @Override
    public String toString() {
        if (kind == Kind.ARRAY && !isVector()) {
            return element() + "[]";
        }
        return identity instanceof PgType type ? new DataType(type, modifier()).toString() : identity.sqlName();
    }
}
