package io.tidewater.table.vector;

import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of one column for a run of rows. Its arrays are exposed for speed and must never be written to. */
public sealed interface ColumnVector permits LongVector, BytesVector {
    int size();

    /** Bit {@code row % 64} of word {@code row / 64} is set where the row is NULL. Absent if none is. */
    long @Nullable [] nulls();

    default boolean isNull(int row) {
        long[] nulls = nulls();
        return nulls != null && Bits.get(nulls, row);
    }

    default int nullCount() {
        long[] nulls = nulls();
        return nulls == null ? 0 : Bits.count(nulls);
    }

    /** One row's value, where speed does not matter. */
    default @Nullable Value value(int row) {
        if (isNull(row)) {
            return null;
        }
        return switch (this) {
            case LongVector longs -> new Value.OfLong(longs.get(row));
            case BytesVector bytes -> new Value.OfBytes(bytes.get(row));
        };
    }

    /** The given rows, in the given order. */
    ColumnVector take(int[] rows);

    /** The rows from {@code from} up to but not including {@code to}. */
    ColumnVector slice(int from, int to);

    /** Roughly the heap that this vector keeps alive. */
    long retainedBytes();

    /** The same value, or NULL, in every row. */
    static ColumnVector repeat(ColumnType type, @Nullable Value value, int size) {
        return switch (value == null ? null : Values.widen(value, type)) {
            case null -> type.isLong() ? LongVector.allNull(size) : BytesVector.allNull(size);
            case Value.OfLong(long number) -> LongVector.repeat(number, size);
            case Value.OfBytes(byte[] bytes) -> BytesVector.repeat(bytes, size);
        };
    }

    /** A value without an equal becomes null, so a reader of the feed must look for those first. */
    static ColumnVector converted(ColumnVector stored, FormerColumn former) {
        VectorBuilder vector = VectorBuilder.of(former.successor().type(), stored.size());
        for (int row = 0; row < stored.size(); row++) {
            Value value = stored.value(row);
            vector.addValue(value == null ? null : former.convert(value).orElse(null));
        }
        return vector.build();
    }

    /** Joins one or more vectors of the same kind. */
    static ColumnVector concat(List<? extends ColumnVector> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        return switch (parts.getFirst()) {
            case LongVector _ ->
                LongVector.concat(parts.stream().map(LongVector.class::cast).toList());
            case BytesVector _ ->
                BytesVector.concat(parts.stream().map(BytesVector.class::cast).toList());
        };
    }
}
