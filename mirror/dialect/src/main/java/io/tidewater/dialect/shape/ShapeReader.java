package io.tidewater.dialect.shape;

import static io.tidewater.dialect.shape.NoShapeException.unless;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.type.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes one query apart into a {@link Shape}. */
final class ShapeReader {
    private static final String NEEDS_ENGINE = "it has a subquery, a window, or a function that only the engine has";

    /** A comparison of something of a row with something that differs from run to run. */
    private record Test(Expr condition, Expr value, Comparison comparison, Expr operand) {}

    private final Plan.Select query;
    private final @Nullable List<Boolean> switched;
    private final @Nullable List<@Nullable Object> pinnedValues;

    /** The selects above the grouping, lowest first. */
    private final List<Plan.Select> selects = new ArrayList<>();

    private final Plan.@Nullable Grouping grouping;
    private final Sources sources;
    private final List<Expr> switches = new ArrayList<>();
    private final List<Expr> pinned = new ArrayList<>();
    private final Set<Slot> used = new HashSet<>();

    /** By the operand of a key, the value of the first table that equals it in every row which a run takes. */
    private final Map<Expr, Expr> keyed = new HashMap<>();

    ShapeReader(Plan.Select query, @Nullable List<Boolean> switched, @Nullable List<@Nullable Object> pinnedValues) {
        this.switched = switched;
        this.query = query;
        this.pinnedValues = pinnedValues;
        query.walk(step -> unless(
                step.expressions().stream().noneMatch(value -> value.contains(Harmless::needsSession)),
                "it asks about its session"));
        unless(!query.isVolatile(), "it calls a volatile function");
        Plan below = query;
        for (; below instanceof Plan.Select select; below = Sources.opened(select.from())) {
            selects.addFirst(select);
        }
        grouping = below instanceof Plan.Grouping found ? found : null;
        unless(
                grouping != null || !query.arrangement().limit().isNull(),
                "it has neither aggregates nor ORDER BY with LIMIT");
        sources = grouping != null
                ? new Sources(grouping.from(), grouping.where())
                : new Sources(query.from(), query.where());
    }

    Shape read() {
        List<Expr> conditions =
                withEachKeyOnce(sources.where.stream().flatMap(this::switched).toList());
        List<Test> tests = conditions.stream().flatMap(ShapeReader::test).toList();
        List<Test> equalities = Stream.concat(
                        tests.stream().filter(test -> test.comparison == Comparison.EQUAL),
                        conditions.stream().flatMap(this::list))
                .filter(test -> Shape.isComparedAsIs(test.value.type()))
                .toList();
        List<Test> bounds = grouping == null ? List.of() : bounds(tests);
        List<Sources.Joined> joined = join(Stream.concat(bounds.stream(), equalities.stream())
                .map(Test::value)
                .toList());
        Plan.Scan first = joined.getFirst().scan();
        unless(
                !ScanConditions.coversKey(
                        first, equalities.stream().map(Test::value).toList()),
                "it reads one row by its key");

        List<Shape.Key> keys = equalities.stream()
                .map(test -> new Shape.Key(
                        ofRow(test.value), test.operand, test.operand.type().is(Kind.ARRAY)))
                .toList();
        keys.stream()
                .filter(key ->
                        !key.listed() && first.slots().containsAll(key.value().slots()))
                .filter(key -> key.value().type().equals(key.operand().type()))
                .forEach(key -> keyed.putIfAbsent(key.operand(), key.value()));
        Optional<Shape.Window> window = bounds.stream()
                .findFirst()
                .map(any -> new Shape.Window(
                        ofRow(any.value),
                        bounds.stream()
                                .map(test -> new Shape.Bound(test.comparison, test.operand))
                                .toList()));
        List<Expr> rest = new ArrayList<>(conditions);
        List<Test> cutoffs = grouping == null ? cutoffs(tests) : List.of();
        cutoffs.forEach(test -> rest.set(rest.indexOf(test.condition), Core.not(Core.isNull(test.value))));
        Stream.concat(equalities.stream(), bounds.stream()).forEach(test -> rest.remove(test.condition));
        joined.stream().filter(table -> table.outer().isEmpty()).forEach(table -> rest.removeAll(table.equalities()));
        List<Shape.Table> tables =
                joined.stream().map(table -> takeConditions(table, rest)).toList();
        List<Expr> where = rest.stream().map(this::ofRow).toList();

        if (grouping != null) {
            var totals = new TotalsReader(grouping, value -> ofRow(sources.inlined(value)));
            LastSteps lastSteps = lastSteps(
                    totals.layout(),
                    Stream.concat(totals.step().stream(), selects.stream()).toList());
            return new Shape(
                    query, withUsed(tables), where, keys, window, totals.totals(), lastSteps, switches, pinned);
        }
        unless(tables.size() == 1, "it takes the first rows of a join");
        unless(
                where.isEmpty()
                        && keys.stream()
                                .allMatch(key -> ScanConditions.isExact(
                                        first,
                                        Comparison.EQUAL.apply(
                                                key.value(),
                                                Expr.nothing(key.value().type())))),
                "it takes the first rows under a condition that a scan cannot test");
        Plan.Select last = lastStep(List.of());
        List<Shape.Table> table = withUsed(tables);
        LastSteps lastSteps = lastSteps(table.getFirst().used(), List.of(last));
        SortKey order = lastSteps
                .leadingKey()
                .filter(key -> key.value() instanceof Slot slot && ScanConditions.isStoredInOrder(first, slot))
                .orElseThrow(
                        () -> new NoShapeException("it is not ordered by a plain column, or computes what could fail"));
        Plan.Select cut = lastStep(cutoffs.stream().map(Test::condition).toList());
        return new Shape(
                query,
                table,
                where,
                keys,
                window,
                new Shape.Best(order),
                lastSteps(table.getFirst().used(), List.of(cut)),
                switches,
                pinned);
    }

    /** Where a query repeats a policy's filter, the two operands are compared with each other, and the rows with one. */
    private static List<Expr> withEachKeyOnce(List<Expr> conditions) {
        Map<Expr, Expr> operands = new HashMap<>();
        List<Expr> kept = new ArrayList<>();
        for (Expr condition : conditions) {
            kept.add(test(condition)
                    .filter(test -> test.comparison == Comparison.EQUAL && Shape.isComparedAsIs(test.value.type()))
                    .findFirst()
                    .flatMap(test -> Optional.ofNullable(operands.putIfAbsent(test.value, test.operand))
                            .map(earlier -> Comparison.EQUAL.apply(earlier, test.operand)))
                    .orElse(condition));
        }
        return kept;
    }

    /** Notes the switches of a condition, such as {@code $1 IS NULL OR a = $1}. Once they are set, it gives what is left. */
    private Stream<Expr> switched(Expr condition) {
        List<Expr> own = condition.isCallOf(Core.OR) && !condition.isKnownEarly()
                ? condition.children().stream().filter(ShapeReader::varies).toList()
                : List.of();
        int first = switches.size();
        switches.addAll(own);
        if (switched == null || own.isEmpty()) {
            return Stream.of(condition);
        }
        List<Expr> left =
                condition.children().stream().filter(term -> !varies(term)).toList();
        return switched.subList(first, switches.size()).contains(true)
                ? Stream.empty()
                : Core.conjuncts(Core.or(left)).stream();
    }

    /** A list of values of a table's key finds its rows faster than any shape could keep them. */
    private Stream<Test> list(Expr condition) {
        if (!condition.isCallOf(Core.IN) && !condition.isCallOf(Core.IN_ARRAY)) {
            return Stream.empty();
        }
        Expr value = condition.children().getFirst();
        List<Expr> others = condition.children().subList(1, condition.children().size());
        Expr operand = condition.isCallOf(Core.IN) ? Core.array(value.type(), others) : others.getFirst();
        boolean beginsKey = sources.scans.stream()
                .anyMatch(scan -> value.slots().stream()
                        .filter(scan.slots()::contains)
                        .anyMatch(slot -> scan.table()
                                        .primaryKey()
                                        .indexOf(scan.column(slot).id())
                                == 0));
        return value.isKnownEarly() || !varies(operand) || beginsKey
                ? Stream.empty()
                : Stream.of(new Test(condition, value, Comparison.EQUAL, operand));
    }

    /** Bounds that only cut off the end of the order, so that the first rows are the same with and without them. */
    private List<Test> cutoffs(List<Test> tests) {
        return query.arrangement().order().stream()
                .limit(1)
                .flatMap(key -> tests.stream()
                        .filter(test -> test.value instanceof Slot && test.value.equals(sources.inlined(key.value())))
                        .filter(test -> switch (test.comparison) {
                            case GREATER, AT_LEAST -> key.descending();
                            case LESS, AT_MOST -> !key.descending();
                            case EQUAL, NOT_EQUAL -> false;
                        }))
                .toList();
    }

    private static Stream<Test> test(Expr condition) {
        return Comparison.of(condition).stream()
                .flatMap(comparison -> {
                    Expr left = condition.children().getFirst();
                    Expr right = condition.children().getLast();
                    return Stream.of(
                            new Test(condition, left, comparison, right),
                            new Test(condition, right, comparison.mirrored(), left));
                })
                .filter(test -> !test.value.isKnownEarly() && varies(test.operand));
    }

    private static boolean varies(Expr value) {
        return value.isKnownEarly() && !(value instanceof Expr.Constant);
    }

    /** The bounds of one value that has a lower bound, and of a time if there is one. */
    private static List<Test> bounds(List<Test> tests) {
        Optional<Expr> bounded = tests.stream()
                .filter(test -> test.comparison == Comparison.GREATER || test.comparison == Comparison.AT_LEAST)
                .map(Test::value)
                .filter(value ->
                        value.type().kind().isDateTime() || value.type().kind().isInteger())
                .min(Comparator.comparing(value -> value.type().kind().isInteger()));
        return tests.stream()
                .filter(test -> test.comparison.needsOrder() && bounded.equals(Optional.of(test.value)))
                .toList();
    }

    /** Starts, if it can, from the table that the first of the values comes from. */
    private List<Sources.Joined> join(List<Expr> selective) {
        List<Slot> wanted =
                selective.isEmpty() ? List.of() : selective.getFirst().slots();
        return sources.scans.stream()
                .sorted(Comparator.comparing(scan -> Collections.disjoint(scan.slots(), wanted)))
                .flatMap(scan -> sources.joinedFrom(scan).stream())
                .findFirst()
                .orElseThrow(() -> new NoShapeException("it has a join that is not on a whole primary key"));
    }

    /** Removes the conditions that the table's scan can test. */
    private Shape.Table takeConditions(Sources.Joined table, List<Expr> conditions) {
        List<Expr> own = table.outer().isPresent()
                ? List.of()
                : conditions.stream()
                        .filter(condition -> ScanConditions.isExact(table.scan(), condition))
                        .toList();
        conditions.removeAll(own);
        used.addAll(table.keyFrom());
        return new Shape.Table(
                table.scan(),
                List.of(),
                own.stream().map(this::pin).toList(),
                table.keyFrom(),
                table.outer()
                        .map(outer -> outer.stream()
                                .map(this::byKeys)
                                .map(this::ofRow)
                                .toList()));
    }

    /** A left join to a table with the first one's policy would otherwise need a shape for each tenant. */
    private Expr byKeys(Expr value) {
        return keyed.containsKey(value) ? keyed.get(value) : value.map(this::byKeys);
    }

    private List<Shape.Table> withUsed(List<Shape.Table> tables) {
        return tables.stream()
                .map(table -> new Shape.Table(
                        table.scan(),
                        table.scan().slots().stream().filter(used::contains).toList(),
                        table.filter(),
                        table.keyFrom(),
                        table.outer()))
                .toList();
    }

    /** The query's one select, on rows that have passed its conditions. */
    private Plan.Select lastStep(List<Expr> where) {
        Plan.Arrangement cut = query.arrangement();
        // How many rows to keep is part of what is kept.
        var arrangement = new Plan.Arrangement(
                cut.distinctOn(), SortKey.map(cut.order(), sources::inlined), pin(cut.limit()), pin(cut.offset()));
        List<Plan.Projection> outputs = query.outputs().stream()
                .map(output -> new Plan.Projection(output.slot(), sources.inlined(output.value())))
                .toList();
        var last = new Plan.Select(List.of(), query.from(), where, outputs, arrangement);
        last.expressions().forEach(value -> used.addAll(value.slots()));
        return last;
    }

    private static LastSteps lastSteps(List<Slot> layout, List<Plan.Select> steps) {
        return LastSteps.of(layout, steps).orElseThrow(() -> new NoShapeException(NEEDS_ENGINE));
    }

    /** Takes note of an expression that is computed for each row. */
    private Expr ofRow(Expr value) {
        unless(Evaluator.canCompute(value), NEEDS_ENGINE);
        used.addAll(value.slots());
        return pin(value);
    }

    private Expr pin(Expr value) {
        if (!varies(value)) {
            return value.map(this::pin);
        }
        if (!pinned.contains(value)) {
            pinned.add(value);
        }
        return pinnedValues == null
                ? value
                : new Expr.Constant(Objects.requireNonNull(pinnedValues).get(pinned.indexOf(value)), value.type());
    }
}
