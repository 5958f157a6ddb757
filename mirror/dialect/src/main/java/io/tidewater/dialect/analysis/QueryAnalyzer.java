package io.tidewater.dialect.analysis;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.scope.Folding;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Query.SetOperator;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Analyzes WITH, VALUES and set operations. */
public final class QueryAnalyzer {
    private final Analysis analysis;

    QueryAnalyzer(Analysis analysis) {
        this.analysis = analysis;
    }

    public Rows analyze(Query query, Scope outer) {
        analysis.step();

        List<CommonTable> with = new ArrayList<>();
        Scope scope = define(query, outer, with);
        var select = new SelectAnalyzer(analysis, query, scope);
        Rows rows = switch (query.body()) {
            case Query.Select body -> select.analyze(analysis.inliner.withSetInFrom(body, scope));
            case Query.Written written -> analysis.writes.analyze(written);
            case Query.Values values -> select.arrange(values(values, scope));
            case Query.Combination combination -> select.arrange(combine(combination, scope));
            case Query.Nested nested ->
                select.arrange(analyze(nested.query(), scope).asInput(analysis.functions));
        };
        Plan.Select plan = rows.select();
        return new Rows(
                new Plan.Select(with, plan.from(), plan.where(), plan.outputs(), plan.arrangement()),
                rows.columns(),
                rows.sequence());
    }

    private Scope define(Query query, Scope outer, List<CommonTable> with) {
        Scope scope = outer;
        Set<String> names = new HashSet<>();
        for (Query.CommonTable table : query.with()) {
            if (!names.add(table.name())) {
                throw new PgException(
                        SqlState.DUPLICATE_ALIAS, "WITH query name \"" + table.name() + "\" specified more than once");
            }
            scope = !query.recursive()
                    ? scope
                    : scope.with(table.name(), () -> {
                        throw PgException.unsupported("this form of recursive reference to \"" + table.name() + "\"");
                    });
        }
        for (Query.CommonTable table : query.with()) {
            Scope visible = scope;
            Definition definition = (query.recursive() ? recursive(table, visible) : Optional.<Definition>empty())
                    .orElseGet(() -> plain(table, visible));
            with.add(definition.table);
            scope = scope.with(table.name(), definition::refer);
        }
        return scope;
    }

    private Definition plain(Query.CommonTable table, Scope scope) {
        Input rows = analysis.policies
                .unread
                .noted(analyze(table.query(), scope).asInput(analysis.functions))
                .named(table.name(), table.columns());
        return Definition.of(
                table,
                rows.refolded(folding -> rows.plan().isVolatile()
                        ? Folding.NEVER
                        : switch (table.inlining()) {
                            case ALWAYS -> folding;
                            case IF_READ_ONCE -> folding.doubted();
                            case NEVER -> Folding.NEVER;
                        }));
    }

    private record Definition(CommonTable table, Input rows) {
        static Definition of(Query.CommonTable table, Input rows) {
            return new Definition(new CommonTable(rows.plan(), table.inlining() == Query.Inlining.NEVER), rows);
        }

        Input refer() {
            return rows.through(table.refer());
        }
    }

    /** Empty if the table does not refer to itself after all. */
    private Optional<Definition> recursive(Query.CommonTable table, Scope scope) {
        if (!(table.query().body() instanceof Query.Combination union)
                || union.operator() != SetOperator.UNION
                || !table.query().equals(Query.of(union))) {
            return Optional.empty();
        }
        Rows first = analyze(union.left(), scope).known(analysis.functions);
        // Later rounds may give a numeric another scale.
        List<Slot> slots = first.values().stream()
                .map(value -> Slot.holding(value.type().plain(), List.of(value)))
                .toList();
        Plan.Select start = fill(first, slots);
        Input rows = input(start, first).named(table.name(), table.columns());
        var rounds = new RoundNumbers(start);
        var definition = Definition.of(table, rounds.first(rows));
        Rows next = analyze(union.right(), scope.with(table.name(), () -> rounds.previous(definition.refer())));
        if (definition.table.references() == 0) {
            return Optional.empty();
        } else if (definition.table.references() > 1) {
            throw new PgException(
                    SqlState.INVALID_RECURSION,
                    "recursive reference to query \"" + table.name() + "\" must not appear more than once");
        }
        if (next.select().from() instanceof Plan.Grouping grouping
                && grouping.aggregates().stream()
                        .anyMatch(each -> each.value() instanceof Aggregate call
                                && call.function() != AggregateFunction.ANY_VALUE)) {
            throw new PgException(
                    SqlState.INVALID_RECURSION,
                    "aggregate functions are not allowed in a recursive query's recursive term");
        }
        List<SqlType> types = commonTypes("UNION", List.of(first.values(), next.values()));
        for (int i = 0; i < slots.size(); i++) {
            if (!types.get(i).plain().equals(slots.get(i).type())) {
                throw new PgException(
                        SqlState.DATATYPE_MISMATCH,
                        "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                                .formatted(
                                        table.name(),
                                        i + 1,
                                        slots.get(i).type(),
                                        types.get(i).plain()));
            }
        }
        if (!union.all()) {
            requireOwnKeys(slots);
        }
        definition.table.recur(rounds.union(definition.table, union.all(), fill(next, slots)));
        return Optional.of(definition);
    }

    private Input combine(Query.Combination combination, Scope scope) {
        List<Query> arms = combination.arms();
        Input combined = combine(combination, analyze(arms.getFirst(), scope), analyze(arms.get(1), scope));
        // PostgreSQL settles the types from left to right. Arms that change none can be joined in any grouping.
        List<Rows> fitting = new ArrayList<>();
        for (Query query : arms.subList(2, arms.size())) {
            Rows arm = analyze(query, scope);
            List<Expr> settled = asRows(combined).values();
            if (commonTypes(SetOperator.UNION.name(), List.of(settled, arm.values()))
                    .equals(Lists.transform(settled, Expr::type))) {
                fitting.add(withTypesOf(settled, arm));
            } else {
                combined = combine(combination, asRows(extended(combination, combined, fitting)), arm);
                fitting.clear();
            }
        }
        return extended(combination, combined, fitting);
    }

    private Rows withTypesOf(List<Expr> model, Rows arm) {
        List<NamedValue> columns = Streams.zip(
                        arm.columns().stream(),
                        model.stream(),
                        (column, settled) ->
                                column.with(Casts.toExactly(analysis.functions, column.value(), settled.type())))
                .toList();
        return new Rows(arm.select(), columns, arm.sequence());
    }

    private Input extended(Query.Combination union, Input first, List<Rows> arms) {
        return arms.isEmpty() ? first : combine(union, asRows(first), balanced(arms));
    }

    /** Their UNION ALL, which nests only as deep as the logarithm of their number. */
    Rows balanced(List<Rows> arms) {
        int half = (arms.size() + 1) / 2;
        return arms.size() == 1
                ? arms.getFirst()
                : asRows(unionAll(balanced(arms.subList(0, half)), balanced(arms.subList(half, arms.size()))));
    }

    private static Rows asRows(Input combined) {
        return Rows.of(combined.plan(), List.of(), combined.names().columns());
    }

    private Input combine(Query.Combination combination, Rows left, Rows right) {
        SetOperator operator = combination.operator();
        List<Slot> slots = commonSlots(operator.name(), List.of(left.values(), right.values()));
        if (operator != SetOperator.UNION) {
            // The engine's ALL numbers the rows in a window, which turns -0 into 0.
            if (!slots.stream().allMatch(this::isOwnKey)
                    || (combination.all()
                            && slots.stream().anyMatch(slot -> slot.type().holds(Kind::isFloat)))) {
                return byCounting(combination, left, right, slots);
            }
            return input(
                    new Plan.Combination(operator, combination.all(), fill(left, slots), fill(right, slots)), left);
        }
        Input all = unionAll(left, right, slots);
        if (combination.all()) {
            return all;
        }
        var distinct = new Aggregation(analysis.functions, all, List.of(List.copyOf(slots)));
        List<NamedValue> columns = all.names().columns().stream()
                .map(column -> column.with(distinct.rewrite(column.value())))
                .toList();
        return new Input(distinct.plan(List.of()), FromNamespace.of("", columns));
    }

    public Input unionAll(Rows left, Rows right) {
        return unionAll(left, right, commonSlots(SetOperator.UNION.name(), List.of(left.values(), right.values())));
    }

    private Input unionAll(Rows left, Rows right, List<Slot> slots) {
        return input(
                new Plan.Combination(
                        SetOperator.UNION,
                        true,
                        fill(left.asArm(analysis.functions), slots),
                        fill(right.asArm(analysis.functions), slots)),
                left);
    }

    /** INTERSECT or EXCEPT for types that the engine cannot compare: groups both sides' rows, and counts each side's. */
    private Input byCounting(Query.Combination combination, Rows left, Rows right, List<Slot> slots) {
        Functions functions = analysis.functions;
        var side = new Slot(SqlType.INT4);
        BiFunction<Rows, Integer, Plan.Select> marked = (rows, mark) -> {
            Plan.Select select = fill(rows, slots);
            return select.projecting(
                    Stream.concat(select.outputs().stream(), Stream.of(new Projection(side, Expr.integer(mark))))
                            .toList());
        };
        var both = new Plan.Combination(SetOperator.UNION, true, marked.apply(left, 1), marked.apply(right, 0));
        var groups = new Aggregation(functions, new Input(both, FromNamespace.EMPTY), List.of(List.copyOf(slots)));
        List<NamedValue> columns = IntStream.range(0, slots.size())
                .mapToObj(i -> new NamedValue(left.columns().get(i).name(), groups.rewrite(slots.get(i))))
                .toList();
        String copies = combination.operator() == SetOperator.INTERSECT
                ? "least(sum($1), sum(1 - $1)" + (combination.all() ? ")" : ", 1)")
                : combination.all() ? "sum($1) - sum(1 - $1)" : "min($1)";
        Expr series = groups.rewrite(functions.inline("generate_series(1, " + copies + ")", List.of(side)));
        Input repeated = Rows.of(
                        groups.plan(List.of()),
                        List.of(),
                        Stream.concat(columns.stream(), Stream.of(new NamedValue("", series)))
                                .toList())
                .asInput(functions);
        return new Input(
                repeated.plan(), FromNamespace.of("", repeated.names().columns().subList(0, slots.size())));
    }

    private boolean isOwnKey(Slot slot) {
        return Comparisons.equalityKey(analysis.functions, slot).equals(slot);
    }

    private Input values(Query.Values values, Scope scope) {
        ExpressionAnalyzer expressions = analysis.expressions(scope.inner(FromNamespace.EMPTY));
        List<List<Expr>> rows = values.rows().stream()
                .map(row -> row.stream()
                        .map(node -> expressions.perRow(node, "VALUES"))
                        .toList())
                .toList();
        List<Slot> slots = commonSlots("VALUES", rows);
        List<NamedValue> columns = IntStream.range(0, slots.size())
                .mapToObj(i -> new NamedValue("column" + (i + 1), slots.get(i)))
                .toList();
        List<List<Expr>> cast = rows.stream().map(row -> cast(row, slots)).toList();
        if (rows.size() == 1) {
            List<NamedValue> folded = IntStream.range(0, slots.size())
                    .mapToObj(i -> new NamedValue(
                            columns.get(i).name(),
                            slots.get(i),
                            -1,
                            () -> rows.getFirst().stream().anyMatch(Choices::isVolatile)
                                    ? Folding.NEVER
                                    : expressions.folder.of(
                                            values.rows().getFirst().get(i))))
                    .toList();
            return new Input(new Plan.Values(slots, cast), FromNamespace.of("", folded));
        }
        var place = new Slot(SqlType.INT4);
        var numbered = new Plan.Values(
                Stream.concat(slots.stream(), Stream.of(place)).toList(),
                IntStream.range(0, cast.size())
                        .mapToObj(i -> Stream.concat(cast.get(i).stream(), Stream.of(Expr.integer(i)))
                                .toList())
                        .toList());
        return new Input(
                numbered, FromNamespace.of("", columns), List.of(), Sequence.by(List.of(SortKey.ascending(place))));
    }

    private List<Slot> commonSlots(String construct, List<List<Expr>> rows) {
        List<SqlType> types = commonTypes(construct, rows);
        return IntStream.range(0, types.size())
                .mapToObj(i -> Slot.holding(
                        types.get(i), rows.stream().map(row -> row.get(i)).toList()))
                .toList();
    }

    private List<SqlType> commonTypes(String construct, List<List<Expr>> rows) {
        if (rows.stream().map(List::size).distinct().count() > 1) {
            throw new PgException(
                    SqlState.SYNTAX_ERROR, "each " + construct + " query must have the same number of columns");
        }
        return IntStream.range(0, rows.getFirst().size())
                .mapToObj(i -> Coercion.common(
                        analysis.functions,
                        construct,
                        rows.stream().map(row -> row.get(i)).toList()))
                .toList();
    }

    private List<Expr> cast(List<Expr> values, List<Slot> slots) {
        return IntStream.range(0, slots.size())
                .mapToObj(i -> Casts.toExactly(
                        analysis.functions, values.get(i), slots.get(i).type()))
                .toList();
    }

    private Plan.Select fill(Rows rows, List<Slot> slots) {
        List<Expr> values = cast(rows.values(), slots);
        return rows.select()
                .projecting(IntStream.range(0, slots.size())
                        .mapToObj(i -> new Projection(slots.get(i), values.get(i)))
                        .toList());
    }

    /** The plan's slots under the names of the columns of {@code naming}. */
    private static Input input(Plan plan, Rows naming) {
        List<Slot> slots = plan.slots();
        List<NamedValue> columns = IntStream.range(0, slots.size())
                .mapToObj(i -> new NamedValue(naming.columns().get(i).name(), slots.get(i)))
                .toList();
        return new Input(plan, FromNamespace.of("", columns));
    }

    private void requireOwnKeys(List<Slot> slots) {
        for (Slot slot : slots) {
            if (!isOwnKey(slot)) {
                throw PgException.unsupported("a recursive UNION on a column of type " + slot.type()
                        + (slot.type().isFree() ? " with several scales" : ""));
            }
        }
    }
}
