package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A DuckDB type. Decimals have a precision and a scale, and the precision of a struct counts its fields. */
public record DuckType(Kind kind, int precision, int scale) {

    /** The members of {@code duckdb_type} that we read or write, with the bytes that a value takes in a vector. */
    public enum Kind {
        BOOLEAN(1, 1),
        TINYINT(2, 1),
        SMALLINT(3, 2),
        INTEGER(4, 4),
        BIGINT(5, 8),
        FLOAT(10, 4),
        DOUBLE(11, 8),
        TIMESTAMP(12, 8),
        DATE(13, 4),
        HUGEINT(16, 16),
        VARCHAR(17, 16),
        BLOB(18, 16),
        DECIMAL(19, 0),
        /** Of bigints named {@code f0}, {@code f1} and so on. */
        STRUCT(25, 0),
        UUID(27, 16),
        /** For a parameter alone. */
        ANY(34, 0),
        NULL(36, 4),
        /** Any other type. Its values cannot be read. */
        OTHER(0, 0);

        private final int id;
        private final int width;

        Kind(int id, int width) {
            this.id = id;
            this.width = width;
        }
    }

    public static DuckType of(Kind kind) {
        return new DuckType(kind, 0, 0);
    }

    public static DuckType decimal(int precision, int scale) {
        return new DuckType(Kind.DECIMAL, precision, scale);
    }

    public static DuckType struct(int fields) {
        return new DuckType(Kind.STRUCT, fields, 0);
    }

    public boolean isString() {
        return kind == Kind.VARCHAR || kind == Kind.BLOB;
    }

    /** The bytes that one value takes in a vector. */
    public int width() {
        if (kind != Kind.DECIMAL) {
            return kind.width;
        }
        return precision <= 4 ? 2 : precision <= 9 ? 4 : precision <= 18 ? 8 : 16;
    }

    /** Reads a {@code duckdb_logical_type} and releases it. */
    static DuckType consume(long handle) {
        try {
            int id = (int) Api.GET_TYPE_ID.call(handle);
            Kind kind = Arrays.stream(Kind.values())
                    .filter(k -> k.id == id)
                    .findFirst()
                    .orElse(Kind.OTHER);
            return kind == Kind.DECIMAL
                    ? decimal((byte) Api.DECIMAL_WIDTH.call(handle), (byte) Api.DECIMAL_SCALE.call(handle))
                    : of(kind);
        } finally {
            Api.DESTROY_LOGICAL_TYPE.release(handle);
        }
    }

    /** Lends this type as a {@code duckdb_logical_type} to a function that copies it. */
    void lendTo(LongConsumer use) {
        long handle = switch (kind) {
            case DECIMAL -> Api.CREATE_DECIMAL_TYPE.call(precision, scale);
            case STRUCT -> createStruct();
            default -> Api.CREATE_LOGICAL_TYPE.call(kind.id);
        };
        try {
            use.accept(handle);
        } finally {
            Api.DESTROY_LOGICAL_TYPE.release(handle);
        }
    }

    private long createStruct() {
        long field = Api.CREATE_LOGICAL_TYPE.call(Kind.BIGINT.id);
        try (Arena arena = Arena.ofConfined()) {
            long[] types = LongStream.range(0, precision).map(_ -> field).toArray();
            long[] names = LongStream.range(0, precision)
                    .map(i -> arena.allocateFrom("f" + i).address())
                    .toArray();
            return Api.CREATE_STRUCT_TYPE.call(
                    arena.allocateFrom(JAVA_LONG, types).address(),
                    arena.allocateFrom(JAVA_LONG, names).address(),
                    precision);
        } finally {
            Api.DESTROY_LOGICAL_TYPE.release(field);
        }
    }
}
