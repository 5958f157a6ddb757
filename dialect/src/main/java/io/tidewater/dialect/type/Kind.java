package io.tidewater.dialect.type;

import io.tidewater.pgwire.PgType;

/** A PostgreSQL type without its modifiers. */
public enum Kind {
    /** A quoted literal, NULL or parameter whose context has yet to give it a type. */
    UNKNOWN(PgType.UNKNOWN, "VARCHAR"),
    BOOL(PgType.BOOL, "BOOLEAN"),
    INT2(PgType.INT2, "SMALLINT"),
    INT4(PgType.INT4, "INTEGER"),
    INT8(PgType.INT8, "BIGINT"),
    NUMERIC(PgType.NUMERIC, "VARCHAR"),
    FLOAT4(PgType.FLOAT4, "FLOAT"),
    FLOAT8(PgType.FLOAT8, "DOUBLE"),
    OID(PgType.OID, "BIGINT"),
    REGCLASS(2205, 2210, "regclass", "BIGINT"),
    REGTYPE(2206, 2211, "regtype", "BIGINT"),
    REGNAMESPACE(4089, 4090, "regnamespace", "BIGINT"),
    TEXT(PgType.TEXT, "VARCHAR"),
    VARCHAR(PgType.VARCHAR, "VARCHAR"),
    BPCHAR(PgType.BPCHAR, "VARCHAR"),
    NAME(PgType.NAME, "VARCHAR"),
    CHAR(PgType.CHAR, "VARCHAR"),
    BYTEA(PgType.BYTEA, "BLOB"),
    DATE(PgType.DATE, "DATE"),
    /** Microseconds since midnight. */
    TIME(PgType.TIME, "BIGINT"),
    TIMESTAMP(PgType.TIMESTAMP, "TIMESTAMP"),
    /** Held as UTC, so that no answer depends on the engine's idea of zones. */
    TIMESTAMPTZ(PgType.TIMESTAMPTZ, "TIMESTAMP"),
    INTERVAL(PgType.INTERVAL, "INTERVAL"),
    UUID(PgType.UUID, "UUID"),
    JSON(PgType.JSON, "VARCHAR"),
    JSONB(PgType.JSONB, "VARCHAR"),
    /** One dimension only. */
    ARRAY(2277, 0, "anyarray", ""),
    /** An anonymous row. */
    RECORD(2249, 2287, "record", ""),
    /** Its labels can be compared for equality. Their order is not mirrored. */
    ENUM(25, 1009, "anyenum", "VARCHAR"),
    /** Any other type: it can be selected, tested for null and cast to text. */
    OPAQUE(25, 1009, "opaque", "VARCHAR");

    private final int oid;
    private final int arrayOid;
    private final String catalogName;
    private final String sqlName;
    private final String engineName;

    Kind(PgType type, String engineName) {
        this(type.oid(), type.array().map(PgType::oid).orElse(0), type.typeName(), type.sqlName(), engineName);
    }

    Kind(int oid, int arrayOid, String name, String engineName) {
        this(oid, arrayOid, name, name, engineName);
    }

    Kind(int oid, int arrayOid, String catalogName, String sqlName, String engineName) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.catalogName = catalogName;
        this.sqlName = sqlName;
        this.engineName = engineName;
    }

    public int oid() {
        return oid;
    }

    public int arrayOid() {
        return arrayOid;
    }

    /** The name in {@code pg_type}. */
    public String catalogName() {
        return catalogName;
    }

    /** The name that {@code format_type} and error messages use. */
    public String sqlName() {
        return sqlName;
    }

    String engineName() {
        return engineName;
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

    public boolean isObjectId() {
        return this == OID || this == REGCLASS || this == REGTYPE || this == REGNAMESPACE;
    }

    public boolean isString() {
        return this == TEXT || this == VARCHAR || this == BPCHAR || this == NAME;
    }

    public boolean isDateTime() {
        return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
    }
}
