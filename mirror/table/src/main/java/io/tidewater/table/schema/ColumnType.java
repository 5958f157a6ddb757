package io.tidewater.table.schema;

import java.util.UUID;

/**
 * A column's type. Each value is physically a long or a string of bytes.
 *
 * @param precision the digits of a numeric, or the length of a varchar (0 for any); otherwise 0
 * @param scale a numeric's digits after the point; otherwise 0
 * @param sourceName for {@link Kind#OTHER}, PostgreSQL's name for the type, which for an enum or an array of one
 *     follows its labels in order: {@code enum('low','high') public.level}; otherwise empty
 */
public record ColumnType(Kind kind, int precision, int scale, String sourceName) {
    public static final int MAX_LONG_DIGITS = 18;
    public static final int MAX_DIGITS = 38;

    public enum Kind {
        /** 0 or 1. */
        BOOLEAN,
        SMALLINT,
        INTEGER,
        BIGINT,
        /** The bits of the double that equals it, so widening changes nothing. */
        REAL,
        /** Its bits. */
        DOUBLE,
        /** Unscaled: a long up to 18 digits, else 16 big-endian bytes in two's complement. */
        NUMERIC,
        /** UTF-8, as are varchar, json and other. */
        TEXT,
        VARCHAR,
        BYTEA,
        /** Days since 1970. The infinities are plus and minus {@link Integer#MAX_VALUE}. */
        DATE,
        /** Microseconds since 1970. The infinities are plus and minus {@link Long#MAX_VALUE}. */
        TIMESTAMP,
        TIMESTAMPTZ,
        /** 16 bytes. */
        UUID,
        JSON,
        /** Any other type of a real PostgreSQL, held as the text that it prints. */
        OTHER
    }

    public static ColumnType of(Kind kind) {
        return new ColumnType(kind, 0, 0, "");
    }

    public static ColumnType numeric(int precision, int scale) {
        return new ColumnType(Kind.NUMERIC, precision, scale, "");
    }

    public static ColumnType varchar(int length) {
        return new ColumnType(Kind.VARCHAR, length, 0, "");
    }

    public static ColumnType other(String sourceName) {
        return new ColumnType(Kind.OTHER, 0, 0, sourceName);
    }

    /** Whether it is a {@code char(n)}, whose values are equal just if their stored forms are. */
    public boolean isPadded() {
        return sourceName.startsWith("character(") && sourceName.endsWith(")");
    }

    /** Whether values are longs rather than bytes. */
    public boolean isLong() {
        return switch (kind) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            case NUMERIC -> precision <= MAX_LONG_DIGITS;
            case TEXT, VARCHAR, BYTEA, UUID, JSON, OTHER -> false;
        };
    }
}
