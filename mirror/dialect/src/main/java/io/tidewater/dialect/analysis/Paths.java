package io.tidewater.dialect.analysis;

import com.google.common.base.Splitter;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.rewrite.Leakproof;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Expressions for the paths through a body in PL/pgSQL. Settings and subqueries are computed ahead of any {@code CASE}, and an error
 * there could quote a hidden row. So on a path, what can fail in them is null unless that path is taken.
 */
final class Paths extends PlanMapper {
    /** Errors of these classes are the mirror's own, and PostgreSQL would have had a value. */
    private static final List<String> NEVER_CAUGHT = List.of("0", "40", "5", "7", "X");

    private static final Operation FAILS =
            Operation.of("fails", null).computedBy(Paths::tryFirst).with(Operation.Trait.LENIENT);

    private final List<Expr> reached;
    private final Set<Slot> outer;
    private final Set<Slot> settled;
    private int subqueryDepth;
    private int branchDepth;

    private Paths(List<Expr> reached, List<Expr> earlier, Set<Slot> outer, int subqueryDepth) {
        settled = earlier.stream()
                .flatMap(value -> value.parts().stream())
                .flatMap(Paths::slotsOfSubquery)
                .collect(Collectors.toSet());
        this.reached = reached;
        this.outer = outer;
        this.subqueryDepth = subqueryDepth;
    }

    /**
     * @param reached what holds on the path
     * @param earlier values that were computed before. Other paths read them too, and the copies of a subquery share its slots, so they must stay alike.
     */
    static Expr guarded(Expr value, List<Expr> reached, List<Expr> earlier) {
        return reached.isEmpty() ? value : new Paths(reached, earlier, Plan.slotsReadBy(List.of(value)), 0).one(value);
    }

    static Plan guarded(Plan rows, List<Expr> reached, List<Expr> earlier) {
        return reached.isEmpty() ? rows : new Paths(reached, earlier, rows.outerSlots(), 1).rewrite(rows);
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        if (slotsOfSubquery(value).anyMatch(settled::contains)) {
            return value;
        } else if (value instanceof Expr.Subquery) {
            subqueryDepth++;
            Expr guarded = super.one(value);
            subqueryDepth--;
            return guarded;
        } else if (value.isKnownEarly()) {
            return canFail(value) ? early(value) : value;
        }
        if (subqueryDepth > 0 && isOfOuterRow(value) && canFail(value)) {
            return Core.when(Core.and(reached), value, Expr.nothing(value.type()));
        }
        int branches = Leakproof.branches(value) ? 1 : 0;
        branchDepth += branches;
        Expr guarded = value.map(this::one);
        branchDepth -= branches;
        return guarded;
    }

    private static Stream<Slot> slotsOfSubquery(Expr value) {
        return value instanceof Expr.Subquery subquery
                ? Stream.concat(subquery.query().slots().stream(), subquery.query().from().slots().stream())
                : Stream.empty();
    }

    private Expr early(Expr value) {
        List<Expr> known = reached.stream().filter(Expr::isKnownEarly).toList();
        Expr guarded = known.isEmpty() ? value : Core.when(Core.and(known), value, Expr.nothing(value.type()));
        return known.size() == reached.size() && branchDepth == 0 && Carriers.canCarry(value.type())
                ? Call.of(Core.UP_FRONT, value.type(), guarded)
                : guarded;
    }

    private boolean isOfOuterRow(Expr value) {
        return value.isRepeatable()
                && outer.containsAll(value.slots())
                && !value.contains(part -> part instanceof Aggregate || part.isCallOf(Core.UNNEST))
                && !value.slots().isEmpty();
    }

    /** Outside its subqueries, and apart from what is computed up front. */
    static boolean canFail(Expr value) {
        return !value.isCallOf(Core.UP_FRONT)
                && (value instanceof Expr.Hosted
                        || !(value instanceof Expr.Subquery || Leakproof.holdsAtTop(value))
                        || value.children().stream().anyMatch(Paths::canFail));
    }

    /** True, unless the value fails. */
    static Expr computing(Expr value) {
        return Core.or(List.of(Core.isNull(value), Core.not(Core.isNull(value))));
    }

    /** The same, but plainly true if it cannot fail. */
    static Expr check(Expr value) {
        return canFailAnywhere(value) ? computing(value) : Core.TRUE;
    }

    static boolean canFailAnywhere(Expr value) {
        List<Expr> parts = new ArrayList<>();
        Plan whole = Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of());
        Stream.concat(Stream.of(whole), whole.commonTables().stream().map(CommonTable::plan))
                .forEach(plan -> plan.walk(step -> parts.addAll(step.expressions())));
        return DefinerArguments.canFail(value)
                || parts.stream().anyMatch(part -> part.contains(Expr.Hosted.class::isInstance));
    }

    static boolean alwaysComputes(Expr whole, Expr part) {
        return whole.equals(part)
                || (whole instanceof Call call
                        && !call.isAlwaysNull()
                        && call.children().stream()
                                .limit(call.operation().has(Operation.Trait.LENIENT) ? 1 : Long.MAX_VALUE)
                                .anyMatch(child -> alwaysComputes(child, part)));
    }

    /** Whether a value that is known early fails with an error whose code starts with one of these. */
    static Expr fails(Expr value, Set<String> codes) {
        Expr list = Expr.text(String.join(",", codes.stream().sorted().toList()));
        return Call.of(Core.UP_FRONT, SqlType.BOOL, Call.of(FAILS, SqlType.BOOL, value, list));
    }

    private static Boolean tryFirst(Operation.Arguments arguments) {
        try {
            var _ = arguments.get(0);
            return false;
        } catch (PgException e) {
            if (NEVER_CAUGHT.stream().anyMatch(e.code()::startsWith)) {
                throw e;
            }
            return Splitter.on(',').splitToStream(arguments.text(1)).anyMatch(e.code()::startsWith);
        }
    }

    /** The condition, with false for unknown. */
    static Expr isTrue(Expr condition) {
        return isNeverNull(condition)
                ? condition
                : Core.not(Call.of(Core.IS_DISTINCT, SqlType.BOOL, condition, Core.TRUE));
    }

    private static boolean isNeverNull(Expr test) {
        return Stream.of(Core.NOT, Core.AND, Core.OR).anyMatch(test::isCallOf)
                ? test.children().stream().allMatch(Paths::isNeverNull)
                : test.isCallOf(Core.IS_NULL)
                        || test.isCallOf(Core.IS_DISTINCT)
                        || test.constant() != null
                        || (test instanceof Expr.Subquery subquery && subquery.form() == Expr.Subquery.Form.EXISTS);
    }

    /**
     * A choice between a truth and another test as {@code AND} or {@code OR}, by which scans can be narrowed. Empty if it is none, or
     * if the order of the two decides what fails.
     *
     * @param condition never null
     */
    static Optional<Expr> asJunction(Expr condition, Expr then, Expr otherwise) {
        if (!then.type().is(Kind.BOOL)
                || then.equals(otherwise)
                || Stream.of(condition, then, otherwise).anyMatch(Paths::canFail)) {
            return Optional.empty();
        } else if (then.constant() instanceof Boolean first) {
            return Optional.of(first ? either(condition, otherwise) : Core.and(List.of(negated(condition), otherwise)));
        } else if (otherwise.constant() instanceof Boolean last) {
            return Optional.of(last ? either(negated(condition), then) : Core.and(List.of(condition, then)));
        }
        return Optional.empty();
    }

    private static Expr either(Expr first, Expr second) {
        return second.equals(Core.not(Core.TRUE)) ? first : Core.or(List.of(first, second));
    }

    private static Expr negated(Expr test) {
        return test.isCallOf(Core.NOT) ? test.children().getFirst() : Core.not(test);
    }
}
