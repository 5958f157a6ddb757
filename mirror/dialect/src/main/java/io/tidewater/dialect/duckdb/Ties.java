package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node.Frame.Unit;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a step that is written more than once give the same rows each time. Where SQL leaves the choice or order of rows
 * open, the engine goes by its threads. So the rows are ordered by all that the step reads of them.
 */
final class Ties {
    private static final Operation SPELLED = Operation.sql("spelled", "CAST($0 AS VARCHAR)");

    private final Sequence sequence;

    private Ties(Plan from, List<SortKey> arms, List<Expr> values) {
        Set<Slot> read = Plan.slotsReadBy(values);
        List<Slot> shown = from.slots().stream().filter(read::contains).toList();
        sequence = Sequence.by(
                shown.isEmpty()
                        ? List.of()
                        : Sequence.by(keys(Stream.concat(primaryKeys(from), shown.stream())))
                                .after(arms));
    }

    /** They come first, since PostgreSQL often meets the rows in their order. */
    static Stream<Slot> primaryKeys(Plan from) {
        return switch (from) {
            case Plan.Scan scan ->
                scan.slots().stream()
                        .filter(slot -> scan.table()
                                .primaryKey()
                                .contains(scan.column(slot).id()));
            case Plan.Join join -> join.inputs().stream().flatMap(Ties::primaryKeys);
            default -> Stream.empty();
        };
    }

    /** Whether two runs could differ by more than the spelling of a value. */
    static boolean canShowIn(Plan query) {
        return canShowInSteps(query) || query.commonTables().stream().anyMatch(table -> canShowInSteps(table.plan()));
    }

    /** The same, given the rows of the common tables that it reads. */
    static boolean canShowInSteps(Plan query) {
        List<Plan> steps = new ArrayList<>();
        query.walk(steps::add);
        return steps.stream()
                .anyMatch(step -> (step instanceof Plan.Select select
                                && chooses(select.arrangement())
                                && !select.outputs().isEmpty())
                        || step.expressions().stream().anyMatch(each -> each.contains(Ties::showsOrder)));
    }

    private static boolean chooses(Plan.Arrangement cut) {
        return cut.isCut() || !cut.distinctOn().isEmpty();
    }

    private static boolean showsOrder(Expr value) {
        return value instanceof Aggregate call
                && (call.isWindowed()
                        ? !call.function().ranks()
                        : call.function().collects() || sumsFloats(call));
    }

    /** Only a statistic's pieces and volatile values are summed as floats. */
    private static boolean sumsFloats(Aggregate call) {
        return call.function() == AggregateFunction.SUM && call.type().kind().isFloat();
    }

    static Plan.Select broken(Plan.Select select, Arms.Tables tables) {
        refuseLoosePairs(select);
        Plan.Arrangement cut = select.arrangement();
        boolean sorts = chooses(cut) && !isOneStream(select);
        Arms arms = sorts || select.expressions().stream().anyMatch(each -> each.contains(Aggregate.class::isInstance))
                ? Arms.of(select.from(), tables)
                : new Arms(select.from(), List.of());
        var ties = new Ties(
                select.from(),
                arms.order(),
                Stream.concat(values(select.outputs()), cut.order().stream().map(SortKey::value))
                        .toList());
        List<Projection> outputs = ties.broken(select.outputs());
        List<SortKey> order = SortKey.map(cut.order(), ties::broken);
        if (sorts) {
            // Rows that were alike may differ in their windows.
            Stream<Expr> windows =
                    values(outputs).flatMap(value -> value.parts().stream()).filter(Aggregate.class::isInstance);
            order = ties.sequence.after(Sequence.by(keys(windows))
                    .after(arms.orderOf(Plan.Arrangement.ordered(order).usually(cut.usual()))));
        }
        return select.reading(arms.rows())
                .projecting(outputs)
                .arranged(new Plan.Arrangement(cut.distinctOn(), order, cut.limit(), cut.offset()));
    }

    /** Rows that are alike in all that is read can swap places between two sorts. */
    private static void refuseLoosePairs(Plan.Select select) {
        long sorts = select.expressions().stream()
                .flatMap(value -> value.parts().stream())
                .filter(Ties::showsOrder)
                .flatMap(call -> Stream.ofNullable(((Aggregate) call).clauses().window())
                        .filter(window -> ((Aggregate) call).function().ignoresFrame()
                                || window.frame().unit() == Unit.ROWS))
                .map(Aggregate.Window::keys)
                .distinct()
                .count();
        if (sorts > 1 && !hasKeys(select.from())) {
            throw PgException.unsupported("numbering rows without a key in several orders in this correlated subquery");
        }
    }

    private static boolean hasKeys(Plan from) {
        return from instanceof Plan.Join
                ? from.inputs().stream().allMatch(Ties::hasKeys)
                : primaryKeys(from).findAny().isPresent();
    }

    /** All its aggregates take the rows in one order, so that the lists which they collect still match. */
    static Plan.Grouping broken(Plan.Grouping grouping, Arms.Tables tables) {
        Arms arms = Arms.of(grouping.from(), tables);
        var ties = new Ties(
                grouping.from(), arms.order(), values(grouping.aggregates()).toList());
        return new Plan.Grouping(
                arms.rows(), grouping.where(), grouping.keys(), grouping.sets(), ties.broken(grouping.aggregates()));
    }

    private List<Projection> broken(List<Projection> projections) {
        return projections.stream()
                .map(each -> new Projection(each.slot(), broken(each.value())))
                .toList();
    }

    private Expr broken(Expr value) {
        if (!(value instanceof Aggregate call)) {
            return value.contains(Aggregate.class::isInstance) ? value.map(this::broken) : value;
        }
        Aggregate.Window window = call.clauses().window();
        if (window == null) {
            return inOrder(call, call.clauses().order());
        } else if (call.function().ranks() || sequence.keys().isEmpty()) {
            return call;
        } else if (call.function().ignoresFrame()) {
            return sequence.inWindows(call.over(new Aggregate.Window(window.partition(), window.order())));
        }
        Expr ordered = sequence.inWindows(call);
        if (!ordered.equals(call)) {
            return ordered;
        } else if (window.frame().unit() == Unit.ROWS) {
            throw PgException.unsupported("ROWS with EXCLUDE GROUP or TIES in this correlated subquery");
        }
        // More keys in the window would part the peers that the frame goes by.
        return inOrder(call, window.order());
    }

    private Expr inOrder(Aggregate call, List<SortKey> order) {
        if (!dependsOnOrder(call) || call.clauses().distinct()) {
            return call;
        }
        List<SortKey> keys = sequence.after(order);
        return new Aggregate(
                call.function(), call.type(), call.arguments(), call.clauses().ordered(keys));
    }

    private static boolean dependsOnOrder(Aggregate call) {
        return switch (call.function()) {
            case ANY_VALUE, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
            // Equal texts are the same.
            case ARG_MIN, ARG_MAX -> !call.type().is(Kind.TEXT) && !call.type().is(Kind.BYTEA);
            default -> call.function().collects() || sumsFloats(call);
        };
    }

    /** Such rows always come in one order, and a sort would wait for the end of a series. */
    private static boolean isOneStream(Plan.Select select) {
        List<Plan> steps = new ArrayList<>();
        select.walk(steps::add);
        return !select.isCorrelated()
                && select.arrangement().uncut().equals(Plan.Arrangement.NONE)
                && steps.stream()
                        .allMatch(step -> step instanceof Plan.Select
                                || step instanceof Plan.Series
                                || step instanceof Plan.Values);
    }

    private static List<SortKey> keys(Stream<? extends Expr> values) {
        return values.<Expr>flatMap(value -> Lookalikes.existIn(value.type())
                        ? Stream.of(value, Call.of(SPELLED, SqlType.TEXT, value))
                        : Stream.of(value))
                .distinct()
                .map(SortKey::ascending)
                .toList();
    }

    private static Stream<Expr> values(List<Projection> projections) {
        return projections.stream().map(Projection::value);
    }
}
