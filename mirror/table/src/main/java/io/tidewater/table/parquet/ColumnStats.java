package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * What one column holds in a file or row group. The bounds are inclusive, in the order of {@link io.tidewater.table.schema.ValueOrder}, and
 * leave out NULL and NaN. Those of long strings are cut short, and so need not be values of the column.
 *
 * @param min absent if every row is NULL or NaN
 * @param max absent then too, and when no short upper bound exists
 */
public record ColumnStats(
        int columnId,
        int nullCount,
        int nanCount,
        @Nullable Value min,
        @Nullable Value max) {
    public static ColumnStats of(Column column, ColumnVector values) {
        int nullCount = values.nullCount();
        if (nullCount == values.size()) {
            return new ColumnStats(column.id(), nullCount, 0, null, null);
        }
        long[] nulls = values.nulls();
        return switch (nulls == null ? values : values.take(Bits.clearBits(nulls, values.size()))) {
            case LongVector numbers -> Bounds.of(column, numbers.values(), nullCount);
            case BytesVector strings -> Bounds.of(column, strings, nullCount);
        };
    }

    /** For rows that were written before the column was added. */
    static ColumnStats ofDefault(Column column, int rows) {
        if (column.initialDefault().isEmpty()) {
            return new ColumnStats(column.id(), rows, 0, null, null);
        }
        Value value = Values.widen(column.initialDefault().get(), column.type());
        if (Values.isFloating(column.type())
                && Double.isNaN(Double.longBitsToDouble(((Value.OfLong) value).number()))) {
            return new ColumnStats(column.id(), 0, rows, null, null);
        }
        return new ColumnStats(column.id(), 0, 0, value, value);
    }

    /** For a column that has been given a wider type since. */
    public ColumnStats widenedTo(ColumnType type) {
        if (min instanceof Value.OfLong && max != null && !type.isLong()) {
            return new ColumnStats(columnId, nullCount, nanCount, Values.widen(min, type), Values.widen(max, type));
        }
        return this;
    }

    /** Those of the column that took the former one's place. Its values need not sort as the old ones did, so they are unbounded. */
    ColumnStats converted(Column successor) {
        if (min == null && nanCount == 0) {
            return new ColumnStats(successor.id(), nullCount, 0, null, null);
        }
        return new ColumnStats(successor.id(), nullCount, 0, Values.least(successor.type()), null);
    }

    /** The statistics of both sets of rows together. */
    public ColumnStats merge(ColumnStats other, ColumnType type) {
        Value lower = min == null ? other.min : min;
        Value upper = min == null ? other.max : max;
        if (min != null && other.min != null) {
            lower = ValueOrder.of(type).compare(min, other.min) <= 0 ? min : other.min;
            if (max == null || other.max == null) {
                upper = null;
            } else if (ValueOrder.of(type).compare(max, other.max) < 0) {
                upper = other.max;
            }
        }
        return new ColumnStats(columnId, nullCount + other.nullCount, nanCount + other.nanCount, lower, upper);
    }

    public void writeTo(ByteOutput out) {
        out.writeVarLong(columnId);
        out.writeVarLong(nullCount);
        out.writeVarLong(nanCount);
        Values.write(out, min);
        Values.write(out, max);
    }

    public static ColumnStats readFrom(ByteInput in) {
        return new ColumnStats(in.readVarInt(), in.readVarInt(), in.readVarInt(), Values.read(in), Values.read(in));
    }
}
