package io.tidewater.scan.split;

import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.Verdict;
import io.tidewater.table.schema.Column;
import java.util.List;

/** Turns a request into the split that answers it, from the files' statistics alone. */
public final class SplitPlanner {
    private SplitPlanner() {}

    /** The split yields every row that passes the filter. A request's top-N and semi-joins are left to whoever runs it. */
    public static Split plan(TableParts parts, ScanRequest request) {
        return plan(parts, request, filterOf(parts.table(), request));
    }

    public static Predicate filterOf(TableAt table, ScanRequest request) {
        return Predicate.All.of(List.of(Predicate.of(request.filter(), table::column)));
    }

    /** @param filter that of the request */
    public static Split plan(TableParts parts, ScanRequest request, Predicate filter) {
        return plan(
                parts, request.columnIds().stream().map(parts.table()::column).toList(), filter);
    }

    public static Split plan(TableParts parts, List<Column> columns, Predicate filter) {
        TableAt table = parts.table();
        return new Split(
                table,
                filter,
                columns,
                parts
                        .matching(
                                rows -> filter.verdict(rows) != Verdict.NONE, KeySieve.keyTerm(table.schema(), filter))
                        .stream()
                        .map(Split.Slice::whole)
                        .toList());
    }
}
