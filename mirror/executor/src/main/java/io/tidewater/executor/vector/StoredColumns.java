package io.tidewater.executor.vector;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;

/** Reads a scan's columns as vectors. Only numerics of over 18 digits, or of no fixed scale, are copied. No value fails. */
public final class StoredColumns {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private StoredColumns() {}

    /** @param type that of the column's slot in its scan */
    public static Vector read(ColumnVector column, SqlType type) {
        var representation = Representation.of(type);
        return switch (column) {
            case LongVector longs ->
                new LongValues(representation, longs.size(), longs.values(), longs.nulls(), type.scale(), null);
            case BytesVector bytes when representation == Representation.DECIMAL -> numerics(bytes, type);
            case BytesVector bytes ->
                new ByteValues(
                        representation,
                        bytes.size(),
                        bytes.data(),
                        bytes.offsets(),
                        bytes.entryCount(),
                        bytes.codes(),
                        bytes.nulls());
        };
    }

    private static Vector numerics(BytesVector column, SqlType type) {
        var numerics = new DecimalAppender(column.size());
        for (int row = 0; row < column.size(); row++) {
            if (column.isNull(row)) {
                numerics.add(null);
            } else if (type.isFixed()) {
                long high = (long) WORDS.get(column.data(), column.start(row));
                long low = (long) WORDS.get(column.data(), column.start(row) + Long.BYTES);
                if (high == low >> 63) {
                    numerics.addUnscaled(low, type.scale());
                } else {
                    numerics.add(new BigDecimal(new BigInteger(column.get(row)), type.scale()));
                }
            } else if (!addShort(column, row, numerics)) {
                numerics.add(Numerics.parse(column.text(row)));
            }
        }
        return numerics.vector();
    }

    /** Reads PostgreSQL's text for a finite numeric whose digits surely fit a long. */
    private static boolean addShort(BytesVector column, int row, DecimalAppender numerics) {
        byte[] text = column.data();
        int start = column.start(row);
        int end = column.end(row);
        if (end - start > LongValues.MAX_SCALE) {
            return false;
        }
        boolean negative = text[start] == '-';
        long digits = 0;
        int scale = 0;
        for (int at = negative ? start + 1 : start; at < end; at++) {
            if (text[at] == '.') {
                scale = end - at - 1;
            } else if (text[at] >= '0' && text[at] <= '9') {
                digits = 10 * digits + text[at] - '0';
            } else {
                return false;
            }
        }
        numerics.addUnscaled(negative ? -digits : digits, scale);
        return true;
    }
}
