package io.tidewater.executor.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueText;
import java.util.HexFormat;

/** How a vector holds the values of a type. */
public enum Representation {
    /** {@link LongValues}: integers, object ids, and the microseconds of times and timestamps. */
    INTEGER,
    /** {@link LongValues}: 0 or 1. */
    BOOLEAN,
    /** {@link LongValues}: days since 1970, as stored. A boxed date is in microseconds, which not all dates fit. */
    DATE,
    /** {@link LongValues}: the bits of a double. */
    FLOAT,
    /** Unscaled {@link LongValues} if all of a vector's numerics fit them, and otherwise {@link WideDecimals}. */
    DECIMAL,
    /** {@link ByteValues}: UTF-8. */
    TEXT,
    /** {@link ByteValues}: 16 bytes. */
    UUID,
    /** {@link ByteValues}. */
    BYTEA,
    /** {@link BoxedValues}: intervals, arrays and records. */
    BOXED;

    public static Representation of(SqlType type) {
        return switch (type.kind()) {
            case INT2,
                    INT4,
                    INT8,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGNAMESPACE,
                    REGPROC,
                    REGPROCEDURE,
                    REGROLE,
                    TIME,
                    TIMESTAMP,
                    TIMESTAMPTZ -> INTEGER;
            case BOOL -> BOOLEAN;
            case DATE -> DATE;
            case FLOAT4, FLOAT8 -> FLOAT;
            case NUMERIC -> DECIMAL;
            case UNKNOWN, TEXT, VARCHAR, BPCHAR, NAME, CHAR, JSON, JSONB, ENUM, OPAQUE -> TEXT;
            case UUID -> UUID;
            case BYTEA -> BYTEA;
            case INTERVAL, ARRAY, RECORD -> BOXED;
        };
    }

    public boolean isBytes() {
        return this == TEXT || this == UUID || this == BYTEA;
    }

    /** Whether every vector of it is a {@link LongValues}. */
    public boolean isLong() {
        return this == INTEGER || this == BOOLEAN || this == DATE || this == FLOAT;
    }

    /** The long for a boxed value. */
    public long toLong(Object value) {
        return switch (this) {
            case INTEGER -> (Long) value;
            case BOOLEAN -> (Boolean) value ? 1 : 0;
            case DATE -> Timestamps.day((Long) value);
            case FLOAT -> Double.doubleToRawLongBits((Double) value);
            default -> throw new IllegalStateException(this + " is not always a long");
        };
    }

    /** The bytes for a boxed value. */
    public byte[] toBytes(Object value) {
        return switch (this) {
            case TEXT -> ((String) value).getBytes(UTF_8);
            case UUID -> HexFormat.of().parseHex(((String) value).replace("-", ""));
            case BYTEA -> ValueText.bytes((String) value);
            default -> throw new IllegalStateException(this + " is not bytes");
        };
    }
}
