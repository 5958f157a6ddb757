package io.tidewater.scan.page;

import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.tail.Codes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Labels;
import java.util.Arrays;
import java.util.List;

/** A few tenants, among which may be NULL, the tenant of rows that all share. */
public final class Tenancy {
    private final List<Value> values;
    private final boolean withNull;
    private final long[] codes;
    private final long[] labels;

    public Tenancy(List<Value> values, boolean withNull) {
        this.values = values;
        this.withNull = withNull;
        codes = new long[values.size() + (withNull ? 1 : 0)];
        long[] all = new long[codes.length];
        for (int i = 0; i < codes.length; i++) {
            codes[i] = i < values.size() ? Labels.code(values.get(i)) : Codes.OF_NULL;
            all[i] = i < values.size() ? Labels.ofCode(codes[i]) : Labels.NULL_TENANT;
        }
        labels = all.length == 1 ? all : PageFinder.ascending(Arrays.stream(all));
    }

    public List<Value> values() {
        return values;
    }

    /** Ascending. The array must not be written to. */
    public long[] labels() {
        return labels;
    }

    long[] codes() {
        return codes;
    }

    /** Passes their rows in a column that names tenants. */
    public Predicate in(Column column) {
        var listed = new Predicate.Within(column, setFor(column));
        return withNull ? new Predicate.Any(List.of(listed, new Predicate.IsNull(column))) : listed;
    }

    /** Passes all other rows. */
    public Predicate notIn(Column column) {
        var others = new Predicate.Within(column, setFor(column).complement());
        return withNull ? others : new Predicate.Any(List.of(others, new Predicate.IsNull(column)));
    }

    private ValueSet setFor(Column column) {
        return ValueSet.of(ValueOrder.of(column.type()), values);
    }
}
