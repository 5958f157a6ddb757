package io.tidewater.table.parquet;

import io.tidewater.table.schema.ColumnType;
import java.math.BigInteger;
import org.apache.parquet.format.Type;

/** How Parquet holds a column, chosen as Iceberg does. The order of the constants is part of the stored format. */
public enum PhysicalType {
    BOOLEAN(Type.BOOLEAN),
    INT32(Type.INT32),
    INT64(Type.INT64),
    FLOAT(Type.FLOAT),
    DOUBLE(Type.DOUBLE),
    BYTE_ARRAY(Type.BYTE_ARRAY),
    FIXED_16(16),
    FIXED_9(9),
    FIXED_10(10),
    FIXED_11(11),
    FIXED_12(12),
    FIXED_13(13),
    FIXED_14(14),
    FIXED_15(15);

    private static final int MAX_INT_DIGITS = 9;

    final Type parquetType;

    /** The bytes of a value of fixed length, and otherwise 0. */
    final int width;

    PhysicalType(Type parquetType) {
        this.parquetType = parquetType;
        this.width = 0;
    }

    PhysicalType(int width) {
        this.parquetType = Type.FIXED_LEN_BYTE_ARRAY;
        this.width = width;
    }

    static PhysicalType of(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOLEAN;
            case SMALLINT, INTEGER, DATE -> INT32;
            case BIGINT, TIMESTAMP, TIMESTAMPTZ -> INT64;
            case REAL -> FLOAT;
            case DOUBLE -> DOUBLE;
            case NUMERIC ->
                type.precision() <= MAX_INT_DIGITS ? INT32 : type.isLong() ? INT64 : narrowestFor(type.precision());
            case UUID -> FIXED_16;
            case TEXT, VARCHAR, BYTEA, JSON, OTHER -> BYTE_ARRAY;
        };
    }

    /** Iceberg's specification wants the fewest bytes that hold so many digits and a sign. */
    private static PhysicalType narrowestFor(int digits) {
        int bytes = BigInteger.TEN.pow(digits).bitLength() / Byte.SIZE + 1;
        return bytes == FIXED_16.width ? FIXED_16 : values()[FIXED_9.ordinal() + bytes - FIXED_9.width];
    }

    boolean isLong() {
        return this != BYTE_ARRAY && width == 0;
    }
}
