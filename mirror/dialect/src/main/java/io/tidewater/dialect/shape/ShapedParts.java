package io.tidewater.dialect.shape;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A query that has no shape as a whole, taken apart into the largest subqueries that have one, and the rest. The engine runs
 * the rest, over the few rows that those give.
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

    /** Leaves out those that only parts read. */
    @Override
    protected List<CommonTable> with(List<CommonTable> tables) {
        return super.with(tables.stream().filter(this::hasMet).toList());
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
}
