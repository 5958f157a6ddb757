package io.tidewater.dialect.shape;

import com.google.common.math.LongMath;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.ValueOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the last steps of a query in Java, on a few rows: their conditions, outputs, order and limits. */
public final class Finishing {
    /**
     * @param values as {@link Expr} describes them
     * @param arbitrary whether a limit or an offset chose among rows that tie, so that other answers are right too
     */
    public record Rows(List<@Nullable Object[]> values, boolean arbitrary) {}

    private record Step(Plan.Select select, Map<Slot, Integer> places, List<Expr> outputs, List<Expr> keys) {}

    private record Sorted(
            @Nullable Object[] outputs, @Nullable Object[] keys) {}

    private final List<Step> steps = new ArrayList<>();

    private Finishing(List<Slot> input, List<Plan.Select> selects) {
        List<Slot> slots = input;
        for (Plan.Select select : selects) {
            Map<Slot, Integer> places = new HashMap<>();
            for (int i = 0; i < slots.size(); i++) {
                places.put(slots.get(i), i);
            }
            steps.add(new Step(
                    select,
                    places,
                    select.outputs().stream().map(Plan.Projection::value).toList(),
                    select.arrangement().order().stream().map(SortKey::value).toList()));
            slots = select.slots();
        }
    }

    /**
     * Empty unless Java can compute it all.
     *
     * @param input what the values of each given row stand for
     * @param selects each reads the one before it, and the first reads the given rows, whatever its {@code from} says
     */
    public static Optional<Finishing> of(List<Slot> input, List<Plan.Select> selects) {
        boolean possible = selects.stream()
                .allMatch(select -> select.arrangement().distinctOn().isEmpty()
                        && select.expressions().stream().allMatch(Evaluator::canCompute));
        return possible ? Optional.of(new Finishing(input, selects)) : Optional.empty();
    }

    /** The first sort key, if the rows that come after {@link #rowsNeeded} by it alone cannot change the outcome. */
    public Optional<SortKey> leadingKey() {
        Plan.Select first = steps.getFirst().select;
        Plan.Arrangement arrangement = first.arrangement();
        boolean cuts = first.where().isEmpty()
                && !arrangement.order().isEmpty()
                && !arrangement.limit().isNull()
                && steps.getFirst().outputs.stream().allMatch(Harmless::cannotFail)
                && steps.getFirst().keys.stream().allMatch(Harmless::cannotFail);
        return cuts
                ? Optional.of(arrangement.order().getFirst()).map(key -> key.with(Harmless.unwrapped(key.value())))
                : Optional.empty();
    }

    /** The first step's limit plus its offset. */
    public long rowsNeeded(Evaluator evaluator) {
        Plan.Arrangement arrangement = steps.getFirst().select.arrangement();
        return LongMath.saturatedAdd(
                count(evaluator, arrangement.limit(), Long.MAX_VALUE), count(evaluator, arrangement.offset(), 0));
    }

    public Rows apply(List<@Nullable Object[]> input, Evaluator evaluator) {
        var rows = new Rows(input, false);
        for (Step step : steps) {
            rows = run(step, rows, evaluator);
        }
        return rows;
    }

    private static Rows run(Step step, Rows input, Evaluator evaluator) {
        List<Sorted> rows = new ArrayList<>(input.values.size());
        for (@Nullable Object[] row : input.values) {
            Evaluator ofRow = evaluator.over(slot -> row[Objects.requireNonNull(step.places.get(slot))]);
            if (ofRow.holds(step.select.where())) {
                Work.charge(Footprint.OBJECT * (2L + step.outputs.size() + step.keys.size()));
                rows.add(new Sorted(values(ofRow, step.outputs), values(ofRow, step.keys)));
            }
        }
        Plan.Arrangement arrangement = step.select.arrangement();
        Comparator<Sorted> order = (left, right) -> {
            Work.step(Footprint.OBJECT);
            return compare(arrangement.order(), left.keys, right.keys);
        };
        rows.sort(order);
        int from = (int) Math.min(rows.size(), count(evaluator, arrangement.offset(), 0));
        int to = from + (int) Math.min(rows.size() - from, count(evaluator, arrangement.limit(), Long.MAX_VALUE));
        List<@Nullable Object[]> kept = new ArrayList<>(to - from);
        rows.subList(from, to).forEach(row -> kept.add(row.outputs));
        return new Rows(kept, input.arbitrary || partsTies(rows, from, order) || partsTies(rows, to, order));
    }

    private static boolean partsTies(List<Sorted> rows, int cut, Comparator<Sorted> order) {
        return cut > 0 && cut < rows.size() && order.compare(rows.get(cut - 1), rows.get(cut)) == 0;
    }

    private static int compare(List<SortKey> order, @Nullable Object[] left, @Nullable Object[] right) {
        int found = 0;
        for (int i = 0; i < left.length && found == 0; i++) {
            found = compare(order.get(i), left[i], right[i]);
        }
        return found;
    }

    /** Negative if the left value of the key comes first. */
    public static int compare(SortKey key, @Nullable Object left, @Nullable Object right) {
        boolean reversed = (left == null || right == null) ? key.nullsFirst() : key.descending();
        return reversed ? ValueOrder.compare(right, left) : ValueOrder.compare(left, right);
    }

    private static @Nullable Object[] values(Evaluator evaluator, List<Expr> expressions) {
        @Nullable Object[] values = new Object[expressions.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = evaluator.value(expressions.get(i));
        }
        return values;
    }

    private static long count(Evaluator evaluator, Expr count, long ifNull) {
        return evaluator.value(count) instanceof Long rows ? rows : ifNull;
    }
}
