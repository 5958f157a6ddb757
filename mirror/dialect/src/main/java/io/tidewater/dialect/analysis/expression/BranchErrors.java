package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.inline.Attempts;
import io.tidewater.dialect.analysis.inline.Checks;
import io.tidewater.dialect.analysis.policy.PolicyAnalyzer;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.rewrite.Leakproof;
import io.tidewater.dialect.type.SqlType;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Settings, and early arguments of {@code SECURITY DEFINER} functions, are computed before a query runs. Within a {@code CASE} their
 * errors are kept for the rows that come to their branch. Not so in a function's body, where that could tell of its hidden rows.
 */
final class BranchErrors extends PlanMapper {
    private final Set<Expr> tried = new LinkedHashSet<>();

    private final boolean entersSubqueries;

    /** A policy within a subquery decides for itself which of its settings are needed. */
    private BranchErrors(Analysis analysis) {
        entersSubqueries = !analysis.policies.haveApplied();
    }

    /** Changes the parts of a {@code CASE}, which has one more result than conditions. */
    static void defer(Analysis analysis, List<Expr> conditions, List<Expr> results) {
        Functions functions = analysis.functions;
        if (analysis.bodies.isInside()
                || analysis.policies.areOpen()
                || analysis.matchesGroupingKeys
                || conditions.stream().allMatch(Expr.Constant.class::isInstance)
                || (conditions.stream().allMatch(Expr::isKnownEarly)
                        && results.stream().allMatch(Expr::isKnownEarly))) {
            return;
        }
        for (int i = 0; i < conditions.size(); i++) {
            var inTest = new BranchErrors(analysis);
            var inThen = new BranchErrors(analysis);
            var inElse = new BranchErrors(analysis);
            Expr test = i == 0 ? conditions.get(i) : inTest.tryingIn(conditions.get(i));
            results.set(i, inThen.tryingIn(results.get(i)));
            if (i == conditions.size() - 1) {
                results.set(i + 1, inElse.tryingIn(results.get(i + 1)));
            }
            if (!inThen.tried.isEmpty() || !inElse.tried.isEmpty()) {
                test = Core.when(
                        test, inThen.after(functions, Core.TRUE), inElse.after(functions, Core.not(Core.TRUE)));
            }
            conditions.set(i, inTest.after(functions, test));
        }
    }

    private Expr tryingIn(Expr value) {
        return Checks.allParts(value).anyMatch(BranchErrors::failsUpFront) ? one(value) : value;
    }

    /** The test, unless something that was tried has failed. */
    private Expr after(Functions functions, Expr test) {
        for (Expr early : List.copyOf(tried).reversed()) {
            Attempts.Fault fault = Attempts.faultOf(early);
            test = Core.when(fault.occurs(), fault.raised(functions, SqlType.BOOL), test);
        }
        return test;
    }

    private static boolean failsUpFront(Expr value) {
        return value instanceof Expr.Hosted call
                ? call.function().equals("current_setting") && !PolicyAnalyzer.mayBeMissing(call)
                : value.isCallOf(Core.UP_FRONT) && !value.contains(Attempts::isOutcome);
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        if (failsUpFront(value)) {
            Expr early = value.isCallOf(Core.UP_FRONT) ? value.children().getFirst() : value;
            tried.add(early);
            return Attempts.orNull(early);
        } else if (value instanceof Expr.Subquery subquery) {
            // A copy of a common table would have no definition.
            return entersSubqueries && subquery.query().commonTables().isEmpty() ? super.one(value) : value;
        }
        // Trying the parts of a choice that is made before the run would raise errors that it skips.
        boolean choosesEarly = value.isKnownEarly()
                && (Leakproof.branches(value) || value.isCallOf(Core.AND) || value.isCallOf(Core.OR));
        return choosesEarly || value.isCallOf(Core.UP_FRONT) || value instanceof Aggregate
                ? value
                : value.map(this::one);
    }
}
