package io.tidewater.dialect.analysis.policy;

import io.tidewater.dialect.analysis.inline.Checks;
import io.tidewater.dialect.analysis.inline.DefinerArguments;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.List;

/**
 * DuckDB computes a subquery for every row, also where a policy's {@code CASE} or {@code OR} skips the call that it stands for. If
 * an argument failed there, the error would tell of a hidden row. So such an argument is null for the rows that do not reach its call.
 */
public final class SkippedCalls extends PlanMapper {
    private static final Operation ARGUMENT = Operation.sql("definer_argument", "$0");
    private static final Operation CALL = Operation.sql("definer_call", "$0");

    /** What holds for the rows that reach the present expression. */
    private final List<Expr> reached = new ArrayList<>();

    private boolean metMark;

    private SkippedCalls() {}

    public static Expr argument(Expr value) {
        return Call.of(ARGUMENT, value.type(), value);
    }

    public static Expr call(Expr value, List<Expr> arguments) {
        List<Expr> parts = new ArrayList<>(List.of(value));
        arguments.stream().filter(argument -> argument.isCallOf(ARGUMENT)).forEach(parts::add);
        return Call.of(CALL, value.type(), parts.toArray(Expr[]::new));
    }

    /** The condition without its marks, and without those of {@link Checks}. */
    static Expr guarded(Expr marked) {
        Expr condition = Checks.placed(marked);
        var calls = new SkippedCalls();
        Expr guarded = calls.one(condition);
        return calls.metMark ? guarded : condition;
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        List<Expr> parts = value.children();
        if (value.isCallOf(ARGUMENT) || value.isCallOf(CALL)) {
            metMark = true;
            return one(
                    reached.isEmpty()
                            ? parts.getFirst()
                            : new Guard(parts.subList(1, parts.size()), Core.and(List.copyOf(reached)))
                                    .one(parts.getFirst()));
        } else if (value instanceof Expr.Subquery) {
            return super.one(value);
        }
        List<Expr> earlier = new ArrayList<>();
        return value.map(part -> {
            int depth = reached.size();
            reached.addAll(reachingNext(value, earlier));
            earlier.add(one(part));
            reached.subList(depth, reached.size()).clear();
            return earlier.getLast();
        });
    }

    /** What must hold for an expression to compute the part that follows these. */
    private static List<Expr> reachingNext(Expr whole, List<Expr> earlier) {
        List<Expr> tests = new ArrayList<>();
        boolean isCase = whole.isCallOf(Core.CASE);
        for (int i = 0; i < earlier.size(); i += isCase ? 2 : 1) {
            Expr part = earlier.get(i);
            if (isCase && i == earlier.size() - 1) {
                tests.add(part);
            } else if (isCase || whole.isCallOf(Core.OR)) {
                tests.add(Call.of(Core.IS_DISTINCT, part.type(), part, Core.TRUE));
            } else if (whole.isCallOf(Core.AND)) {
                tests.add(Call.of(Core.IS_DISTINCT, part.type(), part, Core.not(Core.TRUE)));
            } else if (whole.isCallOf(Core.COALESCE)) {
                tests.add(Core.isNull(part));
            } else {
                break;
            }
        }
        return tests;
    }

    /** Puts one call's arguments behind a test, wherever its body has them. */
    private static final class Guard extends PlanMapper {
        private final List<Expr> arguments;
        private final Expr isReached;

        Guard(List<Expr> arguments, Expr isReached) {
            this.arguments = arguments;
            this.isReached = isReached;
        }

        @Override
        protected Plan replace(Plan step) {
            return within(step);
        }

        @Override
        protected Expr one(Expr value) {
            if (!arguments.contains(value)) {
                return value instanceof Expr.Subquery ? super.one(value) : value.map(this::one);
            } else if (Choices.isVolatile(isReached)
                    || isReached.contains(Aggregate.class::isInstance)
                    || value.contains(part -> part instanceof Expr.Subquery && DefinerArguments.canFail(part))) {
                throw PgException.unsupported(
                                "a policy that may skip this call of a SECURITY DEFINER function, whose argument can fail,")
                        .withHint("Pass columns to the function, and compute the value in its body.");
            }
            return Core.when(isReached, value, Expr.nothing(value.type()));
        }
    }
}
