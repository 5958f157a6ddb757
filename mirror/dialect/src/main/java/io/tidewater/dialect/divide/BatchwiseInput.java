package io.tidewater.dialect.divide;

import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The input of a grouping or a select, if it can be computed again and again on any thread, each time for some rows of one scan.
 *
 * @param divisible the scans for which that gives each of its rows once
 * @param all the scans that it reads
 */
public record BatchwiseInput(List<Plan.Scan> divisible, List<Plan.Scan> all) {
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
                divisible(from)
                        .filter(scan -> Collections.frequency(places, scan) == 1)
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

    private static Stream<Plan.Scan> divisible(Plan step) {
        return switch (step) {
            case Plan.Scan scan -> Stream.of(scan);
            case Plan.Join join ->
                Stream.concat(
                        join.keepsRight() ? Stream.empty() : divisible(join.left()),
                        join.keepsLeft() || join.isLateral() ? Stream.empty() : divisible(join.right()));
            case Plan.Select select when takesEachRowAlone(select) -> divisible(select.from());
            default -> Stream.empty();
        };
    }

    private static boolean takesEachRowAlone(Plan.Select select) {
        return !Barrier.cutsRows(select)
                && select.arrangement().distinctOn().isEmpty()
                && select.arrangement().order().isEmpty()
                && select.expressions().stream().noneMatch(value -> value.contains(Aggregate.class::isInstance));
    }
}
