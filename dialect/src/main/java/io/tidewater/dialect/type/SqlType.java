package io.tidewater.dialect.type;

import io.tidewater.table.schema.ColumnType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A PostgreSQL type.
 *
 * @param precision the length of a string type, or the digits of a numeric; 0 for any. A numeric with a precision is
 *     <em>fixed</em>: all its values have the same scale, and the engine holds them as decimals. Any other numeric is
 *     held as its text.
 * @param members an array's element, or a record's fields
 * @param name the name of an enum, an opaque type or a vector (a catalog array that counts from 0); otherwise empty
 */
public record SqlType(Kind kind, int precision, int scale, List<Field> members, String name) {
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

    /** The size of the header that PostgreSQL counts into a type modifier. */
    private static final int HEADER = 4;

    public record Field(String name, SqlType type) {}

    public static SqlType of(Kind kind) {
        return sized(kind, 0);
    }

    public static SqlType sized(Kind kind, int length) {
        return new SqlType(kind, length, 0, List.of(), "");
    }

    public static SqlType numeric(int precision, int scale) {
        return new SqlType(Kind.NUMERIC, precision, scale, List.of(), "");
    }

    public static SqlType named(Kind kind, String name) {
        return new SqlType(kind, 0, 0, List.of(), name);
    }

    public static SqlType record(List<Field> fields) {
        return new SqlType(Kind.RECORD, 0, 0, List.copyOf(fields), "");
    }

    /** The type of a mirrored column. */
    public static SqlType of(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOL;
            case SMALLINT -> INT2;
            case INTEGER -> INT4;
            case BIGINT -> INT8;
            case REAL -> of(Kind.FLOAT4);
            case DOUBLE -> FLOAT8;
            case NUMERIC -> numeric(type.precision(), type.scale());
            case TEXT -> TEXT;
            case VARCHAR -> sized(Kind.VARCHAR, type.precision());
            case BYTEA -> of(Kind.BYTEA);
            case DATE -> of(Kind.DATE);
            case TIMESTAMP -> TIMESTAMP;
            case TIMESTAMPTZ -> TIMESTAMPTZ;
            case UUID -> of(Kind.UUID);
            case JSON -> of(Kind.JSON);
            case OTHER -> parse(type.sourceName());
        };
    }

    /** Reads a name as {@code format_type} prints it, or {@code enum <name>}. An unknown one is opaque. */
    public static SqlType parse(String name) {
        return SqlTypes.parse(name);
    }

    /** Arrays hold their elements without modifiers. */
    public SqlType array() {
        return plain().list();
    }

    /** An array that keeps this type's modifiers. Only the steps of a rewrite use it. */
    public SqlType list() {
        return new SqlType(Kind.ARRAY, 0, 0, List.of(new Field("", this)), "");
    }

    /** An array that counts from 0, and prints with spaces, as those of the catalogs do. */
    public SqlType vector(String vectorName) {
        return new SqlType(Kind.ARRAY, 0, 0, array().members, vectorName);
    }

    public SqlType element() {
        return members.getFirst().type();
    }

    /** This type without length, precision or scale. */
    public SqlType plain() {
        return precision == 0 ? this : of(kind);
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

    public boolean isVector() {
        return kind == Kind.ARRAY && !name.isEmpty();
    }

    /** Whether scans deliver, and results carry, this type as PostgreSQL's text for it. */
    public boolean travelsAsText() {
        return switch (kind) {
            case TIME, INTERVAL, ARRAY, RECORD, REGCLASS, REGTYPE, REGNAMESPACE -> true;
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

    public int oid() {
        if (isVector()) {
            return element().is(Kind.INT2) ? SqlTypes.INT2VECTOR : SqlTypes.OIDVECTOR;
        }
        return kind == Kind.ARRAY ? element().kind.arrayOid() : kind.oid();
    }

    /** PostgreSQL's {@code atttypmod}. */
    public int modifier() {
        if (precision == 0) {
            return -1;
        }
        return (kind == Kind.NUMERIC ? precision << 16 | scale : precision) + HEADER;
    }

    /** This type with the length, or precision and scale, that an {@code atttypmod} stands for. */
    public SqlType withModifier(int modifier) {
        int size = modifier - HEADER;
        return switch (kind) {
            case NUMERIC -> size < 0 ? this : numeric(size >> 16, size & 0xffff);
            case VARCHAR, BPCHAR -> size < 0 ? this : sized(kind, size);
            default -> this;
        };
    }

    /** The name that {@code format_type} gives. */
    @Override
    public String toString() {
        if (!name.isEmpty()) {
            return name;
        }
        if (kind == Kind.ARRAY) {
            return element() + "[]";
        }
        return kind.sqlName() + (precision == 0 ? "" : "(" + precision + (isFixed() ? "," + scale : "") + ")");
    }
}
