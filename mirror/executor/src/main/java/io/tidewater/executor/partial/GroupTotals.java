package io.tidewater.executor.partial;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.aggregate.Totals;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** For each group of some rows, how many it has and their totals. Rows that were subtracted count as negative. It never changes. */
final class GroupTotals {
    /** A call that {@link Totals} can keep. */
    record Sum(Aggregate call, @Nullable CompiledExpression filter, List<CompiledExpression> arguments) {}

    /** What is kept. Only the rows that pass the filter count. */
    record Layout(
            @Nullable CompiledExpression filter, List<SqlType> types, List<CompiledExpression> keys, List<Sum> sums) {}

    /** A sum has two or three longs for each group, and seldom a big number. */
    private static final int BYTES_PER_SUM = 32;

    private static final int BYTES_PER_FREE_SUM = 160;

    final List<Vector> keys;
    final List<Totals> sums;
    private final Layout layout;
    private final long[] counts;

    private GroupTotals(Layout layout, List<Vector> keys, long[] counts, List<Totals> sums) {
        this.layout = layout;
        this.keys = keys;
        this.counts = counts;
        this.sums = sums;
    }

    /** @param sign 1 to add the rows, and -1 to subtract them */
    static GroupTotals of(Layout layout, Rows all, Evaluation run, int sign) {
        Rows rows = layout.filter == null ? all : all.take(layout.filter.select(all, run));
        List<Vector> keys = evaluate(layout.keys, rows, run);
        Groups groups = Groups.of(keys, rows.size());
        long[] counts = new long[groups.count()];
        for (int group : groups.ofRows()) {
            counts[group] += sign;
        }
        List<Totals> sums = new ArrayList<>();
        for (Sum sum : layout.sums) {
            int[] passed = sum.filter == null ? null : sum.filter.select(rows, run);
            List<Vector> terms = evaluate(sum.arguments, passed == null ? rows : rows.take(passed), run);
            int[] groupOfTerms = passed == null ? groups.ofRows() : Selections.compose(groups.ofRows(), passed);
            sums.add(Totals.of(sum.call, groups.count()));
            if (sign > 0) {
                sums.getLast().add(terms, groupOfTerms);
            } else {
                sums.getLast().subtract(terms, groupOfTerms);
            }
        }
        return new GroupTotals(layout, copied(keys, groups.firstRows()), counts, sums);
    }

    private static List<Vector> evaluate(List<CompiledExpression> values, Rows rows, Evaluation run) {
        List<Vector> vectors = new ArrayList<>();
        for (CompiledExpression value : values) {
            vectors.add(value.evaluate(rows, run));
            Work.charge(vectors.getLast().retainedBytes());
        }
        return vectors;
    }

    /** Merely taking them would keep all of a vector's strings alive. */
    private static List<Vector> copied(List<Vector> vectors, int[] rows) {
        List<Vector> copies = new ArrayList<>();
        for (Vector vector : vectors) {
            var copy = Appender.of(vector.representation(), rows.length);
            for (int row : rows) {
                copy.add(vector, row);
            }
            copies.add(copy.vector());
            Work.charge(copy.retainedBytes());
        }
        return copies;
    }

    /** Without the groups that have no rows left. */
    static GroupTotals merged(Layout layout, List<GroupTotals> parts) {
        List<Vector> keys = keysOf(layout.types, parts);
        Groups groups =
                Groups.of(keys, parts.stream().mapToInt(GroupTotals::size).sum());
        long[] counts = new long[groups.count()];
        int row = 0;
        for (GroupTotals part : parts) {
            for (long count : part.counts) {
                counts[groups.ofRows()[row++]] += count;
            }
        }
        int[] left = Selections.where(group -> counts[group] != 0, counts.length);
        // The totals of an empty group cancel out, so the first group can take them.
        int[] places = new int[counts.length];
        long[] leftCounts = new long[left.length];
        for (int place = 0; place < left.length; place++) {
            places[left[place]] = place;
            leftCounts[place] = counts[left[place]];
        }
        List<Totals> sums = layout.sums.stream()
                .map(sum -> Totals.of(sum.call, Math.max(1, left.length)))
                .toList();
        int from = 0;
        for (GroupTotals part : parts) {
            int[] targets = Selections.compose(places, Arrays.copyOfRange(groups.ofRows(), from, from + part.size()));
            from += part.size();
            for (int sum = 0; sum < sums.size() && part.size() > 0; sum++) {
                sums.get(sum).merge(part.sums.get(sum), targets);
            }
        }
        return new GroupTotals(layout, copied(keys, Selections.compose(groups.firstRows(), left)), leftCounts, sums);
    }

    /** The first keys of each part in turn. */
    static List<Vector> keysOf(List<SqlType> types, List<GroupTotals> parts) {
        Work.charge(2 * parts.stream().mapToLong(GroupTotals::bytes).sum());
        return IntStream.range(0, types.size())
                .mapToObj(key -> Vector.concat(
                        types.get(key),
                        parts.stream().map(part -> part.keys.get(key)).toList()))
                .toList();
    }

    int size() {
        return counts.length;
    }

    long bytes() {
        long perGroup = Long.BYTES;
        for (Sum sum : layout.sums) {
            perGroup += sum.call.type().isFree() ? BYTES_PER_FREE_SUM : BYTES_PER_SUM;
        }
        return perGroup * size()
                + keys.stream().mapToLong(Vector::retainedBytes).sum();
    }
}
