package io.tidewater.dialect.divide;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the ways to compute a query's groupings and top-Ns in parts.
 *
 * <p>A step is <b>divided</b> if its rows are those that it has in each part, put together. A scan is, and so is what only filters,
 * computes or joins divided rows, or groups them by the values that they are divided by.
 */
public final class Divisions {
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

    /** @param by rows that agree in these values are in the same part. None if the step no longer has them all. */
    private record Divided(Plan.Scan scan, List<Expr> by) {
        boolean keepsTogether(List<Expr> values) {
            return !by.isEmpty() && values.containsAll(by);
        }

        Divided through(List<Projection> outputs) {
            List<Expr> slots = by.stream()
                    .flatMap(value -> outputs.stream()
                            .filter(output -> output.value().equals(value))
                            .limit(1))
                    .<Expr>map(Projection::slot)
                    .toList();
            return new Divided(scan, slots.size() == by.size() ? slots : List.of());
        }
    }

    private final Translation query;
    private final List<Plan> steps;
    private final ToIntFunction<ScanPlan> keyColumn;
    private final IdentityHashMap<Plan, List<Divided>> visited = new IdentityHashMap<>();
    private final List<Division> all = new ArrayList<>();

    /**
     * @param query has no volatile function
     * @param steps groupings and top-Ns of its narrowed plan, which are numbered by this list
     * @param keyColumn gives the id of the first column of a table's key, or of its row ids
     */
    public Divisions(Translation query, List<Plan> steps, ToIntFunction<ScanPlan> keyColumn) {
        this.query = query;
        this.steps = steps;
        this.keyColumn = keyColumn;
        if (query.narrowed().commonTables().stream().noneMatch(CommonTable::isRecursive)) {
            for (int step = 0; step < steps.size(); step++) {
                find(step);
            }
        }
    }

    /** In the order of their steps. */
    public List<Division> all() {
        return Collections.unmodifiableList(all);
    }

    /** The scans that a step reads, if the rows of some others are given. */
    public BitSet scansOf(int step, Collection<Integer> given) {
        return scansBelow(steps.get(step), given);
    }

    /** The same for the whole query. */
    public BitSet scansOfRest(Collection<Integer> given) {
        return scansBelow(query.narrowed(), given);
    }

    /** Whether one step is among those that another reads. */
    @SuppressWarnings("ReferenceEquality") // A step that stands in several places is one object.
    public boolean reads(int step, int other) {
        return step != other && Steps.of(steps.get(step)).stream().anyMatch(below -> below == steps.get(other));
    }

    private BitSet scansBelow(Plan top, Collection<Integer> given) {
        Set<Plan> seen = Sets.newIdentityHashSet();
        given.forEach(step -> seen.add(steps.get(step)));
        var scans = new BitSet();
        for (var open = new ArrayDeque<>(List.of(top)); !open.isEmpty(); ) {
            Plan step = open.pop();
            if (step instanceof Plan.Scan scan) {
                scansOf(scan).forEach(planned -> scans.set(planned.index()));
            } else if (seen.add(step)) {
                open.addAll(Steps.readBy(step));
            } else if (step instanceof Plan.Select select) {
                // Its order and its outputs are still computed from the rows that are given.
                open.addAll(Steps.subqueries(Steps.afterFilter(select)));
            }
        }
        return scans;
    }

    private Stream<ScanPlan> scansOf(Plan.Scan step) {
        return query.scans().stream().filter(scan -> scan.step().slots().equals(step.slots()));
    }

    private void find(int number) {
        Plan step = steps.get(number);
        if (Steps.parts(Steps.of(step)).anyMatch(Sequence::isPlace)) {
            return;
        }
        for (Divided way : each(step, step.inputs().getFirst(), Optional::of)) {
            List<ScanPlan> planned = scansOf(way.scan).toList();
            if (planned.size() == 1) {
                all.add(division(number, planned.getFirst()));
            }
        }
    }

    /** A row that matters only if it has a partner in the divided scan matters only to the part with that partner. */
    private Division division(int step, ScanPlan divided) {
        int key = keyColumn.applyAsInt(divided);
        Map<Integer, Integer> ranged = new HashMap<>(Map.of(divided.index(), key));
        scansOf(step, List.of()).stream()
                .mapToObj(query.scans()::get)
                .forEach(scan -> scan.semiJoins().stream()
                        .filter(join -> join.otherScan() == divided.index() && join.otherColumnId() == key)
                        .filter(join -> familyOf(scan, join.columnId()).equals(familyOf(divided, key)))
                        .max(Comparator.comparing(join -> join.columnId() == keyColumn.applyAsInt(scan)))
                        .ifPresent(join -> ranged.putIfAbsent(scan.index(), join.columnId())));
        return new Division(
                step,
                divided.index(),
                Map.copyOf(ranged),
                ranged.entrySet().stream()
                        .flatMap(each -> slotsOf(query.scans().get(each.getKey()), each.getValue()))
                        .collect(Collectors.toUnmodifiableSet()));
    }

    private static Stream<Slot> slotsOf(ScanPlan scan, int columnId) {
        return scan.step().slots().stream()
                .filter(slot -> scan.step().column(slot).id() == columnId);
    }

    /** Equal for columns whose values are stored alike. */
    private static List<Kind> familyOf(ScanPlan scan, int columnId) {
        return slotsOf(scan, columnId)
                .map(slot -> switch (scan.step().column(slot).type().kind()) {
                    case INT2, INT4 -> Kind.INT8;
                    case VARCHAR -> Kind.TEXT;
                    case Kind other -> other;
                })
                .toList();
    }

    private static boolean canRange(Plan.Scan scan, Slot slot) {
        return RANGED.contains(scan.column(slot).type().kind());
    }

    private List<Divided> divided(Plan step) {
        List<Divided> known = visited.get(step);
        if (known == null) {
            known = switch (step) {
                case Plan.Scan scan -> ofScan(scan);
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
    private List<Divided> each(Plan step, Plan input, Function<Divided, Optional<Divided>> through) {
        List<Divided> ways = divided(input);
        List<Plan> others = ways.isEmpty() ? List.of() : Steps.beside(step, input);
        return others.stream().anyMatch(Steps::mayChoose)
                ? List.of()
                : ways.stream()
                        .filter(way -> !others.contains(way.scan))
                        .flatMap(way -> through.apply(way).stream())
                        .toList();
    }

    private static List<Divided> ofScan(Plan.Scan scan) {
        List<Integer> key = scan.table().primaryKey();
        if (key.isEmpty()) {
            return List.of(new Divided(scan, List.of()));
        }
        return scan.slots().stream()
                .filter(slot -> scan.column(slot).id() == key.getFirst() && canRange(scan, slot))
                .map(slot -> new Divided(scan, List.of(slot)))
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
                : divided(rows).stream().map(way -> way.through(outputs)).toList();
    }

    private static Optional<Divided> ofGrouping(Plan.Grouping grouping, Divided input) {
        List<Projection> inAllSets = grouping.keys().stream()
                .filter(key -> grouping.sets().stream().allMatch(set -> set.contains(key.slot())))
                .toList();
        return Optional.of(input.through(inAllSets)).filter(groups -> !groups.by.isEmpty());
    }

    /** A reader may count on an order. */
    private static Optional<Divided> ofSelect(Plan.Select select, Divided input) {
        return Steps.partitions(select).stream().allMatch(input::keepsTogether)
                        && !Barrier.cutsRows(select)
                        && select.arrangement().order().isEmpty()
                ? Optional.of(input.through(select.outputs()))
                : Optional.empty();
    }
}
