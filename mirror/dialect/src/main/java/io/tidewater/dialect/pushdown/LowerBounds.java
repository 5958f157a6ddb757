package io.tidewater.dialect.pushdown;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.shape.Harmless;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the lower bounds of chosen columns that no scan is told of: those that come from other rows, those of another
 * type, those of an expression, and those above a step such as a window. Each gets a query for its least value.
 *
 * <p>While a column has watched ranges and its scan no start, every test of it anywhere in the query must be understood: as a
 * bound, as a monotonic formula, or as a comparison between rows. Any other is refused.
 */
public final class LowerBounds {
    private static final Operation FLOOR = Operation.sql("floor_bound", "TRY_CAST(floor($0) AS BIGINT)");
    private static final Operation CEILING = Operation.sql("ceiling_bound", "TRY_CAST(ceil($0) AS BIGINT)");
    private static final Operation DECIMAL = Operation.sql("decimal_bound", "TRY_CAST($0 AS DECIMAL(38, 9))");

    private static final Operation LEAST_ELEMENT = Operation.sql("least_element", "list_min($0)");

    private static final Set<AggregateFunction> EXTREMES = Set.of(AggregateFunction.MIN, AggregateFunction.MAX);

    /** The functions that compare their arguments with each other. */
    private static final Set<String> CHOOSING = Set.of("greatest", "least");

    /** And those that compare in other ways, without giving a truth value. */
    private static final Set<String> CLASSIFYING = Set.of("sign", "abs", "abs($0)", "width_bucket");

    /**
     * @param conjunctOf the step whose rows must all pass it, if it is plain: it compares the column itself with a value that is known before the run
     * @param least gives at most one row, with an integer or a timestamp
     */
    public record Bound(
            Plan.Scan scan, int columnId, boolean inclusive, Optional<Plan> conjunctOf, Plan.Select least) {}

    /** Where a test stands. */
    private sealed interface Place {
        /** All rows of the step pass it. */
        record Conjunct(Plan step) implements Place {}

        /** It is one of the ways to pass a condition, or the filter of an aggregate. */
        record Branch() implements Place {}

        /** Its outcome is a value, so that either outcome may be what picks the rows. */
        record Operand() implements Place {}
    }

    private final ChosenColumns chosen;
    private final ColumnFormulas formulas;
    private final BiFunction<Relation.Table, Relation.Attribute, List<Range<Long>>> watched;
    private final boolean wantsPlain;
    private final List<Plan> steps = new ArrayList<>();

    /** What the slots of correlated steps stand for. */
    private final Map<Slot, Expr> definitions = new HashMap<>();

    private final List<Bound> found = new ArrayList<>();

    /** The scans whose rows count only from a bound on. */
    private final Set<Plan.Scan> begun = new HashSet<>();

    private final Set<Expr> searched = new HashSet<>();
    private final List<Runnable> doubts = new ArrayList<>();

    private LowerBounds(
            Plan.Select query,
            BiPredicate<Relation.Table, Relation.Attribute> isChosen,
            BiFunction<Relation.Table, Relation.Attribute, List<Range<Long>>> watched,
            boolean wantsPlain) {
        this.watched = watched;
        this.wantsPlain = wantsPlain;
        chosen = new ChosenColumns(query, isChosen);
        query.walk(steps::add);
        formulas = new ColumnFormulas(steps, chosen);
        steps.stream()
                .filter(Plan::isCorrelated)
                .flatMap(LowerBounds::outputs)
                .filter(output -> !output.slot().equals(output.value()))
                .filter(output -> lateralJoinWith(Set.of(output.slot())).isEmpty())
                .forEach(output -> definitions.put(output.slot(), output.value()));
    }

    /**
     * @param watched an expression cannot be solved for its column, so its bound is found only within these ranges, as their upper end
     * @param wantsPlain whether to find the plain bounds too, since a scan may not have been told of them
     * @throws PgException if a watched range could be passed unnoticed
     */
    public static List<Bound> in(
            Plan.Select query,
            BiPredicate<Relation.Table, Relation.Attribute> isChosen,
            BiFunction<Relation.Table, Relation.Attribute, List<Range<Long>>> watched,
            boolean wantsPlain) {
        var bounds = new LowerBounds(query, isChosen, watched, wantsPlain);
        // These come first, since they tell which scans have a start.
        for (Plan step : bounds.steps) {
            conditions(step)
                    .filter(bounds::comparesColumn)
                    .forEach(test -> bounds.search(test, false, new Place.Conjunct(step)));
        }
        bounds.steps.forEach(bounds::searchRest);
        if (wantsPlain) {
            bounds.steps.forEach(bounds::searchComplements);
        }
        bounds.doubts.forEach(Runnable::run);
        return bounds.found;
    }

    private boolean comparesColumn(Expr test) {
        return Comparison.of(test).isPresent()
                && test.children().stream().anyMatch(side -> !columnsOf(side).isEmpty());
    }

    private void searchRest(Plan step) {
        List<Expr> conditions = conditions(step).toList();
        conditions.stream()
                .filter(test -> !comparesColumn(test))
                .forEach(test -> search(test, false, new Place.Branch()));
        step.expressions().stream().skip(conditions.size()).forEach(this::searchValue);
        if (step instanceof Plan.Combination both && both.operator() != Query.SetOperator.UNION) {
            refuse(formulas.origins(both.slots()));
        }
    }

    /** A query that also reads rows which need not pass a condition can pick those that fail it, as by EXCEPT or an outer join. */
    private void searchComplements(Plan step) {
        conditions(step)
                .forEach(test -> searchComplement(test, filteredInputs(step).toList()));
    }

    /** @param filtered the steps whose rows count only if they pass the test */
    private void searchComplement(Expr test, List<Plan> filtered) {
        Set<Relation.Table> tables = formulas.origins(List.copyOf(test.slots())).stream()
                .map(column -> column.scan().table())
                .collect(Collectors.toSet());
        if (!tables.isEmpty()
                && steps.stream()
                        .anyMatch(step -> step instanceof Plan.Scan scan
                                && tables.contains(scan.table())
                                && !begun.contains(scan)
                                && filtered.stream().noneMatch(input -> passesOn(input, scan)))) {
            search(test, true, new Place.Operand());
        }
    }

    private void searchValue(Expr value) {
        if (!searched.add(value)) {
            return;
        } else if (value instanceof Aggregate call) {
            search(call.clauses().filter(), false, new Place.Branch());
            searchComplement(call.clauses().filter(), List.of());
            call.children().stream()
                    .filter(part -> !part.equals(call.clauses().filter()))
                    .forEach(this::searchValue);
        } else if (value instanceof Expr.Each each) {
            searchValue(each.array());
            if (each.body().contains(part -> part.type().is(Kind.BOOL) && !part.isCallOf(Core.IS_NULL))) {
                each.parts().forEach(part -> refuse(formulas.origins(part)));
            }
        } else if (value.type().is(Kind.BOOL)) {
            search(value, false, new Place.Operand());
            search(value, true, new Place.Operand());
        } else {
            List<Expr> parts = value.children();
            parts.forEach(this::searchValue);
            String name = value instanceof Call call ? ColumnFormulas.name(call) : "";
            if (CHOOSING.contains(name) && parts.stream().allMatch(chosen::has)) {
                return;
            } else if (CHOOSING.contains(name) && parts.size() == 2) {
                compare(parts.getFirst(), Comparison.GREATER, parts.getLast(), new Place.Operand());
                compare(parts.getFirst(), Comparison.LESS, parts.getLast(), new Place.Operand());
            } else if (CHOOSING.contains(name) || CLASSIFYING.contains(name)) {
                refuse(formulas.origins(parts));
            }
        }
    }

    private void search(Expr condition, boolean negated, Place place) {
        List<Expr> parts = condition.children();
        if (condition.isCallOf(Core.AND) || condition.isCallOf(Core.OR) || condition.isCallOf(Core.NOT)) {
            parts.forEach(term -> search(term, negated != condition.isCallOf(Core.NOT), place));
        } else if (condition.isCallOf(Core.IS_DISTINCT) && parts.getLast().equals(Core.TRUE)) {
            search(parts.getFirst(), !negated, place);
        } else if (condition instanceof Aggregate) {
            searchValue(condition);
        } else if (parts.size() == 1
                && parts.getFirst() instanceof Expr.Each each
                && ordering(each.body()).isPresent()) {
            searchValue(each.array());
            refuse(formulas.origins(each.array()));
            Call test = ordering(each.body()).orElseThrow();
            ifExposed(
                    formulas.origins(test.children()),
                    () -> formulas.ofCall(test)
                            .orElseThrow(LowerBounds::notUnderstood)
                            .forEach(
                                    inner -> noteTurns(inner.within(negated ? Core.not(condition) : condition, test))));
        } else {
            parts.forEach(this::searchValue);
            searchTest(condition, negated, place);
        }
    }

    /** The comparison that ANY or ALL makes with each element of an array. */
    private static Optional<Call> ordering(Expr body) {
        Expr test = body.isCallOf(Core.NOT) ? body.children().getFirst() : body;
        return Comparison.of(test).filter(Comparison::needsOrder).map(_ -> (Call) test);
    }

    private void searchTest(Expr test, boolean negated, Place place) {
        List<Expr> parts = test.children();
        Comparison equality = negated ? Comparison.NOT_EQUAL : Comparison.EQUAL;
        if (test instanceof Expr.Subquery(var form, Plan.Select rows, Expr operand, Comparison comparison)
                && form == Expr.Subquery.Form.ANY) {
            Slot value = rows.slots().getFirst();
            boolean isAll = negated && formulas.origins(value).isEmpty();
            Comparison made = negated ? comparison.negated() : comparison;
            compare(operand, made, isAll ? greatestOf(rows) : value, place);
            if (isAll && (made == Comparison.GREATER || made == Comparison.AT_LEAST)) {
                noteZeroWhere(isEmpty(rows), formulas.origins(operand));
            }
        } else if (test.isCallOf(Core.IN)) {
            parts.stream().skip(1).forEach(each -> compare(parts.getFirst(), equality, each, place));
        } else if (test.isCallOf(Core.IN_ARRAY)) {
            compare(
                    parts.getFirst(),
                    equality,
                    Call.of(LEAST_ELEMENT, parts.getLast().type().scalar(), parts.getLast()),
                    place);
        } else if (test.isCallOf(Core.IS_DISTINCT)) {
            compare(parts.getFirst(), equality.negated(), parts.getLast(), place);
        } else if (!test.isCallOf(Core.IS_NULL)) {
            Comparison.of(test)
                    .ifPresentOrElse(
                            it -> compare(parts.getFirst(), negated ? it.negated() : it, parts.getLast(), place),
                            () -> refuse(formulas.origins(parts)));
        }
    }

    private void compare(Expr left, Comparison comparison, Expr right, Place place) {
        List<Expr> sides = List.of(left, right);
        Set<ChosenColumns.Column> origins = formulas.origins(sides);
        boolean isBetweenRows = comparison.needsOrder()
                ? formulas.areOneColumn(sides)
                : sides.stream().allMatch(chosen::has);
        if (origins.isEmpty() || isBetweenRows || comparison == Comparison.NOT_EQUAL) {
            return;
        } else if (sides.stream().noneMatch(side -> formulas.origins(side).isEmpty())) {
            refuse(origins);
        } else if (sides.stream().anyMatch(side -> columnsOf(side).equals(origins))) {
            note(left, comparison, right, place);
            note(right, comparison.mirrored(), left, place);
        } else if (comparison == Comparison.EQUAL) {
            compare(left, Comparison.AT_LEAST, right, place);
            compare(left, Comparison.AT_MOST, right, place);
        } else {
            ifExposed(
                    origins,
                    () -> formulas.ofCall((Call) comparison.apply(left, right))
                            .orElseThrow(LowerBounds::notUnderstood)
                            .forEach(this::noteTurns));
        }
    }

    /** Runs it in the end, if a read of one of the columns could pass a watched range unnoticed. */
    private void ifExposed(Set<ChosenColumns.Column> columns, Runnable check) {
        if (wantsPlain && !columns.isEmpty()) {
            doubts.add(() -> {
                if (columns.stream()
                        .anyMatch(column -> !begun.contains(column.scan())
                                && !rangesOf(column).isEmpty())) {
                    check.run();
                }
            });
        }
    }

    private void refuse(Set<ChosenColumns.Column> columns) {
        ifExposed(columns, () -> {
            throw notUnderstood();
        });
    }

    private List<Range<Long>> rangesOf(ChosenColumns.Column column) {
        return watched.apply(column.scan().table(), column.attribute());
    }

    private Set<ChosenColumns.Column> columnsOf(Expr side) {
        boolean isCast = hasFractions(side)
                && side.children().size() == 1
                && side.children().getFirst().type().is(Kind.INT8);
        return chosen.of(isCast ? side.children().getFirst() : side);
    }

    private void note(Expr side, Comparison comparison, Expr operand, Place place) {
        Set<ChosenColumns.Column> columns = columnsOf(side);
        boolean inclusive = comparison == Comparison.AT_LEAST || comparison == Comparison.EQUAL;
        boolean plain = chosen.has(side) && operand.isKnownEarly();
        if ((comparison == Comparison.LESS || comparison == Comparison.AT_MOST)
                && !operand.slots().isEmpty()) {
            // In an anti-join, an upper bound from other rows picks the entries above it.
            note(side, comparison.negated(), operand, new Place.Operand());
        }
        if (columns.isEmpty() || !(inclusive || comparison == Comparison.GREATER) || (plain && !wantsPlain)) {
            return;
        }
        Optional<Plan> step = place instanceof Place.Conjunct(Plan it) ? Optional.of(it) : Optional.empty();
        Consumer<List<Plan.Select>> add = all -> all.forEach(least -> columns.forEach(column -> found.add(
                new Bound(column.scan(), column.attribute().id(), inclusive, step.filter(_ -> plain), least))));
        boolean alwaysCounts = step.isPresent() || (!plain && place instanceof Place.Branch);
        Optional<List<Plan.Select>> least = alwaysCounts ? leastValues(operand, inclusive) : Optional.empty();
        if (least.isEmpty()) {
            ifExposed(columns, () -> add.accept(leastValues(operand, inclusive).orElseThrow(LowerBounds::unchecked)));
            return;
        }
        add.accept(least.get());
        columns.stream()
                .map(ChosenColumns.Column::scan)
                .filter(scan ->
                        step.stream().flatMap(LowerBounds::filteredInputs).anyMatch(input -> passesOn(input, scan)))
                .forEach(begun::add);
    }

    /** Those whose rows count only where the step's conditions hold. */
    private static Stream<Plan> filteredInputs(Plan step) {
        return step instanceof Plan.Join join
                ? Stream.concat(
                        Stream.of(join.left()).filter(_ -> !join.keepsLeft()),
                        Stream.of(join.right()).filter(_ -> !join.keepsRight()))
                : Stream.of(step.inputs().getLast());
    }

    /** Whether the scan's rows come out of the step one by one, and go nowhere else. */
    private static boolean passesOn(Plan step, Plan.Scan scan) {
        return switch (step) {
            case Plan.Select select ->
                select.expressions().stream().noneMatch(it -> it.contains(Aggregate.class::isInstance))
                        && passesOn(select.from(), scan);
            case Plan.Join _, Plan.Combination _ -> step.inputs().stream().anyMatch(input -> passesOn(input, scan));
            default -> step.equals(scan);
        };
    }

    /** A test begins to hold within a range if it holds at the upper end, and not at the lower. */
    private void noteTurns(ColumnFormulas.Formula test) {
        ChosenColumns.Column column = test.column();
        for (Range<Long> range : rangesOf(column)) {
            Expr failsBelow = Call.of(Core.IS_DISTINCT, SqlType.BOOL, test.at(range.lowerEndpoint()), Core.TRUE);
            Expr start = Core.when(
                    Core.and(List.of(failsBelow, test.at(range.upperEndpoint()))),
                    new Expr.Constant(range.upperEndpoint(), SqlType.INT8),
                    Expr.nothing(SqlType.INT8));
            for (Plan.Select least : leastValues(start, true).orElseThrow(LowerBounds::notUnderstood)) {
                found.add(new Bound(column.scan(), column.attribute().id(), true, Optional.empty(), least));
            }
        }
    }

    /** Every entry is above all of no rows, so such a read starts at 0. */
    private void noteZeroWhere(Expr condition, Set<ChosenColumns.Column> columns) {
        Expr start = Core.when(condition, new Expr.Constant(0L, SqlType.INT8), Expr.nothing(SqlType.INT8));
        ifExposed(columns, () -> {
            Plan.Select least = least(start, false).orElseThrow(LowerBounds::unchecked);
            columns.forEach(column ->
                    found.add(new Bound(column.scan(), column.attribute().id(), false, Optional.empty(), least)));
        });
    }

    private static Expr greatestOf(Plan.Select rows) {
        Slot value = rows.slots().getFirst();
        return Expr.Subquery.of(
                Expr.Subquery.Form.SCALAR,
                Plan.Select.of(rows, List.of(), List.of(Plan.Projection.of(value)))
                        .arranged(firstBy(new SortKey(value, true, true))));
    }

    private static Plan.Arrangement firstBy(SortKey key) {
        return new Plan.Arrangement(
                List.of(), List.of(key), new Expr.Constant(1L, SqlType.INT8), Plan.Arrangement.NONE.offset());
    }

    /** The value if its correlated subqueries find no row. */
    private Expr unmatched(Expr value) {
        return switch (value) {
            case Slot slot ->
                Optional.ofNullable(definitions.get(slot)).map(this::unmatched).orElse(slot);
            case Expr.Subquery subquery
            when subquery.form() == Expr.Subquery.Form.SCALAR
                    && subquery.query().isCorrelated() ->
                subquery.query().from() instanceof Plan.Grouping grouping
                                && grouping.keys().isEmpty()
                        ? unmatched(subquery.query().slots().getFirst())
                        : Expr.nothing(value.type());
            case Aggregate call -> Expr.nothing(call.type());
            default -> value.map(this::unmatched);
        };
    }

    /** The least of these is the least that the value takes. Empty if it depends on a chosen column, or cannot be told. */
    private Optional<List<Plan.Select>> leastValues(Expr value, boolean inclusive) {
        return least(value, inclusive).map(List::of).or(() -> estimates(value, inclusive));
    }

    /** For a value that cannot be computed without the entries, as when they pick the reader's row. */
    private Optional<List<Plan.Select>> estimates(Expr value, boolean inclusive) {
        List<Expr> outcomes = outcomes(value);
        Expr fallback = unmatched(value);
        List<Optional<Plan.Select>> all = outcomes.stream()
                .distinct()
                .filter(each -> !each.isNull())
                .map(each ->
                        each.equals(fallback) && !each.equals(outcomes.getFirst()) ? whereTaken(each, value) : each)
                .map(each -> least(each, inclusive))
                .toList();
        return !outcomes.isEmpty() && all.stream().allMatch(Optional::isPresent)
                ? Optional.of(all.stream().map(Optional::orElseThrow).toList())
                : Optional.empty();
    }

    /**
     * What the value is if each of its correlated searches finds any one row, and then what it is if one of them finds none.
     * There are none if a search does more than pick a row, or if two different ones stand side by side.
     */
    private List<Expr> outcomes(Expr value) {
        Work.step(Footprint.OBJECT);
        return switch (value) {
            case Slot slot when hasFurtherValues(slot) -> List.of();
            case Slot slot
            when definitions.containsKey(slot) -> {
                List<Expr> defined = outcomes(requireNonNull(definitions.get(slot)));
                yield mayGiveWayToNulls(stepOf(slot)) ? orNull(defined, slot) : defined;
            }
            case Expr.Subquery subquery
            when subquery.form() == Expr.Subquery.Form.SCALAR
                    && subquery.query().isCorrelated() ->
                orNull(outcomes(subquery.query().slots().getFirst()), value);
            case Aggregate call ->
                EXTREMES.contains(call.function())
                        ? orNull(outcomes(call.arguments().getFirst()), call)
                        : List.of();
            default -> {
                Map<Expr, List<Expr>> ofParts = Maps.toMap(value.children(), this::outcomes);
                List<Integer> counts = ofParts.values().stream().map(List::size).toList();
                yield counts.contains(0)
                                || (counts.stream().filter(count -> count > 1).count() > 1 && !hasOneSearch(value))
                        ? List.of()
                        : IntStream.range(0, counts.stream().reduce(1, Math::max))
                                .mapToObj(i -> value.map(part -> {
                                    List<Expr> own = requireNonNull(ofParts.get(part));
                                    return own.get(Math.min(i, own.size() - 1));
                                }))
                                .toList();
            }
        };
    }

    /** Whether all that varies is one value, or the columns of one row. The outcomes of its parts then go together. */
    private boolean hasOneSearch(Expr value) {
        List<Expr> varying = leaves(value)
                .distinct()
                .filter(leaf -> outcomes(leaf).size() > 1)
                .toList();
        return varying.size() == 1
                || varying.stream()
                        .allMatch(leaf -> leaf instanceof Slot slot
                                && outcomes(requireNonNull(definitions.get(slot)))
                                                .size()
                                        == 1
                                && stepOf(slot).slots().containsAll(varying));
    }

    private static Stream<Expr> leaves(Expr value) {
        return value instanceof Call ? value.children().stream().flatMap(LowerBounds::leaves) : Stream.of(value);
    }

    private static List<Expr> orNull(List<Expr> outcomes, Expr value) {
        return outcomes.isEmpty()
                ? outcomes
                : Stream.concat(outcomes.stream(), Stream.of(Expr.nothing(value.type())))
                        .toList();
    }

    /** Its definition tells nothing of a union's second arm, or of the nulls of grouping sets. */
    private boolean hasFurtherValues(Slot slot) {
        return steps.stream()
                .filter(step -> step instanceof Plan.Combination
                        || (step instanceof Plan.Grouping grouping
                                && grouping.sets().size() > 1))
                .anyMatch(step -> step.slots().contains(slot) && step.isCorrelated());
    }

    private Plan stepOf(Slot slot) {
        return steps.reversed().stream()
                .filter(step -> step.slots().contains(slot))
                .findFirst()
                .orElseThrow();
    }

    /** The default only for the rows that may take it, unless the entries have a say in which those are. */
    private Expr whereTaken(Expr fallback, Expr value) {
        List<Expr> misses = misses(value).toList();
        Expr narrowed = Core.when(Core.or(misses), fallback, Expr.nothing(fallback.type()));
        Set<Slot> keys = Stream.concat(misses.stream(), Stream.of(fallback))
                .flatMap(part -> Plan.slotsReadBy(List.of(part)).stream())
                .collect(Collectors.toSet());
        return seekers(Plan.Select.of(Plan.Values.ONE_ROW, misses, List.of()), keys)
                        .isPresent()
                ? narrowed
                : fallback;
    }

    /** One of these holds wherever the value is {@link #unmatched}. */
    private Stream<Expr> misses(Expr value) {
        return switch (value) {
            case Slot slot
            when definitions.containsKey(slot) -> {
                Plan step = stepOf(slot);
                Expr definition = requireNonNull(definitions.get(slot));
                if (mayGiveWayToNulls(step)) {
                    yield Stream.of(Core.TRUE);
                } else if (definition instanceof Aggregate call
                        && call.clauses().filter().equals(Core.TRUE)
                        && step instanceof Plan.Grouping grouping
                        && takesStoredValues(grouping)) {
                    yield Stream.of(isEmpty(
                            Plan.Select.of(grouping.from(), grouping.where(), List.of(Plan.Projection.of(Core.TRUE)))));
                }
                yield misses(definition);
            }
            case Expr.Subquery subquery
            when subquery.form() == Expr.Subquery.Form.SCALAR
                    && subquery.query().isCorrelated() ->
                Stream.concat(
                        Stream.of(isEmpty(subquery.query())),
                        misses(subquery.query().slots().getFirst()));
            case Aggregate _ -> Stream.of(Core.TRUE);
            default -> value.children().stream().flatMap(this::misses);
        };
    }

    /** If not, its aggregates may be null though it has rows, since a further search has found none. */
    private static boolean takesStoredValues(Plan.Grouping grouping) {
        List<Plan> within = new ArrayList<>();
        grouping.from().walk(within::add);
        return grouping.aggregates().stream().noneMatch(it -> it.value().contains(Expr.Subquery.class::isInstance))
                && within.stream().allMatch(step -> switch (step) {
                    case Plan.Scan _ -> true;
                    case Plan.Join join -> !join.keepsLeft() && !join.keepsRight();
                    case Plan.Select select ->
                        select.outputs().stream().allMatch(output -> output.value() instanceof Slot);
                    default -> false;
                });
    }

    private static Expr isEmpty(Plan.Select rows) {
        return Core.not(Expr.Subquery.of(Expr.Subquery.Form.EXISTS, rows));
    }

    /**
     * The rows with the keys by which a search picks other rows, if it can be repeated for each of them whichever entries
     * are missing. It must not fail for one that the query would pass over, since that leaves all unchecked.
     */
    private Optional<Plan> seekers(Plan search, Set<Slot> keys) {
        List<Expr> tests = new ArrayList<>();
        search.walk(step -> tests.addAll(step.expressions()));
        if (keys.isEmpty()
                || readsChosen(search)
                || search.isVolatile()
                || tests.stream()
                        .anyMatch(test -> !Collections.disjoint(test.slots(), keys) && !Harmless.cannotFail(test))) {
            return Optional.empty();
        }
        return innermostWith(keys)
                .filter(rows -> !readsChosen(rows) && !rows.isCorrelated() && !rows.isVolatile())
                .filter(rows -> !mayGiveWayToNulls(rows));
    }

    /** By an outer join, or by grouping sets. */
    private boolean mayGiveWayToNulls(Plan rows) {
        return steps.stream().filter(step -> takesRowsOf(step, rows)).anyMatch(step -> switch (step) {
            case Plan.Join join -> hasRowsOf(join.left(), rows) ? join.keepsRight() : join.keepsLeft();
            case Plan.Grouping grouping -> grouping.sets().size() > 1;
            default -> false;
        });
    }

    private Optional<Plan.Select> least(Expr value, boolean inclusive) {
        Set<Slot> read = Plan.slotsReadBy(List.of(value));
        Optional<Plan> source = read.isEmpty() ? Optional.of(Plan.Values.ONE_ROW) : innermostWith(read);
        if (source.isEmpty()
                || readsChosen(source.get())
                || isHidden(source.get())
                || readsChosen(Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of()))) {
            return Optional.empty();
        }
        Plan rows = source.get();
        List<Expr> conditions = read.isEmpty() ? List.of() : filtersOf(rows);
        Expr number = value.type().is(Kind.NUMERIC) ? Call.of(DECIMAL, SqlType.FLOAT8, value) : value;
        Expr whole = hasFractions(value) ? Call.of(inclusive ? CEILING : FLOOR, SqlType.INT8, number) : value;
        Plan.Select all = (read.isEmpty() || value instanceof Slot
                        ? Plan.Select.of(rows, conditions, List.of())
                        : withNullsOfJoin(rows, conditions, read))
                .projecting(List.of(Plan.Projection.of(whole)));
        if (all.isCorrelated() || value.contains(Aggregate.class::isInstance)) {
            return Optional.empty();
        }
        Plan.Arrangement first = firstBy(SortKey.ascending(whole));
        return Optional.of(new Plan.Select(all.commonTables(), all.from(), all.where(), all.outputs(), first));
    }

    /** By a barrier whose conditions cannot run without the entries. Nothing may be computed from all such rows. */
    private boolean isHidden(Plan rows) {
        return steps.stream().anyMatch(step -> Barrier.is(step) && step.isCorrelated() && takesRowsOf(step, rows));
    }

    /** The rows that pass the filters, and the nulls that an outer join may give in their place, since those can make a value too. */
    private Plan.Select withNullsOfJoin(Plan rows, List<Expr> filters, Set<Slot> read) {
        Optional<Plan.Join> outer = steps.reversed().stream()
                .filter(step -> takesRowsOf(step, rows) && !mayHideEntries(step, rows))
                .flatMap(step -> step instanceof Plan.Join join ? Stream.of(join) : Stream.empty())
                .filter(join -> hasRowsOf(join.left(), rows) ? join.keepsRight() : join.keepsLeft())
                .findFirst();
        if (outer.isEmpty()) {
            return Plan.Select.of(rows, filters, List.of());
        }
        Plan.Join join = outer.get();
        if (!readsChosen(join) && !join.isCorrelated() && join.slots().containsAll(read)) {
            return withNullsOfJoin(join, filtersOf(join), read);
        }
        List<Expr> within = new ArrayList<>();
        join.walk(step -> conditions(step).forEach(within::add));
        Map<Boolean, List<Expr>> matching = filters.stream().collect(Collectors.partitioningBy(within::contains));
        Set<Slot> keys = Sets.difference(Plan.slotsReadBy(join.on()), Set.copyOf(rows.slots()));
        Optional<Plan> seekers = seekers(Plan.Select.of(rows, join.on(), List.of()), keys)
                .filter(_ -> join.inputs().contains(rows) && !rows.isCorrelated() && !join.isCorrelated());
        if (seekers.isPresent()) {
            return Plan.Select.of(
                    new Plan.Join(Source.JoinType.LEFT, seekers.get(), rows, join.on()),
                    Stream.concat(filtersOf(seekers.get()).stream(), matching.getOrDefault(false, List.of()).stream())
                            .toList(),
                    List.of());
        }
        // Where the entries decide which rows match, a missing entry may be one that matches none.
        boolean alikeForAll = join.inputs().contains(rows) && filters.containsAll(join.on());
        var seeks = new Slot(SqlType.BOOL);
        var tries = new Plan.Values(
                List.of(seeks),
                alikeForAll ? List.of(List.of(Core.TRUE)) : List.of(List.of(Core.TRUE), List.of(Core.not(Core.TRUE))));
        List<Expr> on = Stream.concat(Stream.of(seeks), matching.getOrDefault(true, List.of()).stream())
                .toList();
        return Plan.Select.of(
                new Plan.Join(Source.JoinType.LEFT, tries, rows, on),
                matching.getOrDefault(false, List.of()),
                List.of());
    }

    /** What a row must pass for its value to bear on the answer. */
    private List<Expr> filtersOf(Plan rows) {
        List<Plan> above =
                steps.stream().filter(step -> takesRowsOf(step, rows)).toList();
        List<Plan> hiding =
                above.stream().filter(step -> mayHideEntries(step, rows)).toList();
        List<Expr> filters = new ArrayList<>();
        List<Expr> afterMatching = new ArrayList<>();
        for (Plan step : above) {
            if (filteredInputs(step).anyMatch(input -> hasRowsOf(input, rows)) || matchesEntries(step, rows)) {
                List<Expr> target = hiding.stream().anyMatch(join -> takesRowsOf(step, join)) ? afterMatching : filters;
                conditions(step)
                        .filter(condition -> rows.slots().containsAll(Plan.slotsReadBy(List.of(condition))))
                        .forEach(target::add);
            }
        }
        if (!afterMatching.isEmpty()) {
            // If entries without a match pass, every row that can be a match counts.
            List<Expr> unmatched = afterMatching.stream()
                    .map(LowerBounds::ofNulls)
                    .map(test -> Plan.slotsReadBy(List.of(test)).isEmpty() ? test : Core.TRUE)
                    .toList();
            filters.add(Core.or(List.of(Core.and(afterMatching), Core.and(unmatched))));
        }
        return filters;
    }

    /** Whether it is an outer join that gives nulls in place of the rows, depending on a chosen column. */
    private boolean mayHideEntries(Plan step, Plan rows) {
        if (!(step instanceof Plan.Join join)) {
            return false;
        }
        boolean onLeft = hasRowsOf(join.left(), rows);
        Plan side = onLeft ? join.left() : join.right();
        return (onLeft ? join.keepsRight() : join.keepsLeft())
                && (readsChosen(side)
                        || comeFromChosen(side.outerSlots())
                        || comeFromChosen(Plan.slotsReadBy(join.on())));
    }

    /** Whether it is a join whose conditions decide which entries meet the rows. */
    private boolean matchesEntries(Plan step, Plan rows) {
        return step instanceof Plan.Join join
                && (readsChosen(hasRowsOf(join.left(), rows) ? join.right() : join.left())
                        || comeFromChosen(Plan.slotsReadBy(join.on())));
    }

    private boolean comeFromChosen(Set<Slot> slots) {
        return !formulas.origins(List.copyOf(slots)).isEmpty();
    }

    private static Expr ofNulls(Expr value) {
        return value instanceof Slot ? Expr.nothing(value.type()) : value.map(LowerBounds::ofNulls);
    }

    private Optional<Plan> innermostWith(Set<Slot> slots) {
        Optional<Plan> rows = lateralJoinWith(slots)
                .or(() -> steps.reversed().stream()
                        .filter(step -> step.slots().containsAll(slots))
                        .findFirst());
        // A policy's barrier and a union pass their inputs' slots on, and are part of what those stand for.
        return steps.stream()
                .filter(step -> (step instanceof Plan.Select || step instanceof Plan.Combination)
                        && step.slots().containsAll(slots))
                .filter(step -> step instanceof Plan.Combination || !readsChosen(step))
                .filter(step -> !step.isCorrelated())
                .findFirst()
                .or(() -> rows);
    }

    /** A join that can run by itself, if its lateral side gives the slots. */
    private Optional<Plan> lateralJoinWith(Set<Slot> slots) {
        return steps.reversed().stream()
                .filter(step -> step instanceof Plan.Join join
                        && join.right().slots().containsAll(slots)
                        && join.isLateral()
                        && !join.isCorrelated()
                        && !readsChosen(join))
                .findFirst();
    }

    private boolean readsChosen(Plan plan) {
        List<Plan> within = new ArrayList<>();
        plan.walk(within::add);
        plan.commonTables().forEach(table -> table.plan().walk(within::add));
        return within.stream().flatMap(step -> step.slots().stream()).anyMatch(chosen::has);
    }

    private static boolean takesRowsOf(Plan step, Plan rows) {
        return step.inputs().stream().anyMatch(input -> hasRowsOf(input, rows));
    }

    private static boolean hasRowsOf(Plan step, Plan rows) {
        return step.equals(rows) || takesRowsOf(step, rows);
    }

    private static boolean hasFractions(Expr value) {
        return value.type().kind().isFloat() || value.type().is(Kind.NUMERIC);
    }

    private static Stream<Expr> conditions(Plan step) {
        return switch (step) {
            case Plan.Select select -> select.where().stream();
            case Plan.Grouping grouping -> grouping.where().stream();
            case Plan.Join join -> join.on().stream();
            default -> Stream.empty();
        };
    }

    private static Stream<Plan.Projection> outputs(Plan step) {
        return switch (step) {
            case Plan.Select select -> select.outputs().stream();
            case Plan.Grouping grouping -> Stream.concat(grouping.keys().stream(), grouping.aggregates().stream());
            default -> Stream.empty();
        };
    }

    private static PgException notUnderstood() {
        return PgException.unsupported(
                        "this condition on _position or _commit_time of a change feed that lacks older entries, or after positions were skipped")
                .withHint(
                        "Compare the column itself with a value, or add _position >= the oldest_position of tidewater.tables.");
    }

    public static PgException unchecked() {
        return PgException.unsupported(
                        "a bound whose least value cannot be computed first, on a change feed that lacks older entries, or after positions were skipped")
                .withHint("Give the position as a parameter or by a subquery of its own, or join the feed last.");
    }
}
