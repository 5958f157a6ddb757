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
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Some of the values that entries are sorted by. Either end may be open. */
record ValueRange(@Nullable Value after, @Nullable Value through) {
    static final ValueRange ALL = new ValueRange(null, null);

    /**
     * Cuts it into about so many ranges with like shares of the pages' bytes. A value with more than a share ends its range.
     *
     * @param pages all that overlap it, or an even sample
     */
    List<ValueRange> cut(List<Bounds> pages, ValueOrder order, long count) {
        long share = pages.stream().mapToLong(Bounds::bytes).sum() / Math.max(1, count);
        Map<Value, Long> bytesFrom = new TreeMap<>(order);
        for (Bounds page : pages) {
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

    boolean overlaps(Bounds file, ValueOrder order) {
        Value min = file.min();
        Value max = file.max();
        return (after == null || max == null || order.compare(max, after) > 0)
                && (through == null || (min != null && order.compare(min, through) <= 0));
    }

    /** How many of the first so many sorted entries lie below it. */
    int startIn(EntryBuffer entries, ValueOrder order, int count) {
        return after == null ? 0 : countWhile(at -> order.compare(entries.value(at), after) <= 0, count);
    }

    /** How many of them lie below or in it. */
    int endIn(EntryBuffer entries, ValueOrder order, int count) {
        return through == null ? count : countWhile(at -> order.compare(entries.value(at), through) <= 0, count);
    }

    /** For a test that holds for some first places below the count, and for no others. */
    static int countWhile(IntPredicate test, int count) {
        if (count == 0 || !test.test(0)) {
            return 0;
        }
        if (test.test(count - 1)) {
            return count;
        }
        int low = 1;
        for (int high = count - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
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
