package io.tidewater.dialect.shape;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A query that has no shape as a whole, taken apart into the largest subqueries that have one, and the rest. The rest is run over the few rows that those give.
 */
public final class ShapedParts extends PlanMapper {
    private static final int MAX_PARTS = 16;

    /** @param table stands for its rows in the rest, with each value in its {@linkplain Carriers carrier} */
    public record Part(Plan.Select query, Relation.Table table) {}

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

    @Override
    protected Plan replace(Plan step) {
        return asPart(step).orElseGet(() -> within(step));
    }

    /** IN and ANY need each row only once, and distinct rows are groups. */
    @Override
    protected Expr one(Expr value) {
        if (value instanceof Expr.Subquery(var form, var rows, var operand, var comparison)
                && form == Expr.Subquery.Form.ANY
                && !rows.isCorrelated()
                && shapeOf(rows).isEmpty()) {
            List<Plan.Projection> same = rows.slots().stream()
                    .map(slot -> new Plan.Projection(slot, slot))
                    .toList();
            var distinct = new Plan.Grouping(rows, List.of(), same, List.of(rows.slots()), List.of());
            if (shapeOf(selecting(distinct)).filter(ShapedParts::mayRepeat).isPresent()
                    && asPart(distinct).orElse(null) instanceof Plan.Select kept) {
                return new Expr.Subquery(form, kept, one(operand), comparison);
            }
        }
        return super.one(value);
    }

    /** Groups by a table's own key would be about as many as its rows. */
    private static boolean mayRepeat(Shape shape) {
        Plan.Scan first = shape.tables().getFirst().scan();
        return shape.content() instanceof Shape.Totals totals
                && totals.groups().stream()
                        .flatMap(group -> group.slots().stream())
                        .filter(first.slots()::contains)
                        .noneMatch(slot -> first.table()
                                .primaryKey()
                                .contains(first.column(slot).id()));
    }

    private static Plan.Select selecting(Plan step) {
        return Plan.Select.of(
                step, List.of(), step.slots().stream().map(Plan.Projection::of).toList());
    }

    /** Leaves out those that only parts read. */
    @Override
    protected List<CommonTable> with(List<CommonTable> tables) {
        return super.with(tables.stream().filter(this::hasMet).toList());
    }

    private Optional<Plan> asPart(Plan plan) {
        Plan.Select query = switch (plan) {
            case Plan.Select select -> select;
            case Plan.Grouping _ -> selecting(plan);
            default -> null;
        };
        if (query == null
                || query.slots().isEmpty()
                || !query.slots().stream().allMatch(slot -> canHandOver(slot.type()))
                || query.isCorrelated()
                || shapeOf(query).isEmpty()) {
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

    private static Optional<Shape> shapeOf(Plan.Select query) {
        try {
            return Optional.of(Shape.of(query));
        } catch (NoShapeException _) {
            return Optional.empty();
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
}
