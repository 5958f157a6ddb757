package io.tidewater.executor.operator;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.divide.BatchwiseInput;
import io.tidewater.dialect.duckdb.LeadingKeys;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.PrimitiveBody.CollatedKey;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.aggregate.Totals;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.ExpressionCompiler;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.operator.PlanFacts.Trait;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns one query's steps into operators. The rows of a step have owners exactly if it is correlated. */
final class PlanCompiler {
    /** So that a run needs little stack. */
    private static final int MAX_DEPTH = 200;

    /** A recursion whose later rounds are being compiled. See {@link Recursion}. */
    private record OpenRecursion(int place, List<Integer> placesOfRound, int nesting) {}

    private final Plan.Select whole;
    private final List<ScanPlan> scans;
    private final @Nullable StepCounts counts;
    private final UsedSlots used;
    private final PlanFacts facts;
    private final ExpressionCompiler expressions = new ExpressionCompiler();
    private final List<Operand> operands = new ArrayList<>();
    private final Map<Slot, Integer> columns = new HashMap<>();
    private final IdentityHashMap<Plan, Operator> steps = new IdentityHashMap<>();
    private final IdentityHashMap<Plan, List<Projection>> subqueries = new IdentityHashMap<>();
    private final Map<CommonTable, Operator> commonTables = new HashMap<>();
    private final Map<CommonTable, OpenRecursion> recursions = new HashMap<>();
    private final List<Streams.Site> sites = new ArrayList<>();

    /** The indexes of the scans, in the order in which they were compiled. */
    private final List<Integer> scansSoFar = new ArrayList<>();

    private final BitSet stoppingEarly = new BitSet();

    /** The first belong to the scans. */
    private int places;
    /** How many correlated steps lie around the one at hand. */
    private int nesting;

    PlanCompiler(Plan.Select query, List<ScanPlan> scans, @Nullable StepCounts counts) {
        this.counts = counts;
        whole = query;
        this.scans = scans;
        places = scans.size();
        used = new UsedSlots(query);
        facts = new PlanFacts(query, used);
        if (facts.of(query).depth() > MAX_DEPTH) {
            throw tooDeep();
        }
    }

    static NotCompilable tooDeep() {
        return new NotCompilable("over " + MAX_DEPTH + " nested steps and expressions");
    }

    PlanFacts facts() {
        return facts;
    }

    UsedSlots used() {
        return used;
    }

    List<Operand> operands() {
        return List.copyOf(operands);
    }

    /** The steps that could take a scan block by block. Each comes after those that it reads. */
    List<Streams.Site> sites() {
        return List.copyOf(sites);
    }

    /** The indexes of the scans that a limit ends once it has its rows. */
    BitSet stoppingEarly() {
        return stoppingEarly;
    }

    /** How many things a run {@linkplain QueryRun#keep keeps}. */
    int places() {
        return places;
    }

    /** To be called before a step's inputs are compiled. What it gives has the step counted under a name, if steps are counted. */
    BiFunction<String, Operator, Operator> counting() {
        StepCounts all = counts;
        if (all == null) {
            return (_, step) -> step;
        }
        int mark = all.mark();
        int scansBefore = scansSoFar.size();
        return (name, step) ->
                all.count(name, step, mark, Set.copyOf(scansSoFar.subList(scansBefore, scansSoFar.size())));
    }

    void replace(Plan step, Operator rows) {
        steps.put(step, rows);
    }

    Operator step(Plan step) {
        Operator known = steps.get(step);
        if (known == null) {
            Work.step(Footprint.OBJECT);
            var counted = counting();
            known = switch (step) {
                case Plan.Scan scan -> counted.apply("Read " + scan.table().name(), scan(scan));
                case Plan.Join join -> new JoinCompiler(this).compile(join, List.of(), isCorrelated(join));
                case Plan.Values values -> counted.apply("Values", values(values));
                case Plan.Series series ->
                    counted.apply("Series", new IntegerSeries(series.slot(), series.expressions()));
                case Plan.Combination both ->
                    counted.apply(UsedSlots.appends(both) ? "Append" : "Compare sets", combination(both));
                case Plan.Reference reference -> counted.apply("WITH query", reference(reference));
                case Plan.Grouping grouping ->
                    counted.apply(grouping.keys().isEmpty() ? "Aggregate" : "Group", grouping(grouping));
                case Plan.Select select -> select(select);
            };
            steps.put(step, known);
        }
        return known;
    }

    /** Keeps an uncorrelated step's rows, if it stands where it may be asked for them again. */
    Operator reusing(Operator step, PlanFacts.Facts of) {
        return isOutermost() ? step : once(step, of);
    }

    /** Compiles an uncorrelated input of a join. A scan that can be streamed stands only once, and so is compiled just now. */
    Side side(Supplier<Operator> step) {
        int before = scansSoFar.size();
        Operator compiled = step.get();
        return new Side(compiled, Set.copyOf(scansSoFar.subList(before, scansSoFar.size())));
    }

    /** Whether the step at hand runs only once. */
    private boolean isOutermost() {
        return nesting == 0 && recursions.isEmpty();
    }

    /** Compiles a step that runs for outer rows of its own. */
    Correlated correlated(Set<Slot> outer, boolean mayShare, Supplier<Operator> step) {
        nesting++;
        Operator compiled = step.get();
        nesting--;
        return new Correlated(compiled, outer, mayShare);
    }

    Formula formula(Expr value) {
        PlanFacts.Facts of = facts.of(List.of(value));
        return new Formula(
                expression(value),
                value instanceof Slot || of.has(Trait.VOLATILE) ? List.of() : List.copyOf(of.outer()));
    }

    List<Formula> formulas(List<Expr> values) {
        return values.stream().map(this::formula).toList();
    }

    CompiledExpression expression(Expr value) {
        return expressions.compile(withSlotsForSubqueries(value), this::column);
    }

    private int column(Slot slot) {
        return columns.computeIfAbsent(slot, _ -> {
            operands.add((rows, _) -> rows.column(slot));
            return operands.size() - 1;
        });
    }

    private Expr withSlotsForSubqueries(Expr value) {
        if (!(value instanceof Expr.Subquery subquery)) {
            return !value.isKnownEarly() && value.contains(Expr.Subquery.class::isInstance)
                    ? value.map(this::withSlotsForSubqueries)
                    : value;
        }
        List<Projection> alike = subqueries.computeIfAbsent(subquery.query(), _ -> new ArrayList<>());
        for (Projection known : alike) {
            if (known.value().equals(subquery)) {
                return known.slot();
            }
        }
        var slot = new Slot(subquery.type());
        var operand = new SubqueryValue(subquery, subquery(subquery), formula(subquery.operand()));
        columns.put(slot, operands.size());
        operands.add(operand);
        alike.add(new Projection(slot, subquery));
        return slot;
    }

    private Correlated subquery(Expr.Subquery subquery) {
        Plan.Select query = subquery.query();
        PlanFacts.Facts of = facts.of(query);
        if (!of.isCorrelated()) {
            if (subquery.form() == Expr.Subquery.Form.EXISTS && BatchwiseInput.takesEachRowAlone(query)) {
                noteEarlyStop(query);
            }
            Operator rows = switch (subquery.form()) {
                case EXISTS -> Arrange.firstRows(step(query), 1);
                case SCALAR -> query.hasAtMostOneRow() ? step(query) : Arrange.firstRows(step(query), 2);
                case ANY -> asSet(query);
            };
            return new Correlated(once(rows, of), Set.of(), true);
        }
        boolean anyRowServes = subquery.form() == Expr.Subquery.Form.EXISTS
                && !Barrier.cutsRows(query)
                && used.among(query.outputs()).isEmpty();
        return correlated(
                of.outer(),
                of.has(Trait.TABLE) && !of.has(Trait.VOLATILE),
                () -> anyRowServes
                        ? new JoinCompiler(this).someRowOfEachOwner(query.from(), query.where())
                        : step(query));
    }

    /** While it is streamed, it keeps each value only once. */
    private Operator asSet(Plan.Select values) {
        Operator all = step(values);
        if (!isOutermost() || !BatchwiseInput.takesEachRowAlone(values) || !standsOnce(values)) {
            return all;
        }
        Slot slot = values.slots().getFirst();
        var grouping = new Plan.Grouping(
                values, List.of(), List.of(new Projection(slot, slot)), List.of(List.of(slot)), List.of());
        var distinct = new GroupBy(all, false, grouping, List.of(), this);
        sites.add(new Streams.Site(values, values.from(), distinct, false));
        return (run, outer, prefix) -> (run.streamed(distinct) == null ? all : distinct).run(run, outer, prefix);
    }

    @SuppressWarnings("ReferenceEquality") // A step that stands in several places is one object.
    private boolean standsOnce(Plan step) {
        List<Plan> all = new ArrayList<>();
        whole.walk(all::add);
        return all.stream().filter(each -> each == step).count() == 1;
    }

    private boolean isCorrelated(Plan step) {
        return facts.of(step).isCorrelated();
    }

    private Operator once(Operator step, PlanFacts.Facts of) {
        int place = places++;
        recursions.forEach((table, open) -> {
            if (of.rounds().contains(table)) {
                open.placesOfRound.add(place);
            }
        });
        return new Once(step, place);
    }

    private ScanPlan planned(Plan.Scan scan) {
        return scans.stream()
                .filter(each ->
                        each.step().slots().equals(scan.slots()) && each.step().equals(scan))
                .findFirst()
                .orElseThrow(() -> new NotCompilable("a table that its answer does not depend on"));
    }

    private Operator scan(Plan.Scan scan) {
        ScanPlan planned = planned(scan);
        List<Relation.Attribute> delivered = Lists.transform(planned.outputs(), ScanPlan.Output::column);
        Slot[] slots = used.of(scan);
        int[] indexes = Arrays.stream(slots)
                .mapToInt(slot -> delivered.indexOf(scan.column(slot)))
                .toArray();
        if (Arrays.stream(indexes).anyMatch(index -> index < 0)) {
            throw new NotCompilable("a column that its answer does not depend on");
        }
        scansSoFar.add(planned.index());
        return new TableRead(planned.index(), slots, indexes);
    }

    private Operator values(Plan.Values values) {
        Operator each = isCorrelated(values) ? Operator.OUTER_ROWS : Operator.ONE_ROW;
        Slot[] slots = values.slots().toArray(Slot[]::new);
        int size = values.rows().size();
        if (values.expressions().stream().allMatch(Expr.Constant.class::isInstance)) {
            Vector[] constants = new Vector[slots.length];
            Arrays.setAll(
                    constants,
                    i -> Vector.of(
                            slots[i].type(),
                            values.rows().stream()
                                    .map(row -> row.get(i).constant())
                                    .toList()));
            return (_, _, _) -> RowSet.of(size, slots, constants);
        }
        List<Operator> rows = new ArrayList<>();
        for (List<Expr> row : values.rows()) {
            rows.add(new Project(
                    each,
                    IntStream.range(0, slots.length)
                            .mapToObj(i -> new Projection(slots[i], row.get(i)))
                            .toList(),
                    this));
        }
        return new Append(rows, slots, List.of());
    }

    private Operator combination(Plan.Combination both) {
        Side left = side(() -> arm(both.left(), both));
        Side right = side(() -> arm(both.right(), both));
        if (UsedSlots.appends(both)) {
            return new Append(
                    List.of(left.input(), right.input()), used.of(both), List.of(left.scans(), right.scans()));
        } else if (both.operator() == Query.SetOperator.UNION) {
            throw new IllegalArgumentException("Only a recursion has a UNION that is no grouping");
        }
        return new CompareSets(
                left.input(), right.input(), used.of(both), both.operator() == Query.SetOperator.INTERSECT, both.all());
    }

    private Operator arm(Plan.Select arm, Plan.Combination of) {
        return isCorrelated(of) ? new JoinCompiler(this).compile(arm, List.of(), true) : step(arm);
    }

    private Operator reference(Plan.Reference reference) {
        Operator table = commonTable(reference.table());
        Slot[] slots = used.of(reference);
        List<Slot> all = reference.table().plan().slots();
        Slot[] from = Arrays.stream(slots)
                .map(slot -> all.get(reference.slots().indexOf(slot)))
                .toArray(Slot[]::new);
        return (run, outer, prefix) -> table.run(run, outer, prefix).renamed(from, slots);
    }

    private Operator commonTable(CommonTable table) {
        Plan plan = table.plan();
        OpenRecursion open = recursions.get(table);
        if (open != null) {
            if (isCorrelated(plan) && open.nesting != nesting) {
                throw new NotCompilable("a correlated recursion that reads itself in a lateral item");
            }
            return (run, _, _) -> (RowSet) Objects.requireNonNull(run.kept(open.place));
        }
        Operator rows = commonTables.get(table);
        if (rows == null) {
            rows = table.isRecursive() ? recursion(table, (Plan.Combination) plan) : step(plan);
            if (!isCorrelated(plan)) {
                rows = used.hasSeveralReaders(table) ? once(rows, facts.of(plan)) : rows;
            } else if (facts.of(plan).has(Trait.VOLATILE)) {
                throw new NotCompilable("a volatile WITH query that reads an outer row");
            }
            commonTables.put(table, rows);
        }
        return rows;
    }

    private Operator recursion(CommonTable table, Plan.Combination union) {
        Operator start = arm(union.left(), union);
        var open = new OpenRecursion(places++, new ArrayList<>(), nesting);
        recursions.put(table, open);
        Operator next = arm(union.right(), union);
        recursions.remove(table);
        return new Recursion(start, next, used.of(union), !union.all(), open.place, List.copyOf(open.placesOfRound));
    }

    private Operator grouping(Plan.Grouping grouping) {
        boolean correlated = isCorrelated(grouping);
        var calls = new ArrayList<>(used.among(grouping.aggregates()));
        boolean onlyTotals =
                grouping.keys().isEmpty() && calls.stream().allMatch(call -> hidesOrder((Aggregate) call.value()));
        var joins = new JoinCompiler(this);
        Operator rows = onlyTotals
                ? joins.inAnyOrder(grouping.from(), grouping.where(), correlated)
                : inTurn(joins.compile(grouping.from(), grouping.where(), correlated), grouping.from(), calls);
        var groups = new GroupBy(rows, correlated, grouping, calls, this);
        if (nesting == (correlated ? 1 : 0) && recursions.isEmpty() && groups.canFold()) {
            sites.add(new Streams.Site(grouping, grouping.from(), groups, correlated));
        }
        return groups;
    }

    /** Whether the order of its rows cannot show in its result. */
    private static boolean hidesOrder(Aggregate call) {
        boolean isExtreme = call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX;
        return call.order().isEmpty()
                && !call.clauses().distinct()
                && (Totals.canKeep(call) || (isExtreme && Representation.of(call.type()) == Representation.INTEGER));
    }

    /** The keys of a usual order do not tell the arms of a UNION ALL apart. There it has the calls go by the rows' places instead. */
    private Operator inTurn(Operator rows, Plan from, List<Projection> calls) {
        if (!facts.of(from).has(Trait.UNION_ALL)) {
            return rows;
        }
        var place = new Slot(SqlType.INT8);
        boolean changed = false;
        for (int i = 0; i < calls.size(); i++) {
            var call = (Aggregate) calls.get(i).value();
            List<SortKey> order = new ArrayList<>(call.order());
            if (!call.clauses().distinct() && order.removeIf(SortKey::usual)) {
                order.add(SortKey.ascending(place).asUsual());
                calls.set(i, new Projection(calls.get(i).slot(), call.ordered(order)));
                changed = true;
            }
        }
        return changed ? numbered(rows, place) : rows;
    }

    private static Operator numbered(Operator rows, Slot place) {
        return (run, outer, prefix) -> rows.run(run, outer, prefix).numbered(place);
    }

    private Operator select(Plan.Select select) {
        boolean correlated = isCorrelated(select);
        Plan.Arrangement arrangement = select.arrangement();
        List<Projection> outputs = used.among(select.outputs());
        List<SortKey> order = UsedSlots.orderOf(select);
        List<Expr> values = new ArrayList<>(Lists.transform(outputs, Projection::value));
        values.addAll(Lists.transform(correlated || order.isEmpty() ? order : LeadingKeys.of(select), SortKey::value));
        values.addAll(arrangement.distinctOn());

        var counted = counting();
        Operator joined = new JoinCompiler(this).compile(select.from(), select.where(), correlated);
        Operator rows = joined;
        List<Projection> windows = takeOut(values, Aggregate.class::isInstance);
        boolean countsAtTop = !windows.isEmpty()
                && !correlated
                && isTopN(select)
                && windows.stream().allMatch(PlanCompiler::countsAllRows)
                && values.stream()
                        .noneMatch(value -> value.contains(part -> Sequence.isPlace(part) || isInnermostSet(part)))
                && Collections.disjoint(
                        facts.of(values.subList(outputs.size(), values.size())).outer(),
                        Lists.transform(windows, Projection::slot));
        rows = windows.isEmpty() || countsAtTop
                ? rows
                : counted.apply(
                        "Window", new AddWindows(inTurn(rows, select.from(), windows), correlated, windows, this));
        for (Projection place : takeOut(values, Sequence::isPlace)) {
            rows = numbered(rows, place.slot());
        }
        while (values.stream().anyMatch(value -> value.contains(PlanCompiler::isInnermostSet))) {
            rows = counted.apply("Unnest", new Expand(rows, takeOut(values, PlanCompiler::isInnermostSet), this));
        }
        if (!order.isEmpty() || !arrangement.distinctOn().isEmpty() || Barrier.cutsRows(select)) {
            if (facts.of(List.of(arrangement.limit(), arrangement.offset())).isCorrelated()) {
                throw new NotCompilable("a limit that reads an outer row");
            }
            List<Formula> keys = formulas(values.subList(outputs.size(), values.size()));
            boolean mayFold = rows.equals(joined) && isOutermost() && !correlated && !order.isEmpty();
            if (order.isEmpty()
                    && arrangement.distinctOn().isEmpty()
                    && !arrangement.limit().isNull()
                    && rows.equals(joined)) {
                noteEarlyStop(select);
            }
            var arranged = new Arrange(
                    mayFold && isTopN(select) ? topRows(select, rows, values, keys, Project.slotsOf(windows)) : rows,
                    keys.subList(order.size(), keys.size()),
                    order,
                    keys.subList(0, order.size()),
                    count(arrangement.limit(), Long.MAX_VALUE),
                    count(arrangement.offset(), 0),
                    correlated);
            rows = counted.apply(
                    order.isEmpty() ? "Limit" : Barrier.cutsRows(select) ? "Sort and limit" : "Sort",
                    mayFold && !arrangement.distinctOn().isEmpty() ? firstOfEach(select, arranged, values) : arranged);
        }
        var result = new Project(
                rows,
                IntStream.range(0, outputs.size())
                        .mapToObj(i -> new Projection(outputs.get(i).slot(), values.get(i)))
                        .toList(),
                this);
        return isWhole(select) ? counted.apply("Result", result) : result;
    }

    @SuppressWarnings("ReferenceEquality") // Another may be equal to it.
    private boolean isWhole(Plan.Select select) {
        return select == whole;
    }

    private boolean isTopN(Plan.Select select) {
        Plan.Arrangement cut = select.arrangement();
        return isOutermost()
                && !UsedSlots.orderOf(select).isEmpty()
                && cut.distinctOn().isEmpty()
                && !cut.limit().isNull()
                && cut.limit().isKnownEarly()
                && cut.offset().isKnownEarly();
    }

    /** Whether it is {@code count(*) OVER ()}, with which a page of a list tells the length of the whole. */
    private static boolean countsAllRows(Projection window) {
        var call = (Aggregate) window.value();
        return call.function() == AggregateFunction.COUNT
                && call.arguments().isEmpty()
                && call.clauses().filter().equals(Core.TRUE)
                && new Aggregate.Window(List.of(), List.of())
                        .equals(call.clauses().window());
    }

    /** Of a select of which any few rows are enough. */
    private void noteEarlyStop(Plan.Select select) {
        if (select.from() instanceof Plan.Select inner && BatchwiseInput.takesEachRowAlone(inner)) {
            noteEarlyStop(inner);
        } else if (select.from() instanceof Plan.Scan scan && !isCorrelated(select) && standsOnce(scan)) {
            stoppingEarly.set(planned(scan).index());
        }
    }

    /**
     * Lets a select with an order and a limit take a scan block by block.
     *
     * @param rows straight from its FROM clause
     * @param values its outputs, and then its sort keys
     * @param totals get the number of all those rows
     */
    private Operator topRows(Plan.Select select, Operator rows, List<Expr> values, List<Formula> keys, Slot[] totals) {
        Plan.Arrangement cut = select.arrangement();
        List<SortKey> order = UsedSlots.orderOf(select);
        List<Expr> keyValues = values.subList(values.size() - keys.size(), values.size());
        ToLongFunction<QueryRun> limit = count(cut.limit(), Long.MAX_VALUE);
        ToLongFunction<QueryRun> offset = count(cut.offset(), 0);
        var top = new TopRows(
                rows,
                Sets.difference(facts.of(values).outer(), Set.of(totals)).toArray(Slot[]::new),
                totals,
                order,
                keys,
                (int) keyValues.stream()
                        .takeWhile(key -> !CollatedKey.dependsOnOtherRows(key))
                        .count(),
                run -> LongMath.saturatedAdd(limit.applyAsLong(run), offset.applyAsLong(run)));
        sites.add(new Streams.Site(select, select.from(), top, false));
        return top;
    }

    /** The same for DISTINCT ON. */
    private Operator firstOfEach(Plan.Select select, Arrange arranged, List<Expr> values) {
        var firsts = new FirstOfEach(arranged, facts.of(values).outer().toArray(Slot[]::new));
        sites.add(new Streams.Site(select, select.from(), firsts, false));
        return arranged.reading(firsts);
    }

    private ToLongFunction<QueryRun> count(Expr rows, long ifNull) {
        if (rows instanceof Expr.Constant) {
            long fixed = rows.constant() instanceof Long given ? given : ifNull;
            return _ -> fixed;
        }
        Formula formula = formula(rows);
        return run -> formula.evaluate(RowSet.ONE_ROW, run).get(0) instanceof Long given ? given : ifNull;
    }

    private static boolean isInnermostSet(Expr value) {
        return (value.isCallOf(Core.UNNEST) || value.isCallOf(Core.ORDINALS))
                && !Core.returnsSet(value.children().getFirst());
    }

    /** Puts a slot in place of each outermost part of the values that passes the test. */
    private static List<Projection> takeOut(List<Expr> values, Predicate<Expr> test) {
        Map<Expr, Projection> found = new LinkedHashMap<>();
        values.replaceAll(value -> takeOut(value, test, found));
        return new ArrayList<>(found.values());
    }

    private static Expr takeOut(Expr value, Predicate<Expr> test, Map<Expr, Projection> found) {
        if (test.test(value)) {
            return found.computeIfAbsent(value, _ -> new Projection(new Slot(value.type()), value))
                    .slot();
        }
        return !value.isKnownEarly() && value.contains(test) ? value.map(child -> takeOut(child, test, found)) : value;
    }
}
