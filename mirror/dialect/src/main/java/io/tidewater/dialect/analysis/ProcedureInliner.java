package io.tidewater.dialect.analysis;

import com.google.common.collect.Lists;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Procedure;
import io.tidewater.dialect.syntax.Procedure.Step;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Turns a body in PL/pgSQL into one expression or query, by following each of its paths. A variable stands for what was last
 * assigned to it on that path.
 */
final class ProcedureInliner {
    private static final String FOUND = "found";

    /** Gives a failing call a type. In a CASE's condition, DuckDB would compute that while it plans. */
    private static final Operation FAILURE =
            Operation.sql("failure", "CAST($0 AS $T)").computedBy(arguments -> arguments.get(0));

    /** What a function gives, and how the results of its paths make one. */
    private interface Results<T> {
        /** Of a path that ends at this step. */
        T ending(Step last, State state);

        T either(Expr condition, T then, T otherwise);

        /** PostgreSQL computes a variable's value there and then, so that can fail even if nothing reads it. */
        T after(Expr value, T rest);

        default T including(Rows returned, T rest) {
            throw refusal("it uses RETURN QUERY in this place");
        }
    }

    /**
     * A place on a path.
     *
     * @param reached the conditions of the branches that lead there
     */
    private record State(Map<String, NamedValue> variables, List<Expr> reached) {
        State with(NamedValue variable) {
            Map<String, NamedValue> all = new HashMap<>(variables);
            all.put(variable.name(), variable);
            return new State(all, reached);
        }

        State where(Expr condition) {
            return new State(variables, plus(reached, condition));
        }
    }

    /** @param check true, unless the function fails */
    private record Returned(Expr check, List<Rows> arms) {}

    private final Analysis analysis;
    private final Invocation call;
    private final Procedure body;
    private final DeclaredTypes types;
    private final Map<String, ResultColumn> declared = new HashMap<>();
    private final Set<String> records = new HashSet<>();

    ProcedureInliner(Analysis analysis, Invocation call, Procedure body) {
        this.analysis = analysis;
        this.call = call;
        this.body = body;
        types = new DeclaredTypes(analysis);
    }

    Expr value() {
        if (call.returnsRows()) {
            throw refusal("it returns a row");
        }
        return run(new Values());
    }

    Rows rows() {
        Returned all = run(new Sets());
        List<NamedValue> nulls = call.columns().stream()
                .map(column -> new NamedValue(column.name(), Expr.nothing(column.type())))
                .toList();
        return all.arms.stream()
                .map(arm -> filtered(arm, all.check))
                .reduce((left, right) -> open(analysis.queries.unionAll(left, right)))
                .orElseGet(() -> Rows.of(Plan.Values.ONE_ROW, List.of(Core.not(all.check)), nulls));
    }

    private <T> T run(Results<T> results) {
        var state = new State(Map.of(), List.of()).with(new NamedValue(FOUND, Core.not(Core.TRUE)));
        if (call.sql().result().relation() == 0
                && (!call.returnsRows() || call.sql().result().name().equals("record"))) {
            // Output parameters are variables too.
            for (ResultColumn output : call.columns()) {
                state = state.with(new NamedValue(output.name(), Expr.nothing(output.type())));
            }
        }
        return declare(body.variables(), state, results);
    }

    private <T> T declare(List<Procedure.Variable> left, State state, Results<T> results) {
        if (left.isEmpty()) {
            return follow(List.of(body.block()), state, results, end -> results.ending(new Procedure.Leave(), end));
        }
        Procedure.Variable variable = left.getFirst();
        if (variable.isRecord()) {
            records.add(variable.name());
            var unassigned = new NamedValue(variable.name(), Expr.nothing(SqlType.TEXT));
            return declare(left.subList(1, left.size()), state.with(unassigned), results);
        }
        var nothing = new Node.Cast(Node.NULL, variable.type());
        if (new DomainCasts(expressions(state)).analyze(nothing).isPresent()) {
            throw refusal("its variable " + variable.name() + " is of a domain");
        }
        SqlType type = expressions(state).analyze(nothing).type().plain();
        declared.put(variable.name(), new ResultColumn(variable.name(), type, CastAnalyzer.modifier(variable.type())));
        return assign(
                variable.name(),
                analyze(variable.initial(), state),
                state,
                results,
                next -> declare(left.subList(1, left.size()), next, results));
    }

    /** @param onward goes on where the steps end without a RETURN */
    private <T> T follow(List<Step> steps, State state, Results<T> results, Function<State, T> onward) {
        analysis.step();
        if (steps.isEmpty()) {
            return onward.apply(state);
        }
        Function<State, T> rest = next -> follow(steps.subList(1, steps.size()), next, results, onward);
        return switch (steps.getFirst()) {
            case Procedure.Assign(var target, var value) -> assign(target, analyze(value, state), state, results, rest);
            case Procedure.Fetch fetch -> fetch(fetch, state, results, rest);
            case Procedure.Compute(var value) ->
                results.after(
                        guarded(Casts.known(analysis.functions, analyze(value, state)), state), rest.apply(state));
            case Procedure.If(var test, var then, var otherwise) -> {
                Expr condition = Paths.isTrue(guarded(converted(analyze(test, state), SqlType.BOOL), state));
                yield results.either(
                        condition,
                        follow(then, state.where(condition), results, rest),
                        follow(otherwise, state.where(Core.not(condition)), results, rest));
            }
            case Procedure.Block block -> attempt(block, state, results, rest);
            case Procedure.ReturnQuery(var query) ->
                results.including(returned(query, state), rest.apply(state.with(found(query, state))));
            case Procedure.Return _, Procedure.Leave _, Procedure.Raise _ -> results.ending(steps.getFirst(), state);
        };
    }

    private <T> T assign(String target, Expr value, State state, Results<T> results, Function<State, T> rest) {
        ResultColumn variable = declared.get(target);
        if (variable == null) {
            throw refusal("it assigns to " + target + ", which is not one of its variables");
        }
        NamedValue assigned = types.assign(new NamedValue(target, converted(value, variable.type())), variable);
        Expr held = guarded(assigned.value(), state);
        return results.after(held, rest.apply(state.with(assigned.with(call.collated(held)))));
    }

    private <T> T fetch(Procedure.Fetch fetch, State state, Results<T> results, Function<State, T> rest) {
        Rows rows = analysis.queries.analyze(fetch.query(), scope(state)).known(analysis.functions);
        if (fetch.targets().size() == 1 && records.contains(fetch.targets().getFirst())) {
            State next = state.with(found(fetch.query(), state));
            return fetchRecord(fetch.targets().getFirst(), rows, next, results, rest);
        } else if (!fetch.targets().isEmpty()) {
            DeclaredTypes.requireCount(rows.columns().size(), fetch.targets().size());
        } else if (rows.values().stream().anyMatch(Paths::canFailAnywhere)) {
            throw refusal("it uses PERFORM for more than FOUND");
        }
        List<Expr> values = fetch.targets().isEmpty() ? List.of() : analysis.inliner.firstValues(rows);
        Function<State, T> onward = rest;
        for (int i = 0; i < fetch.targets().size(); i++) {
            String target = fetch.targets().get(i);
            Expr value = values.get(i);
            Function<State, T> later = onward;
            onward = next -> assign(target, value, next, results, later);
        }
        NamedValue found = found(fetch.query(), state);
        T result = onward.apply(state.with(found));
        return fetch.targets().isEmpty() ? results.after(found.value(), result) : result;
    }

    private <T> T fetchRecord(String target, Rows rows, State state, Results<T> results, Function<State, T> rest) {
        List<Expr> fields = analysis.inliner.firstValues(rows).stream()
                .map(value -> guarded(value, state))
                .toList();
        T result = rest.apply(state.with(new NamedValue(target, Core.row(NamedValue.names(rows.columns()), fields))));
        for (Expr field : fields.reversed()) {
            result = results.after(field, result);
        }
        return result;
    }

    private NamedValue found(Query query, State state) {
        return new NamedValue(FOUND, guarded(analyze(new Node.Exists(query), state), state));
    }

    private Rows returned(Query query, State state) {
        Rows rows = analysis.queries.analyze(query, scope(state)).known(analysis.functions);
        if (!Lists.transform(rows.values(), value -> value.type().oid())
                .equals(Lists.transform(call.columns(), column -> column.type().oid()))) {
            throw new PgException(SqlState.DATATYPE_MISMATCH, "structure of query does not match function result type");
        }
        Input given = analysis.inliner.declared(call, rows).asInput(analysis.functions);
        return open(new Input(
                Paths.guarded(given.plan(), state.reached, computed(state)),
                given.names(),
                given.order(),
                given.sequence()));
    }

    /** Only errors in what is known early can be caught, by trying that before the query runs. Any other such error shows. */
    private <T> T attempt(Procedure.Block block, State state, Results<T> results, Function<State, T> rest) {
        if (block.handlers().isEmpty()) {
            return follow(block.steps(), state, results, rest);
        }
        Expr tried = follow(block.steps(), new State(state.variables, List.of()), new Trial(), _ -> Core.TRUE);
        if (tried.isKnownEarly()) {
            return handle(block, block.handlers(), tried, state, results, rest);
        } else if (DefinerArguments.canFailOnRows(tried)) {
            throw refusal("it catches errors that depend on rows");
        }
        return follow(block.steps(), state, results, rest);
    }

    private <T> T handle(
            Procedure.Block block,
            List<Procedure.Handler> left,
            Expr tried,
            State state,
            Results<T> results,
            Function<State, T> rest) {
        if (left.isEmpty()) {
            return follow(block.steps(), state, results, rest);
        }
        Expr fails = Paths.fails(tried, left.getFirst().codes());
        return results.either(
                fails,
                follow(left.getFirst().steps(), interrupted(block, state).where(fails), results, rest),
                handle(block, left.subList(1, left.size()), tried, state.where(Core.not(fails)), results, rest));
    }

    /** A handler sees the assignments that came before the error. Which those were is not known, so reading them is an error. */
    private State interrupted(Procedure.Block block, State before) {
        State state = before;
        for (String name : assignedIn(block.steps().subList(0, stepsThatMayHaveRun(block)))) {
            String message = "reading %s in the function \"%s\" after an error is not supported"
                    .formatted(name, call.function().name());
            NamedValue variable = before.variables.get(name);
            if (variable != null) {
                state = state.with(variable.with(failure(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        message,
                        variable.value().type())));
            }
        }
        return state;
    }

    private static int stepsThatMayHaveRun(Procedure.Block block) {
        List<Step> steps = block.steps();
        return !steps.isEmpty() && steps.getLast() instanceof Procedure.Assign ? steps.size() - 1 : steps.size();
    }

    private static List<String> assignedIn(List<Step> steps) {
        return steps.stream()
                .flatMap(step -> switch (step) {
                    case Procedure.Assign assign -> Stream.of(assign.target());
                    case Procedure.Fetch fetch -> Stream.concat(Stream.of(FOUND), fetch.targets().stream());
                    case Procedure.If choice ->
                        Stream.concat(assignedIn(choice.then()).stream(), assignedIn(choice.otherwise()).stream());
                    case Procedure.Block block ->
                        Stream.concat(
                                        Stream.of(block.steps()),
                                        block.handlers().stream().map(Procedure.Handler::steps))
                                .flatMap(some -> assignedIn(some).stream());
                    case Procedure.Compute _,
                            Procedure.Return _,
                            Procedure.ReturnQuery _,
                            Procedure.Leave _,
                            Procedure.Raise _ -> Stream.<String>empty();
                })
                .toList();
    }

    private final class Values implements Results<Expr> {
        private final SqlType type = call.columns().getFirst().type();

        @Override
        public Expr ending(Step last, State state) {
            return switch (last) {
                case Procedure.Return(var value) ->
                    guarded(types.checkedResult(call, 0, converted(analyze(value, state), type)), state);
                case Procedure.Raise(var error, var message) -> failure(error, message, type);
                default ->
                    failure(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "the function \"%s\" ends without RETURN of a value"
                                    .formatted(call.function().name()),
                            type);
            };
        }

        @Override
        public Expr either(Expr condition, Expr then, Expr otherwise) {
            return Paths.asJunction(condition, then, otherwise)
                    .orElseGet(() -> Choices.when(analysis.functions, List.of(condition), List.of(then, otherwise)));
        }

        @Override
        public Expr after(Expr value, Expr rest) {
            Expr check = Paths.check(value);
            if (check.equals(Core.TRUE) || Paths.alwaysComputes(rest, value)) {
                return rest;
            }
            return type.is(Kind.BOOL) && !rest.isKnownEarly()
                    ? Core.and(List.of(check, rest))
                    : either(check, rest, Expr.nothing(type));
        }
    }

    private final class Sets implements Results<Returned> {
        @Override
        public Returned ending(Step last, State state) {
            return switch (last) {
                case Procedure.Raise(var error, var message) ->
                    new Returned(failure(error, message, SqlType.BOOL), List.of());
                case Procedure.Leave _ -> new Returned(Core.TRUE, List.of());
                default -> throw refusal("it returns a set by other means than RETURN QUERY");
            };
        }

        @Override
        public Returned either(Expr condition, Returned then, Returned otherwise) {
            return new Returned(
                    then.check.equals(otherwise.check) ? then.check : Core.when(condition, then.check, otherwise.check),
                    Stream.concat(
                                    then.arms.stream().map(arm -> filtered(arm, condition)),
                                    otherwise.arms.stream().map(arm -> filtered(arm, Core.not(condition))))
                            .toList());
        }

        @Override
        public Returned after(Expr value, Returned rest) {
            return new Returned(Core.and(List.of(Paths.check(value), rest.check)), rest.arms);
        }

        @Override
        public Returned including(Rows returned, Returned rest) {
            return new Returned(rest.check, Lists.asList(returned, rest.arms.toArray(Rows[]::new)));
        }
    }

    /** An expression that computes all that a block does. A result is converted outside the block. */
    private final class Trial implements Results<Expr> {
        @Override
        public Expr ending(Step last, State state) {
            return switch (last) {
                case Procedure.Return(var value) -> Core.isNull(Casts.known(analysis.functions, analyze(value, state)));
                case Procedure.Raise(var error, var message) -> failure(error, message, SqlType.BOOL);
                default -> Core.TRUE;
            };
        }

        @Override
        public Expr either(Expr condition, Expr then, Expr otherwise) {
            return Core.when(condition, then, otherwise);
        }

        @Override
        public Expr after(Expr value, Expr rest) {
            return Core.when(Paths.computing(value), rest, Core.TRUE);
        }
    }

    /** As an assignment converts it, or else by way of its text. */
    private Expr converted(Expr value, SqlType type) {
        return Coercion.isAssignable(value.type(), type)
                ? types.assign(value, type)
                : Casts.explicit(
                        analysis.functions,
                        value.type().kind().isString() ? value : TextForms.print(analysis.functions, value),
                        type);
    }

    private Expr failure(SqlState error, String message, SqlType type) {
        Expr fails = analysis.functions.call("#fail", Expr.text(error.code()), Expr.text(message));
        return Call.of(FAILURE, type, fails);
    }

    private Expr analyze(Node node, State state) {
        Expr value = expressions(state).perRow(node, "expressions of PL/pgSQL");
        if (StandIns.isVolatile(value)) {
            throw refusal("it calls a volatile function");
        }
        return value;
    }

    private Expr guarded(Expr value, State state) {
        return Paths.guarded(value, state.reached, computed(state));
    }

    private List<Expr> computed(State state) {
        return Stream.concat(
                        call.arguments().stream(),
                        state.variables.values().stream().map(NamedValue::value))
                .toList();
    }

    private ExpressionAnalyzer expressions(State state) {
        return analysis.expressions(scope(state).inner(FromNamespace.EMPTY));
    }

    private Scope scope(State state) {
        return call.scope(List.copyOf(state.variables.values()), body.precedence());
    }

    private static Rows open(Input rows) {
        return new Rows(
                Plan.Select.of(rows.plan(), List.of(), List.of()).arranged(Plan.Arrangement.ordered(rows.order())),
                rows.names().columns(),
                rows.sequence());
    }

    /** @param rows without a limit of their own */
    private static Rows filtered(Rows rows, Expr condition) {
        List<Expr> where = Core.conjuncts(Core.and(plus(rows.select().where(), condition)));
        return new Rows(rows.select().filtered(where), rows.columns(), rows.sequence());
    }

    private static List<Expr> plus(List<Expr> some, Expr last) {
        return Stream.concat(some.stream(), Stream.of(last)).toList();
    }

    private static PgException refusal(String reason) {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, reason);
    }
}
