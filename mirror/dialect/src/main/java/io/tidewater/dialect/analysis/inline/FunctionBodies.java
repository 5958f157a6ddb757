package io.tidewater.dialect.analysis.inline;

import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.TuningSettings;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.ViewAnalyzer;
import io.tidewater.dialect.analysis.plpgsql.ProcedureInliner;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.ConventionRules;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.TimeZones;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Enters the bodies of the source's functions: under their own names, search paths and roles. */
public final class FunctionBodies {
    private static final Set<String> FOLLOWED = Set.of("search_path", "row_security");

    private record Open(long function, Actor caller, Set<String> settings) {}

    private final Analysis analysis;
    private final Deque<Open> open = new ArrayDeque<>();
    private final Set<String> hideable = new HashSet<>();

    public FunctionBodies(Analysis analysis) {
        this.analysis = analysis;
    }

    public boolean isInside() {
        return !open.isEmpty();
    }

    /** Analyzes a text that is none of the source's, though a body has led to it. */
    public <T> T outside(Supplier<T> part) {
        List<Open> around = List.copyOf(open);
        open.clear();
        try {
            return part.get();
        } finally {
            open.addAll(around);
        }
    }

    /** Notes a bare name. PostgreSQL looks among temporary tables first, unless the path gives them another place. */
    public void noteSearch(String name) {
        List<String> path = analysis.catalog.searchedSchemas();
        if (isInside()
                && path.subList(0, Math.max(0, path.indexOf("pg_temp"))).stream()
                        .noneMatch(schema ->
                                analysis.catalog.relation(schema, name).isPresent())) {
            hideable.add(name);
        }
    }

    /** See {@link Translation#hideable}. */
    public Set<String> hideable() {
        return Set.copyOf(hideable);
    }

    public void checkRead(Relation relation) {
        if (isInside() && !functions().isMirrored(relation)) {
            throw PgException.unsupported("reading the catalog " + relation.name() + " in a function");
        }
    }

    /** Those that the open functions set while they run. {@code current_setting} has only the session's values. */
    public List<String> settings() {
        return open.stream()
                .flatMap(function -> function.settings().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** A name that is no constant is checked when the statement runs. */
    public void checkSettingRead(Expr name) {
        if (name.constant() instanceof String wanted) {
            TuningSettings.requireNotAmong(wanted, settings());
        }
    }

    /** @throws PgException unless the caller may call it, and its declaration leaves hope of inlining it */
    SourceFunction.Body callable(SourceFunction function) {
        obstacle(function).ifPresent(reason -> {
            throw FunctionCatalog.refusal(function, reason);
        });
        analysis.catalog.requireExecute(function.oid(), function.name(), analysis.readers.caller());
        SourceFunction.Body body = function.body().orElseThrow(() -> FunctionCatalog.outdated(function));
        SourceFunction.Sql sql = function.sql().orElseThrow();
        SourceView.Definition definition = body.definition();
        definition
                .omission()
                .or(() -> definition.ownRoutine().map("it uses the source's own %s"::formatted))
                .or(() -> sql.settings().entrySet().stream()
                        .filter(setting -> !isFollowed(setting))
                        .map(Map.Entry::getKey)
                        .findFirst()
                        .map("it sets %s"::formatted))
                .ifPresent(reason -> {
                    throw FunctionCatalog.refusal(function, reason);
                });
        return body;
    }

    /** The companion runs PL/pgSQL itself, with its loops and its order of errors. Only a policy cannot turn to it. */
    private Optional<String> obstacle(SourceFunction function) {
        return function.obstacle().filter(_ -> !function.isInPlPgSql() || !analysis.policies.areOpen());
    }

    /** A function that sets the time zone which the session has anyway changes nothing. */
    private boolean isFollowed(Map.Entry<String, String> setting) {
        if (!setting.getKey().equals("timezone")) {
            return FOLLOWED.contains(setting.getKey()) || TuningSettings.include(setting.getKey());
        }
        return Stream.of(analysis.conventions.times(), analysis.conventions.literals())
                .map(Conventions.Times::zone)
                .allMatch(own -> TimeZones.ofSetting(setting.getValue(), ZoneDatabase.of(own))
                        .equals(Optional.of(own)));
    }

    /** The caller computes it. */
    Expr defaultOf(SourceFunction function, SourceFunction.Body body, int parameter) {
        String sql = body.defaults().get(parameter - function.signature().required());
        return within(
                function,
                () -> analysis.views.bound(
                        sql,
                        functions().inputs(function),
                        body.definition().calls(),
                        () -> analysis.expressions(Scope.TOP).analyze(Parser.vettedExpression(sql))));
    }

    <T> T analyze(Invocation call, Function<Query, T> ofQuery, Function<ProcedureInliner, T> ofProcedure) {
        return enter(
                call,
                text -> call.isProcedural()
                        ? ofProcedure.apply(new ProcedureInliner(analysis, call, Parser.procedure(text)))
                        : ofQuery.apply(Parser.body(text, !call.body().quoted())));
    }

    /** PostgreSQL may never run the body, so a constant in it that fails is left for the rows that come to it. */
    private <T> T enter(Invocation call, Function<String, T> analyzer) {
        SourceFunction function = call.function();
        SourceView.Definition definition = call.body().definition();
        String sql = definition.query().orElseThrow();
        Supplier<T> body = () -> analysis.part(true, () -> {
            analysis.readers.noteCall(function);
            call.arguments().forEach(argument -> analysis.learn(argument.type()));
            call.columns().forEach(column -> analysis.learn(column.type()));
            if (call.body().quoted()) {
                ConventionRules.checkText(analysis.conventions, sql);
            }
            return analyzer.apply(sql);
        });
        Supplier<T> named = call.body().quoted()
                ? () -> analysis.views.unbound(sql, body)
                : () -> analysis.views.bound(sql, functions().inputs(function), definition.calls(), body);
        Supplier<T> onPath = () -> analysis.under(functions().within(function, analysis.readers.caller()), named);
        return within(
                function, () -> call.sql().definer() ? asOwner(function, onPath) : analysis.readers.asCaller(onPath));
    }

    private <T> T asOwner(SourceFunction function, Supplier<T> body) {
        return analysis.readers.as(
                analysis.catalog.ownerOfFunction(function.oid()),
                analysis.readers.needsGrants() && analysis.catalog.needsGrantsInDefiners(),
                body);
    }

    private <T> T within(SourceFunction function, Supplier<T> part) {
        var opened = new Open(
                function.oid(),
                analysis.readers.caller(),
                function.sql().orElseThrow().settings().keySet());
        if (open.contains(opened)) {
            throw FunctionCatalog.refusal(function, "it calls itself");
        }
        open.push(opened);
        try {
            return part.get();
        } catch (PgException e) {
            PgException refusal = FunctionCatalog.refusal(function, "");
            throw String.valueOf(e.getMessage()).startsWith(String.valueOf(refusal.getMessage()))
                    ? new PgException(e.state(), String.valueOf(e.getMessage()), e)
                    : ViewAnalyzer.outside(e, reason -> FunctionCatalog.refusal(function, reason));
        } finally {
            open.pop();
        }
    }

    private FunctionCatalog functions() {
        return analysis.catalog.sourceFunctions().orElseThrow();
    }
}
