package io.tidewater.dialect.analysis.inline;

import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.analysis.policy.SkippedCalls;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.rewrite.Leakproof;
import java.util.ArrayList;
import java.util.List;

/**
 * No argument may fail within the body of a {@code SECURITY DEFINER} function, or the error would tell that a hidden row came
 * that far. What is known early is computed before the query runs, and anything else that can fail is refused. A policy has it computed
 * beside the call instead, so that it fails whatever rows the body meets.
 */
public final class DefinerArguments extends PlanMapper {
    /** Whether a certain error in a branch, such as that of a domain's check, is left for the rows that come to it. */
    private final boolean keepsErrors;

    private DefinerArguments(boolean keepsErrors) {
        this.keepsErrors = keepsErrors;
    }

    /** The call, with the early parts of each argument computed up front where that leaves nothing in it to fail. */
    static Invocation settled(Invocation call) {
        return call.with(call.arguments().stream()
                .map(argument -> {
                    Expr settled = new DefinerArguments(true).one(argument);
                    return canFail(settled) ? argument : settled;
                })
                .toList());
    }

    static boolean mayFail(Invocation call) {
        return call.arguments().stream().anyMatch(DefinerArguments::canFail);
    }

    /** The call, with each argument that can fail marked for {@link SkippedCalls}. */
    static Invocation marked(Invocation call) {
        return call.with(call.arguments().stream()
                .map(argument -> canFail(argument) ? SkippedCalls.argument(argument) : argument)
                .toList());
    }

    /** The call's value, behind a test that never holds but computes each argument that can fail. */
    static Expr afterArguments(Invocation call, Expr value) {
        List<Expr> never = call.arguments().stream()
                .filter(DefinerArguments::canFail)
                .map(Core::isNull)
                .map(isNull -> Core.and(List.of(isNull, Core.not(isNull))))
                .toList();
        return never.isEmpty() || !value.contains(Expr.Subquery.class::isInstance)
                ? value
                : SkippedCalls.call(Core.when(Core.or(never), Expr.nothing(value.type()), value), call.arguments());
    }

    /** @param body with the arguments of the {@link #settled} call in it */
    static void check(Invocation call, Plan body) {
        if (!mayFail(call)) {
            return;
        }
        List<Plan> own = steps(body);
        own.removeAll(steps(Plan.Select.of(Plan.Values.ONE_ROW, call.arguments(), List.of())));
        if (own.stream().anyMatch(Plan.Scan.class::isInstance)) {
            throw FunctionCatalog.refusal(
                            call.function(),
                            "it reads tables as its owner, and has an argument that depends on rows and can fail")
                    .withHint("Compute the argument in a subquery in FROM, and pass its column.");
        }
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        if (value instanceof Expr.Subquery subquery) {
            Plan.Select query = subquery.query();
            // A copy of a common table would have no definition.
            return query.commonTables().isEmpty() ? super.one(value) : value;
        } else if (value.children().isEmpty() || value instanceof Aggregate || value.isCallOf(Core.UP_FRONT)) {
            return value;
        } else if (!value.isKnownEarly()) {
            return value.map(
                    part -> keepsErrors && Leakproof.branches(value) && Evaluator.alwaysFails(part) ? part : one(part));
        } else if (isTried(value)) {
            return value;
        }
        return Carriers.canCarry(value.type())
                ? Call.of(Core.UP_FRONT, value.type(), value)
                : Core.when(one(Core.isNull(value)), Expr.nothing(value.type()), value);
    }

    /** Whether it is the form for a value that cannot be handed to the engine, which computes it again once Java has. */
    private static boolean isTried(Expr value) {
        List<Expr> parts = value.children();
        return value.isCallOf(Core.CASE)
                && parts.size() == 3
                && parts.get(1).isNull()
                && parts.getFirst().isCallOf(Core.UP_FRONT)
                && parts.getFirst().children().equals(List.of(Core.isNull(parts.getLast())));
    }

    static boolean canFailOnRows(Expr value) {
        return canFail(new DefinerArguments(false).one(value));
    }

    public static boolean canFail(Expr argument) {
        return canFail(argument, false);
    }

    /** @param inSubquery outside one, an aggregate is the caller's, and the body gets only its result */
    private static boolean canFail(Expr value, boolean inSubquery) {
        if (value.isCallOf(Core.UP_FRONT) || isTried(value) || (value instanceof Aggregate && !inSubquery)) {
            return false;
        }
        boolean holds = value instanceof Expr.Subquery subquery
                ? (Leakproof.holdsAtTop(value) || FunctionInliner.isByKey(subquery.query()))
                        && steps(subquery.query()).stream().noneMatch(DefinerArguments::canFail)
                : Leakproof.holdsAtTop(value) || value.isCallOf(Core.ROW) || value.isCallOf(Core.ARRAY);
        return !holds || value.children().stream().anyMatch(child -> canFail(child, inSubquery));
    }

    private static boolean canFail(Plan step) {
        return step instanceof Plan.Series || step.expressions().stream().anyMatch(each -> canFail(each, true));
    }

    private static List<Plan> steps(Plan plan) {
        List<Plan> steps = new ArrayList<>();
        plan.walk(steps::add);
        plan.commonTables().forEach(table -> table.plan().walk(steps::add));
        return steps;
    }
}
