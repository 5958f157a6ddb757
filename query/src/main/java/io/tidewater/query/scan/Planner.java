package io.tidewater.query.scan;

import io.tidewater.query.cache.Storage;
import io.tidewater.query.view.TableView;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Plans the scans of one statement together. Starting with the smallest, it finds a scan's rows and passes their join
 * values on as a filter, so that the other sides of its joins skip files and rows as well.
 */
public final class Planner {
    /** A side with more rows than this passes on only the range of its values. */
    private static final int MAX_JOIN_VALUES = 400_000;

    /** Estimates are rough, so a side is tried even if it looks this many times too large. */
    private static final int ESTIMATE_SLACK = 16;

    /** A semi-join with its columns resolved. */
    private record Reduction(TableScan source, Column sourceColumn, TableScan target, Column targetColumn) {}

    private Planner() {}

    public static List<Scan> plan(
            List<ScanRequest> requests,
            Function<ScanRequest, TableView> views,
            Storage storage,
            Cancellation cancellation) {
        var reading = new Reading(storage, cancellation);
        return reading.run(() -> {
            cancellation.check();
            List<TableScan> scans = requests.stream()
                    .map(request -> new TableScan(views.apply(request), request, reading))
                    .toList();
            for (TableScan scan : scans) {
                TopN topN = scan.request().topN();
                if (topN != null && topN.limit() > 0 && topN.limit() <= Leaders.MAX_LIMIT) {
                    scan.findLeaders(topN);
                }
            }
            reduce(reductions(scans));
            scans.forEach(TableScan::readAhead);
            return List.<Scan>copyOf(scans);
        });
    }

    private static List<Reduction> reductions(List<TableScan> scans) {
        List<Reduction> reductions = new ArrayList<>();
        for (TableScan target : scans) {
            for (SemiJoin join : target.request().semiJoins()) {
                TableScan source = scans.get(join.otherScan());
                var reduction = new Reduction(
                        source, source.column(join.otherColumnId()), target, target.column(join.columnId()));
                if (target.request().topN() == null
                        && compareAlike(reduction.sourceColumn.type(), reduction.targetColumn.type())) {
                    reductions.add(reduction);
                }
            }
        }
        return reductions;
    }

    private static void reduce(List<Reduction> open) {
        while (!open.isEmpty()) {
            TableScan source = Collections.min(
                    open.stream().map(Reduction::source).distinct().toList(),
                    Comparator.comparingLong(TableScan::estimatedRows));
            List<Reduction> useful = open.stream()
                    .filter(reduction -> reduction.source.equals(source) && !reduction.target.isFound())
                    .toList();
            open.removeIf(reduction -> reduction.source.equals(source));
            long estimate = source.estimatedRows();
            if (!source.isFound()
                    && estimate <= (long) MAX_JOIN_VALUES * ESTIMATE_SLACK
                    && useful.stream().anyMatch(reduction -> reduction.target.estimatedRows() > 2 * estimate)) {
                source.findAtMost(MAX_JOIN_VALUES);
            }
            for (Reduction reduction : useful) {
                source.values(reduction.sourceColumn)
                        .ifPresent(values -> reduction.target.restrict(reduction.targetColumn, values));
            }
        }
    }

    /** Whether values of the two types are equal exactly when their physical forms are. */
    private static boolean compareAlike(ColumnType left, ColumnType right) {
        Kind family = family(left.kind());
        return family == family(right.kind())
                && family != Kind.OTHER
                && left.scale() == right.scale()
                && left.isLong() == right.isLong();
    }

    private static Kind family(Kind kind) {
        return switch (kind) {
            case SMALLINT, INTEGER -> Kind.BIGINT;
            case REAL -> Kind.DOUBLE;
            case VARCHAR -> Kind.TEXT;
            case JSON -> Kind.OTHER;
            default -> kind;
        };
    }
}
