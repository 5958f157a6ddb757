package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.Set;

/**
 * Expressions that fail here for no row, and so may be computed for a hidden one. An operation counts only if it is listed.
 * It is not enough that PostgreSQL's never fails, since the mirror refuses some values.
 */
public final class Leakproof {
    private static final Set<Operation> OPERATIONS = Set.of(
            Core.AND,
            Core.OR,
            Core.NOT,
            Core.IS_NULL,
            Core.IS_DISTINCT,
            Core.IN,
            Core.IN_ARRAY,
            Core.TRUE_OR_UNKNOWN,
            Core.STARTS_WITH,
            Core.CASE,
            Core.COALESCE,
            Core.RELABEL,
            Core.WIDEN);

    private static final Set<AggregateFunction> AGGREGATES = Set.of(
            AggregateFunction.COUNT,
            AggregateFunction.MIN,
            AggregateFunction.MAX,
            AggregateFunction.ANY_VALUE,
            AggregateFunction.BOOL_AND,
            AggregateFunction.BOOL_OR,
            AggregateFunction.ROW_NUMBER,
            AggregateFunction.RANK,
            AggregateFunction.DENSE_RANK);

    /** Ten billion such values add up within 38 digits. */
    private static final int SUMMABLE_DIGITS = 28;

    private Leakproof() {}

    /**
     * It does not look into the plans of subqueries.
     *
     * @param conditional whether it stands in a branch, where even what is known early is computed only if a row comes to it
     */
    static boolean holds(Expr value, boolean conditional) {
        if (!conditional && value.isKnownEarly() && Carriers.canCarry(value.type())) {
            return !Evaluator.alwaysFails(value);
        }
        boolean branches = conditional || branches(value);
        return holdsAtTop(value) && value.children().stream().allMatch(child -> holds(child, branches));
    }

    public static boolean branches(Expr value) {
        return value instanceof Call call && call.operation().has(Operation.Trait.CONDITIONAL);
    }

    /** Whether it holds if all of its children do. */
    public static boolean holdsAtTop(Expr value) {
        return switch (value) {
            case Call call ->
                OPERATIONS.contains(call.operation())
                        || Comparison.of(call).isPresent()
                        || Derivation.isMarked(call)
                        || holdsOfFunction(call);
            case Aggregate call -> holdsOfAggregate(call);
            case Expr.Subquery subquery ->
                subquery.form() != Expr.Subquery.Form.SCALAR || subquery.query().hasAtMostOneRow();
            default -> true;
        };
    }

    private static boolean holdsOfFunction(Call call) {
        return switch (FunctionTable.nameOf(call.operation())) {
            case "#like" -> true;
            case "#print" ->
                call.argument(0).type().kind().isInteger()
                        || call.argument(0).type().is(Kind.UUID);
            default -> false;
        };
    }

    private static boolean holdsOfAggregate(Aggregate call) {
        Aggregate.Window window = call.clauses().window();
        if (window != null && !window.frame().offsets().isEmpty()) {
            return false;
        } else if (call.function() != AggregateFunction.SUM) {
            return AGGREGATES.contains(call.function());
        }
        SqlType term = call.arguments().getFirst().type();
        return term.kind().isInteger() || (term.isFixed() && term.precision() <= SUMMABLE_DIGITS);
    }
}
