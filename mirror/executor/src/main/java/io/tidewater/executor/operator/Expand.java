package io.tidewater.executor.operator;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a row for each element of some arrays, which advance together. A shorter one is padded with nulls. */
final class Expand implements Operator {
    private final Operator input;
    private final Slot[] slots;
    /** Each gives an array, or the count of some {@link Core#ORDINALS}. */
    private final List<Formula> sets;

    Expand(Operator input, List<Plan.Projection> calls, PlanCompiler compiler) {
        this.input = input;
        slots = Project.slotsOf(calls);
        sets = compiler.formulas(
                Lists.transform(calls, call -> call.value().children().getFirst()));
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        RowSet from = input.run(run, outer, prefix);
        List<Vector> values = Formula.evaluate(sets, from, run);
        long[] counts = new long[from.size()];
        long total = 0;
        for (int row = 0; row < counts.length; row++) {
            for (Vector set : values) {
                counts[row] = Math.max(counts[row], length(set.get(row)));
            }
            total += counts[row];
        }
        run.handle(total);
        int[] rows = new int[(int) total];
        for (int row = 0, at = 0; row < counts.length; at += (int) counts[row++]) {
            Arrays.fill(rows, at, at + (int) counts[row], row);
        }
        Vector[] elements = new Vector[slots.length];
        for (int i = 0; i < slots.length; i++) {
            elements[i] = elements(values.get(i), counts, Appender.of(slots[i].type(), rows.length));
        }
        return from.take(rows).with(slots, elements);
    }

    private static Vector elements(Vector sets, long[] counts, Appender elements) {
        for (int row = 0; row < counts.length; row++) {
            Object set = sets.get(row);
            long length = length(set);
            Work.charge(Footprint.of(set));
            for (int i = 0; i < counts[row]; i++) {
                elements.add(i >= length ? null : set instanceof List<?> array ? array.get(i) : (Object) (i + 1L));
            }
        }
        return elements.vector();
    }

    private static long length(@Nullable Object set) {
        return set instanceof List<?> array ? array.size() : set instanceof Long count ? count : 0;
    }
}
