package io.tidewater.scan.slice;

import static java.util.Objects.requireNonNull;

import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The slices that hold all rows of an OR, such as {@code buyer = 5 OR seller = 5} or {@code tenant = 5 OR tenant IS NULL}.
 * In {@code tenant = 5 OR is_public}, the flag's value gets a slice too, which all tenants share.
 *
 * @param bounds a list for each of some columns, and then perhaps a test for null in one of those
 * @param rows a guess
 */
record Choices(List<Filter.OnColumn> bounds, long rows) {
    /** Empty unless each choice can be read from slices. */
    static Optional<Choices> of(Reference reference, List<Filter> choices) {
        Map<Integer, List<Value>> lists = new LinkedHashMap<>();
        List<Filter> unlisted = new ArrayList<>(0);
        long rows = 0;
        for (Filter choice : choices) {
            Filter.In best = null;
            long least = Long.MAX_VALUE;
            for (Filter term : Filter.conjuncts(choice)) {
                long expected = term instanceof Filter.In in && !reference.lists(in.columnId())
                        ? SliceScans.expectedRows(reference, in)
                        : Long.MAX_VALUE;
                if (expected < least) {
                    best = (Filter.In) term;
                    least = expected;
                }
            }
            if (best == null) {
                best = flagIn(reference, choice);
                least = best == null
                        ? 0
                        : requireNonNull(reference.table.by(best.columnId())).expectedRows(reference.parts);
            }
            if (best == null) {
                unlisted.add(choice);
            } else {
                lists.computeIfAbsent(best.columnId(), _ -> new ArrayList<>()).addAll(best.values());
                rows += least;
            }
        }
        List<Filter.OnColumn> bounds = new ArrayList<>();
        lists.forEach((column, values) -> bounds.add(new Filter.In(column, values)));
        bounds.sort(Comparator.comparing(bound -> reference.seemsAFlag(bound.columnId())));
        Optional<Filter.IsNull> isNull = lists.keySet().stream()
                .map(Filter.IsNull::new)
                .filter(test -> unlisted.stream()
                        .allMatch(choice -> Filter.conjuncts(choice).contains(test)))
                .findFirst();
        if (isNull.isEmpty() || reference.seemsAFlag(bounds.getFirst().columnId())) {
            return Optional.empty();
        } else if (!unlisted.isEmpty()) {
            bounds.add(isNull.get());
        }
        return Optional.of(new Choices(bounds, rows));
    }

    private static Filter.@Nullable In flagIn(Reference reference, Filter choice) {
        for (Filter term : Filter.conjuncts(choice)) {
            if (term instanceof Filter.In in
                    && in.values().size() == 1
                    && !reference.lists(in.columnId())
                    && reference.seemsAFlag(in.columnId())) {
                return in;
            }
        }
        return null;
    }

    Filter.In first() {
        return (Filter.In) bounds.getFirst();
    }

    /** The rows of a request's slices, each once: those that an earlier column's list has found are left out. */
    static List<Chunk> union(Reference reference) {
        List<Chunk> all = new ArrayList<>();
        for (int i = 0; i < reference.slices.size(); i++) {
            KeptSlice place = reference.places.get(i);
            int own = place.descent().searched().column().id();
            List<Chunk> chunks = reference.slices.get(i).chunks();
            for (Filter.OnColumn bound : reference.choices) {
                if (bound.columnId() == own && place.hasTenant()) {
                    break;
                } else if (bound instanceof Filter.In(int id, List<Value> values) && id != own) {
                    Column column = reference.column(id);
                    chunks = Slice.without(chunks, column, ValueSet.of(ValueOrder.of(column.type()), values));
                }
            }
            all.addAll(chunks);
        }
        return all;
    }
}
