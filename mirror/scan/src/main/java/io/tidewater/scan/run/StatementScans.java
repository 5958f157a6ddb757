package io.tidewater.scan.run;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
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
 * Runs the first stages of one statement's scans together. It finds the rows of each top-N. Then, starting with the
 * smallest, it finds a scan's rows and passes their join values on as a filter, so that the other sides of its joins
 * skip files and rows as well.
 */
public final class StatementScans {
    /** A side with more rows than this passes on only the range of its values. */
    private static final int MAX_JOIN_VALUES = 400_000;

    /** Estimates are rough, so a side is tried even if it looks this many times too large. */
    private static final int ESTIMATE_SLACK = 16;

    /** A semi-join between two scans, by their indexes. */
    private record Reduction(int source, Column sourceColumn, int target, Column targetColumn) {}

    private final List<TableReference> references = new ArrayList<>();
    private final List<TableScan> scans = new ArrayList<>();

    private StatementScans() {}

    public static List<Scan> open(
            List<ScanRequest> requests,
            Function<ScanRequest, TableParts> parts,
            TableCaches caches,
            Cancellation cancellation) {
        var reading = new Reading(caches.storage(), cancellation);
        return reading.run(() -> {
            cancellation.check();
            var statement = new StatementScans();
            List<TableAt> tables = new ArrayList<>();
            for (ScanRequest request : requests) {
                TableParts table = parts.apply(request);
                tables.add(table.table());
                statement.references.add(new TableReference(request, table, caches, reading));
                SplitScan scan = statement.references.getLast().open();
                scan.prefetchKeys();
                TopN topN = request.topN();
                statement.scans.add(
                        topN != null && topN.limit() > 0 && topN.limit() <= BestRows.MAX_LIMIT
                                ? scan.findBest(topN)
                                : scan);
            }
            statement.reduce(reductions(requests, tables));
            for (TableScan scan : statement.scans) {
                if (scan instanceof SplitScan unfound) {
                    unfound.prefetchKeys();
                    unfound.readAhead();
                }
            }
            return List.<Scan>copyOf(statement.scans);
        });
    }

    private static List<Reduction> reductions(List<ScanRequest> requests, List<TableAt> tables) {
        List<Reduction> reductions = new ArrayList<>();
        for (int target = 0; target < requests.size(); target++) {
            for (SemiJoin join : requests.get(target).semiJoins()) {
                var reduction = new Reduction(
                        join.otherScan(),
                        tables.get(join.otherScan()).column(join.otherColumnId()),
                        target,
                        tables.get(target).column(join.columnId()));
                if (requests.get(target).topN() == null
                        && compareAlike(reduction.sourceColumn.type(), reduction.targetColumn.type())) {
                    reductions.add(reduction);
                }
            }
        }
        return reductions;
    }

    private void reduce(List<Reduction> open) {
        while (!open.isEmpty()) {
            int source = Collections.min(
                    open.stream().map(Reduction::source).distinct().toList(),
                    Comparator.comparingLong(index -> scans.get(index).estimatedRows()));
            List<Reduction> useful = open.stream()
                    .filter(reduction -> reduction.source == source && scans.get(reduction.target) instanceof SplitScan)
                    .toList();
            open.removeIf(reduction -> reduction.source == source);
            long estimate = scans.get(source).estimatedRows();
            if (scans.get(source) instanceof SplitScan unfound
                    && estimate <= (long) MAX_JOIN_VALUES * ESTIMATE_SLACK
                    && useful.stream()
                            .anyMatch(reduction -> scans.get(reduction.target).estimatedRows() > 2 * estimate)) {
                scans.set(source, unfound.findAtMost(MAX_JOIN_VALUES));
            }
            for (Reduction reduction : useful) {
                if (scans.get(reduction.target) instanceof SplitScan target) {
                    scans.get(source)
                            .values(reduction.sourceColumn)
                            .ifPresent(values -> scans.set(
                                    reduction.target,
                                    references
                                            .get(reduction.target)
                                            .narrowed(target, new Predicate.Within(reduction.targetColumn, values))));
                }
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
