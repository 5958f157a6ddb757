package io.tidewater.query.route;

import io.micrometer.core.instrument.Counter;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.dialect.Binding;
import io.tidewater.engine.Job;
import io.tidewater.engine.Placement;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.result.Answer;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.maintained.Statement;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.DataErrors;
import io.tidewater.query.plan.FeedBounds;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.RunReport;
import io.tidewater.query.plan.RunSizes.Size;
import io.tidewater.query.spread.Spreading;
import io.tidewater.table.codec.ByteInput;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each query's {@link Route} before any row is read, and sends it that way.
 *
 * <pre>
 * runs like it have been small             Small        hands over if its scans say otherwise
 * it has run before, and has a shape       Maintained   hands over while no state answers it
 * its scans look large                     spread       hands over if a share fails, or its result is large
 * runs like it have not been large         Middling     hands over if it proves large
 * anything else                            DuckDb
 * </pre>
 *
 * The first line that fits is taken. A query is handed over only to a later line, and before any of its rows has left.
 */
public final class Router {

    /** What EXPLAIN says. */
    public record Description(String route, Optional<String> why, String maintained) {}

    private static final String FEW_ROWS =
            Statement.Verdict.no("its rows are few").text();

    private final QueryEngine engine;
    private final JavaRuns java;
    private final ListRuns lists;
    private final MaintainedAnswers maintained;
    private final Spreading spread;
    private final Counter duckDbRuns;
    private final long maxJavaRows;

    public Router(NodeContext context, QueryEngine engine, MaintainedAnswers maintained, Spreading spread) {
        this.engine = engine;
        this.maintained = maintained;
        java = new JavaRuns(context, engine);
        lists = new ListRuns(context, java);
        this.spread = spread;
        duckDbRuns = context.metrics().counter("duckdb_runs", "Queries that went to DuckDB.");
        maxJavaRows = context.get(Settings.QUERY_JAVA_ROWS);
    }

    /** The settings of a session that choose routes. They go along with a run to its tenant's owner. */
    public static List<SettingDefinition> settings(NodeContext context) {
        return List.of(JavaRuns.setting(context));
    }

    public long maxJavaRows() {
        return maxJavaRows;
    }

    private Route route(BoundQuery query) {
        return JavaRuns.compiled(query)
                .filter(_ -> query.plan().sizes().triesAsSmall(query.sizeKey()) && !spread.isSurelyLarge(query))
                .<Route>map(Route.Small::new)
                .orElseGet(() -> routeOfManyRows(query));
    }

    private Route routeOfManyRows(BoundQuery query) {
        return query.plan().sizes().isFirstRun()
                ? routeOfScan(query)
                : maintained.formOf(query).<Route>map(Route.Maintained::new).orElseGet(() -> routeOfScan(query));
    }

    private Route routeOfScan(BoundQuery query) {
        return JavaRuns.compiled(query)
                .filter(_ -> !query.plan().sizes().isLarge(query.sizeKey()))
                .<Route>map(Route.Middling::new)
                .orElseGet(Route.DuckDb::new);
    }

    public Answer answer(BoundQuery query) {
        maintained.noteQuery();
        try {
            BoundQuery settled = settled(query);
            return answer(settled, route(settled));
        } catch (PgException e) {
            throw DataErrors.judged(e, query.plan());
        }
    }

    /** Runs it as {@link #answer} does, though never from an earlier answer. It must have a report. */
    public Analysis analyze(BoundQuery query) {
        RunReport report = query.report().orElseThrow();
        long startNanos = System.nanoTime();
        try {
            BoundQuery settled = settled(query);
            report.settle();
            try (Answer answer = answer(settled, route(settled))) {
                return Analysis.of(answer, report, startNanos, () -> describeTaken(settled, report));
            }
        } catch (PgException e) {
            throw DataErrors.judged(e, query.plan());
        }
    }

    private Description describeTaken(BoundQuery query, RunReport report) {
        String shapes = maintained.explain(query).text();
        RunReport.Attempt last = report.last().orElse(null);
        if (last == null) {
            return new Description("maintained", Optional.empty(), shapes);
        }
        BoundQuery ran = last.query();
        String before = ran.plan().equals(query.plan()) ? "" : "maintained, and then ";
        return switch (last.way()) {
            case JAVA ->
                new Description(
                        before + "Java",
                        Optional.empty(),
                        query.plan().sizes().isLikelySmall(query.sizeKey()) ? FEW_ROWS : shapes);
            case SPREAD -> new Description(spread.describe(ran).orElse("Java, spread"), Optional.empty(), shapes);
            case DUCKDB ->
                new Description(
                        before + "DuckDB, " + engine.place(ran.job(false), ran.running()),
                        Optional.of(JavaRuns.whyNot(ran)),
                        shapes);
        };
    }

    /** This node's share of a run that a peer spreads. */
    public OwnerReply fold(BoundQuery query, ByteInput share) {
        OwnerReply reply = spread.fold(settled(query), share);
        RunReport report = query.report().orElse(null);
        return report != null && reply instanceof OwnerReply.Folded folded
                ? new OwnerReply.Folded(folded.state(), folded.workNanos(), folded.delays(), report.steps())
                : reply;
    }

    /** Computes first the few values that decide what its scans read. */
    private BoundQuery settled(BoundQuery query) {
        return query.plan()
                .preliminaries()
                .map(first -> first.settle(query, question -> answer(question, route(question))))
                .orElseGet(() -> FeedBounds.settle(query, this::answerByScans));
    }

    private Answer answer(BoundQuery query, Route route) {
        Binding.Listing list = route instanceof Route.Small || route instanceof Route.Middling ? query.listing() : null;
        if (list != null) {
            ListRuns.Outcome tried = lists.run(JavaRuns.compiled(query).orElseThrow(), query, list);
            HeldRows rows = tried.rows();
            return rows != null ? engine.open(rows, query.running()) : answer(tried.whole(), route);
        }
        return switch (route) {
            case Route.Small(var compiled) -> {
                HeldRows rows = java.run(compiled, query, Size.SMALL, () -> true);
                yield rows != null ? engine.open(rows, query.running()) : answer(query, routeOfManyRows(query));
            }
            case Route.Maintained(var form) ->
                maintained.answer(form, query, this::byOwnScans, () -> answer(query, routeOfScan(query)));
            case Route.Middling(var compiled) -> inEither(query, compiled, true);
            case Route.DuckDb _ -> byScans(query, () -> null, true);
        };
    }

    /** On this node, even if a shape or an earlier answer could spare the scans. */
    public Answer answerByScans(BoundQuery query) {
        return byOwnScans(settled(query));
    }

    private Answer byOwnScans(BoundQuery settled) {
        return JavaRuns.compiled(settled)
                .map(compiled -> inEither(settled, compiled, false))
                .orElseGet(() -> byScans(settled, () -> null, false));
    }

    /** Java answers some queries that fail in DuckDB. If it stood back only for DuckDB's threads, it has its turn after such a failure. */
    private Answer inEither(BoundQuery query, CompiledQuery compiled, boolean mayAvoidScans) {
        var stoodBack = new AtomicBoolean();
        BooleanSupplier standsBack = () -> {
            stoodBack.set(true);
            return true;
        };
        try {
            return byScans(query, () -> java.run(compiled, query, Size.MIDDLING, standsBack), mayAvoidScans);
        } catch (PgException e) {
            HeldRows rows = stoodBack.get() && dependsOnExecutor(e)
                    ? java.run(compiled, query, Size.MIDDLING, () -> false)
                    : null;
            if (rows == null) {
                throw e;
            }
            return engine.open(rows, query.running());
        }
    }

    /** A refusal, or an error in a value that another order of the conditions never computes. */
    private static boolean dependsOnExecutor(PgException failure) {
        return failure.state() == SqlState.FEATURE_NOT_SUPPORTED || DataErrors.include(failure);
    }

    /**
     * DuckDB reads a longer prefix of a recursion for as long as the last was too short: see {@link QueryPlan#again}.
     *
     * @param first what Java tries first
     * @param mayAvoidScans whether an earlier answer or other nodes may spare this node the scans
     */
    private Answer byScans(BoundQuery query, Supplier<@Nullable HeldRows> first, boolean mayAvoidScans) {
        Job job = job(query, mayAvoidScans);
        Supplier<@Nullable HeldRows> inJava = () -> beforeDuckDb(query, first, mayAvoidScans);

        for (int failed = 1; ; failed++) {
            try {
                return failed == 1 ? engine.run(job, query.running(), inJava) : engine.run(job, query.running());
            } catch (PgException e) {
                job = job(query.with(query.plan().again(e, failed).orElseThrow(() -> e)), false);
            }
        }
    }

    private static Job job(BoundQuery query, boolean mayReuseAnswer) {
        return query.report().filter(RunReport::isSettled).isPresent()
                ? DuckDbProfile.of(query.job(false))
                : query.job(mayReuseAnswer);
    }

    private @Nullable HeldRows beforeDuckDb(BoundQuery query, Supplier<@Nullable HeldRows> first, boolean maySpread) {
        HeldRows rows = maySpread ? spread.answer(query) : null;
        if (rows == null) {
            rows = first.get();
        } else {
            query.report().ifPresent(report -> report.note(RunReport.Way.SPREAD, query));
        }
        if (rows == null) {
            query.report().ifPresent(report -> report.note(RunReport.Way.DUCKDB, query));
            query.plan().sizes().noteUntried(query.sizeKey());
            duckDbRuns.increment();
        }
        return rows;
    }

    /** Of a run now. It plans the query's scans, and counts as no run itself. */
    public Description describe(BoundQuery query) {
        Placement placement = engine.place(query.job(false), query.running());
        Optional<String> parts = spread.describe(query);
        Size size = parts.isPresent()
                ? Size.LARGE
                : JavaRuns.compiled(query)
                        .map(compiled -> java.expectedSize(compiled, query))
                        .orElse(Size.LARGE);
        if (size == Size.SMALL && query.plan().sizes().isLikelySmall(query.sizeKey())) {
            return new Description("Java", Optional.empty(), FEW_ROWS);
        }
        Statement.Verdict shapes = maintained.explain(query);
        String name;
        Optional<String> why = Optional.empty();
        if (shapes.answers() && maintained.formOf(query).isPresent()) {
            name = "maintained";
        } else if (size != Size.LARGE && routeOfScan(query) instanceof Route.Middling) {
            name = "Java";
        } else {
            name = parts.orElseGet(() -> "DuckDB, " + placement);
            why = parts.isPresent() ? why : Optional.of(JavaRuns.whyNot(query));
        }
        return new Description(name, why, shapes.text());
    }
}
