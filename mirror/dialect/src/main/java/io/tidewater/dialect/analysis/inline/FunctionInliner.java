package io.tidewater.dialect.analysis.inline;

import com.google.common.collect.Streams;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.Limits;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.plpgsql.ProcedureInliner;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Puts the body of one of the source's functions in place of a call: as an expression, a subquery or an item of FROM. */
public final class FunctionInliner {
    private final Analysis analysis;
    private final DeclaredTypes types;

    /** No two subqueries are equal, but GROUP BY and DISTINCT must know a call that the select list repeats. */
    private final IdentityHashMap<Scope, Map<Invocation, Expr>> inlined = new IdentityHashMap<>();

    public FunctionInliner(Analysis analysis) {
        this.analysis = analysis;
        this.types = new DeclaredTypes(analysis);
    }

    public Expr value(ExpressionAnalyzer site, Invocation call) {
        Map<Invocation, Expr> earlier = site.scope.lifted() == null
                ? new HashMap<>()
                : inlined.computeIfAbsent(site.scope, _ -> new HashMap<>());
        return earlier.computeIfAbsent(call, _ -> inline(site, call));
    }

    /** Whether a call in this query has put the value into a subquery, where grouping would not find it. */
    public boolean passesToSubquery(Scope query, Expr value) {
        return inlined.getOrDefault(query, Map.of()).entrySet().stream()
                .anyMatch(call -> call.getValue().contains(Expr.Subquery.class::isInstance)
                        && call.getKey().arguments().stream().anyMatch(argument -> argument.contains(value::equals)));
    }

    /** A policy is as trusted as the function, and has a barrier of its own, within which the function's rows narrow the scan. */
    private boolean hidesRows(Invocation call) {
        return call.sql().definer() && !analysis.policies.areOpen();
    }

    private Invocation settled(Invocation call) {
        return call.sql().definer() ? DefinerArguments.settled(call) : call;
    }

    private boolean computesArgumentsBeside(Invocation call) {
        return call.sql().definer() && !hidesRows(call) && DefinerArguments.mayFail(call);
    }

    private Expr afterArguments(Invocation call, Expr value) {
        return computesArgumentsBeside(call) ? DefinerArguments.afterArguments(call, value) : value;
    }

    private Expr inline(ExpressionAnalyzer site, Invocation written) {
        Invocation call = settled(written);
        var standIns = new StandIns(site, call);
        Invocation plain =
                computesArgumentsBeside(call) ? DefinerArguments.marked(standIns.invocation()) : standIns.invocation();
        Expr value = call.sql().returnsSet()
                ? Core.unnest(afterArguments(plain, site.arrayOf(asValues(plain, set(plain)))))
                : afterArguments(
                        plain,
                        UnreadArguments.before(
                                analysis.functions,
                                plain,
                                Strictness.of(
                                        analysis,
                                        plain,
                                        analysis.bodies.analyze(
                                                plain, body -> single(plain, body), ProcedureInliner::value))));
        if (value.contains(
                part -> part instanceof Expr.Subquery inner && inner.query().isVolatile())) {
            // The engine would not run it anew for each call.
            throw FunctionCatalog.refusal(call.function(), "it calls a volatile function in a subquery or beside FROM");
        }
        boolean hides = hidesRows(call);
        if (hides) {
            DefinerArguments.check(plain, Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of()));
        }
        return standIns.restore(plain.collated(hides ? Barrier.atSubqueries(value) : value));
    }

    /**
     * The rows of a call in FROM.
     *
     * @param name for a column that the function gives none
     */
    public Input rows(ExpressionAnalyzer site, Invocation call, String name, boolean numbered) {
        for (Expr argument : call.arguments()) {
            ExpressionAnalyzer.refuseAggregates(argument, "functions in FROM");
            ExpressionAnalyzer.refuseSets(argument, "the arguments of a function in FROM");
        }
        if (call.sql().returnsSet() && call.arguments().stream().anyMatch(StandIns::isVolatile)) {
            throw FunctionCatalog.refusal(call.function(), "it returns a set and has a volatile argument");
        }
        Input rows = call.sql().returnsSet() && !computesArgumentsBeside(settled(call))
                ? set(settled(call)).asInput(analysis.functions)
                : oneRow(site, call);
        List<NamedValue> columns = new ArrayList<>(rows.names().columns());
        columns.replaceAll(column -> column.name().isEmpty() ? column.named(name) : column);
        if (!numbered) {
            return rows.under(FromNamespace.of("", columns));
        }
        Expr number = Aggregate.numbering(
                AggregateFunction.ROW_NUMBER, rows.knownOrder().keys());
        columns.add(new NamedValue("ordinality", number));
        Input all = Rows.of(rows.plan(), List.of(), columns).asInput(analysis.functions);
        SortKey order = SortKey.ascending(all.names().columns().getLast().value());
        return new Input(all.plan(), all.names(), List.of(), Sequence.by(List.of(order)));
    }

    private Input oneRow(ExpressionAnalyzer site, Invocation call) {
        Input one = Rows.of(Plan.Values.ONE_ROW, List.of(), List.of(new NamedValue("", value(site, call))))
                .asInput(analysis.functions);
        Expr value = one.names().columns().getFirst().value();
        List<NamedValue> columns = Streams.zip(
                        call.returnsRows() ? Core.fields(value).stream() : Stream.of(value),
                        call.columns().stream(),
                        (field, column) -> new NamedValue(column.name(), field, column.modifier()))
                .toList();
        return Rows.of(one.plan(), List.of(), columns).asInput(analysis.functions);
    }

    /** {@code SELECT f()} as {@code SELECT * FROM f()}, where a set stays rows. Otherwise it would go through an array. */
    public Query.Select withSetInFrom(Query.Select select, Scope scope) {
        if (scope.arguments() == null
                && bareExpression(Query.of(select)).orElse(null) instanceof Node.Call call
                && call.arguments().stream().allMatch(FunctionInliner::isSimple)
                && SourceCall.returnsSetOfValues(analysis, call)) {
            String name = Objects.requireNonNullElse(select.targets().getFirst().alias(), call.bareName());
            var alias = new Source.Alias("", List.of(name), List.of());
            return Query.Select.of(
                    List.of(new Query.Target(new Node.Star(List.of()), null)),
                    List.of(new Source.Function(call, false, alias)));
        }
        return select;
    }

    /** Whether it is surely allowed in FROM too. */
    private static boolean isSimple(Node argument) {
        return switch (argument) {
            case Node.Text _, Node.Numeral _, Node.Truth _, Node.Parameter _, Node.Name _, Node.Subquery _ -> true;
            case Node.Cast cast -> isSimple(cast.value());
            case Node.NamedArgument named -> isSimple(named.value());
            case Node.Call call ->
                call.arguments().isEmpty()
                        && call.schema() != null
                        && call.clauses().equals(Node.Clauses.NONE);
            default -> false;
        };
    }

    private Rows set(Invocation call) {
        Rows rows = analysis.bodies.analyze(call, body -> declared(call, query(call, body)), ProcedureInliner::rows);
        List<Expr> conditions = new ArrayList<>(UnreadArguments.ofSet(call));
        conditions.addAll(Strictness.conditions(call));
        boolean raises = !call.isProcedural() && rows.values().stream().anyMatch(Attempts::canRaise);
        boolean hides = hidesRows(call);
        if (conditions.isEmpty() && !hides && !raises) {
            return rows;
        }
        Input all = raises
                ? analysis.policies.unread.noted(rows.asInput(analysis.functions))
                : rows.asInput(analysis.functions);
        if (hides) {
            DefinerArguments.check(call, all.plan());
        }
        Input shown = hides ? analysis.views.fenced(all) : all;
        return new Rows(
                Plan.Select.of(shown.plan(), conditions, List.of()).arranged(Plan.Arrangement.ordered(shown.order())),
                shown.names().columns(),
                shown.sequence());
    }

    /** The value of a function that returns no set: that of its query's first row. */
    private Expr single(Invocation call, Query body) {
        Optional<Expr> bare = bareExpression(body)
                .filter(_ -> !call.returnsRows())
                .map(node -> analysis.expressions(call.scope().inner(FromNamespace.EMPTY))
                        .analyze(node))
                .filter(value -> !value.contains(Aggregate.class::isInstance) && !Core.returnsSet(value));
        if (bare.isPresent()) {
            return types.checkedResult(
                    call, 0, types.assign(bare.get(), call.columns().getFirst().type()));
        }
        return firstValues(asValues(call, declared(call, query(call, body)))).getFirst();
    }

    /** Those of the first row, or nulls. */
    public List<Expr> firstValues(Rows rows) {
        List<Expr> values = rows.values();
        boolean hasSets = values.stream().anyMatch(Core::returnsSet);
        if (rows.select().equals(Plan.Select.of(Plan.Values.ONE_ROW, List.of(), List.of()))
                && values.stream().noneMatch(value -> value.contains(Aggregate.class::isInstance))
                && !hasSets) {
            return values;
        } else if (values.size() > 1 && (hasSets || !isByKey(rows.project(values)))) {
            // Subqueries that differ might not take the same row.
            var row = new NamedValue("", Core.row(NamedValue.names(rows.columns()), values));
            return Core.fields(firstValues(new Rows(rows.select(), List.of(row), rows.sequence()))
                    .getFirst());
        }
        Rows first = firstRow(rows);
        return first.values().stream()
                .<Expr>map(value -> Expr.Subquery.of(Expr.Subquery.Form.SCALAR, first.project(List.of(value))))
                .toList();
    }

    private Rows query(Invocation call, Query body) {
        return analysis.queries.analyze(body, call.scope()).known(analysis.functions);
    }

    /** The one expression of a query that is nothing else. */
    private static Optional<Node> bareExpression(Query query) {
        return query.body() instanceof Query.Select select
                        && select.targets().size() == 1
                        && query.equals(Query.of(Query.Select.of(select.targets(), List.of())))
                ? Optional.of(select.targets().getFirst().value())
                : Optional.empty();
    }

    /** With the columns that the function declares. A body may give a row as its columns or as one value. */
    public Rows declared(Invocation call, Rows rows) {
        List<NamedValue> given = rows.columns();
        if (call.returnsRows()
                && given.size() == 1
                && given.getFirst().value().type().is(Kind.RECORD)
                && !call.columns().getFirst().type().is(Kind.RECORD)) {
            given = ExpressionAnalyzer.fields(given.getFirst().value());
        }
        DeclaredTypes.requireCount(given.size(), call.columns().size());
        List<NamedValue> columns = new ArrayList<>();
        for (NamedValue value : given) {
            NamedValue column = types.assign(value, call.columns().get(columns.size()));
            Expr checked = types.checkedResult(call, columns.size(), column.value());
            Expr collated = call.collated(analysis, columns.size(), checked);
            if (Derivation.of(collated).collation() != Derivation.of(checked).collation()
                    && call.mayBePulledUp()
                    && !analysis.policies.areOpen()) {
                // PostgreSQL then compares by the declared collation, but sorts and groups by the body's.
                throw PgException.unsupported("a column whose collation is not that of the function's result");
            }
            columns.add(column.with(collated));
        }
        return new Rows(rows.select(), columns, rows.sequence());
    }

    private static Rows asValues(Invocation call, Rows rows) {
        return call.returnsRows()
                ? new Rows(
                        rows.select(),
                        List.of(new NamedValue("", Core.row(NamedValue.names(rows.columns()), rows.values()))),
                        rows.sequence())
                : rows;
    }

    private Rows firstRow(Rows rows) {
        Plan.Select select = rows.project(rows.values());
        if (select.hasAtMostOneRow() || isByKey(select)) {
            return rows;
        }
        Plan.Arrangement own = select.arrangement();
        if (own.isCut()) {
            Input all = rows.asInput(analysis.functions);
            return firstRow(new Rows(
                    Plan.Select.of(all.plan(), List.of(), List.of()).arranged(Plan.Arrangement.ordered(all.order())),
                    all.names().columns(),
                    all.sequence()));
        }
        var one = new Plan.Arrangement(
                own.distinctOn(), own.order(), new Expr.Constant(1L, SqlType.INT8), own.offset(), own.usual());
        return Limits.runnable(
                analysis.functions, new Rows(rows.select().arranged(one), rows.columns(), rows.sequence()).forCut());
    }

    /** Whether it asks one table for one value of its primary key, and so needs no limit. */
    public static boolean isByKey(Plan.Select select) {
        if (!(select.from() instanceof Plan.Scan scan)
                || scan.table().primaryKey().isEmpty()) {
            return false;
        }
        Set<Integer> fixed = new HashSet<>();
        for (Expr condition : select.where()) {
            if (Comparison.of(condition).equals(Optional.of(Comparison.EQUAL))) {
                for (List<Expr> sides :
                        List.of(condition.children(), condition.children().reversed())) {
                    if (sides.getFirst() instanceof Slot slot
                            && scan.slots().contains(slot)
                            && sides.getLast().isRepeatable()
                            && Collections.disjoint(sides.getLast().slots(), scan.slots())) {
                        fixed.add(scan.column(slot).id());
                    }
                }
            }
        }
        return fixed.containsAll(scan.table().primaryKey())
                && select.outputs().stream().noneMatch(output -> Core.returnsSet(output.value()));
    }
}
