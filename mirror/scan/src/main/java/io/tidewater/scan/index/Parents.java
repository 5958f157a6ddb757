package io.tidewater.scan.index;

import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.vector.ColumnVector;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's rows in a parent table, whose children are sought by its whole key. If a parent has not changed since a run was
 * labelled, the run has its children under this tenant or under none, so links are needed only for the others.
 *
 * @param writtenAfter for a position, the keys of at least those parents that were written after it
 */
public record Parents(Ancestor table, Value tenant, LongFunction<ValueSet> writtenAfter) {
    /** Null unless the column is the table's key, and a number, which is its own code. */
    public static @Nullable Parents of(
            TableSchema table,
            Column join,
            Column tenantColumn,
            Value tenant,
            LongFunction<List<ColumnVector>> writtenAfter) {
        return join.type().isLong() && table.keyColumnIds().equals(List.of(join.id()))
                ? new Parents(
                        new Ancestor(table.id(), join.id(), tenantColumn.id()),
                        tenant,
                        position -> ValueSet.ofVectors(ValueOrder.of(join.type()), writtenAfter.apply(position)))
                : null;
    }
}
