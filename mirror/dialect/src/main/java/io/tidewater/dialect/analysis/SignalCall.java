package io.tidewater.dialect.analysis;

import io.tidewater.dialect.RowSignal;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A call that may become a {@link RowSignal}.
 *
 * @param pid as text
 * @param value what stands for the call in the query
 */
public record SignalCall(String function, Expr pid, Expr value) {
    private static final String TERMINATE = "pg_terminate_backend";
    public static final Set<String> FUNCTIONS = Set.of("pg_cancel_backend", TERMINATE);

    public static SignalCall of(Functions functions, String function, Expr pid) {
        return new SignalCall(
                function,
                TextForms.print(functions, pid),
                functions.inline(
                        "CASE WHEN $1 IS NOT NULL THEN $1 = ANY ($2::int4[]) END",
                        List.of(pid, new Expr.Hosted(RowSignal.REACHED, List.of()))));
    }

    /** Throws unless it is certain for which rows PostgreSQL would call it. */
    RowSignal in(Rows result) {
        return pids(result)
                .filter(_ -> takesAllRows(result.project(result.values())))
                .filter(SignalCall::isSameInTwoRuns)
                .map(pids -> new RowSignal(function.equals(TERMINATE), pids))
                .orElseThrow(this::refusal);
    }

    PgException refusal() {
        return PgException.unsupported("calling " + function + " with values from rows in this place")
                .withHint("Call it once, in the outermost select list of a query that reads only pg_stat_activity"
                        + " and has no LIMIT, DISTINCT, window or volatile function.");
    }

    private Optional<Plan.Select> pids(Rows result) {
        Plan.Select select = result.select();
        List<Plan.Projection> outputs = List.of(Plan.Projection.of(pid));
        if (result.values().stream().anyMatch(this::isComputedBy)) {
            return Optional.of(select.projecting(outputs).arranged(Plan.Arrangement.NONE));
        } else if (select.where().isEmpty()
                && select.from() instanceof Plan.Grouping grouping
                && grouping.sets().size() == 1
                && grouping.aggregates().stream()
                        .filter(each ->
                                result.values().stream().anyMatch(shown -> Effects.alwaysComputes(shown, each.slot())))
                        .anyMatch(each -> each.value() instanceof Aggregate call
                                && call.clauses().filter().equals(Core.TRUE)
                                && call.arguments().stream().anyMatch(this::isComputedBy))) {
            return Optional.of(select.reading(grouping.from())
                    .filtered(grouping.where())
                    .projecting(outputs)
                    .arranged(Plan.Arrangement.NONE));
        }
        return Optional.empty();
    }

    private boolean isComputedBy(Expr whole) {
        return Effects.alwaysComputes(whole, value);
    }

    /** A statement lists the sessions once, however often it reads them. */
    private static boolean isSameInTwoRuns(Plan.Select pids) {
        List<Plan> steps = new ArrayList<>();
        pids.walk(steps::add);
        pids.commonTables().forEach(table -> table.plan().walk(steps::add));
        return steps.stream().anyMatch(Plan.Scan.class::isInstance)
                && steps.stream().noneMatch(Plan::isVolatile)
                && steps.stream().allMatch(step -> switch (step) {
                    case Plan.Scan scan ->
                        scan.table().schema().equals("pg_catalog")
                                && scan.table().name().equals("pg_stat_activity");
                    case Plan.Select select -> takesAllRows(select);
                    default -> true;
                });
    }

    /** A limit, DISTINCT ON or a window picks among rows, and may break ties either way. */
    private static boolean takesAllRows(Plan.Select select) {
        return !select.arrangement().isCut()
                && select.arrangement().distinctOn().isEmpty()
                && select.expressions().stream().noneMatch(value -> value.contains(Aggregate.class::isInstance));
    }
}
