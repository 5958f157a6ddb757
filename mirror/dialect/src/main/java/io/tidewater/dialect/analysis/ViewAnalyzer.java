package io.tidewater.dialect.analysis;

import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.analysis.scope.Folding;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.SourceFunction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Puts the queries of the source's views in place of their names, and notes which relations the reader needs a grant on. */
public final class ViewAnalyzer {
    /** Views that each read the one before twice take no time to define, and double the plan at each level. */
    private static final int MAX_EXPANSIONS = 1000;

    /** The lexer charges for tokens, but not for the copies of a long literal. */
    private static final long BYTES_PER_CHARACTER = 4;

    private final Analysis analysis;

    /** See {@link Readers#call}. */
    private record Open(Relation.SourceView view, int call) {}

    /** The views whose queries are being analyzed. */
    private final Deque<Open> open = new ArrayDeque<>();

    /** What the names in a text that the source has printed mean. */
    private record Bindings(List<Relation.Bound> inputs, List<SourceFunction.Ref> calls) {}

    /** Those of the innermost text that is being analyzed. Empty if it follows the search path. */
    private Optional<Bindings> bindings = Optional.empty();

    private final Set<Relation> guarded = new LinkedHashSet<>();

    private final Map<Relation.Name, List<Long>> collations = new HashMap<>();
    private int expansions;

    /** Whether it only derives collations. A view may call a function that returns its own rows. */
    private boolean isAside;

    ViewAnalyzer(Analysis analysis) {
        this.analysis = analysis;
    }

    List<Relation> guarded() {
        return List.copyOf(guarded);
    }

    /** Whether a text that the source has printed is being analyzed. */
    public boolean isInside() {
        return bindings.isPresent();
    }

    /** Analyzes such a text. */
    public <T> T bound(String sql, List<Relation.Bound> readable, List<SourceFunction.Ref> calls, Supplier<T> part) {
        return text(sql, Optional.of(new Bindings(readable, calls)), part);
    }

    /** Analyzes a function's quoted body, or the query of a view of the mirror's own. */
    public <T> T unbound(String sql, Supplier<T> part) {
        return analysis.functions.readingLiteralsAs(
                analysis.conventions.literals(), () -> text(sql, Optional.empty(), part));
    }

    private <T> T text(String sql, Optional<Bindings> own, Supplier<T> part) {
        Work.charge(BYTES_PER_CHARACTER * sql.length());
        Optional<Bindings> outer = bindings;
        bindings = own;
        try {
            return part.get();
        } finally {
            bindings = outer;
        }
    }

    /** The source's own functions that a view's query calls. Empty outside views. */
    public Optional<List<SourceFunction.Ref>> boundCalls() {
        return bindings.map(Bindings::calls);
    }

    /** What a name in a view's query stands for. Empty outside views. */
    Optional<Relation.Bound> binding(Source.Table source) {
        return bindings.map(Bindings::inputs)
                .map(readable -> readable.stream()
                        .filter(input ->
                                input.then().equals(new Relation.Name(String.valueOf(source.schema()), source.name())))
                        .findFirst()
                        .orElseThrow(() -> PgException.unsupported("reading " + source.name() + " in a view")));
    }

    /** @param isQualified whether the text has named its schema */
    void noteRead(Relation relation, boolean isQualified) {
        analysis.readers.noteRead(
                relation,
                isInside() ? List.of() : isQualified ? List.of(relation.schema()) : analysis.catalog.searchedSchemas());
        if (analysis.readers.needsGrants()) {
            guarded.add(relation);
        }
    }

    /** @param isOpen whether the view's own query has led here */
    void checkExpansion(Relation view, boolean isOpen) {
        if (isOpen) {
            throw new PgException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in rules for relation \"" + view.name() + "\"");
        } else if (++expansions > MAX_EXPANSIONS) {
            throw new PgException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "the query reads views more than %d times, counting those within views".formatted(MAX_EXPANSIONS));
        }
    }

    Input rows(Relation.SourceView view, int offset) {
        var opened = new Open(view, analysis.readers.call());
        checkExpansion(view, open.contains(opened));
        Supplier<Input> query = () -> bound(
                view.sql(),
                view.inputs(),
                view.calls(),
                () -> analysis.shards.rowsOf(
                        view, () -> analysis.queries.analyze(Parser.vettedQuery(view.sql()), Scope.TOP)));
        open.push(opened);
        try {
            Input rows = declared(
                    view,
                    view.invoker()
                            ? analysis.readers.readingAsCaller(query)
                            : analysis.readers.readingAs(analysis.catalog.ownerOf(view), () -> {
                                analysis.readers.noteRead(view, List.of());
                                return query.get();
                            }));
            collations.put(new Relation.Name(view.schema(), view.name()), collationsOf(rows));
            return view.barrier() ? fenced(rows).refolded(_ -> Folding.NEVER) : rows;
        } catch (PgException e) {
            throw outside(e, reason -> Relation.SourceView.refusal(view.name(), reason))
                    .at(offset);
        } finally {
            open.pop();
        }
    }

    /** Those of its columns. They are not mirrored, so they are derived as the source derived them. */
    public List<Long> collationsOf(Relation.SourceView view) {
        return collations.computeIfAbsent(new Relation.Name(view.schema(), view.name()), _ -> {
            PgException refusal =
                    PgException.unsupported("returning the rows of a view whose collations cannot be told");
            if (isAside) {
                throw refusal;
            }
            ViewAnalyzer aside = analysis.aside().views;
            aside.isAside = true;
            try {
                return collationsOf(aside.rows(view, -1));
            } catch (PgException e) {
                throw e.state() == SqlState.FEATURE_NOT_SUPPORTED || e.code().startsWith("42") ? refusal : e;
            }
        });
    }

    private static List<Long> collationsOf(Input rows) {
        return rows.names().columns().stream()
                .map(column -> Derivation.of(column.value()).collation())
                .toList();
    }

    /**
     * In a view, a join's whole row has columns, and needs privileges, that the source neither prints nor records. So it is
     * refused, as that of any padded table without a key is.
     */
    Input namedJoin(Input join) {
        return isInside() ? join.under(join.names().padded()) : join;
    }

    /** A relation's columns under the names, and in the order, that they had when the view's query was printed. */
    public List<NamedValue> columnsThen(Relation.Bound bound, List<NamedValue> now) {
        return bound.columns().stream()
                .map(column -> column.now()
                        .flatMap(name -> FromNamespace.find(now, name))
                        .map(found -> found.named(column.then()))
                        .orElseGet(() -> absent(column.then())))
                .toList();
    }

    /** A column that fails whatever reads it, be that a whole row. */
    NamedValue absent(String name) {
        Expr failure = analysis.functions.call(
                "#fail",
                Expr.text(SqlState.FEATURE_NOT_SUPPORTED.code()),
                Expr.text("the column \"" + name + "\" is not mirrored"));
        return new NamedValue(name, Core.ifPresent(failure, Expr.nothing(SqlType.TEXT)));
    }

    private static Input declared(Relation.SourceView view, Input rows) {
        List<NamedValue> found = rows.names().columns();
        if (!found.stream()
                .map(column -> column.value().type().oid())
                .toList()
                .equals(view.columns().stream()
                        .map(column -> column.type().oid())
                        .toList())) {
            throw PgException.unsupported("the type of one of its columns");
        }
        List<NamedValue> columns = new ArrayList<>();
        view.columns()
                .forEach(column -> columns.add(new NamedValue(
                        column.name(),
                        found.get(columns.size()).value(),
                        column.modifier(),
                        found.get(columns.size()).folding())));
        return rows.under(FromNamespace.of("", columns));
    }

    public Input fenced(Input rows) {
        return new Rows(
                        Plan.Select.of(rows.plan(), List.of(), List.of()).arranged(Barrier.inOrder(rows.order())),
                        rows.names().columns(),
                        rows.sequence())
                .asInput(analysis.functions);
    }

    /** The source has accepted the query, so what looks like a mistake in it is a limit of the mirror. */
    public static PgException outside(PgException inner, Function<String, PgException> refusal) {
        boolean limit = inner.state() == SqlState.FEATURE_NOT_SUPPORTED
                || (inner.state().code().startsWith("42")
                        && inner.state() != SqlState.INVALID_OBJECT_DEFINITION
                        && inner.state() != SqlState.INSUFFICIENT_PRIVILEGE);
        String message = String.valueOf(inner.getMessage());
        return limit ? refusal.apply(message) : new PgException(inner.state(), message, inner);
    }
}
