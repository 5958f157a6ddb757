package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets a LIMIT stop a recursion that may or may not end, by running the query on a prefix of the recursion's rows. If that
 * settles nothing, the statement fails before its first row, and the server attempts it again with a longer prefix.
 *
 * <p>The first attempt wants the whole recursion, and then runs as any query does. The later ones take the answers in the
 * order of the recursion's rows, as PostgreSQL comes to them.
 */
public final class Prefixes {
    private static final long FIRST_ROWS = 1000;
    private static final int GROWTH = 4;
    private static final Expr LAST = number(Long.MAX_VALUE);
    private static final String TOO_SHORT = "a recursive query has more rows than were read of it";

    private static final Operation UNLESS = Operation.sql(
            "unless",
            "CASE WHEN $0 THEN %s ELSE true END"
                    .formatted(EngineErrors.raise(new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, TOO_SHORT))));

    private final CommonTable recursion;
    private final boolean first;
    private final Expr length;
    private final CommonTable prefix;

    /** @param attempt counted from 0 */
    Prefixes(CommonTable recursion, int attempt) {
        this.recursion = recursion;
        this.first = attempt == 0;
        this.length = number((long) (FIRST_ROWS * Math.pow(GROWTH, Math.max(attempt - 1, 0))));
        var all = new Plan.Reference(recursion, fresh(recursion.plan().slots()));
        Plan.Select cut = Plan.Select.of(all, List.of(), copies(all.slots()))
                .arranged(new Plan.Arrangement(List.of(), List.of(), length, Plan.Arrangement.NONE.offset()));
        Plan.Select numbered = beside(cut, Aggregate.numbering(AggregateFunction.ROW_NUMBER, List.of()));
        Plan.Select counted = beside(numbered, total(AggregateFunction.COUNT, Core.TRUE));
        List<Slot> shown = counted.slots().subList(0, numbered.slots().size());
        this.prefix = new CommonTable(
                first ? Plan.Select.of(counted, unless(counted.slots().getLast(), length), copies(shown)) : numbered);
    }

    /** Whether an attempt has failed only because its prefix was too short. */
    public static boolean isTooShort(PgException failure) {
        return failure.state() == SqlState.PROGRAM_LIMIT_EXCEEDED && TOO_SHORT.equals(failure.getMessage());
    }

    /** It must not act. */
    static boolean canRepeat(Plan statement) {
        return steps(statement)
                .noneMatch(step -> step.expressions().stream().anyMatch(each -> each.contains(Prefixes::acts)));
    }

    /** Whether the other side of a set operation could send rows ahead of the failure, unless the query is computed first. */
    static boolean canBeOvertaken(Plan statement, CommonTable recursion) {
        return steps(statement)
                .anyMatch(step -> step instanceof Plan.Combination
                        && !step.equals(recursion.plan())
                        && step.commonTables().contains(recursion));
    }

    private static Stream<Plan> steps(Plan statement) {
        List<Plan> steps = new ArrayList<>();
        statement.walk(steps::add);
        statement.commonTables().forEach(table -> table.plan().walk(steps::add));
        return steps.stream();
    }

    private static boolean acts(Expr value) {
        return value instanceof Expr.Hosted call && (call.sleeps() || CatalogFunction.ACTING.contains(call.function()));
    }

    /** It has the recursion's columns, and a number. */
    CommonTable table() {
        return prefix;
    }

    /** The query as it reads the prefix. {@link Rounds} must have found the recursion in it. */
    Plan.Select rewrite(Plan.Select query) {
        List<Slot> numbers = new ArrayList<>();
        Plan from = reading(query.from(), numbers);
        Plan.Arrangement cut = query.arrangement();
        List<SortKey> keys = Stream.concat(numbers.stream().map(SortKey::ascending), cut.usual().stream())
                .toList();
        if (first) {
            return new Plan.Select(
                    List.of(),
                    from,
                    query.where(),
                    query.outputs(),
                    cut.usual().isEmpty() ? cut : cut.usually(keys).sorted());
        }
        List<Expr> values = Stream.concat(
                        query.outputs().stream().map(Projection::value),
                        keys.stream().map(SortKey::value))
                .toList();
        Plan.Select answers = Plan.Select.of(
                from, query.where(), values.stream().map(Projection::of).toList());
        int width = query.outputs().size();
        var both = new Plan.Combination(Query.SetOperator.UNION, true, answers, end(answers.slots(), width));
        Plan.Select wanted = Plan.Select.of(both, List.of(), copies(both.slots()))
                .arranged(new Plan.Arrangement(
                        List.of(),
                        order(keys, both.slots().subList(width, values.size())),
                        Rounds.enough(cut),
                        Plan.Arrangement.NONE.offset()));
        Plan.Select checked =
                beside(wanted, total(AggregateFunction.MAX, wanted.slots().get(width)));
        return Plan.Select.of(checked, unless(checked.slots().getLast(), LAST), filling(query.slots(), checked.slots()))
                .arranged(new Plan.Arrangement(
                        List.of(),
                        order(keys, checked.slots().subList(width, values.size())),
                        cut.limit(),
                        cut.offset()));
    }

    /** A row that sorts after all answers, if the recursion may go on. */
    private Plan.Select end(List<Slot> slots, int width) {
        Plan.Reference rows = prefix.refer();
        return Plan.Select.of(
                rows,
                List.of(Comparison.EQUAL.apply(rows.slots().getLast(), length)),
                IntStream.range(0, slots.size())
                        .mapToObj(i -> new Projection(
                                slots.get(i),
                                i == width ? LAST : Expr.nothing(slots.get(i).type())))
                        .toList());
    }

    /** Adds the slot that numbers the rows of each reference to {@code numbers}. */
    private Plan reading(Plan plan, List<Slot> numbers) {
        if (!Rounds.streams(plan, recursion)) {
            return plan;
        }
        int before = numbers.size();
        return switch (plan) {
            case Plan.Reference(CommonTable table, List<Slot> slots)
            when table.equals(recursion) -> {
                numbers.add(new Slot(SqlType.INT8));
                yield new Plan.Reference(
                        prefix,
                        Stream.concat(slots.stream(), Stream.of(numbers.getLast()))
                                .toList());
            }
            case Plan.Reference(CommonTable table, List<Slot> slots) ->
                passing(
                        Plan.Select.of(
                                reading(table.plan(), numbers),
                                List.of(),
                                filling(slots, table.plan().slots())),
                        numbers.subList(before, numbers.size()));
            case Plan.Select select ->
                passing(
                        Plan.Select.of(reading(select.from(), numbers), select.where(), select.outputs()),
                        numbers.subList(before, numbers.size()));
            case Plan.Join join ->
                new Plan.Join(join.type(), reading(join.left(), numbers), reading(join.right(), numbers), join.on());
            default -> throw new IllegalArgumentException("Needs all rows: " + plan);
        };
    }

    private static Plan.Select passing(Plan.Select select, List<Slot> slots) {
        return select.projecting(Stream.concat(select.outputs().stream(), filling(slots, slots).stream())
                .toList());
    }

    private static Plan.Select beside(Plan rows, Expr more) {
        return Plan.Select.of(
                rows,
                List.of(),
                Stream.concat(copies(rows.slots()).stream(), Stream.of(Projection.of(more)))
                        .toList());
    }

    /** Over all rows, so that none passes until all are known. */
    private static Expr total(AggregateFunction function, Expr value) {
        return new Aggregate(function, SqlType.INT8, List.of(value), Aggregate.Clauses.NONE)
                .over(new Aggregate.Window(List.of(), List.of()));
    }

    private static List<Expr> unless(Slot slot, Expr value) {
        return List.of(Call.of(UNLESS, SqlType.BOOL, Comparison.EQUAL.apply(slot, value)));
    }

    private static List<Projection> filling(List<Slot> slots, List<Slot> sources) {
        return IntStream.range(0, slots.size())
                .mapToObj(i -> new Projection(slots.get(i), sources.get(i)))
                .toList();
    }

    private static List<Projection> copies(List<Slot> slots) {
        return slots.stream().map(Projection::of).toList();
    }

    private static List<Slot> fresh(List<Slot> slots) {
        return copies(slots).stream().map(Projection::slot).toList();
    }

    private static List<SortKey> order(List<SortKey> keys, List<Slot> holding) {
        return IntStream.range(0, keys.size())
                .mapToObj(i -> keys.get(i).with(holding.get(i)))
                .toList();
    }

    private static Expr number(long value) {
        return new Expr.Constant(value, SqlType.INT8);
    }
}
