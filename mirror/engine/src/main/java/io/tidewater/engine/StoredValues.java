package io.tidewater.engine;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads what a scan yields as the Java values that the dialect computes with. */
public final class StoredValues {
    private StoredValues() {}

    /** @param type that of the column's slot in its scan */
    public static @Nullable Object read(ColumnVector column, int row, SqlType type) {
        if (column.isNull(row)) {
            return null;
        }
        return switch (column) {
            case LongVector longs -> of(longs.get(row), type);
            case BytesVector bytes -> of(bytes, row, type);
        };
    }

    private static Object of(long stored, SqlType type) {
        return switch (type.kind()) {
            case BOOL -> Boolean.valueOf(stored != 0);
            case FLOAT4, FLOAT8 -> Double.valueOf(Double.longBitsToDouble(stored));
            case NUMERIC -> BigDecimal.valueOf(stored, type.scale());
            case DATE -> Long.valueOf(Timestamps.ofDay(stored));
            default -> Long.valueOf(stored);
        };
    }

    private static Object of(BytesVector column, int row, SqlType type) {
        return switch (type.kind()) {
            case NUMERIC ->
                type.isFixed()
                        ? new BigDecimal(new BigInteger(column.get(row)), type.scale())
                        : Numerics.parse(column.text(row));
            case UUID -> {
                ByteBuffer words = ByteBuffer.wrap(column.get(row));
                yield new UUID(words.getLong(), words.getLong()).toString();
            }
            case BYTEA -> ValueText.bytea(column.get(row));
            default -> column.text(row);
        };
    }
}
