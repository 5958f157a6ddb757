package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.pushdown.ConditionReader.Origin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Collects what a plan's conditions, joins and limits imply for each of its scans. */
public final class Pushdown {
    /** A condition on one slot, by which that slot is prunable. */
    private record Fact(Slot slot, Condition condition) {}

    private static final int MAX_UNITED_TERMS = 256;
    private static final int MAX_WRITTEN_TERMS = 10_000;
    private static final Set<AggregateFunction> PICKING = Set.of(AggregateFunction.MIN, AggregateFunction.MAX);

    private final List<Plan.Scan> scans;
    private final Map<Slot, Integer> scanOf = new HashMap<>();
    private final List<ScanHints> hints = new ArrayList<>();
    private final List<Fact> facts = new ArrayList<>();

    /** Conditions by which slots are only narrowed: those of values that the statement writes out. */
    private final List<Fact> written = new ArrayList<>();

    private final Flow flow = new Flow();

    private final Map<CommonTable, Set<Plan.Reference>> references = new HashMap<>();

    /** Selects whose slots other rows fill too. */
    private final Set<Plan> arms = Collections.newSetFromMap(new IdentityHashMap<>());

    private final WindowedSlots windowed;
    private final HiddenRows hidden;

    /** The step that is being visited, or else the whole plan. */
    private Plan step;

    private Pushdown(Plan plan, List<Plan.Scan> scans) {
        this.step = plan;
        this.windowed = new WindowedSlots(plan);
        this.hidden = new HiddenRows(plan);
        windowed.forEach(flow::feeds);
        this.scans = scans.stream().map(scan -> scan.filtered(List.of())).toList();
        for (Plan.Scan scan : scans) {
            scan.slots().forEach(slot -> scanOf.put(slot, hints.size()));
            hints.add(new ScanHints(scan));
        }
    }

    /**
     * The hints for each of the scans, in their order.
     *
     * @param plan before any of its conditions have moved into its scans
     * @param scans those that will run, with the conditions that they have taken over
     */
    public static List<ScanHints> of(Plan plan, List<Plan.Scan> scans) {
        var pushdown = new Pushdown(plan, scans);
        // Copies of a scan that test different conditions share their slots, so what is found for one would narrow the
        // others.
        if (Set.copyOf(pushdown.scans).size() == scans.size()) {
            plan.walk(pushdown::visit);
            pushdown.step = plan;
            plan.commonTables().reversed().forEach(pushdown::unite);
            pushdown.spread();
            ListOrder.of(plan)
                    .filter(order -> pushdown.scans.contains(order.scan()))
                    .ifPresent(order -> pushdown.hints
                            .get(pushdown.scans.indexOf(order.scan()))
                            .list(order.key(), ((Plan.Select) plan).arrangement()));
        }
        pushdown.hints.forEach(ScanHints::addFilter);
        return List.copyOf(pushdown.hints);
    }

    private Slot here(Slot slot) {
        return windowed.at(step, slot);
    }

    private void visit(Plan plan) {
        step = plan;
        switch (plan) {
            case Plan.Select select -> {
                restrict(select.where(), List.of(select.from()));
                project(select);
                limit(select);
            }
            case Plan.Grouping grouping -> {
                restrict(grouping.where(), List.of(grouping.from()));
                grouping.keys()
                        .forEach(key -> Origin.exactly(key.value()).ifPresent(input -> {
                            flow.feeds(here(input), here(key.slot()));
                            if (grouping.sets().stream().allMatch(set -> set.contains(key.slot()))
                                    && grouping.from().slots().contains(input)) {
                                flow.passesDown(here(key.slot()), here(input));
                            }
                        }));
                grouping.aggregates().forEach(this::pick);
            }
            case Plan.Join join -> {
                List<Plan> sides = new ArrayList<>();
                if (!join.keepsLeft()) {
                    sides.add(join.left());
                }
                if (!join.keepsRight()) {
                    sides.add(join.right());
                }
                restrict(join.on(), sides);
            }
            case Plan.Combination combination -> arms.addAll(combination.inputs());
            case Plan.Reference reference -> refer(reference);
            case Plan.Values values -> {
                for (int i = 0; i < values.slots().size(); i++) {
                    int column = i;
                    write(
                            values.slots().get(i),
                            values.rows().stream().map(row -> row.get(column)).toList());
                }
            }
            case Plan.Scan _, Plan.Series _ -> {}
        }
    }

    /** The slot has no other values than these. */
    private void write(Slot slot, List<Expr> values) {
        boolean unnests = values.size() == 1 && values.getFirst().isCallOf(Core.UNNEST);
        List<Expr> operands = unnests ? values.getFirst().children() : values;
        if (ColumnFilters.canFilter(slot.type())
                && operands.stream().allMatch(Expr::isKnownEarly)
                && operands.stream().mapToLong(Call::size).sum() <= MAX_WRITTEN_TERMS) {
            Expr array = unnests ? operands.getFirst() : Core.array(slot.type(), operands);
            written.add(new Fact(here(slot), new Condition.Hint(new Condition.Among(slot, false, array))));
        }
    }

    private void pick(Projection total) {
        picked(total).flatMap(Origin::exactly).ifPresent(input -> flow.feeds(here(input), here(total.slot())));
    }

    /** The least or the greatest value is one of the values. */
    private static Optional<Expr> picked(Projection total) {
        return total.value() instanceof Aggregate call
                        && PICKING.contains(call.function())
                        && call.arguments().size() == 1
                ? Optional.of(call.arguments().getFirst())
                : Optional.empty();
    }

    /** The rows of {@code items} matter only where all the conjuncts are true. */
    private void restrict(List<Expr> conjuncts, List<Plan> items) {
        Set<Slot> own = items.stream().flatMap(item -> item.slots().stream()).collect(Collectors.toSet());
        items.forEach(item -> restrictScans(conjuncts, item, false));
        for (Expr conjunct : conjuncts) {
            conjunct.parts().stream().distinct().forEach(part -> {
                if (part instanceof Slot slot && own.contains(slot)) {
                    Condition condition = new ConditionReader(List.of(slot)).read(conjunct);
                    if (!condition.equals(Condition.All.ALWAYS) && !condition.acceptsNulls()) {
                        facts.add(new Fact(here(slot), condition));
                    }
                }
            });
            equate(conjunct, own);
            if (conjunct instanceof Expr.Subquery subquery) {
                require(subquery, own);
            }
            NeededMatches.of(conjunct).forEach(test -> equate(test, own));
        }
    }

    private void restrictScans(List<Expr> conjuncts, Plan item, boolean padded) {
        if (item instanceof Plan.Join join) {
            restrictScans(conjuncts, join.left(), padded || join.keepsRight());
            restrictScans(conjuncts, join.right(), padded || join.keepsLeft());
        } else if (item instanceof Plan.Select select
                && !Collections.disjoint(select.slots(), select.from().slots())
                && !Barrier.cutsRows(select)
                && select.arrangement().distinctOn().isEmpty()
                && WindowedSlots.windows(select).isEmpty()) {
            // It only adds computed columns or a condition to its input's own slots.
            restrictScans(conjuncts, select.from(), padded);
        } else if (item instanceof Plan.Grouping grouping && grouping.sets().size() == 1) {
            List<Slot> keys = grouping.sets().getFirst();
            restrictScans(
                    conjuncts.stream()
                            .filter(test -> !test.slots().isEmpty() && keys.containsAll(test.slots()))
                            .toList(),
                    grouping.from(),
                    padded);
        } else if (item instanceof Plan.Scan scan && scans.contains(scan)) {
            var reader = new ConditionReader(scan.slots());
            conjuncts.stream()
                    .map(reader::read)
                    .filter(condition -> !padded || !condition.acceptsNulls())
                    .forEach(hints.get(scans.indexOf(scan))::add);
        }
    }

    private void equate(Expr conjunct, Set<Slot> prunable) {
        if (Comparison.of(conjunct).equals(Optional.of(Comparison.EQUAL))) {
            equate(conjunct.children().get(0), conjunct.children().get(1), prunable);
        } else if (conjunct.isCallOf(Core.IN_ARRAY)) {
            Origin.exactly(conjunct.children().getFirst())
                    .filter(prunable::contains)
                    .ifPresent(slot -> SubqueryValues.elementsOf(
                                    conjunct.children().getLast())
                            .ifPresent(elements -> flow.matches(here(elements), here(slot))));
        }
    }

    private void equate(Expr first, Expr second, Set<Slot> prunable) {
        SubqueryValues.valueOf(first)
                .ifPresent(left -> SubqueryValues.valueOf(second).ifPresent(right -> {
                    if (prunable.contains(right)) {
                        flow.matches(here(left), here(right));
                    }
                    if (prunable.contains(left)) {
                        flow.matches(here(right), here(left));
                    }
                }));
    }

    /** The rows of {@code own} matter only where the subquery finds a partner for them. */
    private void require(Expr.Subquery subquery, Set<Slot> own) {
        Plan.Select query = subquery.query();
        if (subquery.form() == Expr.Subquery.Form.ANY && subquery.comparison() == Comparison.EQUAL) {
            Slot column = query.slots().getFirst();
            equate(
                    subquery.operand(),
                    column,
                    Stream.concat(own.stream(), Stream.of(column)).collect(Collectors.toSet()));
        }
        if (subquery.form() != Expr.Subquery.Form.SCALAR) {
            query.where().forEach(conjunct -> equate(conjunct, own));
        }
    }

    private void project(Plan.Select select) {
        List<Aggregate.Window> windows = WindowedSlots.windows(select);
        Plan.Arrangement arrangement = select.arrangement();
        List<Slot> inputs = select.from().slots();
        for (Projection output : select.outputs()) {
            if (!arms.contains(select)) {
                write(output.slot(), List.of(output.value()));
            }
            Origin.exactly(output.value()).ifPresent(input -> {
                if (!arms.contains(select)) {
                    flow.feeds(here(input), here(output.slot()));
                }
                if (inputs.contains(input)
                        && !Barrier.cutsRows(select)
                        && (arrangement.distinctOn().isEmpty()
                                || arrangement.distinctOn().contains(input))
                        && windows.stream()
                                .allMatch(window -> window.partition().contains(input))) {
                    flow.passesDown(here(output.slot()), here(input));
                }
            });
        }
    }

    private void refer(Plan.Reference reference) {
        CommonTable table = reference.table();
        references.computeIfAbsent(table, _ -> new LinkedHashSet<>()).add(reference);
        for (int i = 0; i < reference.slots().size() && !table.isRecursive(); i++) {
            flow.feeds(here(table.plan().slots().get(i)), here(reference.slots().get(i)));
            if (table.references() == 1) {
                flow.passesDown(
                        here(reference.slots().get(i)),
                        here(table.plan().slots().get(i)));
            }
        }
    }

    /** A table that is read several times needs only the rows that at least one reader does. Its readers' tables come first. */
    private void unite(CommonTable table) {
        Set<Plan.Reference> readers = references.getOrDefault(table, Set.of());
        if (table.isRecursive() || readers.size() < 2 || readers.size() != table.references()) {
            return;
        }
        Map<Slot, List<Condition>> known = new HashMap<>();
        for (Fact fact : facts) {
            flow.prunable(fact.slot, true)
                    .forEach(slot ->
                            known.computeIfAbsent(slot, _ -> new ArrayList<>()).add(fact.condition));
        }
        List<Slot> columns = table.plan().slots();
        for (int i = 0; i < columns.size(); i++) {
            int column = i;
            List<Slot> read =
                    readers.stream().map(reader -> reader.slots().get(column)).toList();
            if (known.keySet().containsAll(read)) {
                List<Condition> needs = read.stream()
                        .<Condition>map(slot -> new Condition.All(known.getOrDefault(slot, List.of())))
                        .toList();
                // Along a chain of such tables, a condition would double at every link.
                if (needs.stream().mapToLong(Condition::size).sum() <= MAX_UNITED_TERMS) {
                    facts.add(new Fact(here(columns.get(i)), new Condition.Any(needs)));
                }
            }
        }
    }

    /** A scan can stop early if nothing but conditions that it tests itself comes between it and a limit. */
    private void limit(Plan.Select select) {
        Plan.Arrangement arrangement = select.arrangement();
        if (!(select.from() instanceof Plan.Scan scan)
                || !scans.contains(scan)
                || arrangement.order().isEmpty()
                || arrangement.limit().isNull()
                || !arrangement.limit().isKnownEarly()
                || !arrangement.offset().isKnownEarly()
                || !arrangement.distinctOn().isEmpty()
                || select.expressions().stream()
                        .anyMatch(each ->
                                each.contains(part -> part instanceof Aggregate || part.isCallOf(Core.UNNEST)))) {
            return;
        }
        var reader = new ConditionReader(scan.slots());
        select.where().forEach(reader::read);
        SortKey first = arrangement.order().getFirst();
        Origin.exactly(first.value())
                .filter(slot -> reader.isExact() && scan.slots().contains(slot))
                .ifPresent(slot -> hints.get(scans.indexOf(scan)).limit(first.with(slot), arrangement));
    }

    private void spread(Fact fact, boolean isPrunable) {
        for (Slot target : flow.prunable(fact.slot, isPrunable)) {
            Integer index = scanOf.get(target);
            if (index != null && !target.equals(fact.slot)) {
                hints.get(index).add(fact.condition, target);
            }
        }
    }

    private void spread() {
        facts.forEach(fact -> spread(fact, true));
        written.forEach(fact -> spread(fact, false));
        for (int source = 0; source < scans.size(); source++) {
            for (Slot slot : scans.get(source).slots()) {
                for (Slot target : flow.prunable(slot, false)) {
                    Integer index = scanOf.get(target);
                    if (index != null && index != source && hidden.mayNarrow(scans.get(source), scans.get(index))) {
                        hints.get(index).join(target, source, scans.get(source).column(slot));
                    }
                }
            }
        }
    }
}
