package io.tidewater.maintained;

import io.tidewater.base.Work;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.value.Footprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that have rows in one run, with their totals.
 *
 * @param totals of each group in turn, also of those that are not present
 * @param distinct for each of the query's {@code count(DISTINCT)}, its value in each group
 */
record Summary(int[] present, IntFunction<@Nullable Object> tuples, long[] totals, long[][] distinct) {
    private static final long[][] NO_COUNTS = {};

    /** Null if the run takes a row for which something fails. */
    static @Nullable Summary of(
            List<Partition> partitions, List<long[]> ofEach, Shape.Totals content, Entries.Form form) {
        List<Summary> ofKeys = new ArrayList<>(partitions.size());
        for (Partition partition : partitions) {
            long[] totals = ofEach.get(ofKeys.size());
            int[] present = new int[totals.length / form.width()];
            int count = 0;
            for (int group = 0; group < present.length; group++) {
                present[count] = group;
                count += totals[group * form.width()] > 0 ? 1 : 0;
            }
            if (partition.failedGroup() >= 0 && totals[partition.failedGroup() * form.width()] > 0) {
                return null;
            }
            ofKeys.add(new Summary(Arrays.copyOf(present, count), partition::tuple, totals, NO_COUNTS));
        }
        if (ofKeys.size() != 1 || content.counted() > 1) {
            return merged(ofKeys, content, form);
        }
        Rollup.View rollup = partitions.getFirst().rollup;
        return rollup == null ? ofKeys.getFirst() : ofKeys.getFirst().rolledUp(rollup, form);
    }

    private Summary rolledUp(Rollup.View rollup, Entries.Form form) {
        Work.charge((long) Long.BYTES * form.stride() * rollup.count());
        long[] sums = form.noTotals(rollup.count());
        long[] counts = new long[rollup.count()];
        for (int group : present) {
            form.add(totals, group, sums, rollup.shown(group));
            counts[rollup.shown(group)] += rollup.hasValue(group) ? 1 : 0;
        }
        int[] shown = IntStream.range(0, counts.length)
                .filter(group -> sums[group * form.width()] > 0)
                .toArray();
        return new Summary(shown, group -> rollup.tuples()[group], sums, new long[][] {counts});
    }

    /** Joins the groups of several keys, and those that differ only in the values that are counted. */
    private static Summary merged(List<Summary> ofKeys, Shape.Totals content, Entries.Form form) {
        int size = content.groups().size();
        int shown = size - content.counted();
        var groups = new Groups(null);
        List<int[]> numbers = new ArrayList<>();
        for (Summary each : ofKeys) {
            Work.charge(each.present.length
                    * (Footprint.OBJECT * (2L + 3L * content.counted()) + (long) Long.BYTES * form.stride()));
            int[] merged = new int[each.present.length];
            for (int i = 0; i < merged.length; i++) {
                Object tuple = each.tuples.apply(each.present[i]);
                merged[i] = groups.number(shown == size ? tuple : Tuples.of(shown, at -> Tuples.get(tuple, size, at)));
            }
            numbers.add(merged);
        }
        long[] totals = form.noTotals(groups.size());
        long[][] distinct = new long[content.counted()][groups.size()];
        Set<List<Object>> seen = new HashSet<>();
        for (int key = 0; key < ofKeys.size(); key++) {
            Summary each = ofKeys.get(key);
            for (int i = 0; i < each.present.length; i++) {
                int group = numbers.get(key)[i];
                form.add(each.totals, each.present[i], totals, group);
                for (int count = 0; count < distinct.length; count++) {
                    Object value = Tuples.get(each.tuples.apply(each.present[i]), size, shown + count);
                    distinct[count][group] += value != null && seen.add(List.of(count, group, value)) ? 1 : 0;
                }
            }
        }
        @Nullable Object[] tuples = groups.tuples();
        return new Summary(IntStream.range(0, groups.size()).toArray(), group -> tuples[group], totals, distinct);
    }
}
