package io.tidewater.executor.operator;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.divide.BatchwiseInput;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The scans that one run takes block by block. Each is the largest under a grouping or a top-N, and all else there is held whole. */
public final class Streams {
    /** A side that cannot be streamed may have up to this many times the rows, as children do. A larger one costs too much to index. */
    private static final int LARGER_SIDE = 64;

    /** @param from the step's input */
    record Site(Plan step, Plan from, Folding operator) {}

    /**
     * Scans are given by their indexes.
     *
     * @param divisible those that it could take block by block
     * @param all those that it reads
     */
    record Candidate(Folding operator, List<Integer> divisible, List<Integer> all) {}

    private record Chosen(Candidate site, int scan) {}

    private final IntFunction<Scan> scans;
    private final List<Chosen> chosen = new ArrayList<>();

    /** @param candidates each after those that it reads */
    Streams(List<Candidate> candidates, IntFunction<Scan> scans, Predicate<Scan> isWorthIt) {
        this.scans = scans;
        for (Candidate candidate : candidates) {
            int best = -1;
            long mostHeld = 0;
            for (int scan : candidate.all) {
                mostHeld = Math.max(mostHeld, contains(scan) ? 0 : rows(scan));
                if (candidate.divisible.contains(scan)
                        && (best < 0 || rows(scan) > rows(best))
                        && isWorthIt.test(scans.apply(scan))) {
                    best = scan;
                }
            }
            if (best >= 0 && mostHeld / LARGER_SIDE <= rows(best)) {
                chosen.add(new Chosen(candidate, best));
            }
        }
    }

    static List<Candidate> candidates(Plan.Select query, List<ScanPlan> scans, List<Site> sites) {
        return sites.stream()
                .flatMap(site -> BatchwiseInput.of(query, site.step, site.from).stream()
                        .map(input -> new Candidate(
                                site.operator, indexes(input.divisible(), scans), indexes(input.all(), scans))))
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
        for (Chosen each : chosen) {
            if (each.scan == scan) {
                return true;
            }
        }
        return false;
    }

    /** Whether a scan is streamed, or held as a side of one that is. */
    public boolean covers(int scan) {
        return chosen.stream().anyMatch(each -> each.site.all.contains(scan));
    }

    IntFunction<Scan> scans() {
        return scans;
    }

    void arrange(QueryRun run, Helpers helpers) {
        for (Chosen each : chosen) {
            run.stream(
                    each.site.operator,
                    new StreamedScan(each.site.operator, each.scan, scans.apply(each.scan), helpers));
        }
    }
}
