package io.tidewater.executor.vector;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads a scan's columns as vectors. Only numerics of over 18 digits, or of no fixed scale, are copied. No value fails. */
public final class StoredColumns {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private StoredColumns() {}

    /** @param type that of the column's slot in its scan */
    public static Vector read(ColumnVector column, SqlType type) {
        return read(column, column.size(), type);
    }

    /** Of its first rows. */
    public static Vector read(ColumnVector column, int size, SqlType type) {
        return read(column, size, type, false);
    }

    /** The same from a scan's transient cursor, which overwrites all but its dictionaries. */
    public static Vector readTransient(ColumnVector column, int size, SqlType type) {
        return read(column, size, type, true);
    }

    private static Vector read(ColumnVector column, int size, SqlType type, boolean isTransient) {
        var representation = Representation.of(type);
        return switch (column) {
            case LongVector longs ->
                new LongValues(representation, size, longs.values(), longs.nulls(), type.scale(), null);
            case BytesVector bytes
            when representation == Representation.DECIMAL -> numerics(bytes.slice(0, size), type);
            case BytesVector bytes ->
                new ByteValues(
                        representation,
                        size,
                        bytes.data(),
                        bytes.offsets(),
                        bytes.codes() == null ? size : bytes.entryCount(),
                        bytes.codes(),
                        bytes.nulls(),
                        isTransient && bytes.codes() == null,
                        bytes.codes() == null ? null : bytes.codebook());
        };
    }

    private static Vector numerics(BytesVector column, SqlType type) {
        WideDecimals usual = type.isFixed() ? null : DecimalText.readShort(column);
        if (usual != null) {
            return usual.narrowed();
        }
        int size = column.size();
        var numerics = new WideAppender(size);
        var value = new Decimal128();
        for (int row = 0; row < size; row++) {
            if (column.isNull(row)) {
                numerics.add(null);
            } else if (type.isFixed()) {
                int start = column.start(row);
                numerics.addDigits(
                        (long) WORDS.get(column.data(), start),
                        (long) WORDS.get(column.data(), start + Long.BYTES),
                        type.scale(),
                        type.scale());
            } else if (DecimalText.read(column.data(), column.start(row), column.end(row), value)) {
                numerics.addDecimal(value);
            } else {
                numerics.add(Numerics.parse(column.text(row)));
            }
        }
        return numerics.narrowest();
    }
}
