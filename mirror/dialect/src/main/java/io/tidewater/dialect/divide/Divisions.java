package io.tidewater.dialect.divide;

import com.google.common.collect.Streams;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.type.Kind;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the ways to compute a query in parts.
 *
 * <p>A step is <b>divided</b> if its rows are those that it has in each part, put together. A scan is, and so is what only filters,
 * computes or joins divided rows, or groups them by the values that they are divided by. The first step that does more is cut: each part
 * gives partial aggregates or its top rows, and the rest merges them.
 */
public final class Divisions {
    /** Translating more would take longer than choosing among them can save. */
    private static final int MOST = 24;

    /** The types whose stored values are equal only if they are the same, and can be divided at any number or string of bytes. */
    private static final Set<Kind> RANGED = Set.of(
            Kind.INT2,
            Kind.INT4,
            Kind.INT8,
            Kind.DATE,
            Kind.TIMESTAMP,
            Kind.TIMESTAMPTZ,
            Kind.UUID,
            Kind.TEXT,
            Kind.VARCHAR,
            Kind.BYTEA);

    /**
     * How a step is divided.
     *
     * @param by rows that agree in these values are in the same part. None if the step no longer has them all.
     * @param summarized whether its rows come from groups or windows, so that a condition on them may leave few
     */
    private record Divided(Basis basis, List<Expr> by, boolean summarized) {
        boolean keepsTogether(List<Expr> values) {
            return !by.isEmpty() && values.containsAll(by);
        }

        Divided through(List<Projection> outputs, boolean summarizes) {
            List<Expr> slots = by.stream()
                    .flatMap(value -> outputs.stream()
                            .filter(output -> output.value().equals(value))
                            .limit(1))
                    .<Expr>map(Projection::slot)
                    .toList();
            return new Divided(basis, slots.size() == by.size() ? slots : List.of(), summarized || summarizes);
        }
    }

    private final Plan.Select query;
    private final String tableName;
    private final Optional<Basis.Hashes> hashed;
    private final IdentityHashMap<Plan, List<Divided>> visited = new IdentityHashMap<>();
    private final List<Division> found = new ArrayList<>();

    /** @param hashed the one basis to follow, whose step has its condition already. Otherwise each scan is tried. */
    private Divisions(Plan.Select query, String tableName, Optional<Basis.Hashes> hashed) {
        this.query = query;
        this.tableName = tableName;
        this.hashed = hashed;
    }

    /**
     * By ranges of a table's key. Of two that cut the same rows, the one that leaves less to the rest comes first.
     *
     * @param query has no volatile function
     * @param tableName for the parts' rows
     */
    public static List<Division> byRanges(Plan.Select query, String tableName) {
        return new Divisions(query, tableName, Optional.empty()).find();
    }

    /** The same by hashes, for the groupings and windows of a single table. */
    public static List<Division> byHashes(Plan.Select query, String tableName) {
        return Steps.of(query).stream()
                .flatMap(step -> HashedSteps.of(step).stream().flatMap(hashed -> {
                    // The copy's steps are new, and only its condition tells which of them stands for this one.
                    Plan.Select copy = Division.replaced(query, step, hashed.step());
                    Expr condition = HashShare.condition(hashed.values());
                    return Steps.of(copy).stream()
                            .filter(each -> each.expressions().contains(condition))
                            .map(each -> new Basis.Hashes(each, hashed.values()))
                            .flatMap(basis -> new Divisions(copy, tableName, Optional.of(basis)).find().stream())
                            .filter(division ->
                                    Steps.parts(Steps.of(division.rest())).noneMatch(condition::equals));
                }))
                .limit(MOST)
                .toList();
    }

    private List<Division> find() {
        boolean acts = Steps.parts(Steps.of(query))
                .anyMatch(part -> part instanceof Expr.Hosted call && CatalogFunction.ACTING.contains(call.function()));
        if (!acts && query.commonTables().stream().noneMatch(CommonTable::isRecursive)) {
            Steps.of(query).forEach(this::divided);
            Steps.readAsSets(query).forEach(values -> divided(values).forEach(way -> offer(way, Cut.ofSet(values))));
        }
        return found.reversed().stream().limit(MOST).toList();
    }

    private List<Divided> divided(Plan step) {
        List<Divided> known = visited.get(step);
        if (known == null) {
            known = switch (step) {
                case Plan.Scan scan -> hashed.isEmpty() ? ofScan(scan) : List.of();
                case Plan.Join join -> ofJoin(join);
                case Plan.Select select -> each(select, select.from(), input -> ofSelect(select, input));
                case Plan.Grouping grouping -> each(grouping, grouping.from(), input -> ofGrouping(grouping, input));
                case Plan.Reference reference -> ofReference(reference);
                case Plan.Values _, Plan.Series _, Plan.Combination _ -> List.of();
            };
            visited.put(step, known);
        }
        return known;
    }

    /** Takes each way in which an input is divided through a step. All else that the step reads must be the same in every part. */
    @SuppressWarnings("ReferenceEquality") // A step that stands in several places is one object.
    private List<Divided> each(Plan step, Plan input, Function<Divided, Optional<Divided>> through) {
        List<Divided> ways = hashed.filter(basis -> basis.step() == step)
                .map(basis -> List.of(new Divided(basis, basis.values(), false)))
                .orElseGet(() -> divided(input));
        List<Plan> others = ways.isEmpty() ? List.of() : Steps.beside(step, input);
        return others.stream().anyMatch(Steps::mayChoose)
                ? List.of()
                : ways.stream()
                        .filter(way -> !others.contains(way.basis.step()))
                        .flatMap(way -> through.apply(way).stream())
                        .toList();
    }

    private static List<Divided> ofScan(Plan.Scan scan) {
        var basis = new Basis.KeyRanges(scan);
        List<Integer> key = scan.table().primaryKey();
        if (key.isEmpty()) {
            return List.of(new Divided(basis, List.of(), false));
        }
        return scan.slots().stream()
                .filter(slot -> scan.column(slot).id() == key.getFirst()
                        && RANGED.contains(scan.column(slot).type().kind()))
                .map(slot -> new Divided(basis, List.of(slot), false))
                .toList();
    }

    /** A row that an outer join keeps would come out of each part in which it finds no partner. */
    private List<Divided> ofJoin(Plan.Join join) {
        List<Divided> ways = new ArrayList<>();
        if (!join.keepsRight()) {
            ways.addAll(each(join, join.left(), Optional::of));
        }
        if (!join.keepsLeft()) {
            ways.addAll(each(join, join.right(), Optional::of));
        }
        return ways;
    }

    private List<Divided> ofReference(Plan.Reference reference) {
        Plan rows = reference.table().plan();
        List<Projection> outputs = Streams.zip(reference.slots().stream(), rows.slots().stream(), Projection::new)
                .toList();
        return reference.table().references() > 1
                ? List.of()
                : divided(rows).stream().map(way -> way.through(outputs, false)).toList();
    }

    private Optional<Divided> ofGrouping(Plan.Grouping grouping, Divided input) {
        List<Projection> inAllSets = grouping.keys().stream()
                .filter(key -> grouping.sets().stream().allMatch(set -> set.contains(key.slot())))
                .toList();
        Divided groups = input.through(inAllSets, true);
        if (groups.by.isEmpty()) {
            PartialAggregates.of(grouping, input.by).ifPresent(cut -> offer(input, cut));
            return Optional.empty();
        }
        offer(input, Cut.ofGroups(grouping));
        return Optional.of(groups);
    }

    private Optional<Divided> ofSelect(Plan.Select select, Divided input) {
        Plan.Arrangement arrangement = select.arrangement();
        List<List<Expr>> partitions = Steps.partitions(select);
        if (!partitions.stream().allMatch(input::keepsTogether)) {
            return Optional.empty();
        }
        // Without an order, a limit ends the query early.
        boolean leavesFew = arrangement.limit().isNull()
                ? !arrangement.distinctOn().isEmpty()
                        || (input.summarized && !select.where().isEmpty())
                : !arrangement.order().isEmpty() || input.summarized;
        if (leavesFew
                && arrangement.limit().isKnownEarly()
                && arrangement.offset().isKnownEarly()
                && select.expressions().stream().noneMatch(Core::returnsSet)) {
            offer(input, Cut.ofRows(select));
        }
        // A reader may count on the order.
        return Barrier.cutsRows(select) || !arrangement.order().isEmpty()
                ? Optional.empty()
                : Optional.of(input.through(select.outputs(), !partitions.isEmpty()));
    }

    private void offer(Divided input, Cut cut) {
        if (!cut.step().isCorrelated()) {
            found.add(new Division(query, input.basis, cut, tableName));
        }
    }
}
