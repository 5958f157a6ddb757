package io.tidewater.maintained;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.RowBlock;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of a block add to a shape's totals, column by column.
 *
 * @param groups rows of one have the same key too, and with a grain the same time
 * @param tuples the values of each of those
 * @param cells for each cell of an entry, its value in each row
 */
record Contributions(Layout.Keys keys, Groups groups, List<@Nullable Object> tuples, long[] times, long[][] cells) {
    static Contributions of(RowBlock all, Shape shape, Shape.Totals content, Layout layout, Cells cells) {
        RowBlock block = all;
        for (Expr condition : shape.where()) {
            block = TableChanges.select(block, layout.holds(block, condition));
        }
        long[] times = new long[block.size()];
        if (shape.window().isPresent()) {
            // A row with no time is in no window.
            Vector known = layout.compute(block, shape.window().get().value());
            block = TableChanges.select(block, row -> !known.isNull(row));
            Vector left = known.nulls() == null
                    ? known
                    : layout.compute(block, shape.window().get().value());
            times = Cells.encode(left, 0);
        }
        long grain = cells.form.grain();
        times = grain == 1
                ? times
                : Arrays.stream(times).map(time -> coarse(time, grain)).toArray();
        return ofRows(block, times, shape, content, layout, cells);
    }

    private static Contributions ofRows(
            RowBlock block, long[] times, Shape shape, Shape.Totals content, Layout layout, Cells cells) {
        int size = block.size();
        Work.charge((long) Long.BYTES * cells.form.stride() * size);
        long[][] columns = cells.of(value -> layout.compute(block, value));
        Layout.Keys keys = layout.keys(block, shape);
        List<Vector> values = content.groups().stream()
                .map(value -> layout.compute(block, value))
                .toList();
        List<Vector> apart = new ArrayList<>(values);
        values.forEach(value -> looks(value).ifPresent(apart::add));
        if (keys.rows().count() > 1) {
            apart.add(numbers(size, row -> keys.rows().ofRows()[row]));
        }
        if (cells.form.grain() > 1) {
            apart.add(numbers(size, row -> times[row]));
        }
        Groups groups = Groups.of(apart, size);
        List<@Nullable Object> tuples = new ArrayList<>(groups.count());
        for (int row : groups.firstRows()) {
            tuples.add(Tuples.of(values.size(), i -> values.get(i).get(row)));
            Work.charge(Footprint.of(tuples.getLast()));
        }
        return new Contributions(keys, groups, tuples, times, columns);
    }

    /** What tells equal values apart. A row must leave the very group that it came to, whichever rows are beside it. */
    private static Optional<Vector> looks(Vector values) {
        if (values.representation() == Representation.FLOAT) {
            // Minus zero groups with zero, and which of the two the group shows is up to a scan.
            if (IntStream.range(0, values.size()).anyMatch(row -> Objects.equals(values.get(row), -0.0))) {
                throw Layout.cannotKeepRow();
            }
        } else if (values.representation() == Representation.DECIMAL
                && !(values instanceof LongValues plain && plain.shownScales() == null)) {
            return Optional.of(
                    numbers(values.size(), row -> values.get(row) instanceof BigDecimal number ? number.scale() : 0));
        }
        return Optional.empty();
    }

    private static Vector numbers(int size, IntToLongFunction ofRow) {
        long[] numbers = new long[size];
        Arrays.setAll(numbers, ofRow);
        return new LongValues(Representation.INTEGER, size, numbers, null);
    }

    /** An infinity stays what it is. */
    private static long coarse(long time, long grain) {
        return time == Long.MAX_VALUE || time < Long.MIN_VALUE + grain ? time : Math.floorDiv(time, grain) * grain;
    }
}
