package io.tidewater.dialect.analysis.plpgsql;

import io.tidewater.dialect.analysis.inline.Attempts;
import io.tidewater.dialect.analysis.inline.FunctionInliner;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.rewrite.Junctions;
import io.tidewater.dialect.rewrite.Leakproof;
import io.tidewater.dialect.type.Kind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds what can fail in one step of a body in PL/pgSQL, and keeps it from failing for the calls that do not come to that step.
 * A {@code CASE} around the step is not enough, since settings and subqueries are computed ahead of it.
 */
final class StepGuard extends PlanMapper {
    private final Functions functions;
    private final Place place;
    private final Set<Slot> outer;

    /** Other steps read these subqueries too. Copies share their slots, so they must stay alike. */
    private final Set<Slot> settled;

    private final Set<Expr> earlyRisks = new LinkedHashSet<>();
    private boolean failsOnRows;
    private boolean failsInBranches;
    private int subqueryDepth;
    private int branchDepth;
    private boolean isGuarded;

    /** @param outer the slots that the step reads of the caller's rows */
    StepGuard(Functions functions, Place place, Set<Slot> outer) {
        this.functions = functions;
        this.place = place;
        this.outer = outer;
        settled = place.computed().stream()
                .flatMap(value -> value.parts().stream())
                .flatMap(StepGuard::slotsOfSubquery)
                .collect(Collectors.toSet());
    }

    Expr guarded(Expr value) {
        return one(value);
    }

    Plan guarded(Plan rows) {
        subqueryDepth++;
        Plan guarded = rewrite(rows);
        subqueryDepth--;
        return guarded;
    }

    /** The parts that are known early and can fail. Unless the place is plain, they are now null if they do. */
    List<Expr> earlyRisks() {
        return List.copyOf(earlyRisks);
    }

    /** Whether a row's own value can make it fail. */
    boolean failsOnRows() {
        return failsOnRows;
    }

    /** Whether more than its early risks can fail. */
    boolean failsLate() {
        return failsOnRows || failsInBranches;
    }

    @Override
    protected Plan replace(Plan step) {
        failsOnRows |= step instanceof Plan.Series;
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        if (slotsOfSubquery(value).anyMatch(settled::contains)) {
            return value;
        } else if (place.computed().contains(value)) {
            return !value.isKnownEarly() && Junctions.canFail(value) ? ifReached(value) : value;
        } else if (value instanceof Expr.Subquery subquery) {
            failsOnRows |= !Leakproof.holdsAtTop(value) && !FunctionInliner.isByKey(subquery.query());
            subqueryDepth++;
            Expr guarded = super.one(value);
            subqueryDepth--;
            return guarded;
        } else if (value.isKnownEarly() && !value.isCallOf(Core.ROW)) {
            return canFail(value) ? early(value) : value;
        }
        boolean fails = failsAtTop(value);
        boolean guards = fails && !isGuarded && needsGuard(value);
        boolean wasGuarded = isGuarded;
        int branches = Leakproof.branches(value) ? 1 : 0;
        failsOnRows |= fails;
        isGuarded |= guards;
        branchDepth += branches;
        Expr guarded = value.map(this::one);
        branchDepth -= branches;
        isGuarded = wasGuarded;
        return guards ? ifReached(guarded) : guarded;
    }

    private Expr early(Expr value) {
        Expr tried = place.isPlain() ? value : Attempts.orNull(value);
        if (!(tried instanceof Expr.Constant) && place.computed().contains(tried)) {
            return tried;
        } else if (branchDepth == 0 || value.isCallOf(Core.UP_FRONT)) {
            earlyRisks.add(value);
            return tried;
        }
        failsInBranches = true;
        if (place.isPlain()) {
            return value;
        }
        Attempts.Fault fault = Attempts.faultOf(value);
        Expr failure = fault.refusedIfCaughtBy(place.caught()).raised(functions, value.type());
        return Core.when(fault.occurs(), ifReached(failure), tried);
    }

    private Expr ifReached(Expr value) {
        return subqueryDepth == 0 || isGuarded || place.reached().isEmpty()
                ? value
                : Core.when(place.isReached(), value, Expr.nothing(value.type()));
    }

    /** A guard ties a subquery to the caller's row. So what reads the subquery's own rows gets one only if ordinary values make it fail. */
    private boolean needsGuard(Expr value) {
        return value.isRepeatable()
                && !value.contains(
                        part -> part instanceof Aggregate || part instanceof Expr.Element || part.isCallOf(Core.UNNEST))
                && !value.isCallOf(Core.ORDINALS)
                && !value.slots().isEmpty()
                && (outer.containsAll(value.slots()) || parsesOrDivides(value));
    }

    private static boolean parsesOrDivides(Expr value) {
        return value.type().kind().isNumber()
                || (!value.type().isCollatable()
                        && !value.type().is(Kind.BOOL)
                        && value.children().stream()
                                .allMatch(part -> part.type().kind().isString()));
    }

    private boolean canFail(Expr early) {
        return !Attempts.isOutcome(early)
                && !place.computed().contains(early)
                && (early instanceof Expr.Hosted
                        || failsAtTop(early)
                        || early.children().stream().anyMatch(this::canFail));
    }

    private static boolean failsAtTop(Expr value) {
        return !Leakproof.holdsAtTop(value)
                && Stream.of(Core.UP_FRONT, Core.ROW, Core.ARRAY).noneMatch(value::isCallOf)
                && !Sequence.isPlace(value);
    }

    private static Stream<Slot> slotsOfSubquery(Expr value) {
        return value instanceof Expr.Subquery subquery
                ? Stream.concat(subquery.query().slots().stream(), subquery.query().from().slots().stream())
                : Stream.empty();
    }
}
