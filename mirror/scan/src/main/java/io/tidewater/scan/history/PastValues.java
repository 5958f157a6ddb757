package io.tidewater.scan.history;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.PastSchemas;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Fails the reads that would show a null in place of a value that an old version had, or a label that its enum no longer has. */
final class PastValues {
    private PastValues() {}

    static void requirePresentLabels(PastSchemas schemas, ScanRequest request) {
        for (Column column : schemas.present().columns()) {
            if (request.uses(column.id())) {
                schemas.respelledAt(column).ifPresent(position -> {
                    if (!passesOnlyEndsAfter(request.filter(), position)) {
                        throw new ReadException(
                                ReadException.Reason.EXPIRED,
                                "snapshot too old: the labels or values of column \"%s\" of table \"%s\" were renamed at position %d. Leave that column out, or the versions that had ended by then"
                                        .formatted(
                                                column.name(), schemas.present().name(), position));
                    }
                });
            }
        }
    }

    private static boolean passesOnlyEndsAfter(Filter filter, long position) {
        return switch (filter) {
            case Filter.And(List<Filter> terms) -> terms.stream().anyMatch(it -> passesOnlyEndsAfter(it, position));
            case Filter.Or(List<Filter> terms) -> terms.stream().allMatch(it -> passesOnlyEndsAfter(it, position));
            case Filter.IsNull(int id) -> id == HistoryColumns.TO_POSITION.id();
            case Filter.Range(int id, Filter.Bound lower, var _) ->
                id == HistoryColumns.TO_POSITION.id()
                        && lower != null
                        && ValueOrder.number(lower.value()) >= position + (lower.inclusive() ? 1 : 0);
            default -> false;
        };
    }

    /**
     * It reads only files from before a change of type or a new copy.
     *
     * @param filter passes the stored rows that the request may need
     */
    static void requireShown(
            TableSchema table,
            TableParts parts,
            ScanRequest request,
            Filter filter,
            TableView view,
            Cancellation cancellation) {
        List<Column> used = table.columns().stream()
                .filter(column -> request.uses(column.id()))
                .toList();
        Predicate spans = without(filter, table.columns(), parts.table());
        for (Part part : parts.matching(rows -> spans.verdict(rows) != Verdict.NONE)) {
            List<Column> doubted = used.stream()
                    .filter(column -> Predecessor.isUnknown(part.resolve(column))
                            || part.file().asStored(part.resolve(column)).id()
                                    != part.resolve(column).id())
                    .toList();
            if (!doubted.isEmpty()) {
                Predicate others = without(filter, doubted, parts.table());
                for (Group group : view.groups(part)) {
                    cancellation.check();
                    Verdict verdict = others.verdict(group);
                    if (verdict != Verdict.NONE) {
                        Selection rows = Selection.all(group.rows());
                        others.retain(group, rows);
                        view.removeHidden(group, rows);
                        doubted.forEach(column -> requireShown(table, group, column, rows.rows()));
                    }
                }
            }
        }
    }

    private static void requireShown(TableSchema table, Group group, Column column, int[] rows) {
        Column asked = group.part().resolve(column);
        if (rows.length > 0 && Predecessor.isUnknown(asked)) {
            throw failure(table, column, "from when it was not mirrored");
        }
        ColumnVector had = group.stored(group.part().file().asStored(asked));
        ColumnVector shown = group.stored(asked);
        if (Arrays.stream(rows).anyMatch(row -> shown.isNull(row) && !had.isNull(row))) {
            throw failure(table, column, "that its new type cannot hold exactly");
        }
    }

    private static ReadException failure(TableSchema table, Column column, String which) {
        return new ReadException(
                ReadException.Reason.INEXACT,
                "this read needs a past value of column \"%s\" of table \"%s\" %s. Leave that column out"
                        .formatted(column.name(), table.name(), which));
    }

    /** The terms that test none of the columns. */
    private static Predicate without(Filter filter, List<Column> columns, TableAt table) {
        Set<Integer> ids = columns.stream().map(Column::id).collect(Collectors.toSet());
        return Predicate.All.of(Filter.conjuncts(filter).stream()
                .filter(term -> Filter.testedColumns(term).noneMatch(ids::contains))
                .map(term -> Predicate.of(term, table::column)));
    }
}
