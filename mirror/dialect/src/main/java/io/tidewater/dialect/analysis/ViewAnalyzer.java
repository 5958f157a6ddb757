package io.tidewater.dialect.analysis;

import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Puts the queries of the source's views in place of their names, and notes which relations the reader needs a grant on. */
final class ViewAnalyzer {
    /** Views that each read the one before twice take no time to define, and double the plan at each level. */
    private static final int MAX_EXPANSIONS = 1000;

    /** The lexer charges for tokens, but not for the copies of a long literal. */
    private static final long BYTES_PER_CHARACTER = 4;

    private final Analysis analysis;

    /** The views whose queries are being analyzed, innermost first. */
    private final Deque<Relation.SourceView> open = new ArrayDeque<>();

    private final Set<Relation> guarded = new LinkedHashSet<>();

    private int expansions;

    ViewAnalyzer(Analysis analysis) {
        this.analysis = analysis;
    }

    List<Relation> guarded() {
        return List.copyOf(guarded);
    }

    boolean isInside() {
        return !open.isEmpty();
    }

    /** What a name in a view's query stands for. Empty outside views. */
    Optional<Relation.Bound> binding(Source.Table source) {
        return Optional.ofNullable(open.peek())
                .map(view -> view.inputs().stream()
                        .filter(input ->
                                input.then().equals(new Relation.Name(String.valueOf(source.schema()), source.name())))
                        .findFirst()
                        .orElseThrow(() -> PgException.unsupported("reading " + source.name() + " in a view")));
    }

    /** A view reads with its owner's privileges, unless it asks for those of its reader. */
    boolean needsGrants() {
        return open.isEmpty() || open.peek().invoker();
    }

    void noteRead(Relation relation) {
        if (needsGrants()) {
            guarded.add(relation);
        }
    }

    Input rows(Relation.SourceView view, int offset) {
        if (open.contains(view)) {
            throw new PgException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in rules for relation \"" + view.name() + "\"");
        } else if (++expansions > MAX_EXPANSIONS) {
            throw new PgException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "the query reads views more than %d times, counting those within views".formatted(MAX_EXPANSIONS));
        }
        Work.charge(BYTES_PER_CHARACTER * view.sql().length());
        open.push(view);
        try {
            Input rows = declared(
                    view,
                    analysis.queries
                            .analyze(Parser.vettedQuery(view.sql()), Scope.TOP)
                            .asInput(analysis.functions));
            return view.barrier() ? fenced(rows).refolded(_ -> Folding.NEVER) : rows;
        } catch (PgException e) {
            throw outside(e, view).at(offset);
        } finally {
            open.pop();
        }
    }

    /**
     * In a view, a join's whole row has columns, and needs privileges, that the source neither prints nor records. So it is
     * refused, as that of any padded table without a key is.
     */
    Input namedJoin(Input join) {
        return isInside() ? join.under(join.names().padded()) : join;
    }

    /** A relation's columns under the names, and in the order, that they had when the view's query was printed. */
    List<NamedValue> columnsThen(Relation.Bound bound, List<NamedValue> now) {
        return bound.columns().stream()
                .map(column -> column.now()
                        .flatMap(name -> FromNamespace.find(now, name))
                        .map(found -> found.named(column.then()))
                        .orElseGet(() -> absent(column.then())))
                .toList();
    }

    /** It only keeps the later columns in their places. */
    private NamedValue absent(String name) {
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

    /** No condition moves below an offset, so none can fail on a hidden row and quote it. */
    private Input fenced(Input rows) {
        var offset = new Plan.Arrangement(
                List.of(), rows.order(), Expr.nothing(SqlType.INT8), new Expr.Constant(0L, SqlType.INT8));
        return new Rows(
                        Plan.Select.of(rows.plan(), List.of(), List.of()).arranged(offset),
                        rows.names().columns(),
                        rows.sequence())
                .asInput(analysis.functions);
    }

    /** The source has accepted the query, so what looks like a mistake in it is a limit of the mirror. */
    private static PgException outside(PgException inner, Relation.SourceView view) {
        boolean limit = inner.state() == SqlState.FEATURE_NOT_SUPPORTED
                || (inner.state().code().startsWith("42")
                        && inner.state() != SqlState.INVALID_OBJECT_DEFINITION
                        && inner.state() != SqlState.INSUFFICIENT_PRIVILEGE);
        String message = String.valueOf(inner.getMessage());
        return limit
                ? Relation.SourceView.refusal(view.name(), message)
                : new PgException(inner.state(), message, inner);
    }
}
