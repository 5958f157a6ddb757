package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Adds {@code a.k = b.k} to {@code (a.k = b.k AND x) OR (a.k = b.k AND y)}, so that the join has a key and its scans narrow each
 * other. Only equalities of two columns are added, which cannot fail.
 */
final class SharedEqualities extends PlanMapper {
    private SharedEqualities() {}

    static Plan.Select apply(Plan.Select plan) {
        List<Expr> found = new ArrayList<>();
        plan.walk(step -> found.addAll(sharedIn(conditionsOf(step))));
        return found.isEmpty() ? plan : new SharedEqualities().rewrite(plan);
    }

    private static List<Expr> conditionsOf(Plan step) {
        return switch (step) {
            case Plan.Select select -> select.where();
            case Plan.Grouping grouping -> grouping.where();
            case Plan.Join join -> join.on();
            default -> List.of();
        };
    }

    @Override
    protected Plan replace(Plan step) {
        Plan copy = within(step);
        List<Expr> own = conditionsOf(copy);
        List<Expr> all = Stream.concat(sharedIn(own).stream(), own.stream()).toList();
        return switch (copy) {
            case Plan.Select select -> select.filtered(all);
            case Plan.Grouping it -> new Plan.Grouping(it.from(), all, it.keys(), it.sets(), it.aggregates());
            case Plan.Join join -> new Plan.Join(join.type(), join.left(), join.right(), all);
            default -> copy;
        };
    }

    private static List<Expr> sharedIn(List<Expr> conjuncts) {
        return conjuncts.stream()
                .filter(test -> test.isCallOf(Core.OR))
                .flatMap(test -> implied(test).stream())
                .filter(equality -> !conjuncts.contains(equality))
                .distinct()
                .toList();
    }

    private static List<Expr> implied(Expr test) {
        if (test.isCallOf(Core.OR)) {
            List<Expr> shared = new ArrayList<>(implied(test.children().getFirst()));
            for (int arm = 1; arm < test.children().size() && !shared.isEmpty(); arm++) {
                shared.retainAll(implied(test.children().get(arm)));
            }
            return shared;
        } else if (test.isCallOf(Core.AND)) {
            return test.children().stream()
                    .flatMap(term -> implied(term).stream())
                    .toList();
        }
        return Comparison.of(test).equals(Optional.of(Comparison.EQUAL))
                        && test.children().stream().allMatch(Slot.class::isInstance)
                ? List.of(test)
                : List.of();
    }
}
