package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import java.util.List;
import java.util.function.UnaryOperator;

/** The passes that every plan goes through, whichever route then answers it. Each is a {@link PlanMapper}. */
public final class Rewrites {
    /** In order. A pass keeps the query's slots, and its answer. */
    private static final List<UnaryOperator<Plan.Select>> PASSES =
            List.of(OuterJoinReduction::apply, Barriers::apply, GuardedOperands::apply, SharedEqualities::apply);

    private Rewrites() {}

    public static Plan.Select apply(Plan.Select analyzed) {
        Plan.Select plan = analyzed;
        for (UnaryOperator<Plan.Select> pass : PASSES) {
            plan = pass.apply(plan);
        }
        return plan;
    }
}
