package io.tidewater.dialect.rewrite;

import com.google.common.collect.Streams;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.value.Footprint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds the conditions of policies that a query implies. A child's {@code EXISTS (SELECT FROM parent WHERE ...)} is one, if a
 * row of the child matters only where its key equals that of a parent which has passed the same tests.
 *
 * <p>{@link Witness}es go up from the scans. At each equality they turn into demands, which go down: a row matters only if
 * their slots are not null, and then the witness holds. A witness may rest on a condition that is dropped too, but only on a
 * smaller one, so no two conditions excuse each other.
 */
final class ImpliedPolicies {
    /** Along a chain of common tables that each read the last one twice, they would double at every link. */
    private static final int MAX_WITNESSES = 64;

    /** By barrier, the conditions that every visit has found implied. */
    private final IdentityHashMap<Plan, Set<Expr>> implied = new IdentityHashMap<>();

    private final Set<Plan> candidates = Collections.newSetFromMap(new IdentityHashMap<>());
    private final IdentityHashMap<Plan, List<Witness>> witnesses = new IdentityHashMap<>();
    private final Set<CommonTable> shared = new HashSet<>();

    /** @param barriers those within the query whose conditions may be dropped */
    void findIn(Plan.Select query, List<Plan.Select> barriers) {
        barriers.stream()
                .filter(barrier -> barrier.where().stream().anyMatch(Expr.Subquery.class::isInstance))
                .forEach(candidates::add);
        witnesses.clear();
        if (!candidates.isEmpty()) {
            visit(query, List.of(), List.of());
        }
        candidates.clear();
    }

    boolean contains(Plan.Select barrier, Expr conjunct) {
        return implied.getOrDefault(barrier, Set.of()).contains(conjunct);
    }

    /** @param outer of the rows of enclosing queries */
    private void visit(Plan step, List<Witness> demands, List<Witness> outer) {
        Work.step(Footprint.OBJECT);
        switch (step) {
            case Plan.Select select -> {
                if (candidates.contains(select)) {
                    note(select, each(demands, demand -> demand.behind(select.outputs())));
                }
                boolean singly = LiftedBarriers.filtersRowsSingly(select);
                visitRows(select, select.from(), select.where(), singly ? select.outputs() : List.of(), demands, outer);
            }
            case Plan.Grouping grouping -> {
                List<Plan.Projection> keys = grouping.sets().size() == 1 ? grouping.keys() : List.of();
                visitRows(grouping, grouping.from(), grouping.where(), keys, demands, outer);
            }
            case Plan.Join join -> visitItem(join, List.of(), demands, outer);
            case Plan.Combination both ->
                both.inputs()
                        .forEach(arm ->
                                visit(arm, both.operator() == Query.SetOperator.UNION ? demands : List.of(), outer));
            case Plan.Reference reference
            when !reference.table().isShared() && !reference.table().isRecursive() ->
                visit(reference.table().plan(), each(demands, demand -> demand.behind(columns(reference))), List.of());
            case Plan.Reference reference -> {
                if (shared.add(reference.table())) {
                    visit(reference.table().plan(), List.of(), List.of());
                }
            }
            default -> visitSubqueries(step.expressions(), List.of(), outer);
        }
    }

    /** @param later conjuncts that a row of the item must meet after its joins */
    private void visitItem(Plan item, List<Expr> later, List<Witness> demands, List<Witness> outer) {
        if (!(item instanceof Plan.Join join)) {
            visit(item, demands, outer);
            return;
        }
        List<Expr> ofLeft = join.keepsRight() ? List.of() : later;
        List<Expr> ofRight = join.keepsLeft() ? List.of() : later;
        List<Witness> left = each(of(join.left()), witness -> witness.meeting(ofLeft));
        List<Witness> inputs = concat(concat(left, each(of(join.right()), witness -> witness.meeting(ofRight))), outer);
        List<Witness> all = concat(
                demands,
                new Links(join, join.on(), droppable(join))
                        .demands(each(inputs, witness -> witness.meeting(join.on()))));
        visitItem(join.left(), join.keepsLeft() ? ofLeft : concat(ofLeft, join.on()), all, outer);
        visitItem(join.right(), join.keepsRight() ? ofRight : concat(ofRight, join.on()), all, concat(outer, left));
        visitSubqueries(join.on(), List.of(), inputs);
    }

    /** @param passed the outputs whose rows come from single rows of the input */
    private void visitRows(
            Plan step,
            Plan from,
            List<Expr> where,
            List<Plan.Projection> passed,
            List<Witness> demands,
            List<Witness> outer) {
        var links = new Links(step, where, Set.copyOf(from.slots()));
        List<Witness> inputs = concat(each(of(from), witness -> witness.meeting(where)), outer);
        List<Witness> own = links.demands(inputs);
        visitItem(from, where, concat(each(demands, demand -> demand.behind(passed)), own), outer);
        visitSubqueries(where, own, links.after(inputs));
        visitSubqueries(
                step.expressions().stream()
                        .filter(value -> !where.contains(value))
                        .toList(),
                List.of(),
                links.after(inputs));
    }

    /** @param demands on the column of each value that is an {@code IN} */
    private void visitSubqueries(List<Expr> values, List<Witness> demands, List<Witness> outer) {
        for (Expr value : values) {
            for (Expr part : value.parts()) {
                if (part instanceof Expr.Subquery subquery) {
                    boolean lists = part.equals(value) && subquery.form() == Expr.Subquery.Form.ANY;
                    visit(subquery.query(), lists ? demands : List.of(), outer);
                }
            }
        }
    }

    private void note(Plan.Select barrier, List<Witness> demands) {
        Set<Expr> found = new HashSet<>();
        for (Expr test : barrier.where()) {
            KeyedSubquery.of(test)
                    .filter(subquery -> wanted(subquery.rows().from())
                            .flatMap(parent -> parent.meetingAll(subquery.rows().where()))
                            .filter(parent -> demands.stream().anyMatch(demand -> demand.satisfies(subquery, parent)))
                            .isPresent())
                    .ifPresent(_ -> found.add(test));
        }
        implied.computeIfAbsent(barrier, _ -> found).retainAll(found);
    }

    /** If the rows are just those of one table that meet some conditions, a witness that says so. */
    private static Optional<Witness> wanted(Plan rows) {
        return switch (rows) {
            case Plan.Scan scan -> Optional.of(Witness.of(scan));
            case Plan.Select select
            when LiftedBarriers.filtersRowsSingly(select)
                    && select.expressions().stream().noneMatch(Core::returnsSet) ->
                wanted(select.from())
                        .flatMap(witness -> witness.meetingAll(select.where()))
                        .map(witness -> witness.shownBy(select.outputs()));
            default -> Optional.empty();
        };
    }

    private List<Witness> of(Plan step) {
        List<Witness> known = witnesses.get(step);
        if (known == null) {
            Work.step(Footprint.OBJECT);
            known = switch (step) {
                case Plan.Scan scan -> List.of(Witness.of(scan));
                case Plan.Select select -> shown(select, select.from(), select.where(), select.outputs());
                case Plan.Grouping grouping
                when grouping.sets().size() == 1 -> shown(grouping, grouping.from(), grouping.where(), grouping.keys());
                case Plan.Join join ->
                    new Links(join, join.on(), droppable(join))
                            .after(concat(
                                    each(of(join.left()), left -> join.keepsLeft() ? left : left.meeting(join.on())),
                                    each(
                                            of(join.right()),
                                            right -> join.keepsRight() ? right : right.meeting(join.on()))));
                case Plan.Reference reference
                when !reference.table().isRecursive() ->
                    each(of(reference.table().plan()), witness -> witness.shownBy(columns(reference)));
                default -> List.of();
            };
            witnesses.put(step, known);
        }
        return known;
    }

    private List<Witness> shown(Plan step, Plan from, List<Expr> where, List<Plan.Projection> outputs) {
        return each(passing(step, from, where), witness -> witness.shownBy(outputs));
    }

    private List<Witness> passing(Plan step, Plan from, List<Expr> where) {
        return new Links(step, where, Set.copyOf(from.slots()))
                .after(each(of(from), witness -> witness.meeting(where)));
    }

    /** The slots of the sides whose rows matter only if they meet the join's conditions. */
    private static Set<Slot> droppable(Plan.Join join) {
        Set<Slot> slots =
                new HashSet<>(join.keepsLeft() ? List.of() : join.left().slots());
        slots.addAll(join.keepsRight() ? List.of() : join.right().slots());
        return slots;
    }

    private static List<Plan.Projection> columns(Plan.Reference reference) {
        return Streams.zip(reference.slots().stream(), reference.table().plan().slots().stream(), Plan.Projection::new)
                .toList();
    }

    private static List<Witness> each(List<Witness> all, UnaryOperator<Witness> change) {
        return all.stream()
                .map(change)
                .filter(witness -> !witness.equal().isEmpty())
                .toList();
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream())
                .limit(MAX_WITNESSES)
                .toList();
    }

    /** The equalities among the conjuncts of one step. */
    private final class Links {
        private final List<Map.Entry<Slot, Slot>> links = new ArrayList<>();

        /** The slots whose rows matter only if they meet the conjuncts. */
        private final Set<Slot> own;

        /** The slots of subqueries that must find a row, and their witnesses. */
        private final Set<Slot> inner = new HashSet<>();

        private List<Witness> found = List.of();

        Links(Plan step, List<Expr> conjuncts, Set<Slot> own) {
            this.own = own;
            for (Expr test : conjuncts) {
                if (!(test instanceof Expr.Subquery subquery)) {
                    equality(test);
                } else if (!candidates.contains(step)) {
                    search(subquery);
                }
            }
        }

        List<Witness> after(List<Witness> inputs) {
            return each(concat(inputs, found), witness -> witness.along(links).only(slot -> !inner.contains(slot)));
        }

        List<Witness> demands(List<Witness> inputs) {
            Set<Slot> compared = new HashSet<>();
            links.forEach(link -> compared.add(link.getKey()));
            return each(concat(inputs, found), witness -> witness.along(links).only(compared::contains));
        }

        private void search(Expr.Subquery subquery) {
            Plan.Select query = subquery.query();
            if (subquery.form() == Expr.Subquery.Form.EXISTS) {
                inner.addAll(query.from().slots());
                found = concat(found, passing(query, query.from(), query.where()));
                query.where().stream()
                        .filter(test -> !test.contains(Expr.Subquery.class::isInstance))
                        .forEach(this::equality);
            } else if (subquery.form() == Expr.Subquery.Form.ANY && subquery.comparison() == Comparison.EQUAL) {
                link(slotOf(subquery.operand()), Optional.of(columnOf(query)));
            }
        }

        private void equality(Expr test) {
            if (Comparison.of(test).equals(Optional.of(Comparison.EQUAL))) {
                link(slotOf(test.children().getFirst()), slotOf(test.children().getLast()));
            }
        }

        private Optional<Slot> slotOf(Expr value) {
            return ScanConditions.unchanged(value) instanceof Expr.Subquery subquery
                            && subquery.form() == Expr.Subquery.Form.SCALAR
                    ? Optional.of(columnOf(subquery.query()))
                    : ScanConditions.slotOf(value);
        }

        private Slot columnOf(Plan.Select query) {
            inner.addAll(query.slots());
            found = concat(found, of(query));
            return query.slots().getFirst();
        }

        private void link(Optional<Slot> first, Optional<Slot> second) {
            if (first.isPresent() && second.isPresent()) {
                Stream.of(Map.entry(first.get(), second.get()), Map.entry(second.get(), first.get()))
                        .filter(link -> own.contains(link.getKey()) || inner.contains(link.getKey()))
                        .forEach(links::add);
            }
        }
    }
}
