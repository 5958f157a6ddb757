package io.tidewater.executor.operator;

import com.google.common.math.LongMath;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** DISTINCT ON, ORDER BY, OFFSET and LIMIT, in that order. In a correlated step, each holds among the rows of one owner. */
record Arrange(
        Operator input,
        List<Formula> distinctOn,
        List<SortKey> order,
        List<Formula> keys,
        ToLongFunction<QueryRun> limit,
        ToLongFunction<QueryRun> offset,
        boolean correlated)
        implements Operator {
    /** A prefix that was too short is followed by one so many times as long. */
    private static final int GROWTH = 8;
    /** Finding the first rows beats sorting all, if they are at most one in so many. */
    private static final int FEW = 4;

    /** Any so many rows of an uncorrelated step. */
    static Operator firstRows(Operator input, long count) {
        return new Arrange(input, List.of(), List.of(), List.of(), _ -> count, _ -> 0, false);
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        long count = limit.applyAsLong(run);
        long start = offset.applyAsLong(run);
        long end = LongMath.saturatedAdd(start, count);
        if (count == 0) {
            return RowSet.EMPTY;
        } else if (!correlated && distinctOn.isEmpty() && order.isEmpty()) {
            RowSet rows =
                    prefix != null && prefix.rows() < end ? input.run(run, outer, prefix) : atLeast(end, run, outer);
            if ((start > 0 && start < rows.size()) || end < rows.size()) {
                run.notePartedTies();
            }
            return rows.keep(Selections.range((int) Math.min(start, rows.size()), (int) Math.min(end, rows.size())));
        }
        RowSet rows = input.run(run, outer, null);
        if (rows.size() <= 1) {
            return start == 0 ? rows : RowSet.EMPTY;
        }
        run.handle(rows.size());
        if (!distinctOn.isEmpty() || (correlated && end == 1)) {
            rows = firstOfEachGroup(rows, run);
        }
        if (!correlated && !order.isEmpty() && end <= rows.size() / FEW) {
            rows = rows.keep(orderOf(rows, run).contenders(rows.size(), (int) end));
        }
        RowOrder sorting = orderOf(rows, run);
        int[] sorted = sorting.sorted(rows.size());
        if (!correlated && (partsTies(sorted, start, sorting) || partsTies(sorted, end, sorting))) {
            run.notePartedTies();
        }
        if (start == 0 && end >= sorted.length) {
            return rows.take(sorted);
        }
        return rows.take(
                correlated
                        ? cutForEachOwner(sorted, rows.owners(), outer.size(), start, end)
                        : Arrays.copyOfRange(
                                sorted, (int) Math.min(start, sorted.length), (int) Math.min(end, sorted.length)));
    }

    private static boolean partsTies(int[] sorted, long cut, RowOrder order) {
        return cut > 0 && cut < sorted.length && order.compare(sorted[(int) cut - 1], sorted[(int) cut]) == 0;
    }

    private RowSet atLeast(long wanted, QueryRun run, RowSet outer) {
        for (long length = wanted; ; length = LongMath.saturatedMultiply(length, GROWTH)) {
            var prefix = new Prefix(length);
            RowSet rows = input.run(run, outer, prefix);
            if (rows.size() >= wanted || !prefix.wasCut()) {
                return rows;
            }
        }
    }

    private RowOrder orderOf(RowSet rows, QueryRun run) {
        return new RowOrder(order, index -> keys.get(index).evaluate(rows, run));
    }

    Arrange reading(Operator other) {
        return new Arrange(other, distinctOn, order, keys, limit, offset, correlated);
    }

    RowSet firstOfEachGroup(RowSet rows, QueryRun run) {
        List<Vector> values = rows.ownerKeys();
        values.addAll(Formula.evaluate(distinctOn, rows, run));
        Groups groups = Groups.of(values, rows.size());
        RowOrder sorting = orderOf(rows, run);
        int[] best = groups.firstRows().clone();
        for (int row = 0; row < rows.size(); row++) {
            int group = groups.ofRows()[row];
            if (row != best[group] && sorting.compare(row, best[group]) < 0) {
                best[group] = row;
            }
        }
        Arrays.sort(best);
        return rows.keep(best);
    }

    private static int[] cutForEachOwner(int[] sorted, int[] owners, int ownerCount, long start, long end) {
        int[] seen = new int[ownerCount];
        int kept = 0;
        for (int row : sorted) {
            int place = seen[owners[row]]++;
            if (place >= start && place < end) {
                sorted[kept++] = row;
            }
        }
        return Selections.first(sorted, kept);
    }
}
