package io.tidewater.maintained;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Footprint;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that have rows in one run, with their totals.
 *
 * @param totals of each group in turn, also of those that are not present
 */
record Summary(int[] present, IntFunction<@Nullable Object> tuples, long[] totals) {
    static Summary of(Partition partition, Question question, Entries.Form form) {
        long[] totals = partition.totals(question.from(), question.to());
        int[] present = new int[totals.length / form.width()];
        int count = 0;
        for (int group = 0; group < present.length; group++) {
            present[count] = group;
            count += totals[group * form.width()] > 0 ? 1 : 0;
        }
        return new Summary(Arrays.copyOf(present, count), partition::tuple, totals);
    }

    /** Joins the groups of several keys. */
    static Summary merged(List<Summary> ofKeys, Entries.Form form) {
        if (ofKeys.size() == 1) {
            return ofKeys.getFirst();
        }
        var groups = new GroupNumbers();
        for (Summary each : ofKeys) {
            Work.charge(each.present.length * (2L * Footprint.OBJECT + (long) Long.BYTES * form.stride()));
            Arrays.stream(each.present).mapToObj(each.tuples).forEach(groups::number);
        }
        long[] totals = form.noTotals(groups.size());
        for (Summary each : ofKeys) {
            for (int group : each.present) {
                form.add(each.totals, group, totals, groups.number(each.tuples.apply(group)));
            }
        }
        @Nullable Object[] tuples = groups.tuples();
        return new Summary(IntStream.range(0, groups.size()).toArray(), group -> tuples[group], totals);
    }
}
