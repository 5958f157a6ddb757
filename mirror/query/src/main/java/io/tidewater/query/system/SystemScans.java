package io.tidewater.query.system;

import io.tidewater.base.Work;
import io.tidewater.dialect.Binding;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.schema.Value;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the rows for a statement's scans of system tables. The narrowest scan goes first, and what it finds narrows those that are joined to it. So a
 * question about one table describes the columns of no other.
 */
public final class SystemScans {
    private record ColumnOfScan(int scan, String column) {}

    private final List<ScanPlan> scans;
    private final Binding binding;
    private final Map<Integer, SystemRows> found = new HashMap<>();
    private final Map<ColumnOfScan, Set<Object>> keys = new HashMap<>();

    private SystemScans(List<ScanPlan> scans, Binding binding) {
        this.scans = scans;
        this.binding = binding;
    }

    /**
     * By the index of each scan that {@code isSystem}.
     *
     * @param source gives at least the wanted rows
     */
    public static Map<Integer, SystemRows> rows(
            List<ScanPlan> scans,
            Predicate<ScanPlan> isSystem,
            Binding binding,
            BiFunction<Relation.Table, WantedRows, SystemRows> source) {
        var all = new SystemScans(scans, binding);
        Map<Integer, WantedRows> left = new TreeMap<>();
        scans.stream().filter(isSystem).forEach(scan -> left.put(scan.index(), all.byConditions(scan)));
        while (!left.isEmpty()) {
            Work.check();
            int next = Collections.min(
                            left.entrySet(),
                            Comparator.comparingLong(each -> breadth(scans.get(each.getKey()), each.getValue())))
                    .getKey();
            WantedRows wanted = Objects.requireNonNull(left.remove(next));
            all.found.put(next, source.apply(scans.get(next).table(), wanted).only(wanted));
            left.forEach((index, others) -> all.narrowByJoins(scans.get(index), next, others));
        }
        return all.found;
    }

    /** Columns are dear to describe, so they wait for whatever may tell of which relations. A schema tells little. */
    private static long breadth(ScanPlan scan, WantedRows wanted) {
        return scan.table().name().equals("pg_attribute")
                ? wanted.fewestValues("attrelid"::equals) + 1L
                : wanted.fewestValues(column -> !column.endsWith("namespace"));
    }

    private WantedRows byConditions(ScanPlan scan) {
        var wanted = new WantedRows();
        Filter filter = binding.scans().get(scan.index()).filter();
        for (Filter term : filter instanceof Filter.And and ? and.terms() : List.of(filter)) {
            if (term instanceof Filter.In list && WantedRows.canNarrow(column(scan, list.columnId()))) {
                wanted.narrow(
                        column(scan, list.columnId()).name(),
                        list.values().stream().map(SystemScans::key).collect(Collectors.toSet()));
            }
        }
        return wanted;
    }

    private void narrowByJoins(ScanPlan scan, int source, WantedRows wanted) {
        SystemRows rows = Objects.requireNonNull(found.get(source));
        for (SemiJoin join : scan.semiJoins()) {
            if (join.otherScan() == source && WantedRows.canNarrow(column(scan, join.columnId()))) {
                var other = new ColumnOfScan(
                        source, column(scans.get(source), join.otherColumnId()).name());
                wanted.narrow(
                        column(scan, join.columnId()).name(),
                        keys.computeIfAbsent(other, _ -> rows.keys(other.column())));
            }
        }
    }

    private static Object key(Value value) {
        return switch (value) {
            case Value.OfLong(long id) -> id;
            case Value.OfBytes(byte[] name) -> new String(name, StandardCharsets.UTF_8);
        };
    }

    private static Relation.Attribute column(ScanPlan scan, int id) {
        return scan.table().columns().stream()
                .filter(column -> column.id() == id)
                .findFirst()
                .orElseThrow();
    }
}
