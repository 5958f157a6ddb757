package io.tidewater.scan.slice;

import com.google.common.collect.Lists;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values whose rows a slice holds: a tenant, or the join values of a tenant's rows in the parent table. It is immutable. */
record SliceValues(List<Run> runs) {
    static final SliceValues NONE = new SliceValues(List.of());

    private static final int FEW_VALUES = 96;

    /** @param hashes one for each value */
    record Run(DecodedColumn values, int[] hashes) {
        long retainedBytes() {
            return 64 + values.retainedBytes() + (long) Integer.BYTES * hashes.length;
        }
    }

    /** With more values, none of them null. Runs are merged so that they stay few. */
    SliceValues plus(ColumnVector added, ValueOrder order) {
        List<Run> longer = new ArrayList<>(runs);
        ColumnVector last = added;
        while (!longer.isEmpty() && longer.getLast().hashes.length <= Math.max(FEW_VALUES, 2 * last.size())) {
            last = ColumnVector.concat(List.of(longer.removeLast().values.vector(), last));
        }
        // A dictionary would be the parent's, and keep all of that alive.
        last = last instanceof BytesVector strings ? strings.flatten() : last;
        DecodedColumn values =
                last.size() > FEW_VALUES ? DecodedColumn.of(last, order) : DecodedColumn.forOneUse(last, order);
        longer.add(new Run(values, values.hashes()));
        return new SliceValues(List.copyOf(longer));
    }

    /** Those of the candidates that it lacks. */
    ColumnVector lacking(ColumnVector candidates, ValueOrder order) {
        if (runs.isEmpty()) {
            return candidates;
        }
        Selection selection = Selection.all(candidates.size());
        DecodedColumn.forOneUse(candidates, order)
                .retain(among(List.of(candidates), order).complement(), selection);
        return candidates.take(selection.rows());
    }

    /** Those of the candidates that it has. */
    ValueSet among(List<ColumnVector> candidates, ValueOrder order) {
        ValueSet sought = ValueSet.ofVectors(order, candidates);
        List<ColumnVector> known = new ArrayList<>();
        for (Run run : runs) {
            Selection selection = Selection.all(run.hashes.length);
            run.values.retain(sought, selection);
            known.add(run.values.take(selection.rows()));
        }
        return ValueSet.ofVectors(order, known);
    }

    /** Marks the groups of a range that may hold any of its values, and returns those values, or null if there are none. */
    @Nullable
    ValueSet search(GroupIndex index, int firstGroup, int endGroup, BitSet groups) {
        List<ColumnVector> found = new ArrayList<>(0);
        for (Run run : runs) {
            var places = new BitSet(0);
            index.search(run.hashes, firstGroup, endGroup, (place, group) -> {
                places.set(place);
                groups.set(group);
            });
            if (!places.isEmpty()) {
                found.add(run.values.take(places.stream().toArray()));
            }
        }
        return found.isEmpty()
                ? null
                : ValueSet.ofVectors(ValueOrder.of(index.column().type()), found);
    }

    List<ColumnVector> vectors() {
        return Lists.transform(runs, run -> run.values.vector());
    }

    long size() {
        long size = 0;
        for (Run run : runs) {
            size += run.hashes.length;
        }
        return size;
    }
}
