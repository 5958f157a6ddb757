package io.tidewater.query.plan;

import static java.util.Objects.requireNonNull;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.pushdown.LowerBounds;
import io.tidewater.dialect.pushdown.SubqueryBounds;
import io.tidewater.engine.result.Answer;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.system.Mirrored;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.FeedChecks;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.LongVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Computes first the values that say where a read of a feed begins. Only its scan can tell whether entries are missing there. */
public final class FeedBounds {
    /** The bounds that one step puts on all rows of a scan. */
    private record Conjuncts(Plan step, Plan.Scan scan) {}

    private FeedBounds() {}

    /** @param run answers a subquery, at the query's own position */
    public static BoundQuery settle(BoundQuery query, Function<BoundQuery, Answer> run) {
        if (!query.readsFeed()) {
            return query;
        }
        QueryPlan plan = query.plan();
        BoundQuery result = SubqueryBounds.settle(
                        plan.translation().plan(),
                        (table, column) -> ordersEntries(plan, table, column),
                        subquery -> valueOf(subquery, query, run, false))
                .map(settled -> query.with(plan.derived(settled)))
                .orElse(query);
        // As within a scan, the latest of a step's plain bounds counts.
        Map<Conjuncts, Filter> plain = new HashMap<>();
        for (LowerBounds.Bound bound : LowerBounds.in(
                result.plan().translation().plan(),
                (table, column) -> ordersEntries(plan, table, column),
                (table, column) -> query.scope().snapshot().lostStarts(idOf(plan, table), column.id()),
                result.requests().stream().anyMatch(request -> passesGapsInSilence(request, query)))) {
            Optional<Filter> start = startOf(bound, query, run);
            if (bound.conjunctOf().isPresent()) {
                var conjuncts = new Conjuncts(bound.conjunctOf().get(), bound.scan());
                start.ifPresent(from -> plain.merge(conjuncts, from, Filter::and));
            } else {
                start.ifPresent(from -> check(bound.scan(), from, query));
            }
        }
        plain.forEach((conjuncts, from) -> check(conjuncts.scan(), from, query));
        return result;
    }

    /** For a scan of the companion's, which may keep a bound to itself. Nobody would then be told of missing entries. */
    public static void requireOwnStart(BoundQuery scan) {
        for (ScanRequest request : scan.requests()) {
            if (passesGapsInSilence(request, scan)
                    && (request.uses(ChangeColumns.POSITION.id()) || request.uses(ChangeColumns.COMMIT_TIME.id()))) {
                throw PgException.unsupported(
                                "in a statement that needs the companion, reading a change feed that lacks older entries without a plain bound")
                        .withHint(
                                "Add _position >= a constant or a parameter, such as oldest_position of tidewater.tables.");
            }
        }
    }

    private static boolean passesGapsInSilence(ScanRequest request, BoundQuery query) {
        return request.feed()
                && !FeedChecks.hasStart(request.filter())
                && (hasLostStarts(request.tableId(), ChangeColumns.POSITION.id(), query)
                        || (request.uses(ChangeColumns.COMMIT_TIME.id())
                                && hasLostStarts(request.tableId(), ChangeColumns.COMMIT_TIME.id(), query)));
    }

    private static boolean hasLostStarts(int table, int columnId, BoundQuery query) {
        return !query.scope().snapshot().lostStarts(table, columnId).isEmpty();
    }

    private static Optional<Filter> startOf(
            LowerBounds.Bound bound, BoundQuery query, Function<BoundQuery, Answer> run) {
        int table = idOf(query.plan(), bound.scan().table());
        boolean lacksEntries = hasLostStarts(table, bound.columnId(), query);
        if (!lacksEntries && bound.conjunctOf().isEmpty()) {
            return Optional.empty();
        }
        return valueOf(bound.least(), query, run, lacksEntries)
                                .map(Expr::constant)
                                .orElse(null)
                        instanceof Long least
                ? Optional.of(Filter.above(bound.columnId(), new Value.OfLong(least), bound.inclusive()))
                : Optional.empty();
    }

    /** Plans a scan that begins there, which fails if entries are missing. */
    private static void check(Plan.Scan scan, Filter from, BoundQuery query) {
        int table = idOf(query.plan(), scan.table());
        var _ = query.scope().snapshot().plan(new ScanRequest(table, true, List.of(), from, null, List.of()));
    }

    private static int idOf(QueryPlan plan, Relation.Table table) {
        return requireNonNull(plan.namespace().mirrored(table)).schema().id();
    }

    private static boolean ordersEntries(QueryPlan plan, Relation.Table table, Relation.Attribute column) {
        Mirrored mirrored = plan.namespace().mirrored(table);
        return mirrored != null
                && mirrored.feed()
                && (column.id() == ChangeColumns.POSITION.id() || column.id() == ChangeColumns.COMMIT_TIME.id());
    }

    /** @param isNeeded whether entries could be missed unless it is known */
    private static Optional<Expr> valueOf(
            Plan.Select subquery, BoundQuery query, Function<BoundQuery, Answer> run, boolean isNeeded) {
        try (Answer answer = run.apply(query.with(query.plan().derived(subquery)))) {
            var batch = answer.next();
            if (batch == null) {
                return Optional.empty();
            }
            var column = (LongVector) batch.columns().getFirst();
            return Optional.of(new Expr.Constant(
                    column.isNull(0) ? null : column.get(0),
                    subquery.slots().getFirst().type()));
        } catch (PgException e) {
            // The query itself fails with these only if it comes to need the value.
            if (!e.state().code().startsWith("21") && !e.state().code().startsWith("22")) {
                throw e;
            } else if (isNeeded) {
                // Its text may show a row that the user cannot see.
                throw LowerBounds.unchecked();
            }
            return Optional.empty();
        }
    }
}
