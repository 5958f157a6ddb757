package io.tidewater.query.route;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.tidewater.base.Json;
import io.tidewater.dialect.Binding;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.RunReport;
import io.tidewater.query.session.Command;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The answer to EXPLAIN: for each table, what was pushed down to its scan and what that let it skip, and then what the run did. */
public final class Explanation {
    private final BoundQuery query;
    private final List<String> lines = new ArrayList<>();

    private Explanation(BoundQuery query) {
        this.query = query;
    }

    public static List<Field> fields(Command.Explain options) {
        return List.of(Field.of("QUERY PLAN", options.json() ? PgType.JSON : PgType.TEXT));
    }

    /** One node in PostgreSQL's form, which holds the lines of the text. */
    private String asJson(@Nullable Duration time) {
        RoughCost.Estimate estimate = RoughCost.of(query);
        var plan = ImmutableMap.of(
                "Node Type",
                "Result",
                "Startup Cost",
                0,
                "Total Cost",
                estimate.cost(),
                "Plan Rows",
                estimate.rows(),
                "Plan Width",
                estimate.width(),
                "Details",
                lines);
        return Json.text(List.of(
                time == null
                        ? Map.of("Plan", plan)
                        : ImmutableMap.of("Plan", plan, "Execution Time", time.toNanos() / 1e6)));
    }

    /** What a run would read, and its route. */
    public static List<String> planned(BoundQuery query, Router.Description route) {
        var explanation = new Explanation(query);
        explanation.describeScans(false);
        explanation.describe(route);
        return explanation.lines;
    }

    /** @param node its name, if it has run the query for another */
    public static List<String> measured(BoundQuery query, Analysis run, Optional<String> node) {
        if (query.plan().translation().hidesRows()) {
            return ImmutableList.<String>builder()
                    .addAll(planned(query, run.route()))
                    .add("Result rows: " + run.rows())
                    .build();
        }
        Optional<BoundQuery> scanned = run.report()
                .last()
                .filter(last -> last.way() != RunReport.Way.SPREAD)
                .map(RunReport.Attempt::query);
        var explanation = new Explanation(scanned.orElse(query));
        explanation.describeScans(scanned.isPresent());
        node.ifPresent(name -> explanation.add(String.format(
                Locale.ROOT, "Computed by %s in %.3f ms", name, run.time().toNanos() / 1e6)));
        explanation.describe(run.route());
        explanation.describeSteps(run);
        explanation.add("Result rows: " + run.rows());
        return explanation.lines;
    }

    /**
     * @param body {@link #planned} or {@link #measured}
     * @param time null unless the query was run
     */
    public static Result.Rows of(
            BoundQuery query,
            String database,
            Optional<String> owner,
            List<String> body,
            Command.Explain options,
            @Nullable Duration time) {
        var explanation = new Explanation(query);
        Snapshot snapshot = query.scope().snapshotIfRead();
        String read = snapshot == null
                ? "Node state"
                : "Read of " + database + " at position " + snapshot.position().value();
        explanation.add(read + "  " + RoughCost.of(query));
        owner.ifPresent(text -> explanation.add("Tenant's owner: " + text));
        explanation.lines.addAll(body);
        if (options.verbose()) {
            explanation.add("Shared as: " + query.plan().sql().strip());
            explanation.add("Engine SQL: " + explanation.engineSql());
        }
        if (time != null) {
            explanation.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", time.toNanos() / 1e6));
        }
        return rows(options.json() ? List.of(explanation.asJson(time)) : explanation.lines);
    }

    public static Result.Rows rows(List<String> all) {
        Iterator<String> lines = all.iterator();
        return new Result.Rows() {
            @Override
            public boolean next(RowWriter row) {
                boolean more = lines.hasNext();
                if (more) {
                    row.writeText(lines.next());
                }
                return more;
            }

            @Override
            public Result.Done done(long rowsSent) {
                return Result.Done.of("EXPLAIN");
            }
        };
    }

    private void describeScans(boolean ran) {
        query.plan().translation().scans().forEach(scan -> describe(scan, ran));
    }

    private void describe(Router.Description route) {
        if (hidesRows()) {
            add("Counts and route: not shown, since they would tell of hidden rows");
            return;
        }
        add("Route: " + route.route());
        route.why().ifPresent(why -> add("Not in Java, because " + why));
        add("Maintained: " + route.maintained());
    }

    private void describe(ScanPlan plan, boolean ran) {
        Scan scan = query.scans().get(plan.index());
        Relation.Table table = plan.table();
        String estimate = hidesRows() ? "" : "  (estimated rows=%d)".formatted(scan.estimatedRows());
        add("  ->  Scan on %s.%s%s".formatted(table.schema(), table.name(), estimate));
        if (query.plan().requestIndex(plan.index()) < 0) {
            return;
        }
        Binding.ScanBounds bounds = query.binding().scans().get(plan.index());
        detail("Columns", plan.outputs().stream().map(output -> output.column().name()));
        detail(
                "Filters pushed down",
                Filter.testedColumns(bounds.filter()).distinct().map(id -> name(table, id)));
        detail("Joins pushed down", plan.semiJoins().stream().map(join -> {
            Relation.Table other =
                    query.plan().translation().scans().get(join.otherScan()).table();
            return name(table, join.columnId()) + " = " + other.name() + "." + name(other, join.otherColumnId());
        }));
        TopN top = bounds.topN();
        if (top != null) {
            detail(
                    "Limit pushed down",
                    Stream.of(top.limit() + " by " + name(table, top.columnId()) + (top.descending() ? " DESC" : "")));
        }
        if (!hidesRows()) {
            describe(scan.counts(), ran);
        }
    }

    private void describeSteps(Analysis run) {
        List<RunReport.Share> shares = run.report().shares();
        for (RunReport.Share share : shares) {
            add(String.format(
                    Locale.ROOT,
                    "Share of %s: keys=%.0f%% work=%.3f ms state=%d bytes",
                    share.node(),
                    100 * share.fraction(),
                    share.work().toNanos() / 1e6,
                    share.stateBytes()));
            lines.addAll(share.steps());
        }
        if (!run.steps().isEmpty()) {
            add(shares.isEmpty() ? "Steps:" : "Steps on this node:");
            lines.addAll(run.steps());
        }
    }

    private String engineSql() {
        Translation translation = query.plan().translation();
        return translation.testsDomainChecks() && !query.scope().isOwner()
                ? "not shown, since it holds the checks of a domain"
                : translation.sql();
    }

    private boolean hidesRows() {
        return query.plan().translation().hidesRows();
    }

    private void describe(ScanCounts counts, boolean ran) {
        detail("Read through", counts.index().stream());
        detail(
                "Files",
                Stream.of("total=%d pending=%d skipped=%d"
                        .formatted(counts.files(), counts.pendingFiles(), counts.filesSkipped())));
        String found = ran ? " replaced=%d returned=%d".formatted(counts.rowsMasked(), counts.rowsYielded()) : "";
        detail("Rows", Stream.of("total=%d skipped=%d".formatted(counts.rows(), counts.rowsSkipped()) + found));
    }

    private void detail(String label, Stream<String> items) {
        String text = items.collect(joining(", "));
        if (!text.isEmpty()) {
            add("        " + label + ": " + text);
        }
    }

    private void add(String line) {
        lines.add(line);
    }

    private static String name(Relation.Table table, int columnId) {
        return table.columns().stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElseThrow()
                .name();
    }
}
