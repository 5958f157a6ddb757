package io.tidewater.dialect.divide;

import io.tidewater.dialect.Execution;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement's execution, as one of so many parts that are divided by {@link Basis.Hashes} sees it. */
public record HashShare(Execution whole, int index, int count) implements Execution {
    private static final String INDEX = "#share_index";
    private static final String COUNT = "#share_count";

    private static final Operation HASH = Operation.sql("share_hash", "hash($*)");

    /** DuckDB's own tables go by the lowest and the highest bits of the same hash, so those must still vary within a share. */
    private static final Operation IS_OWN =
            Operation.sql("in_share", "(($0 >> 24) % CAST($1 AS UBIGINT) = CAST($2 AS UBIGINT))");

    /** Whether values that are equal also have the same bits, and so the same hash. */
    static boolean canHash(Expr value) {
        return !value.isKnownEarly()
                && value.isRepeatable()
                && !value.type().kind().isFloat()
                && !value.type().is(Kind.INTERVAL)
                && value.type().members().isEmpty();
    }

    /** True of the rows that belong to the part. */
    static Expr condition(List<Expr> values) {
        return Call.of(
                IS_OWN,
                SqlType.BOOL,
                Call.of(HASH, SqlType.INT8, values),
                new Expr.Hosted(COUNT, List.of()),
                new Expr.Hosted(INDEX, List.of()));
    }

    @Override
    public @Nullable String parameter(int number) {
        return whole.parameter(number);
    }

    @Override
    public long transactionTime() {
        return whole.transactionTime();
    }

    @Override
    public long statementTime() {
        return whole.statementTime();
    }

    @Override
    public @Nullable String call(String function, List<String> arguments) {
        return switch (function) {
            case INDEX -> Integer.toString(index);
            case COUNT -> Integer.toString(count);
            default -> whole.call(function, arguments);
        };
    }
}
