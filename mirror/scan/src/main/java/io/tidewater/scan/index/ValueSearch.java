package io.tidewater.scan.index;

import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the parts or pages that may pass a condition on the column that they are sorted by. It halves them until their bounds decide. */
final class ValueSearch {
    /** One of them, by its bounds in that column. */
    private record Bounded(int number, ColumnStats stats) implements Statistics {
        @Override
        public int rows() {
            return 0;
        }

        @Override
        public long recency() {
            return 0;
        }

        @Override
        public ColumnStats stats(Column column) {
            return stats;
        }
    }

    private final Predicate.Within condition;
    private final IntFunction<@Nullable ColumnStats> bounds;
    private final IntConsumer found;

    private ValueSearch(Predicate.Within condition, IntFunction<@Nullable ColumnStats> bounds, IntConsumer found) {
        this.condition = condition;
        this.bounds = bounds;
        this.found = found;
    }

    static void among(
            int count, IntFunction<@Nullable ColumnStats> bounds, Predicate.Within condition, IntConsumer found) {
        if (count > 0) {
            var search = new ValueSearch(condition, bounds, found);
            search.between(search.at(0), search.at(count - 1));
        }
    }

    private Bounded at(int number) {
        return new Bounded(number, Objects.requireNonNullElse(bounds.apply(number), Statistics.UNBOUNDED));
    }

    private void between(Bounded first, Bounded last) {
        if (first.number == last.number) {
            if (condition.verdict(first) != Verdict.NONE) {
                found.accept(first.number);
            }
        } else if (mayMatch(first.stats.min(), last.stats)) {
            int middle = (first.number + last.number) / 2;
            between(first, middle == first.number ? first : at(middle));
            between(middle + 1 == last.number ? last : at(middle + 1), last);
        }
    }

    private boolean mayMatch(@Nullable Value min, ColumnStats top) {
        Value max = top.max();
        return min == null
                || max == null
                || top.nanCount() > 0
                || condition.values().covers(min, max) != Verdict.NONE;
    }
}
