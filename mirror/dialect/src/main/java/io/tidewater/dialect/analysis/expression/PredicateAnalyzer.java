package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.CitextOperands;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Composites;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.IntArrayOperators;
import io.tidewater.dialect.function.PaddedKeys;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Expr.Subquery.Form;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Analyzes operators and tests, on single values and on rows of them. */
final class PredicateAnalyzer {
    private final ExpressionAnalyzer expressions;
    private final Functions functions;
    private final boolean builtIn;

    /** @param builtIn whether the operator is named as one of {@code pg_catalog} */
    PredicateAnalyzer(ExpressionAnalyzer expressions, boolean builtIn) {
        this.builtIn = builtIn;
        this.expressions = expressions;
        this.functions = expressions.functions;
    }

    Expr operator(Node.Operator operator) {
        List<Node> operands = operator.operands();
        if (operands.size() == 2 && operands.stream().allMatch(Node.Row.class::isInstance)) {
            return apply(operator.symbol(), row(operands.getFirst()), row(operands.getLast()));
        } else if (operands.size() == 2
                && operands.getFirst() instanceof Node.Row
                && operands.getLast() instanceof Node.Subquery(Query query)) {
            return withOnlyRow(operator.symbol(), row(operands.getFirst()), query);
        } else if (operator.symbol().matches("=|<>")
                && operands.getFirst() instanceof Node.Subscript(Node.Name column, Node.Numeral(String index))
                && index.equals("0")
                && operands.getLast() instanceof Node.Text(String letter)
                && letter != null
                && letter.matches("\\p{ASCII}")
                && expressions.analyze(column).type().is(Kind.NAME)) {
            // This test of pg_dump's must pass over names whose first byte is no character.
            Expr starts = functions.inline(
                    "starts_with($1::text, $2)", List.of(expressions.analyze(column), Expr.text(letter)));
            return operator.symbol().equals("=") ? starts : Core.not(starts);
        }
        List<Expr> values = expressions.all(operands);
        try {
            if (values.size() == 1) {
                expressions.checkRivals(operator.symbol(), values, builtIn);
            }
            Expr result = values.size() == 2
                    ? apply(operator.symbol(), values.getFirst(), values.getLast())
                    : functions.call(operator.symbol(), values.getFirst());
            if (!builtIn && expressions.followsPath()) {
                result = IntArrayOperators.onPath(functions, operator.symbol(), values, result);
            }
            return expressions.keepingRows(operator.symbol(), operands, result);
        } catch (PgException e) {
            throw e.at(operator.offset());
        }
    }

    Expr isNull(Node.IsNull test) {
        List<Expr> values = row(test.value());
        if (!(test.value() instanceof Node.Row)
                && Composites.mayBeOne(values.getFirst().type())) {
            return Composites.testNull(functions, values.getFirst(), test.negated());
        }
        if (!(test.value() instanceof Node.Row) && values.getFirst().type().is(Kind.RECORD)) {
            values = Core.fields(values.getFirst());
        }
        if (values.stream().anyMatch(Core::returnsSet)) {
            values.forEach(expressions::noteDeciding);
        }
        if (values.stream().anyMatch(Core::returnsSet)
                && values.stream()
                        .anyMatch(value -> value instanceof Expr.Constant && value.isNull() == test.negated())) {
            // PostgreSQL lets a constant field decide before it looks for sets.
            return Core.not(Core.TRUE);
        }
        return Core.and(values.stream()
                .map(PredicateAnalyzer::isNull)
                .map(isNull -> test.negated() ? Core.not(isNull) : isNull)
                .toList());
    }

    /** Whether a parameter is null says nothing about its type. */
    private static Expr isNull(Expr value) {
        return Core.isNull(
                value instanceof Expr.Parameter(int index, var _)
                        ? new Expr.Parameter(index, SqlType.TEXT)
                        : Decimals.value(value));
    }

    Expr isTruth(Node.IsTruth test) {
        Expr value = expressions.term(expressions.analyze(test.value()), "IS " + (test.truth() ? "TRUE" : "FALSE"));
        return Core.not(Comparisons.isDistinct(functions, value, new Expr.Constant(test.truth(), SqlType.BOOL)));
    }

    Expr isDistinct(Node.IsDistinct test) {
        if (!(test.left() instanceof Node.Row && test.right() instanceof Node.Row)) {
            return isDistinct(expressions.analyze(test.left()), expressions.analyze(test.right()));
        }

        return Core.or(pairwise(row(test.left()), row(test.right()), this::isDistinct));
    }

    private Expr isDistinct(Expr left, Expr right) {
        if (!left.isNull() && !right.isNull()) {
            checkRivals("=", left, right);
        }
        return Comparisons.isDistinct(functions, operand(left), operand(right));
    }

    Expr inList(Node.InList test) {
        if (test.value() instanceof Node.Row && !test.list().stream().allMatch(Node.Row.class::isInstance)) {
            return Core.or(test.list().stream()
                    .map(each -> operator(new Node.Operator("=", List.of(test.value(), each), 0)))
                    .toList());
        }
        List<Expr> value = operands(row(test.value()));
        if (!(test.value() instanceof Node.Row)) {
            List<Expr> list = operands(expressions.all(test.list()));
            for (Expr candidate : list) {
                // NOT IN comes here too.
                checkRivals("=", value.getFirst(), candidate);
                checkRivals("<>", value.getFirst(), candidate);
            }
            Expr among = Comparisons.among(
                    functions,
                    test.list().size() > 1 ? Choices.once(value.getFirst()) : value.getFirst(),
                    list,
                    expressions::planned);
            if (Core.returnsSet(among) && comparesASetAlone(value.getFirst(), list)) {
                return expressions.term(among, "IN");
            }
            return test.list().size() > 1 ? among : expressions.term(among, "IN");
        }
        return Core.or(test.list().stream()
                .map(candidate -> apply("=", value, row(candidate)))
                .toList());
    }

    /** PostgreSQL makes an array of the candidates that read none of their query's columns, and compares the others one by one. */
    private boolean comparesASetAlone(Expr value, List<Expr> list) {
        List<Expr> alone = list.stream()
                .filter(each -> expressions.scope.hasAny(Plan.slotsReadBy(List.of(each))))
                .toList();
        return list.size() - alone.size() < 2
                || alone.stream().anyMatch(each -> Core.returnsSet(value) || Core.returnsSet(each));
    }

    /** ALL holds if the opposite does not hold for any. */
    Expr quantified(Node.Quantified test) {
        Optional<Comparison> comparison =
                Comparison.of(test.operator()).map(found -> test.all() ? found.negated() : found);
        List<Expr> value = operands(
                test.set() instanceof Node.Subquery ? row(test.value()) : List.of(expressions.analyze(test.value())));
        Function<List<Expr>, Expr> decisive = other -> {
            Expr holds = expressions.condition(apply(test.operator(), value, other), "ANY/ALL");
            return test.all() ? Core.not(holds) : holds;
        };
        Expr any;
        if (test.set() instanceof Node.Subquery(Query query)) {
            if (value.stream().anyMatch(Core::returnsSet)) {
                throw new PgException(SqlState.DATATYPE_MISMATCH, "row comparison operator must not return a set");
            }
            // The engine's own gets arrays wrong that follow a null.
            any = comparison.isPresent()
                            && value.size() == 1
                            && (!value.getFirst().type().is(Kind.ARRAY) || comparison.get() == Comparison.EQUAL)
                    ? anyRow(value.getFirst(), test.operator(), comparison.get(), query)
                    : anyRow(query, decisive, comparison.isPresent() ? value : List.of());
        } else {
            Expr array = array(value.getFirst(), expressions.analyze(test.set()), comparison.isPresent());
            checkRivals(test.operator(), value.getFirst(), Expr.Element.of(array));
            any = comparison.equals(Optional.of(Comparison.EQUAL)) && value.size() == 1
                    ? inArray(Choices.once(value.getFirst()), array)
                    : Comparisons.some(array, element -> decisive.apply(List.of(element)));
        }
        return test.all() ? Core.not(any) : any;
    }

    private Expr inArray(Expr value, Expr array) {
        return Comparisons.inArray(
                functions,
                CitextOperands.beside(functions, value, Expr.Element.of(array)),
                Expr.Each.of(array, element -> CitextOperands.beside(functions, element, value)));
    }

    private Expr array(Expr value, Expr array, boolean compared) {
        if (array.type().is(Kind.UNKNOWN)) {
            boolean asText =
                    !compared || value.type().is(Kind.UNKNOWN) || value.type().is(Kind.VARCHAR);
            return Casts.explicit(functions, array, (asText ? SqlType.TEXT : value.type()).array());
        } else if (!array.type().is(Kind.ARRAY)) {
            throw new PgException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        if (builtIn) {
            return CitextOperands.eachAsText(functions, array);
        }
        return expressions.followsPath() ? CitextOperands.eachOnPath(functions, array) : array;
    }

    private Expr anyRow(Expr value, String symbol, Comparison comparison, Query query) {
        Rows rows = expressions.rows(query);
        if (rows.columns().size() != 1) {
            throw new PgException(SqlState.SYNTAX_ERROR, "subquery has too many columns");
        }
        checkRivals(symbol, value, rows.values().getFirst());
        Expr other = operand(rows.values().getFirst());
        List<Expr> keys = PaddedKeys.asStored(
                functions,
                comparison,
                Comparisons.keys(
                        functions,
                        comparison,
                        CitextOperands.beside(functions, value, other),
                        CitextOperands.beside(functions, other, value)));
        return new Expr.Subquery(Form.ANY, rows.project(List.of(keys.getLast())), keys.getFirst(), comparison);
    }

    /**
     * The general form, for rows and for other operators. The engine's own gets rows with nulls wrong.
     *
     * @param compared if the test is a comparison, its left side. It is then unknown only beside a null, so the other rows need
     *     not be paired.
     */
    private Expr anyRow(Query query, Function<List<Expr>, Expr> test, List<Expr> compared) {
        Supplier<Input> readings = readings(query);
        Function<BiFunction<Expr, List<Expr>, List<Expr>>, Expr> exists = conditions -> {
            Input rows = readings.get();
            List<Expr> row =
                    rows.names().columns().stream().map(NamedValue::value).toList();
            Expr holds = test.apply(row);
            refuseAggregates(holds);
            return Expr.Subquery.of(
                    Form.EXISTS, Plan.Select.of(rows.plan(), conditions.apply(Choices.once(holds), row), List.of()));
        };
        Expr found = exists.apply((holds, _) -> Core.conjuncts(holds));
        Expr unknown = compared.isEmpty()
                ? exists.apply((holds, _) -> List.of(Core.isNull(holds)))
                : Core.or(List.of(
                        exists.apply((holds, _) -> List.of(hasNull(compared), Core.isNull(holds))),
                        exists.apply((holds, row) -> List.of(hasNull(row), Core.isNull(holds)))));
        return Call.of(Core.TRUE_OR_UNKNOWN, SqlType.BOOL, found, unknown);
    }

    /** The rows of a query for each of several readers. If it chooses among rows, all see one choice. */
    private Supplier<Input> readings(Query query) {
        Input rows = expressions.rows(query).asInput(functions);
        List<Plan> steps = new ArrayList<>();
        rows.plan().walk(steps::add);
        if (steps.stream()
                .anyMatch(step -> step instanceof Plan.Select select
                        && (select.arrangement().isCut()
                                || !select.arrangement().distinctOn().isEmpty()))) {
            var shared = new CommonTable(rows.plan(), true);
            return () -> rows.through(shared.refer());
        }
        Iterator<Input> each = Stream.concat(
                        Stream.of(rows),
                        Stream.generate(() -> expressions.rows(query).asInput(functions)))
                .iterator();
        return each::next;
    }

    private static Expr hasNull(List<Expr> fields) {
        return Core.or(fields.stream().map(PredicateAnalyzer::isNull).toList());
    }

    /** Compares a row with that of a subquery, which is unknown if that has none. */
    private Expr withOnlyRow(String symbol, List<Expr> value, Query query) {
        Input rows = expressions.rows(query).asInput(functions);
        Expr holds = apply(
                symbol,
                value,
                rows.names().columns().stream().map(NamedValue::value).toList());
        refuseAggregates(holds);
        return Expr.Subquery.of(
                Form.SCALAR, Plan.Select.of(rows.plan(), List.of(), List.of(Plan.Projection.of(holds))));
    }

    private static void refuseAggregates(Expr inSubquery) {
        if (inSubquery.contains(Aggregate.class::isInstance) || Core.returnsSet(inSubquery)) {
            throw PgException.unsupported("comparing an aggregate or a set with a subquery in this way");
        }
    }

    private void checkRivals(String symbol, Expr left, Expr right) {
        expressions.checkRivals(symbol, List.of(left, right), builtIn);
    }

    private Expr operand(Expr value) {
        return builtIn ? CitextOperands.asText(functions, value) : expressions.operand(value);
    }

    private List<Expr> operands(List<Expr> values) {
        return values.stream().map(this::operand).toList();
    }

    private Expr apply(String symbol, Expr first, Expr second) {
        checkRivals(symbol, first, second);
        if (symbol.equals("||")) {
            // Citext has no such operator, so the path decides nothing.
            return functions.call(symbol, first, second);
        }
        Expr left = operand(first);
        Expr right = operand(second);
        return Comparison.of(symbol)
                .map(comparison -> Comparisons.compare(
                        functions,
                        comparison,
                        CitextOperands.beside(functions, left, right),
                        CitextOperands.beside(functions, right, left)))
                .orElseGet(() -> functions.call(symbol, left, right));
    }

    /** Rows are equal if all their fields are, and otherwise ordered by the first that differ. */
    private Expr apply(String symbol, List<Expr> left, List<Expr> right) {
        List<Expr> each = pairwise(left, right, (first, second) -> apply(symbol, first, second));
        if (each.size() == 1) {
            return each.getFirst();
        }
        each.forEach(test -> expressions.term(test, "a comparison of rows"));
        Comparison comparison =
                Comparison.of(symbol).orElseThrow(() -> PgException.unsupported("operator " + symbol + " on rows"));
        if (!comparison.needsOrder()) {
            return comparison == Comparison.EQUAL ? Core.and(each) : Core.or(each);
        }
        Expr tied = apply("=", left.getFirst(), right.getFirst());
        Expr rest = apply(symbol, left.subList(1, left.size()), right.subList(1, right.size()));
        Expr ahead = apply(symbol.substring(0, 1), left.getFirst(), right.getFirst());
        return Core.or(List.of(ahead, Core.and(List.of(tied, rest))));
    }

    /** The fields of a row constructor, or any other value alone. */
    private List<Expr> row(Node node) {
        return expressions.all(node instanceof Node.Row(List<Node> fields) ? fields : List.of(node));
    }

    private static List<Expr> pairwise(List<Expr> left, List<Expr> right, BinaryOperator<Expr> combine) {
        if (left.size() != right.size()) {
            throw new PgException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        return IntStream.range(0, left.size())
                .mapToObj(i -> combine.apply(left.get(i), right.get(i)))
                .toList();
    }
}
