package io.tidewater.dialect.shape;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A query that has no shape as a whole, taken apart into the largest subqueries that have one, and the rest. The engine runs
 * the rest, over the few rows that those give.
 */
public final class ShapedParts {
    private static final int MAX_PARTS = 16;

    /** @param table stands for its rows in the rest, with each value in its {@linkplain Carriers carrier} */
    public record Part(Plan.Select query, Relation.Table table) {}

    private final Map<Plan, Plan> rewritten = new HashMap<>();
    private final Map<CommonTable, CommonTable> commonTables = new HashMap<>();
    private final List<Part> parts = new ArrayList<>();
    private final Plan.Select rest;

    private ShapedParts(Plan.Select query) {
        rest = within(query);
    }

    public static Optional<ShapedParts> of(Plan.Select query) {
        return query.commonTables().stream().anyMatch(CommonTable::isRecursive)
                ? Optional.empty()
                : Optional.of(new ShapedParts(query))
                        .filter(found -> !found.parts.isEmpty() && found.parts.size() <= MAX_PARTS);
    }

    public List<Part> parts() {
        return List.copyOf(parts);
    }

    public Plan.Select rest() {
        return rest;
    }

    /** A subquery may stand in several places, and must remain one. */
    private Plan rewrite(Plan plan) {
        Plan known = rewritten.get(plan);
        if (known == null) {
            known = asPart(plan).orElseGet(() -> within(plan));
            rewritten.put(plan, known);
        }
        return known;
    }

    private Optional<Plan> asPart(Plan plan) {
        Plan.Select query = switch (plan) {
            case Plan.Select select -> select;
            case Plan.Grouping _ ->
                Plan.Select.of(
                        plan,
                        List.of(),
                        plan.slots().stream().map(Plan.Projection::of).toList());
            default -> null;
        };
        if (query == null
                || query.slots().isEmpty()
                || !query.slots().stream().allMatch(slot -> canHandOver(slot.type()))
                || query.isCorrelated()
                || !hasShape(query)) {
            return Optional.empty();
        }
        List<Relation.Attribute> columns = new ArrayList<>();
        List<Slot> carried = new ArrayList<>();
        List<Plan.Projection> outputs = new ArrayList<>();
        for (Slot slot : plan.slots()) {
            carried.add(new Slot(carrier(slot.type())));
            columns.add(new Relation.Attribute(
                    carried.size(), "c" + carried.size(), carried.getLast().type()));
            outputs.add(new Plan.Projection(slot, Carriers.unloaded(carried.getLast(), slot.type())));
        }
        // No schema of the source can have an empty name.
        var table = new Relation.Table("", "shape" + parts.size(), columns, List.of());
        parts.add(new Part(query, table));
        return Optional.of(Plan.Select.of(new Plan.Scan(table, carried), List.of(), outputs));
    }

    private static boolean hasShape(Plan.Select query) {
        try {
            Shape.of(query);
            return true;
        } catch (NoShapeException _) {
            return false;
        }
    }

    private static boolean canHandOver(SqlType type) {
        return !type.travelsAsText() || type.engineName().equals("VARCHAR");
    }

    private static SqlType carrier(SqlType type) {
        return switch (Carriers.of(type)) {
            case BOOLEAN -> SqlType.BOOL;
            case BIGINT -> SqlType.INT8;
            case DOUBLE -> SqlType.FLOAT8;
            case TIMESTAMP -> SqlType.TIMESTAMP;
            default -> SqlType.TEXT;
        };
    }

    private Plan within(Plan plan) {
        return switch (plan) {
            case Plan.Scan _ -> plan;
            case Plan.Select select -> within(select);
            case Plan.Join join ->
                new Plan.Join(join.type(), rewrite(join.left()), rewrite(join.right()), all(join.on()));
            case Plan.Values values ->
                new Plan.Values(
                        values.slots(), values.rows().stream().map(this::all).toList());
            case Plan.Series series -> new Plan.Series(series.slot(), all(series.expressions()));
            case Plan.Combination both ->
                new Plan.Combination(both.operator(), both.all(), (Plan.Select) rewrite(both.left()), (Plan.Select)
                        rewrite(both.right()));
            case Plan.Reference reference -> refer(reference);
            case Plan.Grouping grouping ->
                new Plan.Grouping(
                        rewrite(grouping.from()),
                        all(grouping.where()),
                        projections(grouping.keys()),
                        grouping.sets(),
                        projections(grouping.aggregates()));
        };
    }

    private Plan.Select within(Plan.Select select) {
        Plan from = rewrite(select.from());
        List<Expr> where = all(select.where());
        List<Plan.Projection> outputs = projections(select.outputs());
        Plan.Arrangement old = select.arrangement();
        var arrangement = new Plan.Arrangement(
                all(old.distinctOn()),
                SortKey.map(old.order(), this::one),
                one(old.limit()),
                one(old.offset()),
                SortKey.map(old.usual(), this::one));
        // By now it is known which of its common tables anything but a part reads.
        List<CommonTable> with = select.with().stream()
                .flatMap(table -> Stream.ofNullable(commonTables.get(table)))
                .toList();
        return new Plan.Select(with, from, where, outputs, arrangement);
    }

    private Plan refer(Plan.Reference reference) {
        CommonTable table = commonTables.get(reference.table());
        if (table == null) {
            table = new CommonTable(
                    rewrite(reference.table().plan()), reference.table().isShared());
            commonTables.put(reference.table(), table);
        }
        return new Plan.Reference(table.refer().table(), reference.slots());
    }

    private List<Plan.Projection> projections(List<Plan.Projection> projections) {
        return projections.stream()
                .map(each -> new Plan.Projection(each.slot(), one(each.value())))
                .toList();
    }

    private List<Expr> all(List<Expr> values) {
        return values.stream().map(this::one).toList();
    }

    private Expr one(Expr value) {
        if (value instanceof Expr.Subquery subquery) {
            return new Expr.Subquery(
                    subquery.form(),
                    (Plan.Select) rewrite(subquery.query()),
                    one(subquery.operand()),
                    subquery.comparison());
        }
        return value.contains(Expr.Subquery.class::isInstance) ? value.map(this::one) : value;
    }
}
