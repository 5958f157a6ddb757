package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.rewrite.Leakproof;
import io.tidewater.dialect.syntax.Source.JoinType;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.operator.PlanFacts.Trait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compiles one FROM clause with its WHERE, and tests each condition as soon as its inputs are joined. No condition enters
 * a subquery, so none passes a {@link Barrier}.
 */
final class JoinCompiler {
    private enum Need {
        ROWS_IN_ORDER,
        ROWS,
        ROW_OF_EACH_OWNER
    }

    private final PlanCompiler compiler;
    private final PlanFacts facts;
    private final List<Plan> items = new ArrayList<>();
    private final List<Expr> conditions = new ArrayList<>();
    private final Map<Slot, Long> inputOfSlots = new HashMap<>();
    /** The bit of the input whose rows have owners, and so give the slots of enclosing queries; 0 if there is none. */
    private long owning;

    JoinCompiler(PlanCompiler compiler) {
        this.compiler = compiler;
        facts = compiler.facts();
    }

    /** @param correlated whether the rows must have owners */
    Operator compile(Plan from, List<Expr> where, boolean correlated) {
        return compile(from, where, correlated, Need.ROWS_IN_ORDER);
    }

    /** For a reader in whose result the order of the rows cannot show. */
    Operator inAnyOrder(Plan from, List<Expr> where, boolean correlated) {
        return compile(from, where, correlated, Need.ROWS);
    }

    /** For a correlated EXISTS. */
    Operator someRowOfEachOwner(Plan from, List<Expr> where) {
        return compile(from, where, true, Need.ROW_OF_EACH_OWNER);
    }

    private Operator compile(Plan from, List<Expr> where, boolean correlated, Need need) {
        var counted = compiler.counting();
        flatten(from);
        conditions.addAll(where);
        // As in PostgreSQL, which tests the cheaper ones first.
        conditions.sort(Comparator.comparing(test -> test.contains(Expr.Subquery.class::isInstance)));
        numberInputs(correlated);

        List<Expr> gates = new ArrayList<>();
        Map<Long, List<Expr>> filters = new HashMap<>();
        List<JoinCondition> joining = new ArrayList<>();
        for (Expr test : conditions) {
            long inputs = inputsBefore(test);
            if (Long.bitCount(inputs) > 1) {
                joining.add(JoinCondition.of(test, inputs, this::inputsOf, compiler));
            } else {
                (inputs == 0 ? gates : filters.computeIfAbsent(inputs, _ -> new ArrayList<>())).add(test);
            }
        }
        List<InnerJoins.Item> inputs = new ArrayList<>();
        for (int i = 0; i < items.size(); i++) {
            inputs.add(input(items.get(i), 1L << i, filters.getOrDefault(1L << i, new ArrayList<>())));
        }
        if (inputs.size() == 1 && gates.isEmpty() && inputs.getFirst() instanceof InnerJoins.Plain(Operator rows)) {
            return rows;
        }
        // What a correlated step gives one owner must not depend on the others, or two readers could disagree.
        boolean inOrder = items.size() > 1
                && need == Need.ROWS_IN_ORDER
                && (correlated || facts.of(from).has(Trait.ORDERED));
        List<Slot> numbers = inOrder
                ? Stream.generate(() -> new Slot(SqlType.INT8))
                        .limit(items.size())
                        .toList()
                : List.of();
        int driver = IntStream.range(0, items.size())
                .filter(i -> facts.of(items.get(i)).has(Trait.RECURSION))
                .findFirst()
                .orElse(0);
        return counted.apply(
                inputs.size() == 1 ? "Filter" : need == Need.ROW_OF_EACH_OWNER ? "Semi join" : "Join",
                new InnerJoins(
                        compiler.formulas(gates),
                        inputs,
                        joining,
                        driver,
                        numbers,
                        need == Need.ROW_OF_EACH_OWNER ? owning : 0));
    }

    /** @param conditions may lose some while the input is compiled */
    private Operator filtered(Supplier<Operator> input, List<Expr> conditions) {
        var counted = compiler.counting();
        Operator rows = input.get();
        List<Formula> filter = compiler.formulas(conditions);
        return filter.isEmpty()
                ? rows
                : counted.apply(
                        "Filter", (run, outer, prefix) -> Formula.filter(filter, rows.run(run, outer, prefix), run));
    }

    private void flatten(Plan from) {
        if (from instanceof Plan.Join join && join.type() == JoinType.INNER) {
            flatten(join.left());
            flatten(join.right());
            conditions.addAll(join.on());
        } else if (!from.equals(Plan.Values.ONE_ROW)) {
            items.add(from);
        }
    }

    /** Unless an item reads the outer rows and no other item, those rows are one more input. */
    private void numberInputs(boolean correlated) {
        Set<Slot> own = new HashSet<>();
        items.forEach(item -> own.addAll(item.slots()));
        int owner = 0;
        while (owner < items.size()
                && !(facts.of(items.get(owner)).isCorrelated()
                        && Collections.disjoint(facts.of(items.get(owner)).outer(), own))) {
            owner++;
        }
        if (items.isEmpty() || (correlated && owner == items.size())) {
            items.addFirst(Plan.Values.ONE_ROW);
            owner = 0;
        }
        if (items.size() >= Long.SIZE) {
            throw new NotCompilable("a join of " + items.size() + " tables");
        }
        owning = correlated ? 1L << owner : 0;
        for (int i = 0; i < items.size(); i++) {
            for (Slot slot : items.get(i).slots()) {
                inputOfSlots.put(slot, 1L << i);
            }
        }
    }

    private long inputsOf(Expr value) {
        return inputsOf(facts.slotsOf(value));
    }

    private long inputsOf(Set<Slot> slots) {
        long inputs = 0;
        for (Slot slot : slots) {
            inputs |= inputOfSlots.getOrDefault(slot, owning);
        }
        return inputs;
    }

    /** In a correlated step, one that can fail waits for the outer rows. PostgreSQL may never test it on the others. */
    private long inputsBefore(Expr test) {
        PlanFacts.Facts of = facts.of(List.of(test));
        long inputs = inputsOf(of.outer());
        if (of.has(Trait.VOLATILE)) {
            return inputs == 0 ? (1L << items.size()) - 1 : inputs | owning;
        }
        return inputs != 0 && owning != 0 && canFail(test) ? inputs | owning : inputs;
    }

    private static boolean canFail(Expr value) {
        return value.contains(part -> !part.isKnownEarly() && !Leakproof.holdsAtTop(part));
    }

    /** @param filter the conditions on it alone */
    private InnerJoins.Item input(Plan item, long bit, List<Expr> filter) {
        if (item.equals(Plan.Values.ONE_ROW)) {
            return new InnerJoins.Plain(filtered(() -> bit == owning ? Operator.OUTER_ROWS : Operator.ONE_ROW, filter));
        }
        PlanFacts.Facts of = facts.of(item);
        Supplier<Operator> rows = () ->
                item instanceof Plan.Join join ? paddingJoin(join, filter, of.isCorrelated()) : compiler.step(item);
        if (bit == owning) {
            return new InnerJoins.Plain(filtered(rows, filter));
        } else if (of.isCorrelated()) {
            Correlated lateral = compiler.correlated(of.outer(), mayShare(item, filter), rows);
            return new InnerJoins.Lateral(lateral, inputsOf(of.outer()), compiler.formulas(filter));
        }
        PlanFacts.Facts ofFilter = facts.of(filter);
        Operator all = compiler.side(() -> filtered(rows, filter));
        boolean reusable = ofFilter.rounds().isEmpty() && !ofFilter.has(Trait.VOLATILE);
        return new InnerJoins.Plain(reusable ? compiler.reusing(all, of) : all);
    }

    private boolean mayShare(Plan item, List<Expr> filter) {
        return facts.of(item).has(Trait.TABLE)
                && !facts.of(item).has(Trait.VOLATILE)
                && !facts.of(filter).has(Trait.VOLATILE);
    }

    /** Takes from {@code filter} the conditions that it tests itself. */
    private Operator paddingJoin(Plan.Join join, List<Expr> filter, boolean correlated) {
        var counted = compiler.counting();
        Plan kept = join.keepsLeft() ? join.left() : join.right();
        Plan padded = join.keepsLeft() ? join.right() : join.left();
        boolean full = join.type() == JoinType.FULL;
        if (full
                ? correlated || facts.of(padded).isCorrelated()
                : !Collections.disjoint(facts.of(kept).outer(), padded.slots())) {
            throw new NotCompilable("a right or full join that reads an outer row");
        }
        Operator left = new JoinCompiler(compiler).compile(kept, full ? List.of() : takeOwn(kept, filter), correlated);
        PaddingJoin.Right right;
        if (facts.of(padded).isCorrelated()) {
            right = new PaddingJoin.Lateral(compiler.correlated(
                    facts.outerSlots(padded, join.on()),
                    mayShare(padded, join.on()),
                    () -> new JoinCompiler(compiler).compile(padded, join.on(), true)));
        } else {
            List<Expr> on = new ArrayList<>(join.on());
            Side rows = compiler.side(
                    () -> new JoinCompiler(compiler).compile(padded, full ? List.of() : takeOwn(padded, on), false));
            Set<Slot> ofRight = Set.copyOf(padded.slots());
            ToLongFunction<Expr> sides = value -> facts.slotsOf(value).stream()
                    .mapToLong(slot -> ofRight.contains(slot) ? PaddingJoin.RIGHT : PaddingJoin.LEFT)
                    .reduce(0, (some, other) -> some | other);
            right = new PaddingJoin.Plain(
                    rows,
                    on.stream()
                            .map(test -> JoinCondition.of(test, PaddingJoin.LEFT | PaddingJoin.RIGHT, sides, compiler))
                            .toList(),
                    full);
        }
        return counted.apply(
                full ? "Full join" : "Left join",
                new PaddingJoin(
                        left, compiler.used().of(kept), right, compiler.used().of(padded)));
    }

    /** Removes and returns the conditions that read nothing but one side. */
    private List<Expr> takeOwn(Plan side, List<Expr> tests) {
        Set<Slot> slots = Set.copyOf(side.slots());
        List<Expr> own = new ArrayList<>();
        tests.removeIf(test -> slots.containsAll(facts.slotsOf(test)) && !facts.isVolatile(test) && own.add(test));
        return own;
    }
}
