package io.tidewater.executor.operator;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.divide.BatchwiseInput;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.scan.Scan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The scans that one run's groupings take batch by batch. Each is the largest under its grouping, and all else there is read whole. */
public final class Streams {
    /** Each thread reads the other scans, and joins them again for each step, which therefore has this many times their rows. */
    private static final int ROWS_PER_OTHER_ROW = 4;

    record Grouping(Plan.Grouping step, GroupBy operator) {}

    /**
     * Scans are given by their indexes.
     *
     * @param divisible those that it could take batch by batch
     * @param all those that it reads
     */
    record Candidate(GroupBy operator, List<Integer> divisible, List<Integer> all) {}

    private record Chosen(GroupBy operator, int scan, long otherRows) {}

    private final IntFunction<Scan> scans;
    private final List<Chosen> chosen = new ArrayList<>();

    Streams(List<Candidate> candidates, IntFunction<Scan> scans, Predicate<Scan> isWorthIt) {
        this.scans = scans;
        Set<Integer> readWhole = new HashSet<>();
        for (Candidate candidate : candidates) {
            long all = candidate.all.stream().mapToLong(this::rows).sum();
            candidate.divisible.stream()
                    .filter(scan -> !readWhole.contains(scan) && isWorthIt.test(scans.apply(scan)))
                    .max(Comparator.comparingLong(this::rows))
                    .filter(scan -> 2 * ROWS_PER_OTHER_ROW * (all - rows(scan)) <= rows(scan))
                    .ifPresent(scan -> {
                        chosen.add(new Chosen(candidate.operator, scan, all - rows(scan)));
                        readWhole.addAll(candidate.all);
                    });
        }
    }

    static List<Candidate> candidates(Plan.Select query, List<ScanPlan> scans, List<Grouping> groupings) {
        return groupings.stream()
                .filter(grouping -> grouping.operator.canAccumulate())
                .flatMap(grouping -> BatchwiseInput.of(query, grouping.step).stream()
                        .map(input -> new Candidate(
                                grouping.operator, indexes(input.divisible(), scans), indexes(input.all(), scans))))
                .toList();
    }

    private static List<Integer> indexes(List<Plan.Scan> steps, List<ScanPlan> scans) {
        return scans.stream()
                .filter(scan -> steps.contains(scan.step()))
                .map(ScanPlan::index)
                .toList();
    }

    private long rows(int scan) {
        return scans.apply(scan).estimatedRows();
    }

    public boolean isEmpty() {
        return chosen.isEmpty();
    }

    public boolean contains(int scan) {
        return chosen.stream().anyMatch(each -> each.scan == scan);
    }

    IntFunction<Scan> scans() {
        return scans;
    }

    void arrange(QueryRun run, Helpers helpers) {
        for (Chosen each : chosen) {
            run.stream(
                    each.operator,
                    new StreamedGrouping(
                            each.operator,
                            each.scan,
                            scans.apply(each.scan),
                            ROWS_PER_OTHER_ROW * each.otherRows,
                            helpers));
        }
    }
}
