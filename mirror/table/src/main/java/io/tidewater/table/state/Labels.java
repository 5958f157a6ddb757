package io.tidewater.table.state;

import com.google.common.collect.ImmutableSortedSet;
import io.tidewater.base.Position;
import io.tidewater.table.codec.Words;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.Set;

/**
 * Where a run of a child table has put each parent's children. An entry's label is the code of its parent's tenant when the
 * run was written. That is only a hint: parents move, and values may share a code. So a reader proves where to look by
 * {@link #placesChildren} or by the links, and then filters by the parents' keys.
 *
 * @param links parts whose pages have each pair of {@link #LINK} and {@link #LABEL} that occurs in the run at least once, sorted by both
 * @param position where the ancestors stood when all their rows were consulted. Zero if only some were.
 * @param contested the labels that have lost children to another, since a value had parents under both
 */
public record Labels(List<DataFile> links, Position position, Set<Long> contested) {
    public static final Column LABEL =
            new Column(2_000_000_013, "_label", ColumnType.of(ColumnType.Kind.BIGINT), false);

    /** The code of a value of the column that refers to the parent. */
    public static final Column LINK = new Column(2_000_000_014, "_link", ColumnType.of(ColumnType.Kind.BIGINT), false);

    public static final List<Column> LINK_COLUMNS = List.of(LINK, LABEL);

    /** The label of a row for which no parent with a tenant was found. */
    public static final long NONE = Long.MIN_VALUE;

    /** Those of a run that is sorted by a column of its own table. */
    public static final Labels ABSENT = new Labels(List.of(), Position.ZERO, Set.of());

    public Labels {
        links = List.copyOf(links);
        contested = ImmutableSortedSet.copyOf(contested);
    }

    /**
     * Whether a parent row has all its children of this run, if any, under the label of its own tenant.
     *
     * @param writtenBy a position by which that row had been written as it is, and so had every ancestor that joins it to the tenant
     */
    public boolean placesChildren(long label, Position writtenBy) {
        return !position.equals(Position.ZERO) && writtenBy.compareTo(position) <= 0 && !contested.contains(label);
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
