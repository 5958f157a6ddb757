package io.tidewater.executor.expression;

import io.tidewater.base.Work;
import io.tidewater.dialect.function.CollatedFunctions;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.executor.kernel.VectorFunction;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Compiles the expressions of one plan. Each run of that plan gives them all one {@link Evaluation}. */
public final class ExpressionCompiler {
    private static final Operation OF_KEY = Operation.of("of_key", null).computedBy(a -> Numerics.ofKey(a.text(0)));

    private final Map<Expr, Computation> early = new HashMap<>();
    private final StringOperands strings = new StringOperands();
    private int places;

    /**
     * @param layout each slot's column in the rows
     * @throws NotCompilable if it has a subquery, an aggregate or a set in place of a slot
     */
    public CompiledExpression compile(Expr expression, ToIntFunction<Slot> layout) {
        return new CompiledExpression(new Parts(layout, true).of(expression), expression.type());
    }

    /** Computed once for each run, when the first row reaches it. */
    private Computation once(Function<Evaluator, Vector> compute) {
        int place = places++;
        return (_, run) -> run.once(place, compute);
    }

    /** Vectors compare numerics by their values, which is far cheaper than making a key for each. */
    private static Call withoutNumericKeys(Call call) {
        Predicate<Expr> isKey = side -> side instanceof Call key
                && FunctionTable.nameOf(key.operation()).equals("#numeric_key");
        List<Expr> sides = call.children();
        if (sides.size() != 2
                || sides.stream().noneMatch(isKey)
                || !sides.stream().allMatch(isKey.or(Expr::isKnownEarly))
                || Comparison.of(call).isEmpty()) {
            return call;
        }
        return (Call) call.map(side -> side.isKnownEarly()
                ? Call.of(OF_KEY, SqlType.NUMERIC, side)
                : side.children().getFirst());
    }

    private static Computation constant(Vector value) {
        return (_, _) -> value;
    }

    /** The parts of one expression. A part that a rewrite has repeated is compiled once. */
    private final class Parts {
        private final ToIntFunction<Slot> layout;
        private final boolean findsEntries;
        private final IdentityHashMap<Expr, Computation> compiled = new IdentityHashMap<>();

        /** @param findsEntries whether a function of one string is computed for each entry of its dictionary */
        Parts(ToIntFunction<Slot> layout, boolean findsEntries) {
            this.findsEntries = findsEntries;
            this.layout = layout;
        }

        Computation of(Expr part) {
            Computation known = compiled.get(part);
            if (known == null) {
                Work.charge(Footprint.OBJECT);
                known = compile(part);
                compiled.put(part, known);
            }
            return known;
        }

        private List<Computation> of(List<Expr> parts) {
            List<Computation> all = new ArrayList<>(parts.size());
            for (Expr part : parts) {
                all.add(of(part));
            }
            return all;
        }

        private Computation compile(Expr part) {
            if (part instanceof Expr.Constant) {
                return constant(Vector.repeat(part.type(), part.constant(), 1));
            } else if (part.isKnownEarly()) {
                return early.computeIfAbsent(
                        part, _ -> once(evaluator -> Vector.repeat(part.type(), evaluator.value(part), 1)));
            }
            return switch (part) {
                case Slot slot -> {
                    int column = layout.applyAsInt(slot);
                    yield (rows, _) -> rows.columnOrUniform(column);
                }
                case Expr.Element _ -> EachElement.ELEMENT;
                case Expr.Each(Expr array, Expr body) ->
                    new EachElement(
                            of(array),
                            array.type().element(),
                            of(body),
                            body.isRepeatable() && !body.contains(Slot.class::isInstance));
                case Call call -> findsEntries ? perEntry(call) : call(call);
                default -> throw new NotCompilable(part.getClass().getSimpleName());
            };
        }

        private Computation perEntry(Call call) {
            Slot string = strings.soleOperand(call);
            if (string == null || VectorFunction.changesNothing(call)) {
                return call(call);
            }
            return new PerEntry(layout.applyAsInt(string), new Parts(_ -> 0, false).of(call));
        }

        private Computation call(Call call) {
            Operation operation = call.operation();
            List<Expr> arguments = call.children();
            if (!operation.hasBody()) {
                throw new NotCompilable(operation.name());
            } else if (call.isAlwaysNull()) {
                return of(Expr.nothing(call.type()));
            } else if (VectorFunction.changesNothing(call)) {
                return of(arguments.getFirst());
            } else if (call.isCallOf(Core.AND) || call.isCallOf(Core.OR)) {
                return new Junction(call.isCallOf(Core.OR), of(arguments));
            } else if (call.isCallOf(Core.CASE)) {
                return new FirstTrue(call.type(), of(arguments));
            } else if (call.isCallOf(Core.COALESCE)) {
                return new FirstPresent(call.type(), of(arguments));
            } else if (call.isCallOf(Core.TRUE_OR_UNKNOWN)) {
                Expr otherwise = Core.when(arguments.getLast(), Expr.nothing(SqlType.BOOL), Core.not(Core.TRUE));
                return of(Core.when(arguments.getFirst(), Core.TRUE, otherwise));
            } else if (call.isCallOf(Core.IN)) {
                return inList(arguments.getFirst(), arguments.subList(1, arguments.size()));
            } else if (call.isCallOf(Core.IN_ARRAY) && arguments.getLast().isKnownEarly()) {
                return inArray(arguments.getFirst(), arguments.getLast());
            }
            Optional<Expr> direct = CollatedFunctions.withoutKeys(call);
            if (direct.isPresent()) {
                return of(direct.get());
            }
            var function = VectorFunction.of(withoutNumericKeys(call));
            return new Application(function, of(function.operands()));
        }

        /** A null array leaves every row unknown, as one null element does. */
        private Computation inArray(Expr value, Expr array) {
            return new InList(
                    of(value),
                    once(evaluator -> evaluator.value(array) instanceof List<?> elements
                            ? Vector.of(value.type(), elements)
                            : Vector.repeat(value.type(), null, 1)));
        }

        private Computation inList(Expr value, List<Expr> candidates) {
            if (!candidates.stream().allMatch(Expr::isKnownEarly)) {
                if (!value.isRepeatable()) {
                    throw new NotCompilable("a volatile value among varying ones");
                }
                return of(Core.or(candidates.stream()
                        .map(each -> Comparison.EQUAL.apply(value, each))
                        .toList()));
            }
            Function<Evaluator, Vector> listed = evaluator -> Vector.of(value.type(), evaluator.values(candidates));
            boolean fixed = candidates.stream().allMatch(Expr.Constant.class::isInstance);
            return new InList(of(value), fixed ? constant(listed.apply(Evaluator.OF_CONSTANTS)) : once(listed));
        }
    }
}
