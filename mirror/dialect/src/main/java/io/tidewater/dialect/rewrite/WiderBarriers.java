package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * In a query that could leak, puts one barrier around each largest join that could not, and leaves the conditions that can
 * fail outside it. The barriers within it can then be lifted, so that its tables narrow each other.
 */
final class WiderBarriers extends PlanMapper {
    private WiderBarriers() {}

    static Plan.Select apply(Plan.Select plan) {
        return Exposure.cannotLeak(plan) ? plan : new WiderBarriers().rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        List<Expr> outside = new ArrayList<>();
        Optional<Plan> widened = switch (step) {
            case Plan.Select select
            when !Barrier.is(select) ->
                around(select.from(), select.where(), readers(select), outside)
                        .map(barrier -> select.reading(barrier).filtered(outside));
            case Plan.Grouping grouping ->
                around(grouping.from(), grouping.where(), grouping.expressions(), outside)
                        .map(barrier -> new Plan.Grouping(
                                barrier, outside, grouping.keys(), grouping.sets(), grouping.aggregates()));
            default -> Optional.empty();
        };
        return within(widened.orElse(step));
    }

    private static List<Expr> readers(Plan.Select select) {
        return Stream.concat(
                        select.expressions().stream(),
                        select.arrangement().usual().stream().map(SortKey::value))
                .toList();
    }

    /**
     * Adds to {@code outside} the conditions that the barrier lacks.
     *
     * @param readers all that reads the rows. A column that none of them does is never computed, and so cannot fail.
     */
    private static Optional<Plan.Select> around(Plan from, List<Expr> where, List<Expr> readers, List<Expr> outside) {
        Plan joined = withoutLeaks(from, outside);
        List<Expr> inside = new ArrayList<>();
        where.forEach(test -> (Exposure.cannotLeak(joined, test) ? inside : outside).add(test));
        boolean joins = from instanceof Plan.Join
                || (!(from instanceof Plan.Grouping)
                        && inside.stream().anyMatch(test -> test.contains(Expr.Subquery.class::isInstance)));
        Set<Slot> read = Plan.slotsReadBy(
                Stream.concat(readers.stream(), outside.stream()).toList());
        Plan.Select all = Barrier.around(joined, inside);
        return Optional.of(all.projecting(all.outputs().stream()
                        .filter(output -> read.contains(output.slot()))
                        .toList()))
                .filter(barrier -> joins
                        && !barrier.isCorrelated()
                        && !Barrier.allIn(Barrier.lifted(barrier)).isEmpty()
                        && Exposure.cannotLeak(barrier));
    }

    /** Takes the conditions that can fail from inner joins, unless the two sides would then have none. */
    private static Plan withoutLeaks(Plan item, List<Expr> outside) {
        if (!(item instanceof Plan.Join join)) {
            return item;
        }
        List<Expr> safe = join.on().stream()
                .filter(test -> Exposure.cannotLeak(Plan.Values.ONE_ROW, test))
                .toList();
        boolean moves = join.type() == Source.JoinType.INNER
                && safe.stream()
                        .anyMatch(test -> Stream.of(join.left(), join.right())
                                .allMatch(side -> test.slots().stream().anyMatch(side.slots()::contains)));
        if (moves) {
            join.on().stream().filter(test -> !safe.contains(test)).forEach(outside::add);
        }
        return new Plan.Join(
                join.type(),
                join.keepsRight() ? join.left() : withoutLeaks(join.left(), outside),
                join.keepsLeft() ? join.right() : withoutLeaks(join.right(), outside),
                moves ? safe : join.on());
    }
}
