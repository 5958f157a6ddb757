package io.tidewater.scan.run;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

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
    /** Joining so many rows in memory costs less than narrowing them first. */
    private static final int FEW_ROWS = 64;

    /** A semi-join between two scans, by their indexes. */
    private record Reduction(int source, Column sourceColumn, int target, Column targetColumn) {}

    private final List<TableReference> references = new ArrayList<>();
    private final List<TableScan> scans = new ArrayList<>();

    private StatementScans() {}

    /**
     * @param needed for each request, the ids of all columns that the statement reads of it
     * @param inMemory for a request's place in the list, the rows that pass its filter, if they are at hand
     * @param tenantColumns for the same, the id of the column that finds a tenant's rows, by its own values or by a parent's
     */
    public static List<Scan> open(
            List<ScanRequest> requests,
            List<TableParts> tables,
            List<ImmutableIntArray> needed,
            IntFunction<@Nullable ChunkScan> inMemory,
            IntFunction<OptionalInt> tenantColumns,
            TableCaches caches,
            Reading reading) {
        var statement = new StatementScans();
        for (int i = 0; i < requests.size(); i++) {
            var reference = new TableReference(
                    requests.get(i), needed.get(i), tenantColumns.apply(i), tables.get(i), caches, reading);
            statement.references.add(reference);
            ChunkScan held = inMemory.apply(i);
            statement.scans.add(reference.best(held != null ? held : reference.open()));
        }
        statement.reduce(reductions(requests, tables));
        for (TableScan scan : statement.scans) {
            if (scan instanceof SplitScan unfound) {
                unfound.prefetchKeys();
                unfound.readAhead();
            }
        }
        return Collections.unmodifiableList(statement.scans);
    }

    private static List<Reduction> reductions(List<ScanRequest> requests, List<TableParts> tables) {
        List<Reduction> reductions = new ArrayList<>();
        for (int target = 0; target < requests.size(); target++) {
            for (SemiJoin join : requests.get(target).semiJoins()) {
                var reduction = new Reduction(
                        join.otherScan(),
                        tables.get(join.otherScan()).table().column(join.otherColumnId()),
                        target,
                        tables.get(target).table().column(join.columnId()));
                if (requests.get(target).topN() == null
                        && compareAlike(reduction.sourceColumn.type(), reduction.targetColumn.type())) {
                    reductions.add(reduction);
                }
            }
        }
        return reductions;
    }

    private void reduce(List<Reduction> open) {
        while (true) {
            open.removeIf(reduction -> !mayShrink(scans.get(reduction.target)));
            if (open.isEmpty()) {
                return;
            }
            int source = Collections.min(
                            open,
                            Comparator.comparingLong(it -> scans.get(it.source).estimatedRows()))
                    .source;
            List<Reduction> useful = new ArrayList<>();
            open.removeIf(reduction -> reduction.source == source && useful.add(reduction));
            if (scans.get(source) instanceof SplitScan unfound && isWorthFinding(unfound, useful)) {
                scans.set(source, references.get(source).inTurn(unfound).findAtMost(MAX_JOIN_VALUES));
            } else if (scans.get(source) instanceof RunScan stored && hasLargerTarget(stored, useful)) {
                scans.set(source, stored.found());
            }
            useful.forEach(this::narrow);
        }
    }

    /** A side of one row group's size is found whatever the estimates say, since they are poorest there. */
    private boolean isWorthFinding(SplitScan source, List<Reduction> reductions) {
        long estimate = source.estimatedRows();
        return source.split().rows() <= ParquetWriter.ROW_GROUP_ROWS
                || (estimate <= (long) MAX_JOIN_VALUES * ESTIMATE_SLACK && hasLargerTarget(source, reductions));
    }

    private boolean hasLargerTarget(TableScan source, List<Reduction> reductions) {
        return reductions.stream()
                .anyMatch(reduction -> scans.get(reduction.target).estimatedRows() > 2 * source.estimatedRows());
    }

    private static boolean mayShrink(TableScan scan) {
        return scan instanceof SplitScan
                || scan instanceof RunScan
                || (scan instanceof ChunkScan && scan.estimatedRows() > FEW_ROWS);
    }

    private void narrow(Reduction reduction) {
        TableScan source = scans.get(reduction.source);
        TableScan target = scans.get(reduction.target);
        if (target instanceof ChunkScan held
                && (source.estimatedRows() > held.estimatedRows() / 2
                        || (source instanceof ChunkScan other && other.isMostOfTenantOf(held)))) {
            return;
        }
        if (target instanceof RunScan && source.estimatedRows() > target.estimatedRows() / 2) {
            return;
        }
        source.values(reduction.sourceColumn).ifPresent(values -> {
            var term = new Predicate.Within(reduction.targetColumn, values);
            scans.set(
                    reduction.target,
                    switch (target) {
                        case SplitScan unfound ->
                            references
                                    .get(reduction.target)
                                    .narrowed(
                                            unfound,
                                            term,
                                            source instanceof ChunkScan held ? held.tenant() : null,
                                            source instanceof ChunkScan held
                                                    ? held.asParents(
                                                            references
                                                                    .get(reduction.source)
                                                                    .parts()
                                                                    .table()
                                                                    .schema(),
                                                            reduction.sourceColumn)
                                                    : null);
                        case RunScan stored -> stored.narrowed(term);
                        case ChunkScan held -> held.narrowed(term);
                        case FoundScan _ -> target;
                    });
        });
    }

    /** Whether values of the two types are equal exactly when their physical forms are. */
    public static boolean compareAlike(ColumnType left, ColumnType right) {
        ColumnType.Kind family = family(left.kind());
        return family == family(right.kind())
                && family != ColumnType.Kind.OTHER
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
