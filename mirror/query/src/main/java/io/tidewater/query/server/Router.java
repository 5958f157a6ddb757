package io.tidewater.query.server;

import io.tidewater.base.NodeContext;
import io.tidewater.engine.Answer;
import io.tidewater.engine.Job;
import io.tidewater.engine.Placement;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.spread.SpreadScans;
import io.tidewater.maintained.Statement;
import io.tidewater.pgsql.PgException;

/**
 * Chooses each query's {@link Route} before any row is read, and sends it that way.
 *
 * <pre>
 * each table is read by its key            ByKey        hands over if its rows prove many
 * it has run before, and has a shape       Maintained   hands over while no state answers it
 * only totals, of more than the caches     Spread
 * anything else                            DuckDb
 * </pre>
 *
 * The first line that fits is taken. Only the first two routes can hand a query over, to a later line, and before any
 * of its rows has left.
 */
final class Router {
    /** What EXPLAIN says. */
    record Description(String route, String maintained) {}

    private final QueryEngine engine;
    private final KeyLookups lookups;
    private final MaintainedAnswers maintained;
    private final SpreadTotals spread;

    Router(NodeContext context, QueryEngine engine, MaintainedAnswers maintained, SpreadScans scans) {
        this.engine = engine;
        this.maintained = maintained;
        lookups = new KeyLookups(engine, context.metrics().counter("key_lookups"));
        spread = new SpreadTotals(context, scans, engine);
    }

    Route route(BoundQuery query) {
        return query.plan().lookup().<Route>map(Route.ByKey::new).orElseGet(() -> routeOfManyRows(query));
    }

    private Route routeOfManyRows(BoundQuery query) {
        return query.plan().isFirstRun()
                ? routeOfScan(query)
                : maintained.formOf(query).<Route>map(Route.Maintained::new).orElseGet(() -> routeOfScan(query));
    }

    private Route routeOfScan(BoundQuery query) {
        return spread.routeOf(query).orElseGet(Route.DuckDb::new);
    }

    Answer answer(BoundQuery query) {
        BoundQuery settled = FeedBounds.settle(query, this::answerByScans);
        return answer(settled, route(settled));
    }

    private Answer answer(BoundQuery query, Route route) {
        return switch (route) {
            case Route.ByKey(var prepared) ->
                lookups.answer(prepared, query).orElseGet(() -> answer(query, routeOfManyRows(query)));
            case Route.Maintained(var form) -> maintained.answer(form, query, () -> answer(query, routeOfScan(query)));
            case Route.Spread totals -> spread.answer(totals, query);
            case Route.DuckDb _ -> inDuckDb(query, true);
        };
    }

    /** For EXPLAIN ANALYZE, which counts what the scans do, whatever the query's route. */
    Answer answerByScans(BoundQuery query) {
        return inDuckDb(FeedBounds.settle(query, this::answerByScans), false);
    }

    /** It reads a longer prefix of a recursion for as long as the last was too short: see {@link QueryPlan#again}. */
    private Answer inDuckDb(BoundQuery query, boolean mayReuseAnswer) {
        Job job = query.job(mayReuseAnswer);
        for (int failed = 1; ; failed++) {
            try {
                return engine.run(job, query.running());
            } catch (PgException e) {
                job = query.with(query.plan().again(e, failed).orElseThrow(() -> e))
                        .job(false);
            }
        }
    }

    /** Of a run now. It plans the query's scans, and counts as no run itself. */
    Description describe(BoundQuery query) {
        Placement placement = engine.place(query.job(false), query.running());
        Statement.Verdict shapes = maintained.explain(query);
        Route route = query.plan()
                .lookup()
                .<Route>map(Route.ByKey::new)
                .or(() -> maintained.formOf(query).filter(_ -> shapes.answers()).map(Route.Maintained::new))
                .orElseGet(() -> routeOfScan(query));
        String name = switch (route) {
            case Route.ByKey _ -> "by key";
            case Route.Maintained _ -> "maintained";
            case Route.Spread _ -> "totals on all query nodes";
            case Route.DuckDb _ -> "DuckDB, " + placement;
        };
        return new Description(name, shapes.text());
    }
}
