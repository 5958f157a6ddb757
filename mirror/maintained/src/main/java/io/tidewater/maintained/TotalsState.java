package io.tidewater.maintained;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.value.Footprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The totals of every key at one position, for the rows from a floor on. */
record TotalsState(
        Shape shape,
        Shape.Totals content,
        Cells cells,
        Map<Object, Partition> partitions,
        long floor,
        JoinedRows.Extent extent)
        implements Keeper.State {
    private static final int MAX_PRESELECTED = 1000;

    @Override
    public @Nullable List<@Nullable Object[]> rows(Question question, Evaluator evaluator) {
        if (question.from() < floor || !question.isAlignedTo(cells.form.grain())) {
            return null;
        }
        List<Summary> ofKeys = new ArrayList<>(question.keys().size());
        for (Object key : question.keys()) {
            Partition found = partitions.get(key);
            if (found != null) {
                ofKeys.add(Summary.of(found, question, cells.form));
            }
        }
        Summary summary = Summary.merged(ofKeys, cells.form);
        if (content.deciding() < shown() && !areDistinct(summary)) {
            return null;
        }
        List<@Nullable Object[]> rows = new ArrayList<>();
        if (summary.present().length == 0 && content.deciding() == 0) {
            var nothing = new Summary(new int[0], _ -> Tuples.of(shown(), _ -> null), cells.form.noTotals(1));
            rows.add(row(nothing, 0));
        }
        for (int group : contenders(summary.present(), summary.totals(), evaluator)) {
            rows.add(row(summary, group));
        }
        return rows;
    }

    /** How many values of its own a group has in the answer. */
    private int shown() {
        return content.groups().size();
    }

    /** A group's rows may differ in what the query takes from any of them, and are then kept apart here. */
    private boolean areDistinct(Summary summary) {
        Work.charge(2L * Footprint.OBJECT * summary.present().length);
        Set<@Nullable Object> seen = new HashSet<>();
        return Arrays.stream(summary.present())
                .mapToObj(summary.tuples())
                .allMatch(tuple -> seen.add(Tuples.of(content.deciding(), i -> Tuples.get(tuple, shown(), i))));
    }

    /** Where the query takes the first groups by a total, only those that can be among them. */
    private int[] contenders(int[] groups, long[] totals, Evaluator evaluator) {
        Optional<SortKey> leading = shape.lastSteps().leadingKey();
        int total = leading.isEmpty()
                ? -1
                : Lists.transform(content.totals(), Shape.Total::slot)
                        .indexOf(leading.get().value());
        long needed = total < 0 ? Long.MAX_VALUE : shape.lastSteps().rowsNeeded(evaluator);
        if (needed >= groups.length || needed > MAX_PRESELECTED || needed == 0) {
            return groups;
        }
        SortKey key = leading.orElseThrow();
        int width = cells.form.width();
        IntToLongFunction rank = group -> {
            if (cells.isNull(totals, group * width, total)) {
                return key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
            }
            long value = cells.rank(totals, group * width, total);
            return key.descending() ? ~value : value;
        };
        long[] best = new long[(int) needed];
        Arrays.fill(best, Long.MAX_VALUE);
        long[] ranks = new long[groups.length];
        for (int i = 0; i < ranks.length; i++) {
            ranks[i] = rank.applyAsLong(groups[i]);
            int at = best.length - 1;
            if (ranks[i] < best[at]) {
                for (; at > 0 && best[at - 1] > ranks[i]; at--) {
                    best[at] = best[at - 1];
                }
                best[at] = ranks[i];
            }
        }
        int count = 0;
        for (int i = 0; i < ranks.length; i++) {
            if (ranks[i] <= best[best.length - 1]) {
                groups[count++] = groups[i];
            }
        }
        return Arrays.copyOf(groups, count);
    }

    private @Nullable Object[] row(Summary summary, int group) {
        int groups = shown();
        int totals = content.totals().size();
        Object tuple = summary.tuples().apply(group);
        Work.charge(Footprint.OBJECT * (1L + totals) + (long) Long.BYTES * groups);
        @Nullable Object[] row = new Object[groups + totals];
        for (int i = 0; i < groups; i++) {
            row[i] = Tuples.get(tuple, groups, i);
        }
        for (int i = 0; i < totals; i++) {
            row[groups + i] = cells.value(summary.totals(), group * cells.form.width(), i);
        }

        return row;
    }
}
