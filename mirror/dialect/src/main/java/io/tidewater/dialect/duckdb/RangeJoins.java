package io.tidewater.dialect.duckdb;

import com.google.common.collect.Streams;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives an equality to a join of points and the ranges that hold them, which DuckDB would otherwise test pair by pair. A grid
 * is laid over the ranges, with cells as long as their mean. Each range is repeated for the cells that it meets, at most
 * three on average, and each point joins those of its own cell. The join's conditions stay, and have the last word.
 */
final class RangeJoins extends PlanMapper {
    private static final Operation NUMBER_PLACE =
            Operation.sql("number_place", "least(greatest(CAST($0 AS DOUBLE), -1e200), 1e200)");
    private static final Operation TIME_PLACE = Operation.sql(
            "time_place", "CASE WHEN isfinite($0) THEN epoch($0) WHEN $0 > '2000-01-01' THEN 1e200 ELSE -1e200 END");
    // Equal values of two types may be rounded to different doubles.
    private static final Operation JUST_BELOW = Operation.sql("just_below", "($0 - abs($0) * 1e-14)");
    private static final Operation JUST_ABOVE = Operation.sql("just_above", "($0 + abs($0) * 1e-14)");
    // The grid leaves out open ends and a few strays. Its first and last cell stand for all beyond.
    private static final Operation GRID_START = Operation.sql("grid_start", "quantile_disc($0, 0.001) OVER ()");
    private static final Operation GRID_END =
            Operation.sql("grid_end", "greatest($1, quantile_disc($0, 0.999) OVER ())");
    private static final Operation OFFSET = Operation.sql("grid_offset", "(least(greatest($0, $1), $2) - $1)");
    private static final Operation CELL_LENGTH =
            Operation.sql("cell_length", "greatest(avg($1 - $0) OVER (), ($3 - $2) / count(*) OVER (), 1e-200)");
    private static final Operation CELL = Operation.sql("cell", "CAST(floor($0 / $1) AS BIGINT)");
    private static final Operation CELLS = Operation.sql("cells", "generate_series($0, $1)");

    private record Ordered(Expr lesser, Expr greater) {}

    private record Between(Expr low, Expr point, Expr high) {}

    private record Grid(Slot start, Slot end, Slot cellLength) {
        static Grid atEndOf(List<Slot> slots) {
            return new Grid(slots.get(slots.size() - 3), slots.get(slots.size() - 2), slots.getLast());
        }

        Expr cellOf(Expr place) {
            return Call.of(CELL, SqlType.INT8, real(OFFSET, place, start, end), cellLength);
        }
    }

    /** DuckDB mishandles a materialized table within a step that runs for each outer row. */
    private boolean withinCorrelated;

    private RangeJoins() {}

    static Plan.Select apply(Plan.Select plan) {
        return plan.commonTables().stream().anyMatch(CommonTable::isRecursive) ? plan : new RangeJoins().rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        if (withinCorrelated) {
            return within(step);
        } else if (step instanceof Plan.Join join && join.isLateral()) {
            return asCorrelated(() -> within(step));
        }
        return switch (within(step)) {
            case Plan.Select select -> select.reading(withCells(select.from(), select.where()));
            case Plan.Grouping grouping ->
                new Plan.Grouping(
                        withCells(grouping.from(), grouping.where()),
                        grouping.where(),
                        grouping.keys(),
                        grouping.sets(),
                        grouping.aggregates());
            case Plan other -> other;
        };
    }

    @Override
    protected Expr one(Expr value) {
        return !withinCorrelated
                        && value instanceof Expr.Subquery subquery
                        && subquery.query().isCorrelated()
                ? asCorrelated(() -> super.one(value))
                : super.one(value);
    }

    private <T> T asCorrelated(Supplier<T> rewrite) {
        withinCorrelated = true;
        T rewritten = rewrite.get();
        withinCorrelated = false;
        return rewritten;
    }

    /** @param above what each row of the item must meet later */
    private static Plan withCells(Plan item, List<Expr> above) {
        if (!(item instanceof Plan.Join join)) {
            return item;
        }
        boolean inner = join.type() == Source.JoinType.INNER;
        List<Expr> tests =
                inner ? Stream.concat(join.on().stream(), above.stream()).toList() : join.on();
        List<Expr> passedDown = inner ? tests : above;
        Plan left = withCells(join.left(), join.keepsRight() ? List.of() : passedDown);
        Plan right = withCells(join.right(), join.keepsLeft() ? List.of() : passedDown);
        if (join.type() == Source.JoinType.FULL) {
            return new Plan.Join(join.type(), left, right, join.on());
        }
        return joined(join, tests, above, left, right, join.keepsRight())
                .or(() -> joined(join, tests, above, right, left, join.keepsLeft()))
                .orElseGet(() -> new Plan.Join(join.type(), left, right, join.on()));
    }

    private static Optional<Plan> joined(
            Plan.Join join, List<Expr> tests, List<Expr> above, Plan points, Plan ranges, boolean keepsRanges) {
        return between(tests, points, ranges)
                .map(found -> keepsRanges
                        ? keepingRanges(join.on(), above, points, ranges, found)
                        : byCells(join, points, ranges, found, tests));
    }

    /** A range may find points in only some of its cells, so the ranges are numbered and then joined to their own pairs. */
    private static Plan keepingRanges(List<Expr> on, List<Expr> above, Plan points, Plan ranges, Between between) {
        Projection number = Projection.of(Aggregate.numbering(AggregateFunction.ROW_NUMBER, List.of()));
        // DuckDB moves no condition below the numbering, and one may rule out a range whose bounds fail.
        var numbered = new CommonTable(adding(ranges, ownTests(ranges, above), number));
        Plan pairs = byCells(
                new Plan.Join(Source.JoinType.INNER, points, ranges, on), points, inOwnSlots(numbered), between, on);
        Projection ofPair = Projection.of(number.slot());
        return new Plan.Join(
                Source.JoinType.LEFT,
                inOwnSlots(numbered),
                adding(points, List.of(), ofPair).reading(pairs),
                List.of(Comparison.EQUAL.apply(number.slot(), ofPair.slot())));
    }

    private static Optional<Between> between(List<Expr> tests, Plan points, Plan ranges) {
        List<Ordered> pairs =
                tests.stream().flatMap(test -> ordered(test).stream()).toList();
        return pairs.stream()
                .filter(lower -> readsOnly(lower.lesser, ranges) && readsOnly(lower.greater, points))
                .flatMap(lower -> pairs.stream()
                        .filter(upper ->
                                ScanConditions.unchanged(upper.lesser).equals(ScanConditions.unchanged(lower.greater))
                                        && readsOnly(upper.greater, ranges))
                        .map(upper -> new Between(lower.lesser, lower.greater, upper.greater)))
                .findFirst()
                .filter(_ -> tests.stream().noneMatch(test -> equates(test, points, ranges)))
                .filter(_ -> !points.isCorrelated() && !ranges.isCorrelated());
    }

    private static Optional<Ordered> ordered(Expr test) {
        return Comparison.of(test)
                .filter(comparison -> comparison.needsOrder()
                        && test.isRepeatable()
                        && test.children().stream().allMatch(side -> hasPlace(side.type())))
                .map(comparison ->
                        comparison.holds(-1) ? test.children() : test.children().reversed())
                .map(sides -> new Ordered(sides.getFirst(), sides.getLast()));
    }

    private static boolean equates(Expr test, Plan one, Plan other) {
        return test.contains(part ->
                (Comparison.of(part).equals(Optional.of(Comparison.EQUAL)) || part.isCallOf(Core.IS_DISTINCT))
                        && Stream.of(one, other).noneMatch(side -> Collections.disjoint(side.slots(), part.slots())));
    }

    private static boolean readsOnly(Expr value, Plan side) {
        return value.isRepeatable() && !value.slots().isEmpty() && side.slots().containsAll(value.slots());
    }

    private static List<Expr> ownTests(Plan side, List<Expr> tests) {
        return tests.stream().filter(test -> readsOnly(test, side)).toList();
    }

    private static Plan.Join byCells(Plan.Join join, Plan points, Plan ranges, Between between, List<Expr> tests) {
        Projection low = Projection.of(real(JUST_BELOW, place(between.low)));
        Projection high = Projection.of(real(JUST_ABOVE, place(between.high)));
        Projection holdsAny = Projection.of(Comparison.AT_MOST.apply(between.low, between.high));
        Plan placed =
                adding(ranges, ownTests(ranges, tests), low, high, holdsAny).arranged(Barrier.inOrder(List.of()));

        Projection start = Projection.of(real(GRID_START, high.slot()));
        Projection end = Projection.of(real(GRID_END, low.slot(), start.value()));
        Projection length = Projection.of(real(
                CELL_LENGTH,
                real(OFFSET, low.slot(), start.slot(), end.slot()),
                real(OFFSET, high.slot(), start.slot(), end.slot()),
                start.slot(),
                end.slot()));
        var table = new CommonTable(adding(adding(placed, List.of(holdsAny.slot()), start, end), List.of(), length));

        Grid own = Grid.atEndOf(table.plan().slots());
        Projection rangeCell = Projection.of(
                Core.unnest(Call.of(CELLS, SqlType.INT8.array(), own.cellOf(low.slot()), own.cellOf(high.slot()))));
        Plan oneRow = gridOf(table);
        Projection pointCell = Projection.of(Grid.atEndOf(oneRow.slots()).cellOf(place(between.point)));
        return new Plan.Join(
                join.type() == Source.JoinType.INNER ? Source.JoinType.INNER : Source.JoinType.LEFT,
                adding(new Plan.Join(Source.JoinType.INNER, points, oneRow, List.of()), List.of(), pointCell),
                adding(inOwnSlots(table), List.of(), rangeCell),
                Stream.concat(Stream.of(Comparison.EQUAL.apply(pointCell.slot(), rangeCell.slot())), join.on().stream())
                        .toList());
    }

    /** It has a row even if there are no ranges. */
    private static Plan gridOf(CommonTable table) {
        Plan.Reference rows = table.refer();
        Grid grid = Grid.atEndOf(rows.slots());
        return new Plan.Grouping(
                rows,
                List.of(),
                List.of(),
                List.of(List.of()),
                Stream.of(grid.start, grid.end, grid.cellLength)
                        .map(slot -> Projection.of(new Aggregate(
                                AggregateFunction.MAX, SqlType.FLOAT8, List.of(slot), Aggregate.Clauses.NONE)))
                        .toList());
    }

    private static Plan inOwnSlots(CommonTable table) {
        Plan.Reference rows = table.refer();
        return Plan.Select.of(
                rows,
                List.of(),
                Streams.zip(table.plan().slots().stream(), rows.slots().stream(), Projection::new)
                        .toList());
    }

    private static Plan.Select adding(Plan rows, List<Expr> where, Projection... added) {
        return Plan.Select.of(
                rows,
                where,
                Stream.concat(
                                rows.slots().stream().distinct().map(slot -> new Projection(slot, slot)),
                                Stream.of(added))
                        .toList());
    }

    private static boolean hasPlace(SqlType type) {
        return type.kind().isInteger()
                || type.kind().isFloat()
                || type.isFixed()
                || type.kind().isDateTime();
    }

    /** A finite double that never falls as the value rises. */
    private static Expr place(Expr value) {
        return real(value.type().kind().isDateTime() ? TIME_PLACE : NUMBER_PLACE, value);
    }

    private static Expr real(Operation operation, Expr... arguments) {
        return Call.of(operation, SqlType.FLOAT8, arguments);
    }
}
