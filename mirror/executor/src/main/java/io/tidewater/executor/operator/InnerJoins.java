package io.tidewater.executor.operator;

import com.google.common.collect.Lists;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.operator.Pairing.Joined;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The items of a FROM clause that are joined by inner joins, with the conditions on them. It reads and filters each, and then
 * joins them in the order that their real sizes suggest.
 *
 * @param gates the conditions that read no row
 * @param driver the input that may give only a prefix
 * @param numbers one for each input if the rows must come as from nested loops, and otherwise none
 * @param ownersInput the bit of the input that has owners, if it matters only whether each owner has a row; otherwise 0
 */
record InnerJoins(
        List<Formula> gates,
        List<Item> items,
        List<JoinCondition> conditions,
        int driver,
        List<Slot> numbers,
        long ownersInput)
        implements Operator {
    sealed interface Item {}

    record Plain(Operator rows) implements Item {}

    /** @param reads the inputs that must be joined before it can run */
    record Lateral(Correlated rows, long reads, List<Formula> filter) implements Item {}

    /** Two sets of joined inputs, and the conditions that their join would test. */
    private record Edge(Joined left, Joined right, List<JoinCondition> conditions) {
        long rows() {
            return (long) left.rows().size() + right.rows().size();
        }

        /** Those that cost anything for each block. */
        long passingRows() {
            return Pairing.passingRows(left.rows()) + Pairing.passingRows(right.rows());
        }
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        if (Formula.filter(gates, RowSet.ONE_ROW, run).isEmpty()) {
            return RowSet.EMPTY;
        }
        List<Joined> parts = new ArrayList<>(items.size());
        long waiting = 0;
        for (int i = 0; i < items.size(); i++) {
            if (items.get(i) instanceof Plain plain) {
                RowSet rows = plain.rows.run(run, outer, i == driver ? prefix : null);
                if (rows.isEmpty()) {
                    return rows;
                }
                parts.add(new Joined(numbered(rows, i, run), 1L << i));
            } else {
                waiting |= 1L << i;
            }
        }
        while (parts.size() > 1 || waiting != 0) {
            Joined next = joinNext(parts, waiting, run);
            if (next.rows().isEmpty()) {
                return next.rows();
            }
            parts.removeIf(part -> JoinCondition.isWithin(part.inputs(), next.inputs()));
            parts.add(next);
            waiting &= ~next.inputs();
        }
        RowSet rows = parts.getFirst().rows();
        return numbers.isEmpty()
                ? rows
                : rows.take(RowOrder.ascending(Lists.transform(numbers, rows::column))
                        .sorted(rows.size()));
    }

    private RowSet numbered(RowSet rows, int input, QueryRun run) {
        if (numbers.isEmpty()) {
            return rows;
        }
        SharedRows shared = rows.shared();
        return shared == null
                ? rows.numbered(numbers.get(input))
                : shared.numbered(numbers.get(input), run).view(run);
    }

    /** By a condition if there is one, or else with a lateral item, or else each row with each. */
    private Joined joinNext(List<Joined> parts, long waiting, QueryRun run) {
        List<Edge> edges = new ArrayList<>();
        Edge smallest = null;
        for (int i = 0; i < parts.size(); i++) {
            for (int j = i + 1; j < parts.size(); j++) {
                var edge = new Edge(
                        parts.get(i),
                        parts.get(j),
                        joining(parts.get(i).inputs(), parts.get(j).inputs()));
                smallest = smallest == null || edge.rows() < smallest.rows() ? edge : smallest;
                if (!edge.conditions.isEmpty()) {
                    edges.add(edge);
                }
            }
        }
        if (ownersInput != 0 && waiting == 0 && parts.size() == 2) {
            return semiJoin(Objects.requireNonNull(smallest), run);
        } else if (!edges.isEmpty()) {
            return joinCheapest(edges, run);
        }
        for (int i = 0; i < items.size(); i++) {
            for (Joined part : parts) {
                if ((waiting & (1L << i)) != 0
                        && items.get(i) instanceof Lateral lateral
                        && JoinCondition.isWithin(lateral.reads, part.inputs())) {
                    return joinLateral(part, lateral, i, run);
                }
            }
        }
        edges.add(Objects.requireNonNull(smallest));
        return joinCheapest(edges, run);
    }

    private List<JoinCondition> joining(long some, long others) {
        List<JoinCondition> found = new ArrayList<>();
        for (JoinCondition condition : conditions) {
            if (condition.joins(some, others)) {
                found.add(condition);
            }
        }
        return found;
    }

    /** The smallest two whose join does not multiply their rows, or else those whose join is smallest. */
    private static Joined joinCheapest(List<Edge> edges, QueryRun run) {
        // Two held sides would be joined again for each block.
        if (edges.size() > 1 && edges.stream().anyMatch(edge -> edge.passingRows() > 0)) {
            edges.removeIf(edge -> edge.passingRows() == 0);
        }
        edges.sort(Comparator.comparingLong(Edge::rows));
        Pairing best = null;
        long inputs = 0;
        for (Edge edge : edges) {
            Pairing pairing = Pairing.of(edge.left, edge.right, edge.conditions, false, run);
            if (best == null || pairing.candidates() < best.candidates()) {
                best = pairing;
                inputs = edge.left.inputs() | edge.right.inputs();
            }
            if (best.candidates() <= edge.passingRows()) {
                break;
            }
        }
        return new Joined(Objects.requireNonNull(best).rows(run), inputs);
    }

    private Joined semiJoin(Edge edge, QueryRun run) {
        boolean ownersLeft = (edge.left.inputs() & ownersInput) != 0;
        Pairing pairing = Pairing.of(
                ownersLeft ? edge.left : edge.right, ownersLeft ? edge.right : edge.left, edge.conditions, true, run);
        return new Joined(pairing.leftRowsWithPartners(run), edge.left.inputs() | edge.right.inputs());
    }

    private Joined joinLateral(Joined part, Lateral lateral, int input, QueryRun run) {
        Correlated.Owned all = lateral.rows.run(run, part.rows());
        var found =
                new Correlated.Owned(Formula.filter(lateral.filter, all.rows(), run), all.owners(), all.ownerOfRows());
        List<Formula> tests = Lists.transform(joining(part.inputs(), 1L << input), JoinCondition::whole);
        var pairing = new Pairing(
                part.rows(), numbered(found.rows().withoutOwners(), input, run), true, found.partners(), tests);
        return new Joined(pairing.rows(run), part.inputs() | (1L << input));
    }
}
