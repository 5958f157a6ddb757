package io.tidewater.executor.operator;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.divide.BatchwiseInput;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.scan.Scan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The scans that one run takes block by block. Each is the largest under a grouping or a top-N, and all else there is held whole. */
public final class Streams {
    /** A side that cannot be streamed may have up to this many times the rows, as children do. A larger one costs too much to index. */
    private static final int LARGER_SIDE = 64;

    /** Marking the rows that have partners, or keeping totals for each outer row, pays only beside a side that is so much smaller. */
    private static final int SMALLER_SIDE = 2;

    /** @param from the step's input */
    record Site(Plan step, Plan from, Folding operator, boolean correlated) {}

    /** A {@link BatchwiseInput.Way}, with the indexes of its scans. */
    record Way(List<Integer> scans, boolean pads) {}

    /** @param all the scans that it reads */
    record Candidate(Site site, List<Way> ways, List<Integer> all) {}

    private record Chosen(Candidate candidate, Way way) {}

    private final IntFunction<Scan> scans;
    private final List<Chosen> chosen = new ArrayList<>();
    private final BitSet streamed = new BitSet();
    private final BitSet covered = new BitSet();

    /** @param candidates each after those that it reads */
    Streams(List<Candidate> candidates, IntFunction<Scan> scans, Predicate<Scan> isWorthIt) {
        this.scans = scans;
        var forOuterRows = new BitSet();
        for (Candidate candidate : candidates) {
            // A subquery takes its scan block by block only if all outer rows come to it at once.
            if (candidate.all.stream().anyMatch(forOuterRows::get)) {
                candidate.all.forEach(covered::set);
                continue;
            }
            Way way = largest(candidate, isWorthIt);
            if (way != null && suits(candidate, way, candidates)) {
                chosen.add(new Chosen(candidate, way));
                way.scans.forEach(streamed::set);
                candidate.all.forEach(covered::set);
                way.scans.forEach(scan -> forOuterRows.set(scan, candidate.site.correlated));
            }
        }
    }

    private @Nullable Way largest(Candidate candidate, Predicate<Scan> isWorthIt) {
        Way best = null;
        for (Way way : candidate.ways) {
            if ((best == null || weight(way) > weight(best))
                    && way.scans.stream().anyMatch(scan -> isWorthIt.test(scans.apply(scan)))) {
                best = way;
            }
        }
        return best;
    }

    private boolean suits(Candidate candidate, Way way, List<Candidate> all) {
        for (int scan : candidate.all) {
            if (!contains(scan) && rows(scan) / LARGER_SIDE > rows(way)) {
                return false;
            }
        }
        return !candidate.site.correlated
                || all.stream()
                        .filter(outer -> outer.all.containsAll(candidate.all))
                        .flatMap(outer -> outer.ways.stream())
                        .allMatch(other ->
                                candidate.all.containsAll(other.scans) || rows(other) <= rows(way) / SMALLER_SIDE);
    }

    static List<Candidate> candidates(Plan.Select query, List<ScanPlan> scans, List<Site> sites) {
        return sites.stream()
                .flatMap(site -> BatchwiseInput.of(query, site.step, site.from).stream()
                        .map(input -> new Candidate(site, ways(input, site, scans), indexes(input.all(), scans))))
                .toList();
    }

    /** In a correlated step, the kept side of an outer join has owners, and cannot be held. */
    private static List<Way> ways(BatchwiseInput input, Site site, List<ScanPlan> scans) {
        return input.ways().stream()
                .filter(way -> !site.correlated || (!way.pads() && way.scans().size() == 1))
                .filter(way -> indexes(way.scans(), scans).size() == way.scans().size())
                .map(way -> new Way(indexes(way.scans(), scans), way.pads()))
                .toList();
    }

    private static List<Integer> indexes(List<Plan.Scan> steps, List<ScanPlan> scans) {
        return scans.stream()
                .filter(scan -> steps.contains(scan.step()))
                .map(ScanPlan::index)
                .toList();
    }

    private long weight(Way way) {
        return rows(way) / (way.pads ? SMALLER_SIDE : 1);
    }

    private long rows(Way way) {
        long rows = 0;
        for (int scan : way.scans) {
            rows += rows(scan);
        }
        return rows;
    }

    private long rows(int scan) {
        return scans.apply(scan).estimatedRows();
    }

    public boolean isEmpty() {
        return chosen.isEmpty();
    }

    public boolean contains(int scan) {
        return streamed.get(scan);
    }

    /** Whether a scan is streamed, or held as a side of one that is. */
    public boolean covers(int scan) {
        return covered.get(scan);
    }

    IntFunction<Scan> scans() {
        return scans;
    }

    void arrange(QueryRun run, Helpers helpers) {
        run.setHelpers(helpers);
        for (Chosen each : chosen) {
            Folding step = each.candidate.site.operator;
            run.stream(step, new StreamedScan(step, each.way, scans, rows(each.way), helpers));
        }
    }
}
