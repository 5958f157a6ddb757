package io.tidewater.dialect.analysis;

import com.google.common.base.Strings;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.analysis.scope.Folding;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Puts the queries of the mirror's own views in place of their names. Such a query sees only the columns that its inputs had at its
 * creation, so a new column changes neither its {@code *} nor the meaning of a name.
 */
final class OwnViewAnalyzer {
    private final Analysis analysis;
    private final Deque<Relation.OwnView> open = new ArrayDeque<>();

    /** The catalog that each of those was found in. */
    private final Deque<Catalog> outerCatalogs = new ArrayDeque<>();

    /** Those of the statement itself. */
    private final Set<Relation.Mention> mentions = new LinkedHashSet<>();

    /** How many relations of any kind are being expanded. */
    private int depth;

    OwnViewAnalyzer(Analysis analysis) {
        this.analysis = analysis;
    }

    List<Relation.Mention> mentions() {
        return List.copyOf(mentions);
    }

    /** The same reference, under the name that its relation has now. A view works under every name of the database. */
    Source.Table meant(Source.Table written) {
        if (open.isEmpty()) {
            return written;
        }
        Optional<Relation.Name> meant = input(written).map(Relation.Mention::meant);
        String name = meant.map(Relation.Name::name).orElse(written.name());
        return new Source.Table(
                null,
                meant.map(Relation.Name::schema).orElse(written.schema()),
                name,
                written.only(),
                written.alias() == null && !name.equals(written.name())
                        ? new Source.Alias(written.name(), List.of(), List.of())
                        : written.alias(),
                written.offset());
    }

    Input expanding(Supplier<Input> relation) {
        depth++;
        try {
            return relation.get();
        } finally {
            depth--;
        }
    }

    /** The columns that a reference shows of those that its relation has. */
    List<NamedValue> columns(Source.Table written, Relation relation, List<NamedValue> present) {
        if (!isUsersText()) {
            return present;
        } else if (open.isEmpty()) {
            mentions.add(new Relation.Mention(
                    nameOf(written), new Relation.Name(relation.schema(), relation.name()), NamedValue.names(present)));
            return present;
        }
        // A view lends its maker's grants at most. What the source demands of the reader is checked all the same.
        analysis.catalog.requireGrant(relation.schema(), relation.name());
        return input(written)
                .map(input -> input.columns().stream()
                        .map(name ->
                                FromNamespace.find(present, name).orElseGet(() -> analysis.closed.gone(relation, name)))
                        .toList())
                .orElse(present);
    }

    void checkRead(Relation relation) {
        if ((analysis.bodies.isInside() || analysis.views.isInside()) && analysis.catalog.isOwn(relation)) {
            if (relation.schema().equals("pg_temp")) {
                throw PgException.unsupported("reading the temporary table " + relation.name() + " in this function");
            }
            throw new PgException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"%s\" is a %s of the mirror's own, which the source's functions cannot read"
                            .formatted(relation.name(), relation instanceof Relation.Table ? "table" : "view"));
        }
    }

    Input rows(Relation.OwnView view, int offset) {
        analysis.views.checkExpansion(view, open.contains(view));
        Supplier<Input> text = () -> analysis.queries
                .analyze(Parser.query(view.sql()), Scope.TOP)
                .known(analysis.functions)
                .asInput(analysis.functions);
        open.push(view);
        outerCatalogs.push(analysis.catalog);
        try {
            Catalog inner = (view.invoker() ? outerCatalogs.getLast() : analysis.catalog).within(view);
            Supplier<Input> query = () -> analysis.under(
                    inner,
                    () -> analysis.views.unbound(
                            view.sql(), () -> analysis.functions.readingLiteralsAs(view.literals(), text)));
            Input rows = view.invoker()
                    ? analysis.readers.readingAsCaller(query)
                    : analysis.readers.readingAs(Actor.SESSION, query);
            Input named = rows.under(FromNamespace.of(
                    "", NamedValue.rename(view.name(), rows.names().columns(), view.columns())));
            return view.barrier() ? analysis.views.fenced(named).refolded(_ -> Folding.NEVER) : named;
        } catch (PgException e) {
            throw explained(view, e).at(offset);
        } finally {
            open.pop();
            outerCatalogs.pop();
        }
    }

    private static PgException explained(Relation.OwnView view, PgException inner) {
        boolean isBroken = inner.state() == SqlState.FEATURE_NOT_SUPPORTED
                || (inner.state().code().startsWith("42") && inner.state() != SqlState.INSUFFICIENT_PRIVILEGE);
        return isBroken
                ? new PgException(
                                inner.state(),
                                "view \"%s\" cannot be read: %s".formatted(view.name(), inner.getMessage()),
                                inner)
                        .withHint("If what it reads has changed, create it again.")
                : new PgException(inner.state(), String.valueOf(inner.getMessage()), inner);
    }

    /** Whether the text at hand is the statement or the innermost view's query, and not a definition that those use. */
    private boolean isUsersText() {
        return depth == open.size() && !analysis.bodies.isInside();
    }

    private Optional<Relation.Mention> input(Source.Table written) {
        return open.element().inputs().stream()
                .filter(input -> isUsersText() && input.written().equals(nameOf(written)))
                .findFirst();
    }

    private static Relation.Name nameOf(Source.Table written) {
        return new Relation.Name(Strings.nullToEmpty(written.schema()), written.name());
    }
}
