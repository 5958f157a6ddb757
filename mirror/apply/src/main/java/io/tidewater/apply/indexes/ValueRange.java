package io.tidewater.apply.indexes;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Some of the values that entries are sorted by. Either end may be open. */
record ValueRange(@Nullable Value after, @Nullable Value through) {
    static final ValueRange ALL = new ValueRange(null, null);

    /**
     * Cuts it into about so many ranges with like shares of the pages' bytes. A value with more than a share ends its range.
     *
     * @param pages all that overlap it, or an even sample
     */
    List<ValueRange> cut(List<BoundedFile> pages, ValueOrder order, long count) {
        long share = pages.stream().mapToLong(BoundedFile::bytes).sum() / Math.max(1, count);
        Map<Value, Long> bytesFrom = new TreeMap<>(order);
        for (BoundedFile page : pages) {
            Value min = page.min();
            if (min != null
                    && (after == null || order.compare(min, after) > 0)
                    && (through == null || order.compare(min, through) < 0)) {
                bytesFrom.merge(min, page.bytes(), Long::sum);
            }
        }
        List<ValueRange> ranges = new ArrayList<>();
        Value start = after;
        long bytes = 0;
        for (Map.Entry<Value, Long> from : bytesFrom.entrySet()) {
            bytes += from.getValue();
            if (bytes > share) {
                ranges.add(new ValueRange(start, from.getKey()));
                start = from.getKey();
                bytes = 0;
            }
        }
        ranges.add(new ValueRange(start, through));
        return ranges;
    }

    boolean overlaps(BoundedFile file, ValueOrder order) {
        Value min = file.min();
        Value max = file.max();
        return (after == null || max == null || order.compare(max, after) > 0)
                && (through == null || (min != null && order.compare(min, through) <= 0));
    }

    /** The column may have got a wider type since the range was chosen. */
    ValueRange widenedTo(ColumnType type) {
        return new ValueRange(
                after == null ? null : Values.widen(after, type), through == null ? null : Values.widen(through, type));
    }

    void writeTo(ByteOutput out) {
        Values.write(out, after);
        Values.write(out, through);
    }

    static ValueRange readFrom(ByteInput in) {
        return new ValueRange(Values.read(in), Values.read(in));
    }
}
