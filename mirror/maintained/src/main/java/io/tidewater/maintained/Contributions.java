package io.tidewater.maintained;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of a block add to a shape's totals, column by column.
 *
 * @param keys null for a row that does not count
 * @param groups rows that share a number here have the same key too, and with a grain the same time
 * @param cells for each cell of an entry, its value in each row
 */
record Contributions(Computed keys, Computed groups, long[] times, long[][] cells) {
    static Contributions of(RowBlock all, Shape shape, Shape.Totals content, Layout layout, Cells cells) {
        // A bit for each row in which something has failed.
        long[] failed = Bits.allocate(all.size());
        RowBlock block = all;
        for (Expr condition : shape.where()) {
            Computed holds = layout.compute(block, condition);
            long[] dropped = holds.where(value -> !Objects.equals(value, true));
            addBits(failed, holds.where(Computed::isFailure), null);
            if (dropped != null) {
                for (int word = 0; word < dropped.length; word++) {
                    dropped[word] &= ~failed[word];
                }
                int[] kept = Bits.clearBits(dropped, block.size());
                block = block.take(kept);
                failed = Objects.requireNonNullElse(Bits.take(failed, kept), Bits.allocate(kept.length));
            }
        }

        Work.charge((long) Long.BYTES * cells.form.stride() * block.size());
        long[][] columns = new long[cells.form.width() - 1][];
        for (int i = 0; i < content.totals().size(); i++) {
            measure(block, content.totals().get(i), i, layout, cells, columns, failed);
        }

        long[] times = new long[block.size()];
        long[] untimed = null;
        long[] lost = null;
        if (shape.window().isPresent()) {
            Layout.Longs found = layout.longs(block, shape.window().get().value(), Long.class::cast);
            times = found.values().values();
            untimed = found.values().nulls();
            lost = found.failed();
        }
        // A row whose time is unknown may be in any window, for ever.
        for (int row = 0; lost != null && row < times.length; row++) {
            times[row] = Bits.get(lost, row) ? Long.MAX_VALUE : times[row];
        }
        long grain = cells.form.grain();
        times = grain == 1
                ? times
                : Arrays.stream(times).map(time -> coarse(time, grain)).toArray();
        Computed keys = withoutNulls(layout.keys(block, shape, lost), untimed, lost);

        List<Computed> parts = new ArrayList<>(layout.computeDistinct(block, content.groups()));
        parts.add(new Computed(keys.rows(), Collections.nCopies(keys.values().size(), null)));
        if (grain > 1) {
            Numbering stretches = Numbering.of(LongVector.of(times));
            parts.add(new Computed(stretches, Collections.nCopies(stretches.count(), null)));
        }
        Computed groups = Computed.combined(
                block.size(),
                parts,
                Bits.count(failed) == 0 ? null : failed,
                values -> Tuples.of(content.groups().size(), values));
        return new Contributions(keys, groups, times, columns);
    }

    /** An infinity stays what it is. */
    private static long coarse(long time, long grain) {
        return time == Long.MAX_VALUE || time < Long.MIN_VALUE + grain ? time : Math.floorDiv(time, grain) * grain;
    }

    private static void measure(
            RowBlock block, Shape.Total total, int index, Layout layout, Cells cells, long[][] columns, long[] failed) {
        long[] excluded = null;
        if (!total.filter().equals(Core.TRUE)) {
            Computed holds = layout.compute(block, total.filter());
            excluded = holds.where(value -> !Objects.equals(value, true));
            addBits(failed, holds.where(Computed::isFailure), null);
        }
        if (cells.hasNoCell(index)) {
            return;
        }
        Layout.Longs values = total.fold() == Shape.Fold.COUNT && total.argument() instanceof Slot slot
                ? new Layout.Longs(
                        new LongVector(
                                new long[block.size()],
                                layout.column(block, slot).nulls()),
                        null)
                : layout.longs(block, total.argument(), value -> cells.encode(value, index));
        addBits(failed, values.failed(), excluded);
        long[] absent = Bits.allocate(block.size());
        addBits(absent, excluded, null);
        addBits(absent, values.values().nulls(), null);
        cells.fill(columns, index, values.values().values(), absent, failed);
    }

    /** A row with no time is in no window, so it needs no key. */
    private static Computed withoutNulls(Computed keys, long @Nullable [] untimed, long @Nullable [] lost) {
        if (untimed == null) {
            return keys;
        }
        Numbering rows = keys.rows().and(Numbering.of(new LongVector(new long[keys.rows().ids.length], untimed)));
        return Computed.of(
                rows, row -> Bits.get(untimed, row) && (lost == null || !Bits.get(lost, row)) ? null : keys.at(row));
    }

    private static void addBits(long[] bits, long @Nullable [] more, long @Nullable [] except) {
        for (int word = 0; more != null && word < bits.length; word++) {
            bits[word] |= more[word] & (except == null ? -1 : ~except[word]);
        }
    }
}
