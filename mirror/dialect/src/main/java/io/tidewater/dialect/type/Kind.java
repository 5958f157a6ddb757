package io.tidewater.dialect.type;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import java.util.List;
import java.util.Objects;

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
    REGCLASS(PrintedType.REGCLASS, "BIGINT"),
    REGTYPE(PrintedType.REGTYPE, "BIGINT"),
    REGNAMESPACE(PrintedType.REGNAMESPACE, "BIGINT"),
    REGPROC(PrintedType.REGPROC, "BIGINT"),
    REGPROCEDURE(PrintedType.REGPROCEDURE, "BIGINT"),
    REGROLE(PrintedType.REGROLE, "BIGINT"),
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
    ARRAY(PrintedType.ANYARRAY, ""),
    /** An anonymous row. */
    RECORD(PrintedType.RECORD, ""),
    /** Held as its labels. */
    ENUM(PrintedType.ANYENUM, "VARCHAR"),
    /** Any other type, held as its text. It can at least be selected, tested for null and cast to text. */
    OPAQUE(PrintedType.ANYELEMENT, "VARCHAR");

    private static final ImmutableMap<TypeIdentity, Kind> BY_IDENTITY =
            Maps.uniqueIndex(List.of(values()), Kind::identity);

    @SuppressWarnings("ImmutableEnumChecker") // Both kinds of identity are enums.
    private final TypeIdentity identity;

    private final String engineName;

    Kind(TypeIdentity identity, String engineName) {
        this.identity = identity;
        this.engineName = engineName;
    }

    static Kind of(PgType scalar) {
        return Objects.requireNonNull(BY_IDENTITY.get(scalar));
    }

    TypeIdentity identity() {
        return identity;
    }

    /** The name in {@code pg_type}. */
    public String catalogName() {
        return identity.typeName();
    }

    String engineName() {
        return engineName;
    }

    public boolean isInteger() {
        return identity instanceof PgType type && type.isInteger();
    }

    public boolean isFloat() {
        return identity instanceof PgType type && type.isFloat();
    }

    public boolean isNumber() {
        return identity instanceof PgType type && type.isNumber();
    }

    public boolean isObjectId() {
        return compareTo(OID) >= 0 && compareTo(REGROLE) <= 0;
    }

    public boolean isString() {
        return identity instanceof PgType type && type.isString();
    }

    public boolean isDateTime() {
        return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
    }
}
