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
 * What the entries of an index by tenant are sorted by. A label is a mix of the tenant's code, so a range of labels is a hash
 * bucket. Tenants may share one, also with {@link #NONE} or {@link #NULL_TENANT}, so a reader filters what it finds.
 *
 * <p>A child's label is that of its parent's tenant when the run was written. That is only a hint, since parents move. The
 * run's {@link IndexRun#links links} say under which labels it has put each parent's children.
 */
public final class Labels {
    public static final Column LABEL =
            new Column(2_000_000_013, "_label", ColumnType.of(ColumnType.Kind.BIGINT), false);

    /** The code of a value of the column that refers to the parent. */
    public static final Column LINK = new Column(2_000_000_014, "_link", ColumnType.of(ColumnType.Kind.BIGINT), false);

    public static final List<Column> LINK_COLUMNS = List.of(LINK, LABEL);

    /** The label of a child for which no parent was found. */
    public static final long NONE = Long.MIN_VALUE;

    /** The label of a row whose tenant is NULL, or whose parent's is. */
    public static final long NULL_TENANT = Long.MIN_VALUE + 1;

    private static final int BUCKET_BITS = 10;

    public static final int BUCKETS = 1 << BUCKET_BITS;

    private Labels() {}

    public static long of(Value tenant) {
        return ofCode(code(tenant));
    }

    public static long ofCode(long code) {
        return Words.mix(code);
    }

    /** The label of each row of a tenant column. */
    public static long[] of(ColumnVector tenants) {
        long[] codes = codes(tenants);
        long[] labels = new long[tenants.size()];
        for (int row = 0; row < labels.length; row++) {
            labels[row] = tenants.isNull(row) ? NULL_TENANT : ofCode(codes[row]);
        }
        return labels;
    }

    /** Buckets ascend with their labels, which compare as signed numbers. */
    public static int bucket(long label) {
        return (int) (label >> (Long.SIZE - BUCKET_BITS)) + BUCKETS / 2;
    }

    public static long firstIn(int bucket) {
        return (long) (bucket - BUCKETS / 2) << (Long.SIZE - BUCKET_BITS);
    }

    public static long lastIn(int bucket) {
        return firstIn(bucket) | (-1L >>> BUCKET_BITS);
    }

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
