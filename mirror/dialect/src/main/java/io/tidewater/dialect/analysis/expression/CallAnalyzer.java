package io.tidewater.dialect.analysis.expression;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.SignalCall;
import io.tidewater.dialect.analysis.inline.Invocation;
import io.tidewater.dialect.analysis.inline.SourceCall;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.CitextFunctions;
import io.tidewater.dialect.function.CitextOperands;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.Overload.Role;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Analyzes calls of functions, aggregates and window functions. */
final class CallAnalyzer {
    private static final List<String> INTERVAL_PARTS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    /** The types whose names can be called to cast to them. */
    private static final Set<String> CASTS =
            Set.of("bool", "int2", "int4", "int8", "float4", "float8", "text", "date", "timestamptz", "oid");

    private static final Set<String> FOUND_LIKE_OPERATORS = Set.of("min", "max", "nullif");

    private final ExpressionAnalyzer expressions;
    private final Functions functions;

    CallAnalyzer(ExpressionAnalyzer expressions) {
        this.expressions = expressions;
        this.functions = expressions.functions;
    }

    Expr analyze(Node.Call call) {
        try {
            return call(call);
        } catch (PgException e) {
            throw e.position() == 0 && expressions.scope.arguments() == null ? e.at(call.offset()) : e;
        }
    }

    private Expr call(Node.Call call) {
        Optional<SourceCall> own = SourceCall.of(expressions, call);
        Optional<Invocation> invocation = own.flatMap(it -> it.invocation(expressions));
        if (invocation.isPresent()) {
            expressions.folder.noteInlined(call);
            return expressions.analysis.inliner.value(expressions, invocation.get());
        }
        String name = call.name();
        if (!Character.isLetter(name.charAt(0)) && !name.startsWith("_") && expressions.scope.arguments() == null) {
            throw PgException.unsupported("function " + name);
        } else if (call.variadic()) {
            throw PgException.unsupported("VARIADIC");
        }
        List<Node> written = name.equals("make_interval") ? intervalParts(call.arguments()) : call.arguments();
        List<Expr> arguments = new ArrayList<>(own.map(SourceCall::values)
                .filter(_ -> written.equals(call.arguments())
                        && written.stream().noneMatch(Node.NamedArgument.class::isInstance))
                .orElseGet(() -> expressions.until(
                        written, value -> value != null && name.equals("coalesce"), expressions::analyze)));
        if (name.equals("clock_timestamp")) {
            expressions.analysis.effects.noteClock();
        } else if (name.equals("coalesce") && expressions.scope.arguments() == null) {
            arguments.forEach(argument -> ExpressionAnalyzer.refuseSets(argument, "COALESCE"));
            arguments.reversed().stream().skip(1).forEach(expressions::noteDeciding);
        }
        expressions.checkRivals(name.equals("nullif") ? "=" : name, arguments, call.builtIn());
        if (FOUND_LIKE_OPERATORS.contains(name) || CitextFunctions.overloads(name)) {
            arguments.replaceAll(
                    value -> call.builtIn() ? CitextOperands.asText(functions, value) : expressions.operand(value));
        }
        Node.Clauses clauses = call.clauses();
        Optional<Expr> special = clauses.equals(Node.Clauses.NONE)
                ? special(name, arguments).or(() -> defined(name, arguments))
                : Optional.empty();
        if (special.isPresent()) {
            return expressions.keepingRows(name, call.arguments(), special.get());
        }
        List<SortKey> order = sortKeys(clauses.order());
        if (clauses.withinGroup()) {
            order.forEach(key -> arguments.add(key.value()));
        }
        Functions.Resolved resolved = functions.resolve(name, arguments);
        Role role = resolved.overload().role();
        check(name, role, clauses, arguments.isEmpty());
        if (role == Role.SCALAR) {
            return expressions.keepingRows(name, call.arguments(), resolved.build(Aggregate.Clauses.NONE));
        }
        Expr filter = clauses.filter() == null
                ? Core.TRUE
                : expressions.condition(expressions.analyze(clauses.filter()), "FILTER");
        List<Expr> inputs = Lists.newArrayList(
                Iterables.concat(arguments, List.of(filter), Lists.transform(order, SortKey::value)));
        for (Expr input : inputs) {
            ExpressionAnalyzer.refuseSets(input, "the arguments of " + name);
            ExpressionAnalyzer.refuseWindows(input, "the arguments of " + name);
            if (clauses.over() == null) {
                ExpressionAnalyzer.refuseAggregates(input, "the arguments of another");
            }
        }
        if (clauses.distinct()
                && !Stream.concat(arguments.stream(), resolved.arguments().stream())
                        .toList()
                        .containsAll(order.stream().map(SortKey::value).toList())) {
            throw new PgException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        if (arguments.stream().anyMatch(Choices::isVolatile)) {
            // Equal calls would be computed once, so each repeat is made to look different.
            int repeats = expressions.volatileArguments.add(List.copyOf(arguments), 1);
            arguments.replaceAll(value -> repeats > 0 && Choices.isVolatile(value)
                    ? functions.inline("CASE WHEN random() > $2 THEN $1 END", List.of(value, Expr.integer(-repeats)))
                    : value);
            resolved = functions.resolve(name, arguments);
        }
        if (!filter.equals(Core.TRUE) && filter.isRepeatable()) {
            // The engine computes arguments ahead of the filter, which is often there to keep them from failing.
            UnaryOperator<Expr> guarded = value -> (value instanceof Call || value instanceof Expr.Each)
                            && !(value.isKnownEarly() && value.contains(Expr.Parameter.class::isInstance))
                    ? Choices.when(functions, List.of(filter), List.of(value, Expr.nothing(value.type())))
                    : value;
            int direct = clauses.withinGroup() ? arguments.size() - order.size() : 0;
            arguments.subList(direct, arguments.size()).replaceAll(guarded);
            order = SortKey.map(order, guarded);
            resolved = functions.resolve(name, arguments);
        }
        Aggregate.Window window =
                clauses.over() == null ? null : new WindowAnalyzer(expressions).analyze(name, clauses.over());

        Scope owner = window == null
                ? expressions.scope.ownerOfAggregate(
                        inputs.subList(clauses.withinGroup() ? arguments.size() - order.size() : 0, inputs.size()))
                : expressions.scope;
        List<SortKey> keys = order.isEmpty() && window == null && !clauses.distinct()
                ? owner.order()
                : SortKey.map(
                        order,
                        value -> Comparisons.orderKey(
                                functions, CitextFunctions.sortedValue(functions, name, arguments, value)));
        Expr result = resolved.build(new Aggregate.Clauses(clauses.distinct(), keys, filter, window));
        return window == null ? expressions.aggregateOf(owner, result) : result;
    }

    private List<SortKey> sortKeys(List<Query.SortItem> items) {
        return items.stream()
                .map(item -> expressions.sortKey(item, expressions.analyze(item.value())))
                .toList();
    }

    private static void check(String name, Role role, Node.Clauses clauses, boolean noArguments) {
        boolean aggregateClauses =
                clauses.star() || clauses.distinct() || !clauses.order().isEmpty() || clauses.filter() != null;
        boolean over = clauses.over() != null;
        String problem = switch (role) {
            case SCALAR -> aggregateClauses || over ? "is not an aggregate or window function" : null;
            case WINDOW -> !over ? "requires an OVER clause" : aggregateClauses ? "is not an aggregate function" : null;
            case ORDERED_SET -> clauses.withinGroup() && !clauses.distinct() ? null : "requires WITHIN GROUP";
            case AGGREGATE ->
                clauses.withinGroup()
                        ? "cannot have WITHIN GROUP"
                        : noArguments && !clauses.star() ? "must be called with *" : null;
        };
        if (problem != null) {
            throw new PgException(SqlState.WRONG_OBJECT_TYPE, name + " " + problem);
        } else if (over && (clauses.distinct() || !clauses.order().isEmpty())) {
            throw PgException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
        }
    }

    /** What looks like a function but follows rules of its own. */
    private Optional<Expr> special(String name, List<Expr> arguments) {
        if (arguments.isEmpty()) {
            return Optional.empty();
        }
        return Optional.ofNullable(
                switch (name) {
                    case "coalesce" -> Choices.coalesce(functions, arguments);
                    case "greatest", "least" -> Comparisons.extreme(functions, name.equals("greatest"), arguments);
                    case "nullif" ->
                        arguments.size() == 2
                                ? Choices.nullIf(functions, arguments.getFirst(), arguments.getLast())
                                : null;
                    case "grouping" ->
                        expressions.aggregateOf(
                                expressions.scope.ownerOfAggregate(arguments),
                                new Aggregate(
                                        AggregateFunction.GROUPING, SqlType.INT4, arguments, Aggregate.Clauses.NONE));
                    case "pg_typeof" ->
                        arguments.size() == 1 ? expressions.analysis.types.typeOf(arguments.getFirst()) : null;

                    default ->
                        arguments.size() == 1 && CASTS.contains(name)
                                ? Casts.explicit(functions, arguments.getFirst(), SqlType.parse(name))
                                : null;
                });
    }

    /** A function that the server defines. */
    private Optional<Expr> defined(String name, List<Expr> arguments) {
        List<CatalogFunction> overloads = expressions.analysis.catalog.functions(name);
        if (CatalogFunction.CURRENT_USER.contains(name)
                && expressions.analysis.readers.caller() instanceof Actor.Role owner) {
            return Optional.of(new Expr.Constant(owner.name(), SqlType.of(Kind.NAME)));
        } else if ((name.equals("current_database") || name.equals("current_catalog"))
                && expressions.analysis.policies.areOpen()) {
            return expressions
                    .analysis
                    .catalog
                    .sourceDatabase()
                    .map(database -> new Expr.Constant(database, SqlType.of(Kind.NAME)));
        } else if (name.equals("pg_has_role") && asksForSourceRoles(arguments)) {
            return expressions.analysis.inOwnCatalog(() -> defined(name, arguments));
        } else if (!overloads.isEmpty()
                && (expressions.analysis.views.isInside() || expressions.analysis.bodies.isInside())
                && !CatalogFunction.IDENTIFYING.contains(name)) {
            // It would tell of the mirror's session or catalog, where its author meant the source's.
            throw PgException.unsupported("calling " + name + " in a view, a function or a policy");
        }
        return overloads.stream()
                .filter(function -> function.parameters().size() == arguments.size())
                .reduce((first, later) -> suits(later, arguments) ? later : first)
                .map(function -> {
                    List<Expr> cast = IntStream.range(0, arguments.size())
                            .mapToObj(i -> Casts.explicit(
                                    functions,
                                    arguments.get(i),
                                    function.parameters().get(i)))
                            .toList();
                    Expr result = function instanceof CatalogFunction.Inline inline
                            ? functions.inline(inline.expression(), cast)
                            : hosted(name, cast);
                    return Casts.explicit(functions, result, function.result());
                });
    }

    /** Only the session's memberships are known, so a call as a function's owner must name the member. */
    private boolean asksForSourceRoles(List<Expr> arguments) {
        Analysis analysis = expressions.analysis;
        return analysis.bodies.isInside()
                ? analysis.policies.areOpen()
                        && (arguments.size() == 3 || analysis.readers.caller().equals(Actor.SESSION))
                : analysis.views.isInside();
    }

    /** Of the server's overloads, a later one is chosen if it gets a text for each text, and an id for each {@code oid}. */
    private static boolean suits(CatalogFunction function, List<Expr> arguments) {
        return IntStream.range(0, arguments.size()).allMatch(i -> {
            Kind given = arguments.get(i).type().kind();
            return switch (function.parameters().get(i).kind()) {
                case TEXT -> given.isString() || given == Kind.UNKNOWN;
                case OID -> given.isObjectId() || given.isInteger();
                default -> true;
            };
        });
    }

    private Expr hosted(String name, List<Expr> arguments) {
        if (SignalCall.FUNCTIONS.contains(name) && !arguments.getFirst().isKnownEarly()) {
            var signal = SignalCall.of(functions, name, arguments.getFirst());
            expressions.analysis.effects.note(signal);
            return signal.value();
        }
        List<Expr> texts = arguments.stream()
                .map(argument -> TextForms.print(functions, argument))
                .toList();
        if (name.equals("set_config") && !texts.getFirst().isKnownEarly()) {
            // pg_dump sets a setting only if pg_settings lists it, so this is refused only if a row comes to it.
            return functions.inline(
                    "\"#fail\"('0A000', 'calling set_config for ' || coalesce($1, 'NULL') || ' with values from rows is not supported')",
                    List.of(texts.getFirst()));
        } else if (!texts.stream().allMatch(Expr::isKnownEarly)) {
            throw PgException.unsupported("calling " + name + " with values from rows");
        }
        var call = new Expr.Hosted(
                name,
                switch (name) {
                    case "set_config" -> withoutNulls(texts);
                    case "current_setting" -> withAsker(texts);
                    default -> texts;
                });
        expressions.analysis.effects.note(call);
        if (name.equals("current_setting")) {
            expressions.analysis.policies.noteSettingRead(call);
        }
        return call;
    }

    /**
     * A view, a function or a policy means the source's value. Where the session's may be another, there is a third argument, which
     * lists the settings of the functions around the call.
     */
    private List<Expr> withAsker(List<Expr> texts) {
        Analysis analysis = expressions.analysis;
        boolean isTheSame = texts.getFirst().constant() instanceof String name
                && SessionSettings.isCustom(name)
                && analysis.catalog.inheritsCustomSettings();
        return !isTheSame && (analysis.views.isInside() || analysis.bodies.isInside())
                ? List.of(
                        texts.getFirst(),
                        texts.size() > 1 ? texts.get(1) : Expr.text("f"),
                        Expr.text(String.join(",", analysis.bodies.settings())))
                : texts;
    }

    /** A null value resets the setting, which a fourth argument says. */
    private List<Expr> withoutNulls(List<Expr> texts) {
        return Stream.of("$1", "coalesce($2, '')", "coalesce($3, 'f')", "($2 IS NULL)::text")
                .map(sql -> functions.inline(sql, texts))
                .toList();
    }

    /** The arguments of {@code make_interval} in order, with zero for those left out. */
    private static List<Node> intervalParts(List<Node> given) {
        List<Node> parts = new ArrayList<>(Collections.nCopies(INTERVAL_PARTS.size(), new Node.Numeral("0")));
        for (int i = 0; i < given.size(); i++) {
            int index = given.get(i) instanceof Node.NamedArgument named ? INTERVAL_PARTS.indexOf(named.name()) : i;
            if (index < 0 || index >= parts.size()) {
                throw new PgException(
                        SqlState.UNDEFINED_FUNCTION,
                        "function make_interval takes only " + String.join(", ", INTERVAL_PARTS));
            }
            parts.set(index, given.get(i) instanceof Node.NamedArgument named ? named.value() : given.get(i));
        }
        return parts;
    }
}
