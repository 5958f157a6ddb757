package io.tidewater.dialect.analysis.plpgsql;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.expression.CastAnalyzer;
import io.tidewater.dialect.analysis.expression.DomainCasts;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.inline.Attempts;
import io.tidewater.dialect.analysis.inline.Checks;
import io.tidewater.dialect.analysis.inline.DeclaredTypes;
import io.tidewater.dialect.analysis.inline.Invocation;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.rewrite.Junctions;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Procedure;
import io.tidewater.dialect.syntax.Procedure.Step;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.SourceFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns a body in PL/pgSQL into one expression or query, by way of its {@link Course}. Each step is analyzed once. A variable stands
 * for what was last assigned to it, and where paths meet, for a choice among their values.
 */
public final class ProcedureInliner {
    private static final String FOUND = "found";

    /** In a handler, these are PostgreSQL's own. */
    private static final Set<String> OF_ERRORS = Set.of("sqlstate", "sqlerrm");

    /** A variable's value is written out for each use, so it can double with each step. */
    private static final int MAX_SIZE = 100_000;

    private final Analysis analysis;
    private final Functions functions;
    private final Invocation call;
    private final Procedure body;
    private final DeclaredTypes types;
    private final Map<String, ResultColumn> declared = new HashMap<>();
    private final Set<String> records = new HashSet<>();
    private final List<Rows> returned = new ArrayList<>();

    /** Of the branch that is being followed. */
    private List<Course.Event> events = new ArrayList<>();

    private Place place = Place.START;
    private int openHandlers;

    /** Some steps, and the place after them. */
    private record Stretch(Course course, Place end) {}

    public ProcedureInliner(Analysis analysis, Invocation call, Procedure body) {
        this.analysis = analysis;
        this.functions = analysis.functions;
        this.call =
                call.with(call.arguments().stream().map(Checks::inFrontOfSets).toList());
        this.body = body;
        types = new DeclaredTypes(analysis);
    }

    public Expr value() {
        if (call.returnsRows()) {
            throw refusal("it returns a row");
        } else if (!outputs().isEmpty()) {
            throw refusal("it has an OUT parameter");
        }
        return outcome(Attempts.Fault.of(
                        SqlState.FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                        "control reached end of function without RETURN")
                .raised(functions, call.columns().getFirst().type()));
    }

    public Rows rows() {
        Expr check = Checks.ofSet(outcome(Core.TRUE));
        List<NamedValue> nulls = call.columns().stream()
                .map(column -> new NamedValue(column.name(), Expr.nothing(column.type())))
                .toList();
        return filtered(
                switch (returned.size()) {
                    case 0 -> Rows.of(Plan.Values.ONE_ROW, List.of(Expr.bool(false)), nulls);
                    case 1 -> returned.getFirst();
                    default -> returnedInTurn();
                },
                check);
    }

    private Rows returnedInTurn() {
        Rows all = IntStream.range(0, returned.size())
                .mapToObj(this::numbered)
                .reduce((left, right) -> open(analysis.queries.unionAll(left, right)))
                .orElseThrow();
        int width = call.columns().size();
        return new Rows(
                all.select(),
                all.columns().subList(0, width),
                Sequence.by(all.values().stream()
                        .skip(width)
                        .map(SortKey::ascending)
                        .toList()));
    }

    /** With two more columns: the query's turn, and each row's place in the query's own order, if it has one. */
    private Rows numbered(int turn) {
        Input rows = returned.get(turn).asInput(functions);
        List<SortKey> order = rows.knownOrder().keys();
        List<NamedValue> columns = new ArrayList<>(rows.names().columns());
        columns.add(new NamedValue("", Expr.integer(turn)));
        columns.add(new NamedValue(
                "", order.isEmpty() ? Expr.integer(0) : Aggregate.numbering(AggregateFunction.ROW_NUMBER, order)));
        return Rows.of(rows.plan(), List.of(), columns);
    }

    private Expr outcome(Expr ofEnd) {
        try {
            enter();
            body.variables().forEach(this::declare);
            follow(List.of(body.block()));
            return bounded(new Course(events)
                    .value(
                            functions,
                            exit -> switch (exit) {
                                case Course.Return(var value) -> value;
                                case Course.Raise raise -> raise.fault().raised(functions, ofEnd.type());
                            },
                            ofEnd));
        } catch (PgException e) {
            throw e.state() == SqlState.STATEMENT_TOO_COMPLEX ? tooLarge() : e;
        }
    }

    private List<SourceFunction.Argument> outputs() {
        return parameters("obt");
    }

    private List<SourceFunction.Argument> parameters(String modes) {
        return call.function()
                .declaration()
                .orElseThrow(() -> FunctionCatalog.outdated(call.function()))
                .argumentsIn(modes);
    }

    /** The caller computes every argument, beyond the reach of any handler. */
    private void enter() {
        for (SourceFunction.Argument parameter : parameters("ibvot")) {
            if (parameter.name().equals(FOUND) || OF_ERRORS.contains(parameter.name())) {
                throw refusal("it has a parameter named " + parameter.name());
            }
        }
        call.arguments().forEach(this::compute);
        set(new NamedValue(FOUND, Expr.bool(false)));
        if (!outputs().isEmpty()) {
            if (!parameters("b").isEmpty() || outputs().size() != call.columns().size()) {
                throw refusal("it has an INOUT parameter, or an OUT parameter that is a row");
            }
            call.columns().forEach(output -> set(new NamedValue(output.name(), Expr.nothing(output.type()))));
        }
    }

    private void declare(Procedure.Variable variable) {
        if (OF_ERRORS.contains(variable.name())) {
            throw refusal("it has a variable named " + variable.name());
        } else if (variable.isRecord()) {
            records.add(variable.name());
            set(new NamedValue(variable.name(), Variables.SHAPELESS));
            return;
        }
        var nothing = new Node.Cast(Node.NULL, variable.type());
        if (new DomainCasts(expressions()).analyze(nothing).isPresent()) {
            throw refusal("its variable " + variable.name() + " is of a domain");
        }
        SqlType type = expressions().analyze(nothing).type().plain();
        declared.put(variable.name(), new ResultColumn(variable.name(), type, CastAnalyzer.modifier(variable.type())));
        assign(List.of(variable.name()), List.of(analyze(variable.initial())));
    }

    private void follow(List<Step> steps) {
        for (Step step : steps) {
            if (!new Course(events).canReachItsEnd()) {
                return;
            }
            analysis.step();
            switch (step) {
                case Procedure.Assign(var target, var value) -> assign(List.of(target), List.of(analyze(value)));
                case Procedure.Fetch fetch -> fetch(fetch);
                case Procedure.Compute(Node.Name name) when namesCaughtError(name) -> {}
                case Procedure.Compute(var value) -> compute(Casts.known(functions, analyze(value)));
                case Procedure.If(var test, var then, var otherwise) -> {
                    Expr condition = Junctions.isTrue(compute(converted(analyze(test), SqlType.BOOL)));
                    branch(
                            condition,
                            from(place.where(condition), () -> follow(then)),
                            from(place.where(Core.not(condition)), () -> follow(otherwise)));
                }
                case Procedure.Block block -> attempt(block);
                case Procedure.ReturnQuery(var query) -> returnQuery(query);
                case Procedure.Return(var value) -> returnValue(value);
                case Procedure.Leave _ -> events.add(new Course.Return(Core.TRUE));
                case Procedure.Raise(var state, var message) -> {
                    if (!place.caught().isEmpty() && !Attempts.canBeCaught(state.code())) {
                        throw refusal("it may catch the error " + state.code());
                    }
                    events.add(new Course.Raise(Attempts.Fault.of(state, message), place.variables()));
                }
            }
        }
    }

    private Stretch from(Place start, Runnable steps) {
        Place outerPlace = place;
        List<Course.Event> outerEvents = events;
        place = start;
        events = new ArrayList<>();
        steps.run();
        var stretch = new Stretch(new Course(List.copyOf(events)), place.catching(outerPlace.caught()));
        place = outerPlace;
        events = outerEvents;
        return stretch;
    }

    private void branch(Expr condition, Stretch then, Stretch otherwise) {
        var branch = new Course.Branch(condition, then.course, otherwise.course);
        events.add(branch);
        if (!then.course.canReachItsEnd() || !otherwise.course.canReachItsEnd()) {
            place = then.course.canReachItsEnd() ? then.end : otherwise.end;
            return;
        }
        Expr goesOn = Course.of(branch).withoutComputations().value(functions, _ -> Expr.bool(false), Core.TRUE);
        place = place.where(bounded(goesOn))
                .with(Variables.whereMeeting(
                        List.of(then.end.variables(), otherwise.end.variables()),
                        values -> bounded(Course.either(functions, condition, values.getFirst(), values.getLast()))));
    }

    /** Every error that a handler may catch is an exit of the block, so whether it does can be asked before the block runs. */
    private void attempt(Procedure.Block block) {
        if (block.handlers().isEmpty()) {
            follow(block.steps());
            return;
        }
        Set<String> codes = new HashSet<>(place.caught());
        block.handlers().forEach(handler -> codes.addAll(handler.codes()));
        handle(from(place.catching(codes), () -> follow(block.steps())), block.handlers());
    }

    private void handle(Stretch block, List<Procedure.Handler> handlers) {
        List<Course.Raise> raises = block.course
                .exits()
                .filter(Course.Raise.class::isInstance)
                .map(Course.Raise.class::cast)
                .toList();
        if (handlers.isEmpty() || raises.isEmpty()) {
            events.addAll(block.course.events());
            place = block.end;
            return;
        }
        Procedure.Handler handler = handlers.getFirst();
        Expr catches = bounded(block.course.value(
                functions,
                exit -> exit instanceof Course.Raise raise
                        ? raise.fault().isCaughtBy(handler.codes())
                        : Expr.bool(false),
                Expr.bool(false)));
        Course choices = block.course.withoutComputations();
        Variables atError = Variables.whereMeeting(Lists.transform(raises, Course.Raise::variables), values -> {
            Expr none = Expr.nothing(values.getFirst().type());
            return bounded(choices.value(
                    functions,
                    exit -> exit instanceof Course.Raise raise ? values.get(raises.indexOf(raise)) : none,
                    none));
        });
        branch(
                catches,
                from(place.where(catches).with(atError), () -> followHandler(handler)),
                from(place.where(Core.not(catches)), () -> handle(block, handlers.subList(1, handlers.size()))));
    }

    private void followHandler(Procedure.Handler handler) {
        openHandlers++;
        follow(handler.steps());
        openHandlers--;
    }

    /** Reading such a variable cannot fail. */
    private boolean namesCaughtError(Node.Name name) {
        return openHandlers > 0 && OF_ERRORS.contains(String.join(".", name.parts()));
    }

    private void set(NamedValue variable) {
        place = place.with(place.variables().with(variable));
    }

    /** All values are computed before the first is converted. */
    private void assign(List<String> targets, List<Expr> values) {
        List<Expr> given = values.size() == 1 ? values : compute(values);
        for (int i = 0; i < targets.size(); i++) {
            ResultColumn variable = declared.get(targets.get(i));
            if (variable == null) {
                throw refusal("it assigns to " + targets.get(i) + ", which is not one of its variables");
            }
            NamedValue assigned =
                    types.assign(new NamedValue(variable.name(), converted(given.get(i), variable.type())), variable);
            set(assigned.with(call.collated(compute(assigned.value()))));
        }
    }

    private void fetch(Procedure.Fetch fetch) {
        Rows rows = query(fetch.query());
        List<String> targets = fetch.targets();
        if (targets.isEmpty()) {
            if (rows.values().stream().anyMatch(this::canFail)) {
                throw refusal("it uses PERFORM for more than FOUND");
            }
            setFound(compute(analyze(new Node.Exists(fetch.query()))));
            return;
        }
        Expr found = hasRows(fetch.query());
        List<Expr> values = analysis.inliner.firstValues(rows);
        if (targets.size() == 1 && records.contains(targets.getFirst())) {
            set(new NamedValue(targets.getFirst(), Core.row(NamedValue.names(rows.columns()), compute(values))));
        } else {
            DeclaredTypes.requireCount(values.size(), targets.size());
            assign(targets, values);
        }
        setFound(found);
    }

    /** For a query whose values are computed. It has no risks but theirs. */
    private Expr hasRows(Query query) {
        return guarded(analysis.policies.unread.unnoted(() -> analyze(new Node.Exists(query))));
    }

    /** A declared variable of that name hides PostgreSQL's own. */
    private void setFound(Expr value) {
        if (!declared.containsKey(FOUND) && !records.contains(FOUND)) {
            set(new NamedValue(FOUND, value));
        }
    }

    /** The result is converted beyond the reach of any handler. */
    private void returnValue(Node value) {
        Expr result =
                converted(compute(analyze(value)), call.columns().getFirst().type());
        events.add(new Course.Return(types.checkedResult(call, 0, result)));
    }

    /** PostgreSQL computes all the rows, whichever of them the caller reads. */
    private void returnQuery(Query query) {
        if (!place.caught().isEmpty()) {
            throw refusal("it uses RETURN QUERY in a block that catches errors");
        }
        Input given = result(query);
        Plan rows = Checks.takenFrom(given.plan(), this::compute);
        requireFollowable(rows);
        var guard = new StepGuard(functions, place, rows.outerSlots());
        Plan guarded = guard.guarded(rows);
        returned.add(
                filtered(open(new Input(guarded, given.names(), given.order(), given.sequence())), place.isReached()));
        if (guard.failsLate()) {
            compute(Checks.computing(result(query)));
        } else {
            guard.earlyRisks().forEach(this::compute);
        }
        setFound(hasRows(query));
    }

    private Input result(Query query) {
        Rows rows = query(query);
        if (!Lists.transform(rows.values(), value -> value.type().oid())
                .equals(Lists.transform(call.columns(), column -> column.type().oid()))) {
            throw new PgException(SqlState.DATATYPE_MISMATCH, "structure of query does not match function result type");
        }
        return analysis.inliner.declared(call, rows).asInput(functions);
    }

    @CanIgnoreReturnValue
    private Expr compute(Expr value) {
        return compute(List.of(value)).getFirst();
    }

    /** Adds to the course all that can fail in the values of one step. Every value of the body passes through here. */
    private List<Expr> compute(List<Expr> values) {
        // Subqueries that share a part must be rewritten together.
        Expr written =
                values.size() == 1 ? values.getFirst() : Core.row(Collections.nCopies(values.size(), ""), values);
        Expr whole = bounded(Checks.inFrontOfSets(written));
        requireFollowable(Plan.Select.of(Plan.Values.ONE_ROW, List.of(whole), List.of()));
        StepGuard guard = guardOf(whole);
        Expr guarded = guard.guarded(whole);
        List<Expr> results = values.size() == 1 ? List.of(guarded) : Core.fields(guarded);
        if (guard.failsOnRows() && !place.caught().isEmpty()) {
            throw refusal("it catches errors that depend on rows");
        } else if (!place.isPlain()) {
            guard.earlyRisks()
                    .forEach(risk -> raiseIfFailing(
                            risk,
                            Checks.surelyComputes(whole, risk)
                                    || values.stream().allMatch(Expr::isKnownEarly)));
        } else if (!guard.earlyRisks().isEmpty()) {
            events.add(new Course.Computation(guarded, guard.earlyRisks()));
            place = place.after(guard.earlyRisks());
        }
        if (guard.failsLate()) {
            results.forEach(result -> events.add(new Course.Computation(result, List.of(result))));
        }
        place = place.after(results);
        return results;
    }

    /** @param isSure whether PostgreSQL computes it whenever it comes to this step */
    private void raiseIfFailing(Expr early, boolean isSure) {
        Attempts.Fault fault = Attempts.faultOf(early);
        var raise = new Course.Raise(isSure ? fault : fault.refusedIfCaughtBy(place.caught()), place.variables());
        events.add(new Course.Branch(fault.occurs(), Course.of(raise), Course.EMPTY));
        place = place.where(Core.not(fault.occurs())).after(List.of(Attempts.orNull(early)));
    }

    private Expr guarded(Expr value) {
        return guardOf(value).guarded(Checks.inFrontOfSets(value));
    }

    private boolean canFail(Expr value) {
        StepGuard guard = guardOf(value);
        var _ = guard.guarded(value);
        return guard.failsLate() || !guard.earlyRisks().isEmpty();
    }

    private StepGuard guardOf(Expr value) {
        return new StepGuard(functions, place, Plan.slotsReadBy(List.of(value)));
    }

    private static void requireFollowable(Plan step) {
        if (step.isVolatile()) {
            throw refusal("it calls a volatile function");
        } else if (step.outerSlots().contains(Variables.SHAPELESS)) {
            throw refusal("it reads a record that may be unassigned, or whose columns depend on the path taken");
        }
    }

    /** As an assignment converts it, or else by way of its text. */
    private Expr converted(Expr value, SqlType type) {
        return Coercion.isAssignable(value.type(), type)
                ? types.assign(value, type)
                : Casts.explicit(
                        functions, value.type().kind().isString() ? value : TextForms.print(functions, value), type);
    }

    private Expr analyze(Node node) {
        return expressions().perRow(node, "expressions of PL/pgSQL");
    }

    private Rows query(Query query) {
        return analysis.queries.analyze(query, scope()).known(functions);
    }

    private ExpressionAnalyzer expressions() {
        return analysis.expressions(scope().inner(FromNamespace.EMPTY));
    }

    private Scope scope() {
        return call.scope(place.variables().all(), body.precedence());
    }

    private static Rows open(Input rows) {
        return new Rows(
                Plan.Select.of(rows.plan(), List.of(), List.of()).arranged(Plan.Arrangement.ordered(rows.order())),
                rows.names().columns(),
                rows.sequence());
    }

    /** @param rows without a limit of their own */
    private static Rows filtered(Rows rows, Expr condition) {
        List<Expr> where = Stream.concat(rows.select().where().stream(), Core.conjuncts(condition).stream())
                .toList();
        return new Rows(rows.select().filtered(where), rows.columns(), rows.sequence());
    }

    private static Expr bounded(Expr value) {
        if (Call.size(value) > MAX_SIZE) {
            throw tooLarge();
        }
        return value;
    }

    private static PgException tooLarge() {
        return refusal("it grows too large when its variables are written out");
    }

    private static PgException refusal(String reason) {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, reason);
    }
}
