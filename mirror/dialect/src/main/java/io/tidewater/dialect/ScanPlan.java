package io.tidewater.dialect;

import io.tidewater.dialect.plan.Plan;
import io.tidewater.table.filter.SemiJoin;
import java.util.List;

/**
 * One reference to a table, which the SQL reads as {@code tidewater_scan(index)}, perhaps more than once.
 *
 * @param step as it stands in the {@linkplain Translation#narrowed narrowed plan}
 * @param outputs the columns that the scan must deliver
 * @param semiJoins each may be used to drop rows, alone or with any others
 */
public record ScanPlan(int index, Plan.Scan step, List<Output> outputs, List<SemiJoin> semiJoins) {
    public Relation.Table table() {
        return step.table();
    }

    /**
     * The SQL knows the column as {@code name}. It has the {@linkplain SqlType#engineName engine type} of its slot.
     */
    public record Output(Relation.Attribute column, String name) {}
}
