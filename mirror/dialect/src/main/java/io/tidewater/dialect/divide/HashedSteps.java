package io.tidewater.dialect.divide;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Chooses the values by whose hash a step can be divided. Every part repeats all work below that step, so it must read a table directly. */
final class HashedSteps {
    private HashedSteps() {}

    /** Its step is a copy that keeps only one part's rows. */
    static Optional<Basis.Hashes> of(Plan step) {
        return switch (step) {
            case Plan.Grouping grouping
            when isTable(grouping.from()) ->
                hashed(
                        values(grouping),
                        grouping.where(),
                        where -> new Plan.Grouping(
                                grouping.from(), where, grouping.keys(), grouping.sets(), grouping.aggregates()));
            case Plan.Select select
            when isTable(select.from()) -> hashed(values(select), select.where(), select::filtered);
            default -> Optional.empty();
        };
    }

    private static boolean isTable(Plan input) {
        return input instanceof Plan.Scan
                || (input instanceof Plan.Select select
                        && Steps.partitions(select).isEmpty()
                        && !select.arrangement().isCut()
                        && isTable(select.from()));
    }

    /** Its keys or, if it has none, the first value of which it wants the distinct ones. */
    private static Stream<Expr> values(Plan.Grouping grouping) {
        return grouping.keys().isEmpty()
                ? Steps.aggregates(grouping)
                        .filter(call -> call.clauses().distinct())
                        .map(call -> call.arguments().getFirst())
                        .limit(1)
                : grouping.keys().stream()
                        .filter(key -> grouping.sets().stream().allMatch(set -> set.contains(key.slot())))
                        .map(Plan.Projection::value);
    }

    private static Stream<Expr> values(Plan.Select select) {
        List<List<Expr>> partitions = Steps.partitions(select);
        return partitions.stream()
                .limit(1)
                .flatMap(List::stream)
                .filter(value -> partitions.stream().allMatch(partition -> partition.contains(value)))
                .filter(value -> !value.contains(Aggregate.class::isInstance) && !Core.returnsSet(value));
    }

    private static Optional<Basis.Hashes> hashed(
            Stream<Expr> candidates, List<Expr> where, Function<List<Expr>, Plan> filtered) {
        List<Expr> values = candidates.filter(HashShare::canHash).toList();
        if (values.isEmpty()) {
            return Optional.empty();
        }
        List<Expr> conditions = Stream.concat(where.stream(), Stream.of(HashShare.condition(values)))
                .toList();
        return Optional.of(new Basis.Hashes(filtered.apply(conditions), values));
    }
}
