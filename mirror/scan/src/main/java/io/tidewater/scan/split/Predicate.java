package io.tidewater.scan.split;

import com.google.common.collect.Lists;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A {@link Filter} bound to a table's columns. */
public sealed interface Predicate {

    /** Rows that can be read. */
    interface Rows extends Statistics {
        DecodedColumn column(Column column);

        /** Removes from the selection the rows whose value is null or not in the set. */
        void retain(Column column, ValueSet values, Selection selection);
    }

    sealed interface OnColumn extends Predicate {
        Column column();

        @Override
        default Stream<OnColumn> conditions() {
            return Stream.of(this);
        }
    }

    /** What the statistics of a file or row group say. */
    Verdict verdict(Statistics rows);

    /** Removes the rows that fail, in a group whose verdict is {@link Verdict#SOME}. */
    void retain(Rows group, Selection selection);

    /** A guess at the share of rows that pass where the statistics cannot tell. */
    double selectivity();

    /** The same for a file, whose bounds say more about a range. */
    default double selectivity(Statistics rows) {
        return selectivity();
    }

    Stream<OnColumn> conditions();

    static Predicate of(Filter filter, IntFunction<Column> columns) {
        return switch (filter) {
            case Filter.And(List<Filter> terms) -> All.of(Lists.transform(terms, term -> of(term, columns)));
            case Filter.Or(List<Filter> terms) ->
                new Any(terms.stream().map(term -> of(term, columns)).toList());
            case Filter.OnColumn condition -> onColumn(condition, columns.apply(condition.columnId()));
        };
    }

    private static Predicate onColumn(Filter.OnColumn condition, Column column) {
        ValueOrder order = ValueOrder.of(column.type());
        return switch (condition) {
            case Filter.IsNull _ -> new IsNull(column);
            case Filter.Range range -> new Within(column, ValueSet.range(order, range.lower(), range.upper()));
            case Filter.Ranges ranges ->
                new Within(column, ValueSet.ranges(order, ranges.edges(), ranges.startsInside()));

            case Filter.In in -> new Within(column, ValueSet.of(order, in.values()));
            case Filter.NotIn notIn ->
                new Within(column, ValueSet.of(order, notIn.values()).complement());
        };
    }

    record Within(Column column, ValueSet values) implements OnColumn {
        private static final Value NAN = new Value.OfLong(Double.doubleToLongBits(Double.NaN));

        /** Values crowd together, most of all times near the present, so even a narrow range may hold many. */
        private static final double LEAST_SHARE = 0.1;

        @Override
        public Verdict verdict(Statistics rows) {
            ColumnStats stats = rows.stats(column);
            Value min = stats.min();
            Value max = stats.max();
            Verdict verdict;
            if (min == null) {
                verdict = stats.nanCount() > 0 ? values.covers(NAN, NAN) : Verdict.NONE;
            } else {
                verdict = max == null ? Verdict.SOME : values.covers(min, max);
                if (stats.nanCount() > 0 && verdict != values.covers(NAN, NAN)) {
                    verdict = Verdict.SOME;
                }
            }
            return stats.nullCount() == 0 ? verdict : verdict.and(Verdict.SOME);
        }

        @Override
        public void retain(Rows group, Selection selection) {
            group.retain(column, values, selection);
        }

        @Override
        public double selectivity() {
            return values.listed() < 0 ? 0.5 : Math.min(0.6, 0.02 * values.listed());
        }

        @Override
        public double selectivity(Statistics rows) {
            ColumnStats stats = rows.stats(column);
            Value min = stats.min();
            Value max = stats.max();
            return values.listed() < 0 && min != null && max != null
                    ? Math.max(values.isStriped() ? 0 : LEAST_SHARE, values.share(min, max))
                    : selectivity();
        }
    }

    record IsNull(Column column) implements OnColumn {
        @Override
        public Verdict verdict(Statistics rows) {
            int nulls = rows.stats(column).nullCount();
            return nulls == 0 ? Verdict.NONE : nulls == rows.rows() ? Verdict.ALL : Verdict.SOME;
        }

        @Override
        public void retain(Rows group, Selection selection) {
            selection.retain(group.column(column).nulls());
        }

        @Override
        public double selectivity() {
            return 0.2;
        }
    }

    /** A conjunction, with its most selective terms first. */
    record All(List<Predicate> terms) implements Predicate {
        public static final All TRUE = new All(List.of());

        public static All of(Stream<Predicate> terms) {
            return of(terms.toList());
        }

        public static All of(List<Predicate> terms) {
            List<Predicate> flat = new ArrayList<>(terms.size());
            for (Predicate term : terms) {
                if (term instanceof All all) {
                    flat.addAll(all.terms);
                } else {
                    flat.add(term);
                }
            }
            flat.sort(Comparator.comparingDouble(Predicate::selectivity));
            return new All(flat);
        }

        @Override
        public Verdict verdict(Statistics rows) {
            Verdict verdict = Verdict.ALL;
            for (int i = 0; i < terms.size() && verdict != Verdict.NONE; i++) {
                verdict = verdict.and(terms.get(i).verdict(rows));
            }
            return verdict;
        }

        @Override
        public void retain(Rows group, Selection selection) {
            for (int i = 0; i < terms.size() && !selection.isEmpty(); i++) {
                if (terms.get(i).verdict(group) != Verdict.ALL) {
                    terms.get(i).retain(group, selection);
                }
            }
        }

        @Override
        public double selectivity() {
            return terms.stream().mapToDouble(Predicate::selectivity).reduce(1, (a, b) -> a * b);
        }

        @Override
        public double selectivity(Statistics rows) {
            double share = 1;
            for (Predicate term : terms) {
                share *= term.verdict(rows) == Verdict.ALL ? 1 : term.selectivity(rows);
            }
            return share;
        }

        @Override
        public Stream<OnColumn> conditions() {
            return terms.stream().flatMap(Predicate::conditions);
        }
    }

    record Any(List<Predicate> terms) implements Predicate {
        @Override
        public Verdict verdict(Statistics rows) {
            Verdict verdict = Verdict.NONE;
            for (int i = 0; i < terms.size() && verdict != Verdict.ALL; i++) {
                verdict = verdict.or(terms.get(i).verdict(rows));
            }
            return verdict;
        }

        @Override
        public void retain(Rows group, Selection selection) {
            Selection passed = Selection.none(group.rows());
            for (Predicate term : terms) {
                if (term.verdict(group) != Verdict.NONE) {
                    Selection passes = selection.copy();
                    term.retain(group, passes);
                    passed.add(passes);
                }
            }
            selection.retain(passed);
        }

        @Override
        public double selectivity() {
            return Math.min(
                    1, terms.stream().mapToDouble(Predicate::selectivity).sum());
        }

        @Override
        public Stream<OnColumn> conditions() {
            return terms.stream().flatMap(Predicate::conditions);
        }
    }
}
