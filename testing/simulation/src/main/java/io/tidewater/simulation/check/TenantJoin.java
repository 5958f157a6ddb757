package io.tidewater.simulation.check;

import static java.util.Objects.requireNonNull;

import io.tidewater.scan.ScanRequest;
import io.tidewater.simulation.model.Table;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A read of one tenant's rows of a child table, through its ancestors.
 *
 * @param requests from the table that names the tenant down to the child
 * @param children the rows that the last must yield, of {@code all} that it may
 */
record TenantJoin(List<ScanRequest> requests, List<List<Optional<Value>>> children, List<List<Optional<Value>>> all) {
    /** Empty if the tables have lost a column on the way, or have no tenant. */
    static Optional<TenantJoin> draw(
            RandomGenerator random, Map<Integer, Table> tables, int childId, IndexDefinition index) {
        List<Ancestor> way = new ArrayList<>(index.ancestors().reversed());
        way.add(new Ancestor(childId, index.columnId(), index.columnId()));
        if (!way.stream().allMatch(step -> fits(step, tables))) {
            return Optional.empty();
        }
        Table top = requireNonNull(tables.get(way.getFirst().tableId()));
        List<Value> tenants =
                values(top.values(), top.schema().indexOf(way.getFirst().nextColumnId()));
        if (tenants.isEmpty()) {
            return Optional.empty();
        }
        Value tenant = tenants.get(random.nextInt(tenants.size()));
        List<ScanRequest> requests = new ArrayList<>();
        List<List<Optional<Value>>> rows = List.of();
        List<Value> passed = List.of(tenant);
        for (Ancestor step : way) {
            Table table = requireNonNull(tables.get(step.tableId()));
            int above = requests.size() - 1;
            int tested = table.schema().indexOf(above < 0 ? step.nextColumnId() : step.joinColumnId());
            requests.add(new ScanRequest(
                    step.tableId(),
                    false,
                    table.schema().columns().stream().map(Column::id).toList(),
                    above < 0 ? Filter.equal(step.nextColumnId(), tenant) : Filter.TRUE,
                    null,
                    above < 0
                            ? List.of()
                            : List.of(new SemiJoin(
                                    step.joinColumnId(), above, way.get(above).nextColumnId()))));
            Set<Value> wanted = Set.copyOf(passed);
            rows = table.values().stream()
                    .filter(row -> row.get(tested).filter(wanted::contains).isPresent())
                    .toList();
            passed = values(rows, table.schema().indexOf(step.nextColumnId()));
        }
        return Optional.of(new TenantJoin(
                requests, rows, requireNonNull(tables.get(childId)).values()));
    }

    void check(List<List<Optional<Value>>> found, long position) {
        Promise.requireSameRows(
                found,
                all.stream()
                        .filter(row -> children.contains(row) || found.contains(row))
                        .toList(),
                "%s at position %d".formatted(requests, position));
    }

    private static boolean fits(Ancestor step, Map<Integer, Table> tables) {
        Table table = tables.get(step.tableId());
        return table != null
                && table.schema().column(step.joinColumnId()).isPresent()
                && table.schema().column(step.nextColumnId()).isPresent();
    }

    private static List<Value> values(List<List<Optional<Value>>> rows, int place) {
        return rows.stream().flatMap(row -> row.get(place).stream()).toList();
    }
}
