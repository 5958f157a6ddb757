package io.tidewater.scan.run;

import io.tidewater.scan.Scan;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.page.JoinKeys;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Passes one scan's join values to another: as a list or a bitmap, which also rule out files and row groups, or else as hashes. */
final class JoinFilters {
    /** Passing on a value costs this many times less than joining a row. */
    private static final int VALUES_PER_JOINED_ROW = 8;
    /** So few values are passed on whatever else is known. */
    private static final int FEW_VALUES = 64;
    /** From so many rows on, a wrong order of joins costs more than a route that is given up. */
    private static final int MANY_SCANNED_ROWS = 1_000_000;

    /** A semi-join between two scans, by their indexes. */
    record Reduction(int source, Column sourceColumn, int target, Column targetColumn) {}

    private record ScanColumn(int scan, int columnId) {}

    private final List<TableReference> references;
    private final List<TableScan> scans;
    /** The fewest values that each column is known to be among. */
    private final Map<ScanColumn, Integer> fewestValues = new HashMap<>();

    /** @param scans each is replaced as it is narrowed */
    JoinFilters(List<TableReference> references, List<TableScan> scans) {
        this.references = references;
        this.scans = scans;
    }

    void narrow(Reduction reduction, Supplier<Optional<ValueSet>> values) {
        TableScan target = scans.get(reduction.target);
        if (target instanceof FoundScan && target.estimatedRows() <= Scan.BATCH_ROWS) {
            return;
        }
        if (!(scans.get(reduction.source) instanceof FoundScan source)) {
            if (!(target instanceof FoundScan)
                    || scans.get(reduction.source).estimatedRows() < target.estimatedRows() / 2) {
                narrowByValues(reduction, values);
            }
            return;
        }
        long rows = source.estimatedRows();
        long before = target.estimatedRows();

        if (rows > Math.max(ParquetWriter.ROW_GROUP_ROWS, VALUES_PER_JOINED_ROW * before)) {
            return;
        }
        long rowsRead = target instanceof SplitScan unfound ? unfound.rowsRead() : before;
        if (source.canList(
                reduction.sourceColumn,
                target instanceof SplitScan || target instanceof FoundScan ? rowsRead : Long.MAX_VALUE)) {
            narrowByValues(reduction, values);
        } else if (target instanceof FoundScan found) {
            source.hashes(reduction.sourceColumn)
                    .ifPresent(hashes -> scans.set(reduction.target, found.narrowed(reduction.targetColumn, hashes)));
        } else {
            narrowByValues(reduction, () -> Estimates.values(source.split(), reduction.sourceColumn));
            if (scans.get(reduction.target) instanceof SplitScan unfound) {
                source.hashes(reduction.sourceColumn)
                        .ifPresent(hashes ->
                                scans.set(reduction.target, unfound.sifted(hashes.of(reduction.targetColumn))));
            }
        }
        if (rowsRead > MANY_SCANNED_ROWS
                && scans.get(reduction.target) instanceof SplitScan narrowed
                && !narrowed.equals(target)) {
            // The smaller table is taken to hold each value once, and the other only such values.
            double share =
                    (double) rows / Math.max(1, Math.min(rowsOfTable(reduction.source), rowsOfTable(reduction.target)));
            scans.set(reduction.target, narrowed.expecting((long) Math.ceil(share * before)));
        }
    }

    private long rowsOfTable(int index) {
        return references.get(index).parts().allSkipped().rows();
    }

    /** Along a chain of joins the same values come again and again. */
    private boolean areNews(ValueSet values, Reduction reduction) {
        int count = values.listed();
        if (count <= FEW_VALUES) {
            return true;
        }

        var column = new ScanColumn(reduction.target, reduction.targetColumn.id());
        int known = fewestValues.getOrDefault(column, 0);
        fewestValues.merge(column, count, Math::min);
        return count > known || count < known - known / 8;
    }

    private void narrowByValues(Reduction reduction, Supplier<Optional<ValueSet>> sourceValues) {
        TableScan source = scans.get(reduction.source);
        TableScan target = scans.get(reduction.target);
        if (target instanceof PageScan && source.estimatedRows() > target.estimatedRows() / 2) {
            return;
        }
        if (source instanceof HeldScan held && held.holds(reduction.sourceColumn)) {
            if (target instanceof PageScan pages && ValueOrder.of(reduction.sourceColumn.type()) != ValueOrder.FLOATS) {
                JoinKeys keys = held.keys(reduction.sourceColumn);
                if (keys != null) {
                    scans.set(reduction.target, pages.narrowed(reduction.targetColumn, keys));
                }
                return;
            }
            // Sorting the values would cost more than joining a small table whole.
            if (held.estimatedRows() > FEW_VALUES
                    && target instanceof SplitScan unfound
                    && unfound.rowsRead() < VALUES_PER_JOINED_ROW * held.estimatedRows()
                    && unfound.rowsRead() <= ParquetWriter.ROW_GROUP_ROWS) {
                return;
            }
        }
        sourceValues
                .get()
                .filter(values -> !(source instanceof FoundScan) || areNews(values, reduction))
                .ifPresent(values -> scans.set(
                        reduction.target, narrowed(reduction, new Predicate.Within(reduction.targetColumn, values))));
    }

    private TableScan narrowed(Reduction reduction, Predicate.Within term) {
        TableReference reference = references.get(reduction.target);
        return switch (scans.get(reduction.target)) {
            case SplitScan unfound -> reference.narrowed(unfound, term);
            case PageScan pages -> pages.narrowed(term, Long.MAX_VALUE);
            case HeldScan held -> held;
            case FoundScan found -> found.narrowed(term);
        };
    }
}
