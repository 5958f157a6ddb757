package io.tidewater.query.spread;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.divide.Basis;
import io.tidewater.dialect.divide.Division;
import io.tidewater.dialect.divide.Divisions;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.plan.QueryPlan;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A {@link Division}, translated.
 *
 * @param columns those of the table that each part gives, in order
 * @param ranged for a division by ranges: by each of the part's scans that gets the range, the id of the column that it limits
 */
record DividedPlan(
        Basis basis,
        QueryPlan part,
        Relation.Table table,
        List<Relation.Attribute> columns,
        QueryPlan rest,
        Map<Integer, Integer> ranged) {

    /** Those by ranges come first. The plan may be the rest of another. */
    static List<DividedPlan> allOf(QueryPlan plan) {
        Translation whole = plan.translation();
        String tableName = "parts"
                + whole.scans().stream()
                        .filter(scan -> plan.requestIndex(scan.index()) >= 0)
                        .count();
        // DuckDB might compute what is hashed for rows that a policy hides.
        List<Division> byHashes = whole.hidesRows() ? List.of() : Divisions.byHashes(whole.plan(), tableName);
        return Stream.concat(Divisions.byRanges(whole.plan(), tableName).stream(), byHashes.stream())
                .flatMap(division -> of(plan, division).stream())
                .toList();
    }

    private static Optional<DividedPlan> of(QueryPlan plan, Division division) {
        try {
            QueryPlan rest = plan.derived(division.rest());
            return rest.translation().scans().stream()
                    .filter(scan -> scan.table().equals(division.table()))
                    .findFirst()
                    .map(scan ->
                            scan.outputs().stream().map(ScanPlan.Output::column).toList())
                    .flatMap(columns -> division.part(columns)
                            .map(plan::derived)
                            .filter(QueryPlan::isRepeatable)
                            .map(part -> new DividedPlan(
                                    division.basis(),
                                    part,
                                    division.table(),
                                    columns,
                                    rest,
                                    ranged(division.basis(), part))))
                    .filter(divided -> divided.basis instanceof Basis.Hashes || !divided.ranged.isEmpty());
        } catch (PgException _) {
            // A piece may need a value that the whole never computes, and that cannot be translated.
            return Optional.empty();
        }
    }

    /** A row that matters only if it has a partner in the divided scan matters only to the part with that partner. */
    private static Map<Integer, Integer> ranged(Basis basis, QueryPlan part) {
        Map<Integer, Integer> ranged = new LinkedHashMap<>();
        List<ScanPlan> scans = part.translation().scans();
        for (ScanPlan divided : scans) {
            if (basis instanceof Basis.KeyRanges(Plan.Scan step)
                    && step.slots().equals(divided.step().slots())) {
                int key = keyColumnId(part, divided);
                ranged.put(divided.index(), key);
                scans.forEach(scan -> scan.semiJoins().stream()
                        .filter(join -> join.otherScan() == divided.index() && join.otherColumnId() == key)
                        .max(Comparator.comparing(join -> join.columnId() == keyColumnId(part, scan)))
                        .ifPresent(join -> ranged.putIfAbsent(scan.index(), join.columnId())));
            }
        }
        return ranged;
    }

    private static int keyColumnId(QueryPlan plan, ScanPlan scan) {
        return Objects.requireNonNull(plan.namespace().mirrored(scan.table()))
                .schema()
                .keyColumnIds()
                .getFirst();
    }

    /** Whether each part reads only its own stretch of the scan's files. */
    boolean dividesFilesOf(ScanPlan scan) {
        return Objects.equals(ranged.get(scan.index()), keyColumnId(part, scan));
    }

    /** Whether each part computes with only its own share of the scan's rows. */
    boolean dividesRowsOf(ScanPlan scan) {
        return switch (basis) {
            case Basis.KeyRanges _ -> ranged.containsKey(scan.index());
            case Basis.Hashes hashes ->
                hashes.table().slots().equals(scan.step().slots());
        };
    }

    /** For EXPLAIN. */
    String describe() {
        return part.translation().scans().stream()
                .filter(this::dividesRowsOf)
                .map(scan -> scan.table().name())
                .distinct()
                .sorted()
                .collect(Collectors.joining(
                        ", ", basis instanceof Basis.Hashes ? "by hashes of " : "by key ranges of ", ""));
    }
}
