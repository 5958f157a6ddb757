package io.tidewater.dialect.divide;

import com.google.common.collect.Lists;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The input of a grouping or a select, if it can be computed again and again on any thread, each time for some rows of one scan.
 *
 * @param all the scans that it reads
 */
public record BatchwiseInput(List<Way> ways, List<Plan.Scan> all) {
    private static final int MOST_WAYS = 16;

    /**
     * One way to get each of its rows once.
     *
     * @param scans are taken in turn. There is one for each arm of a UNION ALL.
     * @param pads whether the scan is on the padded side of an outer join. The other side's rows without a partner then come last.
     */
    public record Way(List<Plan.Scan> scans, boolean pads) {}

    /**
     * @param query the whole, in which a divisible scan stands only once
     * @param from the input of its reader
     */
    public static Optional<BatchwiseInput> of(Plan.Select query, Plan reader, Plan from) {
        List<Plan> steps = Steps.of(reader);
        if (reader.commonTables().stream().anyMatch(CommonTable::isRecursive)
                || Steps.parts(steps.stream()
                                .filter(step -> !(step instanceof Plan.Scan))
                                .toList())
                        .anyMatch(part -> needsOneThread(part) || searchesComputedArray(part))) {
            return Optional.empty();
        }
        List<Plan> places = new ArrayList<>();
        query.walk(step -> {
            if (step instanceof Plan.Scan) {
                places.add(step);
            }
        });
        return Optional.of(new BatchwiseInput(
                ways(from).stream()
                        .filter(way -> way.scans.stream().allMatch(scan -> Collections.frequency(places, scan) == 1))
                        .toList(),
                steps.stream()
                        .filter(Plan.Scan.class::isInstance)
                        .map(Plan.Scan.class::cast)
                        .toList()));
    }

    private static boolean needsOneThread(Expr part) {
        return part instanceof Expr.Hosted
                || Sequence.isPlace(part)
                || (part instanceof Call call && call.operation().isVolatile());
    }

    /** It may be as long as a table, and would be read again for each batch. */
    private static boolean searchesComputedArray(Expr part) {
        return part.isCallOf(Core.IN_ARRAY) && !part.children().getLast().isKnownEarly();
    }

    private static List<Way> ways(Plan step) {
        return switch (step) {
            case Plan.Scan scan -> List.of(new Way(List.of(scan), false));
            case Plan.Join join
            when !join.keepsLeft() || !join.keepsRight() ->
                Stream.concat(
                                ofSide(join.left(), join.keepsRight()),
                                join.isLateral() ? Stream.empty() : ofSide(join.right(), join.keepsLeft()))
                        .toList();
            case Plan.Select select when takesEachRowAlone(select) -> ways(select.from());
            case Plan.Combination both
            when both.operator() == Query.SetOperator.UNION && both.all() ->
                Lists.cartesianProduct(unpadded(both.left()), unpadded(both.right())).stream()
                        .limit(MOST_WAYS)
                        .map(arms -> new Way(
                                arms.stream().flatMap(arm -> arm.scans.stream()).toList(), false))
                        .toList();
            default -> List.of();
        };
    }

    private static Stream<Way> ofSide(Plan side, boolean isPadded) {
        return isPadded ? unpadded(side).stream().map(way -> new Way(way.scans, true)) : ways(side).stream();
    }

    private static List<Way> unpadded(Plan step) {
        return ways(step).stream().filter(way -> !way.pads).toList();
    }

    public static boolean takesEachRowAlone(Plan.Select select) {
        return !Barrier.cutsRows(select)
                && select.arrangement().distinctOn().isEmpty()
                && select.arrangement().order().isEmpty()
                && select.expressions().stream().noneMatch(value -> value.contains(Aggregate.class::isInstance));
    }
}
