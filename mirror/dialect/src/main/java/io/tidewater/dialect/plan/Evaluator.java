package io.tidewater.dialect.plan;

import io.tidewater.base.Work;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.plan.Operation.Arguments;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.pgsql.PgException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes the expressions that are {@linkplain Expr#isKnownEarly known early}, or those of one row. */
public final class Evaluator {
    /** For expressions that need no {@link Execution}. */
    public static final Evaluator OF_CONSTANTS = new Evaluator(null, Map.of(), null, Evaluator::noRow);

    private static final int COPIES_OF_ARGUMENTS = 2;

    private final @Nullable Execution execution;
    private final Map<Expr, ? extends @Nullable Object> known;
    private final @Nullable Object element;

    private final Function<Slot, @Nullable Object> row;

    private Evaluator(
            @Nullable Execution execution,
            Map<Expr, ? extends @Nullable Object> known,
            @Nullable Object element,
            Function<Slot, @Nullable Object> row) {
        this.row = row;
        this.known = known;
        this.execution = execution;
        this.element = element;
    }

    public static Evaluator of(Execution execution) {
        return new Evaluator(execution, Map.of(), null, Evaluator::noRow);
    }

    /** One that takes these values of expressions that are known early, and does not compute them again. */
    public Evaluator knowing(Map<Expr, ? extends @Nullable Object> values) {
        return new Evaluator(execution, values, element, row);
    }

    /** One that also computes what reads these values of slots. */
    public Evaluator over(Function<Slot, @Nullable Object> slots) {
        return new Evaluator(execution, known, element, slots);
    }

    /** Whether Java can compute it, given the values of its slots. */
    public static boolean canCompute(Expr expression) {
        return !expression.contains(part -> part instanceof Aggregate
                || part instanceof Expr.Subquery
                || (part instanceof Call call && !call.operation().canCompute()));
    }

    public boolean holds(List<Expr> conditions) {
        for (Expr condition : conditions) {
            if (!Objects.equals(value(condition), true)) {
                return false;
            }
        }
        return true;
    }

    private static Object noRow(Slot slot) {
        throw new IllegalArgumentException("Depends on a row's " + slot.type());
    }

    /** The expression's value, if that is constant. An error is left for the run, which may never come to it. */
    static Expr fold(Expr expression) {
        try {
            return constant(expression);
        } catch (PgException _) {
            return expression;
        }
    }

    /** Whether it is a constant that cannot be computed. That is an error only for a row that comes to it. */
    public static boolean alwaysFails(Expr expression) {
        try {
            var _ = constant(expression);
            return false;
        } catch (PgException _) {
            return true;
        }
    }

    /** The expression's value or its error, if that is constant. */
    public static Expr constant(Expr expression) {
        if (expression instanceof Expr.Constant
                || !expression.isKnownEarly()
                || expression.contains(part ->
                        part instanceof Expr.Parameter || part instanceof Expr.Clock || part instanceof Expr.Hosted)) {
            return expression;
        }
        var constant = new Expr.Constant(OF_CONSTANTS.value(expression), expression.type());
        // A constant could not say that it has a collation.
        return Derivation.of(expression).equals(Derivation.of(constant)) ? constant : expression;
    }

    /**
     * Runs a body, and gives its result the range and precision of its type. The result stays charged to the {@link Work}.
     * So is room for copies of the arguments while it runs; a body that can need more must charge that itself.
     */
    public static @Nullable Object run(Operation operation, Arguments arguments, SqlType type) {
        return run(operation, arguments, type, Work.heldBytes());
    }

    /** @param heldBefore all that has been charged since then ends with the call */
    private static @Nullable Object run(Operation operation, Arguments arguments, SqlType type, long heldBefore) {
        Object result;
        try {
            long given = 0;
            for (int i = 0; !operation.has(Operation.Trait.LENIENT) && i < arguments.size(); i++) {
                given += Footprint.of(arguments.get(i));
            }
            Work.charge(COPIES_OF_ARGUMENTS * given);
            result = compute(operation, arguments, type);
        } finally {
            Work.backTo(heldBefore);
        }
        if (result instanceof String || result instanceof List<?> || result instanceof BigDecimal) {
            Work.charge(Footprint.of(result));
        }
        return result;
    }

    /** As {@link #run}, for a caller that itself charges the arguments and the result, and takes back what the body charges. */
    public static @Nullable Object compute(Operation operation, Arguments arguments, SqlType type) {
        try {
            Object result = operation.body().apply(arguments);
            return result == null ? null : ValueRange.fit(result, type);
        } catch (ArithmeticException | DateTimeException e) {
            throw ValueRange.outOfRange(type, e);
        }
    }

    public @Nullable Object value(Expr expression) {
        if (!known.isEmpty()
                && !(expression instanceof Expr.Constant)
                && expression.isKnownEarly()
                && known.containsKey(expression)) {
            return known.get(expression);
        }
        return switch (expression) {
            case Expr.Constant constant -> constant.constant();
            case Expr.Parameter parameter -> execution().parameter(parameter.index());
            case Expr.Clock clock ->
                clock.ofStatement() ? execution().statementTime() : execution().transactionTime();
            case Expr.Hosted hosted -> hosted(hosted);
            case Expr.Element _ -> element;
            case Expr.Each each ->
                value(each.array()) instanceof List<?> elements
                        ? elements.stream()
                                .map(e -> new Evaluator(execution, known, e, row).value(each.body()))
                                .toList()
                        : null;
            case Call call -> call(call);
            case Slot slot -> row.apply(slot);
            case Aggregate _, Expr.Subquery _ -> throw new IllegalArgumentException("Depends on rows");
        };
    }

    private @Nullable Object call(Call call) {
        int size = call.children().size();
        long heldBefore = Work.heldBytes();
        if (call.operation().has(Operation.Trait.LENIENT)) {
            return run(call.operation(), new Arguments(size, i -> value(call.argument(i))), call.type(), heldBefore);
        }
        List<@Nullable Object> values = values(call.children());
        return values.contains(null)
                ? null
                : run(call.operation(), new Arguments(size, values::get), call.type(), heldBefore);
    }

    private @Nullable String hosted(Expr.Hosted hosted) {
        List<@Nullable Object> values = values(hosted.arguments());
        return values.contains(null)
                ? null
                : execution()
                        .call(
                                hosted.function(),
                                values.stream().map(String::valueOf).toList());
    }

    public List<@Nullable Object> values(List<Expr> expressions) {
        List<@Nullable Object> values = new ArrayList<>(expressions.size());
        for (int i = 0; i < expressions.size(); i++) {
            values.add(value(expressions.get(i)));
        }
        return values;
    }

    private Execution execution() {
        return Objects.requireNonNull(execution);
    }
}
