package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The engine gives two windows the same partitions if they have as many keys, and each key of one is among the other's.
 * That is wrong where a key occurs twice, which its own rewrites bring about. So each set of keys gets a length of its
 * own, by adding constants.
 */
final class Partitions {
    private final Map<Set<Expr>, List<Expr>> written = new HashMap<>();

    private Partitions() {}

    static Plan.Select keptApart(Plan.Select select) {
        var partitions = new Partitions();
        Plan.Arrangement arrangement = select.arrangement();
        return select.projecting(select.outputs().stream()
                        .map(output -> new Plan.Projection(output.slot(), partitions.rewrite(output.value())))
                        .toList())
                .arranged(new Plan.Arrangement(
                        arrangement.distinctOn(),
                        SortKey.map(arrangement.order(), partitions::rewrite),
                        arrangement.limit(),
                        arrangement.offset()));
    }

    private Expr rewrite(Expr value) {
        if (value instanceof Aggregate call && call.isWindowed()) {
            Aggregate.Window window = Objects.requireNonNull(call.clauses().window());
            List<Expr> keys = written.computeIfAbsent(Set.copyOf(window.partition()), _ -> padded(window.partition()));
            return call.over(new Aggregate.Window(keys, window.order(), window.frame()));
        }
        return value.contains(Aggregate.class::isInstance) ? value.map(this::rewrite) : value;
    }

    private List<Expr> padded(List<Expr> partition) {
        List<Expr> keys = new ArrayList<>(partition);
        while (written.values().stream().anyMatch(other -> other.size() == keys.size())) {
            keys.add(Core.TRUE);
        }
        return keys;
    }
}
