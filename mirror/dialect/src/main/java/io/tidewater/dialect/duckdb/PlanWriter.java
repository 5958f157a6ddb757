package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes a plan from the top down. By the time that a step is written, all that could use its slots has been, so it
 * leaves out the unused ones, and each scan learns which columns it must deliver.
 */
public final class PlanWriter {
    private final ExpressionWriter expressions = new ExpressionWriter(this);
    private final Map<Slot, String> used = new HashMap<>();
    private final Arms.Tables arms = new Arms.Tables();
    private final CommonTables commonTables = new CommonTables(this, arms);
    private final List<Plan.Scan> scans = new ArrayList<>();
    private final RepeatedSubqueries subqueries = new RepeatedSubqueries();
    private final OuterValues outerValues = new OuterValues();

    private final Plan.Select statement;

    /** All of the statement, once they have been asked for. */
    private final List<Plan> steps = new ArrayList<>();

    private final int attempt;
    private final Set<Plan.Select> repeated;
    private int joins;

    /**
     * A statement in DuckDB's SQL.
     *
     * @param scans those that it reads, by their index, each with the columns that it must deliver
     * @param parameters what its {@code $1}, {@code $2} and so on stand for
     */
    public record Written(String sql, List<Read> scans, List<Expr> parameters, boolean isVolatile) {}

    public record Read(Plan.Scan scan, List<ScanPlan.Output> outputs) {}

    /** @param repeated the subqueries whose copies could disagree in an earlier writing of the statement */
    private PlanWriter(Plan.Select statement, int attempt, Set<Plan.Select> repeated) {
        this.repeated = repeated;
        this.statement = statement;
        this.attempt = attempt;
    }

    /**
     * The statement with all its outputs, in order.
     *
     * @param attempt see {@link Prefixes}
     */
    public static Written write(Plan.Select plan, int attempt) {
        Plan.Select statement = RangeJoins.apply(Detours.apply(AggregateLowering.apply(NarrowProducts.apply(plan))));
        var first = new PlanWriter(statement, attempt, Set.of());
        Written written = first.whole();
        Set<Plan.Select> repeated = first.subqueries.in(written.sql);
        return repeated.isEmpty() ? written : new PlanWriter(statement, attempt, repeated).whole();
    }

    private Written whole() {
        String body = withAllOutputs(statement);
        String sql = commonTables.with(statement) + body;
        return new Written(
                sql,
                scans.stream().map(scan -> new Read(scan, outputs(scan))).toList(),
                expressions.parameters(),
                expressions.sawVolatile());
    }

    boolean areOfOneScan(List<Slot> slots) {
        if (steps.isEmpty()) {
            statement.walk(steps::add);
        }
        return steps.stream()
                .anyMatch(step -> step instanceof Plan.Scan && step.slots().containsAll(slots));
    }

    private String withAllOutputs(Plan.Select query) {
        query.slots().forEach(this::use);
        return query(query);
    }

    private List<ScanPlan.Output> outputs(Plan.Scan scan) {
        return scan.slots().stream()
                .filter(used::containsKey)
                .map(slot -> new ScanPlan.Output(scan.column(slot), use(slot)))
                .toList();
    }

    String use(Slot slot) {
        return used.computeIfAbsent(slot, _ -> "c" + used.size());
    }

    String read(Slot slot) {
        return outerValues.read(slot, use(slot));
    }

    boolean isOuter(Slot slot) {
        return outerValues.isOuter(slot);
    }

    String subquery(Plan.Select query) {
        Supplier<String> writer = () -> once(
                query, () -> commonTables.deeper(query, outerValues.isWithinCorrelated(), () -> withAllOutputs(query)));
        String text = outerValues.within(
                query,
                () -> repeated.contains(query)
                        ? commonTables.repeated(query, outerValues.isWithinCorrelated(), writer)
                        : writer.get());
        subqueries.note(query, text);
        return text;
    }

    private String once(Plan step, Supplier<String> writer) {
        return commonTables.once(step, outerValues.isWithinCorrelated(), () -> forAllOuterRows(step, writer));
    }

    private String forAllOuterRows(Plan step, Supplier<String> writer) {
        return outerValues.isWithinCorrelated() && commonTables.wouldChooseAnew(step)
                ? commonTables.part(outerValues.apart(writer))
                : writer.get();
    }

    static String clause(String keyword, String content) {
        return content.isEmpty() ? "" : keyword + content;
    }

    private String item(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> {
                if (!scans.contains(scan)) {
                    scans.add(scan);
                }
                yield outerValues.withTexts(
                        scan, "tidewater_scan(" + scans.indexOf(scan) + ") AS s" + scans.indexOf(scan));
            }
            case Plan.Join join -> join(join);
            default -> outerValues.withTexts(plan, "(" + once(plan, () -> query(plan)) + ")");
        };
    }

    private String join(Plan.Join join) {
        OuterJoin split = OuterJoin.of(join);
        List<Slot> shown = join.slots().stream().filter(used::containsKey).toList();
        String later = expressions.conditions(split.later());
        String on = expressions.withoutSubqueries(() -> expressions.conditions(split.joining()));

        String right = outerValues.within(
                join.right(),
                () -> join.right() instanceof Plan.Join ? "(" + item(join.right()) + ")" : item(join.right()));
        String left = item(join.left());
        if (!later.isEmpty()) {
            return split.write(
                    "j" + joins++,
                    left,
                    right,
                    on,
                    later,
                    side -> side.slots().stream()
                            .filter(shown::contains)
                            .flatMap(slot -> outerValues.columnsOf(slot, use(slot)))
                            .toList());
        } else if (on.isEmpty() && join.type() == Source.JoinType.INNER) {
            return left + " CROSS JOIN " + right;
        }
        return left + " " + join.type() + " JOIN " + right + " ON " + (on.isEmpty() ? "true" : on);
    }

    Plan.Select forExists(Plan.Select query) {
        return Rounds.forExists(query, outerValues.isWithinCorrelated());
    }

    String query(Plan plan) {
        return switch (plan) {
            case Plan.Select select ->
                Rounds.recursionOf(select)
                        .filter(_ -> !outerValues.isWithinCorrelated() && commonTables.canRunInRounds(select))
                        .flatMap(recursion -> stopping(select, recursion))
                        .orElseGet(() -> {
                            Rounds.refuseEndless(select, outerValues.isWithinCorrelated());
                            return select(Partitions.keptApart(
                                    commonTables.isInCopy()
                                            ? Ties.broken(Arms.placed(select, true, arms), arms)
                                            : Arms.inTurn(select, outerValues.isWithinCorrelated(), arms)));
                        });
            case Plan.Grouping grouping ->
                commonTables.deeper(grouping, outerValues.isWithinCorrelated(), () -> {
                    Plan.Grouping inTurn = Arms.inTurn(grouping, arms);
                    return withTotals(commonTables.isInCopy() ? Ties.broken(inTurn, arms) : inTurn);
                });
            case Plan.Combination combination -> combination(combination);
            case Plan.Values values -> values(values);
            case Plan.Reference reference -> reference(reference);
            case Plan.Series series ->
                "SELECT * FROM generate_series(" + expressions.list(series.expressions(), ", ") + ") AS g("
                        + use(series.slot()) + ")";
            case Plan.Scan _, Plan.Join _ -> throw new IllegalArgumentException("Not a query: " + plan);
        };
    }

    private String select(Plan.Select select) {
        commonTables.noteReaders(select);
        Plan.Arrangement arrangement = select.arrangement();
        String outputs = projections(select.outputs().stream()
                .filter(output -> used.containsKey(output.slot())
                        || Core.returnsSet(output.value())
                        || output.value().contains(part -> part instanceof Expr.Hosted call && call.sleeps()))
                .toList());
        String distinct = expressions.keys(arrangement.distinctOn());
        String order = clause(
                " ORDER BY ",
                expressions.order(
                        outerValues.isWithinCorrelated() ? arrangement.order() : LeadingKeys.forEngine(select)));
        boolean numbered = !distinct.isEmpty()
                && select.slots().stream()
                        .anyMatch(slot -> Lookalikes.isRebuilt(slot.type()) && used.containsKey(slot));
        String tail = (numbered ? " QUALIFY row_number() OVER (PARTITION BY " + distinct + order + ") = 1" : "")
                + order
                + cut(arrangement);
        String rows = rows(select.from(), select.where());
        return "SELECT "
                + (distinct.isEmpty() || numbered ? "" : "DISTINCT ON (" + distinct + ") ")
                + (outputs.isEmpty() ? "1" : outputs) + rows + tail;
    }

    private String cut(Plan.Arrangement arrangement) {
        return (arrangement.limit().isNull() ? "" : " LIMIT " + expressions.write(arrangement.limit()))
                + (arrangement.offset().isNull() ? "" : " OFFSET " + expressions.write(arrangement.offset()));
    }

    /** The limited query, written so that it needs no more of the recursion than it must. */
    private Optional<String> stopping(Plan.Select select, CommonTable recursion) {
        if (Rounds.suit(select, recursion)) {
            return Optional.of(inRounds(select, recursion));
        } else if (!Prefixes.canRepeat(statement)) {
            return Optional.empty();
        }
        var prefixes = new Prefixes(recursion, attempt);
        commonTables.define(prefixes.table());
        String query = select(prefixes.rewrite(select));
        return Optional.of(Prefixes.canBeOvertaken(statement, recursion) ? commonTables.part(query) : query);
    }

    private String inRounds(Plan.Select select, CommonTable recursion) {
        Plan.Arrangement arrangement = select.arrangement();
        List<Slot> outputs = select.slots().stream().filter(used::containsKey).toList();
        String enough = " LIMIT " + expressions.write(Rounds.enough(arrangement));
        String rounds = commonTables.rounds(
                recursion,
                outputs.stream().distinct().toList(),
                () -> select(select.arranged(arrangement.sorted().uncut())) + enough);
        return "SELECT " + (outputs.isEmpty() ? "1" : names(outputs)) + promptly("answer IS NOT NULL", rounds)
                + cut(arrangement);
    }

    /** A filter keeps a few rows back until more come, so a LIMIT or EXISTS would not stop a recursion behind it. */
    private static String promptly(String test, String item) {
        return " FROM (SELECT *, unnest(CASE WHEN " + test + " THEN [true] END) FROM " + item + ")";
    }

    private String rows(Plan from, List<Expr> where) {
        String test = expressions.conditions(where);
        if (!test.isEmpty() && commonTables.streamsRecursion(from)) {
            return promptly(test, item(from));
        }
        String condition = clause(" WHERE ", test);
        return from.equals(Plan.Values.ONE_ROW) ? condition : " FROM " + item(from) + condition;
    }

    private String projections(List<Projection> projections) {
        return projections.stream()
                .map(each -> typed(each.value()) + (each.value().equals(each.slot()) ? "" : " AS " + use(each.slot())))
                .collect(Collectors.joining(", "));
    }

    /** The engine forgets the type of a call that it finds to be always null. */
    private String typed(Expr value) {
        String sql = expressions.write(value);
        return value instanceof Slot ? sql : Carriers.cast(sql, value.type().engineName());
    }

    private String names(List<Slot> slots) {
        return slots.stream().map(this::use).collect(Collectors.joining(", "));
    }

    private String withTotals(Plan.Grouping whole) {
        List<Plan.Grouping> parts = CorrelatedTotals.split(whole, outerValues.isWithinCorrelated());
        return commonTables.copy(
                parts.size() > 1, () -> parts.stream().map(this::grouping).collect(Collectors.joining(" UNION ALL ")));
    }

    private String grouping(Plan.Grouping grouping) {
        List<Projection> outputs = new ArrayList<>(grouping.keys());
        grouping.aggregates().stream()
                .filter(each -> used.containsKey(each.slot()))
                .forEach(outputs::add);
        // Without the count, a total of which no aggregate is used would not be one row.
        String columns = projections(outputs) + (outputs.isEmpty() ? "" : ", ") + "count(*)";
        String groups = grouping.sets().size() == 1
                ? names(grouping.sets().getFirst())
                : grouping.sets().stream()
                        .map(set -> "(" + names(set) + ")")
                        .collect(Collectors.joining(", ", "GROUPING SETS (", ")"));
        return "SELECT " + columns + rows(grouping.from(), grouping.where()) + clause(" GROUP BY ", groups);
    }

    private String combination(Plan.Combination combination) {
        if (combination.operator() != Query.SetOperator.UNION || !combination.all()) {
            combination.slots().forEach(this::use);
        }
        return "(" + arm(combination.left()) + ") " + combination.operator() + (combination.all() ? " ALL (" : " (")
                + arm(combination.right()) + ")";
    }

    private String arm(Plan.Select arm) {
        return forAllOuterRows(arm, () -> query(arm));
    }

    private String values(Plan.Values values) {
        if (values.slots().isEmpty()) {
            return "SELECT 1";
        }
        return values.rows().stream()
                .map(row -> "(" + expressions.list(row, ", ") + ")")
                .collect(Collectors.joining(", ", "SELECT * FROM (VALUES ", ") AS v(" + names(values.slots()) + ")"));
    }

    private String reference(Plan.Reference reference) {
        List<Slot> sources = arms.planOf(reference.table()).slots();
        String columns = projections(IntStream.range(0, reference.slots().size())
                .mapToObj(i -> new Projection(reference.slots().get(i), sources.get(i)))
                .filter(each -> used.containsKey(each.slot()))
                .toList());
        return "SELECT " + (columns.isEmpty() ? "1" : columns) + " FROM " + commonTables.item(reference.table());
    }
}
