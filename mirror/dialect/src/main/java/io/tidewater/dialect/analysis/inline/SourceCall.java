package io.tidewater.dialect.analysis.inline;

import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.function.Polymorphism;
import io.tidewater.dialect.function.Rivals;
import io.tidewater.dialect.function.SourceOverloads;
import io.tidewater.dialect.function.SourceOverloads.Argument;
import io.tidewater.dialect.function.SourceOverloads.Candidate;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceRoutine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A call by a name that one of the source's own functions has.
 *
 * @param values the arguments, as they were written
 * @param match empty if one of PostgreSQL's functions takes the call
 */
public record SourceCall(List<Expr> values, Optional<SourceOverloads.Match> match) {
    private static final Set<String> OF_ANY_ROW = Set.of(
            "any_value",
            "array_agg",
            "concat",
            "count",
            "json_agg",
            "json_build_array",
            "jsonb_agg",
            "jsonb_build_array",
            "num_nonnulls",
            "num_nulls",
            "pg_column_size",
            "pg_typeof",
            "quote_literal",
            "quote_nullable",
            "row_to_json",
            "to_json",
            "to_jsonb");

    private static final String PG_CATALOG = "pg_catalog";

    /** These are syntax, whatever functions there are. */
    private static final Set<String> KEYWORDS = Set.of("coalesce", "nullif", "greatest", "least", "grouping");

    /** Empty, with nothing analyzed, if no function of the source's own has the name. */
    public static Optional<SourceCall> of(ExpressionAnalyzer expressions, Node.Call call) {
        Optional<List<Candidate>> candidates =
                expressions.scope.arguments() == null ? candidates(expressions.analysis, call) : Optional.empty();
        return candidates.map(found -> expressions.analysis.knowing(
                enums(expressions.analysis, found), () -> resolve(expressions, call, found)));
    }

    /** An argument may be cast to the enum that it is passed as, though no column of the query has that type. */
    private static List<SqlType> enums(Analysis analysis, List<Candidate> candidates) {
        return candidates.stream()
                .flatMap(each -> each.function().stream())
                .flatMap(function -> function.signature().parameters().stream())
                .map(SourceFunction.Parameter::type)
                .filter(type -> type.name().startsWith("enum("))
                .map(new DeclaredTypes(analysis)::of)
                .toList();
    }

    public Optional<Invocation> invocation(ExpressionAnalyzer site) {
        return match.map(chosen -> Invocation.of(site, chosen, values));
    }

    /** At the source {@code t.f} may mean {@code f(t)}. */
    public static void refuseAsColumn(ExpressionAnalyzer site, Node.Name name) {
        String last = name.parts().getLast();
        if (name.parts().size() > 1
                && mayTakeRow(site.analysis, last)
                && site.scope
                        .findTable(name.parts().subList(0, name.parts().size() - 1))
                        .filter(table ->
                                FromNamespace.find(table.columns(), last).isEmpty())
                        .isPresent()) {
            throw calledAsColumn(last).at(name.offset());
        }
    }

    public static PgException calledAsColumn(String function) {
        return PgException.unsupported("calling " + function + " as a column")
                .withHint("Write %s(t) for t.%<s.".formatted(function));
    }

    /** Whether some function of this name may take a whole row as its only argument. */
    public static boolean mayTakeRow(Analysis analysis, String name) {
        return OF_ANY_ROW.contains(name)
                || analysis.catalog.sourceFunctions().stream()
                        .flatMap(all -> all.named(name).stream())
                        .flatMap(function ->
                                function.signature().parameters().stream().limit(1))
                        .anyMatch(first -> first.type().relation() != 0
                                || Polymorphism.isPolymorphic(first.type().name()));
    }

    /** Whether whichever function takes the call is one of the source's own, and returns a set of single values. */
    static boolean returnsSetOfValues(Analysis analysis, Node.Call call) {
        return candidates(analysis, call)
                .filter(all -> !all.isEmpty()
                        && all.stream()
                                .allMatch(each -> each.function()
                                        .flatMap(SourceFunction::sql)
                                        .filter(sql -> sql.returnsSet()
                                                && sql.result().relation() == 0
                                                && sql.result().fields().isEmpty())
                                        .isPresent()))
                .isPresent();
    }

    private static SourceCall resolve(ExpressionAnalyzer expressions, Node.Call call, List<Candidate> candidates) {
        List<Expr> values = new ArrayList<>();
        List<Argument> arguments = new ArrayList<>();
        for (Node node : call.arguments()) {
            String name = node instanceof Node.NamedArgument named ? named.name() : null;
            if (name == null && !arguments.isEmpty() && arguments.getLast().name() != null) {
                throw new PgException(SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
            } else if (name != null && arguments.stream().anyMatch(earlier -> name.equals(earlier.name()))) {
                throw new PgException(SqlState.SYNTAX_ERROR, "argument name \"" + name + "\" used more than once");
            }
            values.add(expressions.analyze(node instanceof Node.NamedArgument named ? named.value() : node));
            arguments.add(new Argument(name, values.getLast().type()));
        }
        if (call.clauses().withinGroup()) {
            for (Query.SortItem item : call.clauses().order()) {
                arguments.add(
                        new Argument(null, expressions.analyze(item.value()).type()));
            }
        }
        Optional<SourceOverloads.Match> match = new SourceOverloads(
                        call.name(), arguments, new DeclaredTypes(expressions.analysis)::of)
                .choose(candidates, call.variadic());
        Analysis analysis = expressions.analysis;
        checkOwnCasts(analysis, candidates, arguments, match);
        if (call.schema() != null && !analysis.views.isInside()) {
            match.flatMap(it -> it.candidate().function())
                    .ifPresent(own ->
                            analysis.catalog.requireSchemaOf(own.oid(), own.namespace(), analysis.readers.caller()));
        }
        if (match.flatMap(it -> it.candidate().function())
                        .flatMap(SourceFunction::sql)
                        .isPresent()
                && !call.clauses().equals(Node.Clauses.NONE)) {
            throw new PgException(SqlState.WRONG_OBJECT_TYPE, call.name() + " is not an aggregate or window function");
        }
        return new SourceCall(List.copyOf(values), match);
    }

    /** A cast of the source's own may be implicit, and so let another overload take an argument that has no exact match. */
    private static void checkOwnCasts(
            Analysis analysis,
            List<Candidate> candidates,
            List<Argument> arguments,
            Optional<SourceOverloads.Match> match) {
        if (analysis.catalog.routines(SourceRoutine.CAST).isEmpty() || analysis.views.isInside()) {
            return;
        }
        var types = new DeclaredTypes(analysis);
        for (int i = 0; i < arguments.size(); i++) {
            SqlType given = arguments.get(i).type();
            if (match.isEmpty() || types.of(match.get().wanted(i)).oid() != given.oid()) {
                int place = i;
                candidates.stream()
                        .filter(each -> each.function().isPresent())
                        .map(Candidate::signature)
                        .filter(own -> own.required() <= arguments.size()
                                && (own.variadic() || own.parameters().size() >= arguments.size()))
                        .flatMap(own -> arguments.get(place).name() != null
                                ? own.parameters().stream()
                                : Stream.of(own.parameters()
                                        .get(Math.min(place, own.parameters().size() - 1))))
                        .forEach(wanted -> Rivals.checkCast(analysis.functions, given, types.of(wanted.type())));
            }
        }
    }

    private static Optional<List<Candidate>> candidates(Analysis analysis, Node.Call call) {
        FunctionCatalog all = analysis.catalog.sourceFunctions().orElse(null);
        if (all == null || KEYWORDS.contains(call.name())) {
            return Optional.empty();
        }
        String schema = call.schema();
        Optional<List<SourceFunction.Ref>> bound = analysis.views.boundCalls();
        if (bound.isPresent()) {
            // The source printed it with its schema, and with casts that leave no doubt among these.
            List<SourceFunction> named = bound.get().stream()
                    .filter(ref -> ref.name().equals(call.bareName())
                            && ref.namespace().equals(Objects.requireNonNullElse(schema, PG_CATALOG)))
                    .map(ref -> all.find(ref.oid()).orElseThrow(() -> unknown(ref)))
                    .toList();
            return Optional.of(named)
                    .filter(it -> !it.isEmpty())
                    .map(it -> Stream.concat(
                                    it.stream().map(own -> new Candidate(Optional.of(own), own.signature(), 0)),
                                    builtIns(it.getFirst(), schema == null ? 0 : -1))
                            .toList());
        }
        List<SourceFunction> named = all.named(call.bareName());
        if (named.isEmpty()) {
            return Optional.empty();
        }
        List<String> path = schema == null ? all.path() : List.of(schema);
        return Optional.of(Stream.concat(
                        named.stream()
                                .filter(own -> path.contains(own.namespace()))
                                .filter(own -> schema != null
                                        || analysis.catalog.mayUseSchemaOf(own.oid(), analysis.readers.caller()))
                                .map(own -> new Candidate(
                                        Optional.of(own), own.signature(), path.indexOf(own.namespace()))),
                        builtIns(named.getFirst(), path.indexOf(PG_CATALOG)))
                .toList());
    }

    /** @param rank negative if their schema is not searched */
    private static Stream<Candidate> builtIns(SourceFunction namesake, int rank) {
        return namesake.builtIns().stream()
                .filter(_ -> rank >= 0)
                .map(signature -> new Candidate(Optional.empty(), signature, rank));
    }

    private static PgException unknown(SourceFunction.Ref function) {
        return new PgException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "function \"%s\" is not known at this position".formatted(function.name()));
    }
}
