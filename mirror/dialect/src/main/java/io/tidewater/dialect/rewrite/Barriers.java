package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Makes policies cost what the same filters cost by hand. It lifts each {@link Barrier} that protects nothing, and drops the
 * conditions of a policy that the query implies.
 */
final class Barriers extends PlanMapper {
    private final Set<Plan> lifted = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ImpliedPolicies implied = new ImpliedPolicies();

    private Barriers() {}

    static Plan.Select apply(Plan.Select analyzed) {
        if (Barrier.allIn(analyzed).isEmpty()) {
            return analyzed;
        }
        Plan.Select plan = LiftedBarriers.whereScansHide(analyzed);
        if (Barrier.allIn(plan).isEmpty()) {
            return plan;
        }
        plan = WiderBarriers.apply(plan);
        List<Plan.Select> regions = new ArrayList<>(List.of(plan));
        regions.addAll(Barrier.allIn(plan));
        var pass = new Barriers();
        regions.forEach(pass::consider);
        return pass.rewrite(plan);
    }

    /** @param region the statement or a barrier */
    @SuppressWarnings("ReferenceEquality") // Steps are told apart by identity.
    private void consider(Plan.Select region) {
        List<Plan.Select> inner = Barrier.allIn(region).stream()
                .filter(barrier -> barrier != region)
                .toList();
        if (!lifted.contains(region) && !inner.isEmpty() && Exposure.cannotLeak(region)) {
            lifted.addAll(inner);
            implied.findIn(region, inner);
        }
    }

    @Override
    protected Plan replace(Plan step) {
        if (!(step instanceof Plan.Select barrier && Barrier.is(barrier))) {
            return LiftedBarriers.merged(within(step));
        }
        List<Expr> needed = barrier.where().stream()
                .filter(test -> !implied.contains(barrier, test))
                .toList();
        Plan.Select copy = (Plan.Select) LiftedBarriers.merged(within(barrier.filtered(needed)));
        return lifted.contains(barrier) ? KeyedSubquery.asJoins(Barrier.lifted(copy)) : KeyedSubquery.asLists(copy);
    }
}
