package io.tidewater.scan.run;

import com.google.common.collect.Lists;
import io.tidewater.scan.FirstRows;
import io.tidewater.scan.RowTest;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.run.JoinFilters.Reduction;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the first stages of one statement's scans together. It finds the rows of each top-N. Then, starting with the
 * smallest, it finds a scan's rows and passes their join values on as a filter, so that the other sides of its joins
 * skip files and rows as well. A scan that its joins have halved passes its values on again, also to those that narrowed it.
 */
public final class StatementScans {
    /** A side is found while it has at most so many rows, whatever else the node has to do. */
    private static final int MAX_JOIN_VALUES = 4_000_000;

    /** Fewer rows are scanned in less time than it takes to prepare anything for them. */
    private static final int FEW_SCANNED_ROWS = ParquetWriter.ROW_GROUP_ROWS;
    /** More rows are scanned ahead only on threads that nothing else wants. */
    private static final int MANY_SCANNED_ROWS = 1_000_000;

    /** A larger table, taken whole, is nearly always the parent of every row that it joins. */
    private static final int MAX_UNFILTERED_VALUES = 400_000;
    /** Estimates are rough, so a side is tried even if it looks this many times too large. */
    private static final int ESTIMATE_SLACK = 2;
    /** Joining so many rows in memory costs less than narrowing them first. */
    private static final int FEW_ROWS = Scan.BATCH_ROWS;

    private final List<TableReference> references;
    private final List<TableScan> scans = new ArrayList<>();

    private StatementScans(List<TableReference> references) {
        this.references = references;
    }

    /** @param opened for a place in the list, the scan of its first rows, if that has been made */
    public static List<Scan> open(List<TableReference> references, IntFunction<@Nullable TableScan> opened) {
        var statement = new StatementScans(references);
        for (int i = 0; i < references.size(); i++) {
            TableReference reference = references.get(i);
            TableScan scan = opened.apply(i);
            statement.scans.add(scan != null ? scan : reference.best(reference.open()));
        }
        for (int i = 0; i < references.size(); i++) {
            if (opened.apply(i) == null) {
                statement.scans.set(
                        i, sifted(statement.first(i), references.get(i).request()));
            }
        }
        statement.reduce(reductions(references));
        for (int i = 0; i < references.size(); i++) {
            if (statement.scans.get(i) instanceof SplitScan unfound) {
                statement.references.get(i).inTurn(unfound).prefetchKeys();
                unfound.readAhead();
            } else if (statement.scans.get(i) instanceof PageScan stored) {
                stored.awaitTurn();
            }
        }
        for (int i = 0; i < references.size(); i++) {
            statement.findAhead(i);
        }
        return Collections.unmodifiableList(statement.scans);
    }

    /** Beside a tenant or a narrower filter, few of a list's first rows would have partners. */
    private TableScan first(int index) {
        TableScan scan = scans.get(index);
        FirstRows first = references.get(index).request().use().first();
        if (first == null || !first.suits(scan.estimatedRows())) {
            return scan;
        }
        for (int other = 0; other < scans.size(); other++) {
            if (other != index
                    && !Filter.conjuncts(references.get(other).request().filter())
                            .isEmpty()
                    && scans.get(other).estimatedRows() < scan.estimatedRows() / 2) {
                return scan;
            }
        }
        return switch (scan) {
            case SplitScan unfound
            when !unfound.awaitsIndex()
                    && references.get(index).tenantColumnId().isEmpty() -> unfound.findFirst(first);
            case PageScan pages -> pages.first(first);
            default -> scan;
        };
    }

    private static TableScan sifted(TableScan scan, ScanRequest request) {
        if (!(scan instanceof SplitScan unfound) || unfound.rowsRead() <= FEW_SCANNED_ROWS) {
            return scan;
        }
        SplitScan sifted = unfound;
        for (RowTest test : request.use().tests().get()) {
            sifted = sifted.sifted(test);
        }
        return sifted;
    }

    /** Filters on all free threads, after which the route and the order of joins go by the true number of rows. */
    private void findAhead(int index) {
        if (scans.get(index) instanceof SplitScan unfound
                && unfound.rowsRead() > FEW_SCANNED_ROWS
                && isFreeToFind(unfound, index)) {
            scans.set(index, unfound.findAtMost(Long.MAX_VALUE));
        }
        if (scans.get(index) instanceof FoundScan found
                && references.get(index).request().use().readsAll()) {
            found.readAhead(found.split().columns());
        }
    }

    /** Whether finding its rows now only does early what must be done anyway, and keeps no heavy work out of its lane. */
    private boolean isFreeToFind(SplitScan scan, int index) {
        TableReference reference = references.get(index);
        return reference.request().use().readsAll()
                && (scan.rowsRead() <= MANY_SCANNED_ROWS || reference.reading().freeThreads() > 0)
                && scan.isFiltered()
                && !scan.sweeps();
    }

    private static List<Reduction> reductions(List<TableReference> references) {
        List<Reduction> reductions = new ArrayList<>();
        for (int target = 0; target < references.size(); target++) {
            for (SemiJoin join : references.get(target).request().semiJoins()) {
                var reduction = new Reduction(
                        join.otherScan(),
                        references.get(join.otherScan()).parts().table().column(join.otherColumnId()),
                        target,
                        references.get(target).parts().table().column(join.columnId()));
                if (references.get(target).request().topN() == null
                        && compareAlike(
                                reduction.sourceColumn().type(),
                                reduction.targetColumn().type())) {
                    reductions.add(reduction);
                }
            }
        }
        return reductions;
    }

    private void reduce(List<Reduction> all) {
        List<Reduction> open = new ArrayList<>(all);
        var filters = new JoinFilters(references, scans);
        long[] rowsPassedOn = new long[scans.size()];
        while (true) {
            open.removeIf(reduction -> !mayShrink(reduction));
            if (open.isEmpty()) {
                return;
            }
            int source = Collections.min(open, Comparator.comparingLong(it -> weightOf(it.source())))
                    .source();
            List<Reduction> useful = new ArrayList<>();
            open.removeIf(reduction -> reduction.source() == source && useful.add(reduction));
            if (scans.get(source) instanceof SplitScan unfound && isFreeToFind(unfound, source)) {
                scans.set(source, references.get(source).inTurn(unfound).findAtMost(Long.MAX_VALUE));
            } else if (scans.get(source) instanceof SplitScan unfound && isWorthFinding(unfound, useful)) {
                scans.set(source, references.get(source).inTurn(unfound).findAtMost(MAX_JOIN_VALUES));
            } else if (scans.get(source) instanceof PageScan stored && hasLargerTarget(stored, useful)) {
                scans.set(source, stored.held(Lists.transform(useful, Reduction::sourceColumn)));
            }
            Map<Column, Optional<ValueSet>> values = new HashMap<>();
            rowsPassedOn[source] = scans.get(source).estimatedRows();
            for (Reduction reduction : useful) {
                filters.narrow(
                        reduction, () -> values.computeIfAbsent(reduction.sourceColumn(), scans.get(source)::values));
                TableScan target = scans.get(reduction.target());
                if (rowsPassedOn[reduction.target()] > FEW_SCANNED_ROWS
                        && (target instanceof SplitScan || target instanceof FoundScan)
                        && 2 * target.estimatedRows() < rowsPassedOn[reduction.target()]) {
                    rowsPassedOn[reduction.target()] = 0;
                    all.stream()
                            .filter(next -> next.source() == reduction.target())
                            .forEach(open::add);
                }
            }
        }
    }

    /** A side of one row group's size is found whatever the estimates say, since they are poorest there. */
    private boolean isWorthFinding(SplitScan source, List<Reduction> reductions) {
        long estimate = source.estimatedRows();
        return source.split().rows() <= ParquetWriter.ROW_GROUP_ROWS
                || (estimate <= (source.isFiltered() ? MAX_JOIN_VALUES * ESTIMATE_SLACK : MAX_UNFILTERED_VALUES)
                        && hasLargerTarget(source, reductions));
    }

    private boolean hasLargerTarget(TableScan source, List<Reduction> reductions) {
        return reductions.stream()
                .anyMatch(reduction -> !(scans.get(reduction.target()) instanceof FoundScan)
                        && weightOf(reduction.target()) > 2 * source.estimatedRows());
    }

    /** A large tenant's children are found by their parents, however few of all tenants' rows their own filter would leave. */
    private long weightOf(int index) {
        return scans.get(index) instanceof SplitScan unfound
                        && references.get(index).tenantColumnId().isPresent()
                        && scans.stream().anyMatch(scan -> scan instanceof PageScan || scan instanceof HeldScan)
                ? unfound.rowsRead()
                : scans.get(index).estimatedRows();
    }

    /** The number of found rows may count hidden ones, so neither here nor above does it decide what becomes of another scan. */
    private boolean mayShrink(Reduction reduction) {
        return switch (scans.get(reduction.target())) {
            case HeldScan _ -> false;
            case PageScan pages -> pages.estimatedRows() > FEW_ROWS && !pages.isNarrowedOn(reduction.targetColumn());
            case SplitScan _, FoundScan _ -> true;
        };
    }

    /** Whether values of the two types are equal exactly when their physical forms are. */
    public static boolean compareAlike(ColumnType left, ColumnType right) {
        ColumnType.Kind family = family(left.kind());
        return family == family(right.kind())
                && (family != ColumnType.Kind.OTHER || (left.equals(right) && left.isPadded()))
                && left.scale() == right.scale()
                && left.isLong() == right.isLong();
    }

    private static ColumnType.Kind family(ColumnType.Kind kind) {
        return switch (kind) {
            case SMALLINT, INTEGER -> ColumnType.Kind.BIGINT;
            case REAL -> ColumnType.Kind.DOUBLE;
            case VARCHAR -> ColumnType.Kind.TEXT;
            case JSON -> ColumnType.Kind.OTHER;
            default -> kind;
        };
    }
}
