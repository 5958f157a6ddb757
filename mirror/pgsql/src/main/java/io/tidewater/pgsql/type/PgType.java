package io.tidewater.pgsql.type;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL types that can cross the wire, with their catalog identities. */
public enum PgType implements TypeIdentity {
    BOOL(16, "bool", "boolean", 1),
    BYTEA(17, "bytea", "bytea", -1),
    /** The one-byte {@code "char"} of the catalogs. */
    CHAR(18, "char", "\"char\"", 1),
    NAME(19, "name", "name", 64),
    INT8(20, "int8", "bigint", 8),
    INT2(21, "int2", "smallint", 2),
    INT4(23, "int4", "integer", 4),
    TEXT(25, "text", "text", -1),
    OID(26, "oid", "oid", 4),
    JSON(114, "json", "json", -1),
    FLOAT4(700, "float4", "real", 4),
    FLOAT8(701, "float8", "double precision", 8),
    /** A literal or parameter whose type nobody has named yet. */
    UNKNOWN(705, "unknown", "unknown", -2),
    BPCHAR(1042, "bpchar", "character", -1),
    VARCHAR(1043, "varchar", "character varying", -1),
    DATE(1082, "date", "date", 4),
    TIME(1083, "time", "time without time zone", 8),
    TIMESTAMP(1114, "timestamp", "timestamp without time zone", 8),
    TIMESTAMPTZ(1184, "timestamptz", "timestamp with time zone", 8),
    INTERVAL(1186, "interval", "interval", 16),
    NUMERIC(1700, "numeric", "numeric", -1),
    VOID(2278, "void", "void", 4),
    UUID(2950, "uuid", "uuid", 16),
    JSONB(3802, "jsonb", "jsonb", -1),

    BOOL_ARRAY(1000, BOOL),
    BYTEA_ARRAY(1001, BYTEA),
    CHAR_ARRAY(1002, CHAR),
    NAME_ARRAY(1003, NAME),
    INT2_ARRAY(1005, INT2),
    INT4_ARRAY(1007, INT4),
    TEXT_ARRAY(1009, TEXT),
    BPCHAR_ARRAY(1014, BPCHAR),
    VARCHAR_ARRAY(1015, VARCHAR),
    INT8_ARRAY(1016, INT8),
    FLOAT4_ARRAY(1021, FLOAT4),
    FLOAT8_ARRAY(1022, FLOAT8),
    OID_ARRAY(1028, OID),
    JSON_ARRAY(199, JSON),
    DATE_ARRAY(1182, DATE),
    TIME_ARRAY(1183, TIME),
    TIMESTAMP_ARRAY(1115, TIMESTAMP),
    TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
    INTERVAL_ARRAY(1187, INTERVAL),
    NUMERIC_ARRAY(1231, NUMERIC),
    UUID_ARRAY(2951, UUID),
    JSONB_ARRAY(3807, JSONB);

    private static final Map<Integer, PgType> BY_OID = new HashMap<>();
    private static final Map<String, PgType> BY_NAME = new HashMap<>();
    private static final Map<PgType, PgType> ARRAYS = new EnumMap<>(PgType.class);

    static {
        for (PgType type : values()) {
            BY_OID.put(type.oid, type);
            BY_NAME.put(type.typeName, type);

            if (type.element != null) {
                ARRAYS.put(type.element, type);
            }
        }
    }

    private final int oid;
    private final String typeName;
    private final String sqlName;
    private final int size;
    private final @Nullable PgType element;

    PgType(int oid, String typeName, String sqlName, int size) {
        this.oid = oid;
        this.typeName = typeName;
        this.sqlName = sqlName;
        this.size = size;
        this.element = null;
    }

    PgType(int oid, PgType element) {
        this.oid = oid;
        this.typeName = "_" + element.typeName;
        this.sqlName = element.sqlName + "[]";
        this.size = -1;
        this.element = element;
    }

    public static Optional<PgType> byOid(int oid) {
        return Optional.ofNullable(BY_OID.get(oid));
    }

    /** Finds a type by its name in {@code pg_type}. */
    public static Optional<PgType> byName(String name) {
        return Optional.ofNullable(BY_NAME.get(name));
    }

    @Override
    public int oid() {
        return oid;
    }

    @Override
    public int arrayOid() {
        return array().map(PgType::oid).orElse(0);
    }

    @Override
    public String typeName() {
        return typeName;
    }

    @Override
    public String sqlName() {
        return sqlName;
    }

    /** {@code pg_type.typlen}: negative where the size varies. */
    @Override
    public int size() {
        return size;
    }

    public boolean isArray() {
        return element != null;
    }

    public PgType element() {
        return requireNonNull(element, "not an array type");
    }

    /** The type of arrays of this type. Arrays of arrays have the same type as their elements. */
    public Optional<PgType> array() {
        return isArray() ? Optional.of(this) : Optional.ofNullable(ARRAYS.get(this));
    }

    public boolean isInteger() {
        return this == INT2 || this == INT4 || this == INT8;
    }

    public boolean isFloat() {
        return this == FLOAT4 || this == FLOAT8;
    }

    public boolean isNumber() {
        return isInteger() || isFloat() || this == NUMERIC;
    }

    public boolean isString() {
        return this == TEXT || this == VARCHAR || this == BPCHAR || this == NAME;
    }
}
