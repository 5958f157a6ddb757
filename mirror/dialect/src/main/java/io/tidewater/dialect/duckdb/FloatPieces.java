package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Lets several nodes compute an aggregate of floats that is still rounded only once. Each gives the pieces that {@link ComposedFloats}
 * makes it of, and those are merged.
 */
public final class FloatPieces {
    private static final Operation PRINTED = Operation.sql("printed_list", "CAST($0 AS VARCHAR)");
    private static final Operation WHOLE_NUMBER = Operation.sql("whole_number", "CAST($0 AS BIGNUM)");
    private static final Operation JOINED = Operation.sql("joined_lists", "list_sort(flatten(CAST($0 AS $T[])))");

    private FloatPieces() {}

    /**
     * @param partial has each part compute a value of its aggregates, and gives the column that holds the results
     * @param ordinary merges a piece that is an aggregate like any other
     */
    public static Expr merged(Aggregate call, UnaryOperator<Expr> partial, Function<Aggregate, Expr> ordinary) {
        return Aggregate.replaceIn(ComposedAggregates.of(Analysis.builtInFunctions(), call), piece -> {
            if (piece.type().is(Kind.TEXT)) {
                Expr digits = Call.of(WHOLE_NUMBER, SqlType.TEXT, partial.apply(piece));
                return new Aggregate(AggregateFunction.SUM, SqlType.TEXT, List.of(digits), Aggregate.Clauses.NONE);
            }
            return piece.type().is(Kind.ARRAY) ? ofSmallGroup(piece, partial) : ordinary.apply(piece);
        });
    }

    /** A group's values in order, which are looked at only if they are no more than the piece's last argument. */
    private static Expr ofSmallGroup(Aggregate least, UnaryOperator<Expr> partial) {
        Expr isSmall = Comparison.AT_MOST.apply(
                new Aggregate(AggregateFunction.COUNT, SqlType.INT8, List.of(), least.clauses()),
                least.arguments().getLast());
        Expr printed =
                partial.apply(Core.when(isSmall, Call.of(PRINTED, SqlType.TEXT, least), Expr.nothing(SqlType.TEXT)));
        var present = new Aggregate.Clauses(false, List.of(), Core.not(Core.isNull(printed)), null);
        return Call.of(
                JOINED,
                least.type(),
                new Aggregate(AggregateFunction.LIST, SqlType.TEXT.list(), List.of(printed), present));
    }
}
