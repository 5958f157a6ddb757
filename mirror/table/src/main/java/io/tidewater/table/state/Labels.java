package io.tidewater.table.state;

import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.List;

/**
 * How a run of a child table says where it has put each parent's children. An entry's label is the code of its parent's
 * tenant when the run was written. That is only a hint: parents move, and values may share a code. So a reader asks the
 * run's {@link IndexRun#links links} for the labels of its parents' keys, and filters what it finds there by those keys.
 */
public final class Labels {
    public static final Column LABEL =
            new Column(2_000_000_013, "_label", ColumnType.of(ColumnType.Kind.BIGINT), false);

    /** The code of a value of the column that refers to the parent. */
    public static final Column LINK = new Column(2_000_000_014, "_link", ColumnType.of(ColumnType.Kind.BIGINT), false);

    public static final List<Column> LINK_COLUMNS = List.of(LINK, LABEL);

    /** The label of a row for which no parent with a tenant was found. */
    public static final long NONE = Long.MIN_VALUE;

    private Labels() {}

    /** Whether equal values of the type have one code, which also survives widening. */
    public static boolean hasCodes(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, TEXT, VARCHAR, BYTEA, DATE, TIMESTAMP, TIMESTAMPTZ, UUID, OTHER ->
                true;
            case REAL, DOUBLE, NUMERIC, JSON -> false;
        };
    }

    /** A number is its own code, so that it keeps its order. */
    public static long code(Value value) {
        return switch (value) {
            case Value.OfLong(long number) -> number;
            case Value.OfBytes(byte[] bytes) -> Words.hash(bytes, 0, bytes.length);
        };
    }

    /** The code of each row, of which those of NULL mean nothing. The result must not be written to. */
    public static long[] codes(ColumnVector vector) {
        if (vector instanceof LongVector numbers) {
            return numbers.values();
        }
        BytesVector strings = (BytesVector) vector;
        long[] codes = new long[strings.size()];
        for (int row = 0; row < codes.length; row++) {
            codes[row] = Words.hash(strings.data(), strings.start(row), strings.end(row));
        }
        return codes;
    }
}
