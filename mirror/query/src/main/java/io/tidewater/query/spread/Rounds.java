package io.tidewater.query.spread;

import io.tidewater.dialect.divide.Division;
import io.tidewater.scan.share.ScanSizes;
import io.tidewater.scan.split.ScanSize;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the steps of one run that all nodes compute, one after another. Most runs have one such <b>round</b>. Work is counted in rows
 * that a step computes with.
 */
final class Rounds {
    /** Testing a row costs about this share of computing with it. */
    private static final double TEST_COST = 0.25;

    /** A guess, for a grouping by the first column of a key. */
    private static final double GROUPS_PER_ROW = 0.25;

    /** A whole run holds so many beside a scan that it streams, and is about twice as fast as one in stints. */
    private static final long MOST_HELD_WHOLE = 2 * Share.MOST_HELD_ROWS;

    /** The parts together may take this many times the work of the whole. */
    private static final double MOST_WASTE = 3;

    /** Spreading must save this share of the time. */
    private static final double LEAST_GAIN = 0.25;

    /**
     * @param division its place among the plan's
     * @param divided the work that the nodes share
     * @param repeated the work of each stint on each node
     * @param heldRows see {@link Share}
     */
    record Round(int division, double divided, double repeated, double heldRows) {
        double stints(int nodes) {
            return Math.max(1, Math.ceil(heldRows / nodes / Share.MOST_HELD_ROWS));
        }

        boolean needsStints(int nodes) {
            return heldRows > MOST_HELD_WHOLE && stints(nodes) > 1;
        }

        double perNode(int nodes) {
            return divided / nodes + stints(nodes) * repeated;
        }

        /** A side that is too large to hold is worth its stints even on one node. */
        boolean pays(int nodes, long leastRows) {
            double whole = divided + repeated;
            return divided >= leastRows
                    && nodes * perNode(nodes) <= MOST_WASTE * whole
                    && (perNode(nodes) <= (1 - LEAST_GAIN) * whole || needsStints(nodes));
        }
    }

    private final Divisible plan;
    private final ScanSizes sizes;
    private final int nodes;
    private final long leastRows;
    private final List<Round> chosen = new ArrayList<>();
    private final List<Integer> given = new ArrayList<>();

    private Rounds(Divisible plan, ScanSizes sizes, int nodes, long leastRows) {
        this.plan = plan;
        this.sizes = sizes;
        this.nodes = nodes;
        this.leastRows = leastRows;
    }

    /**
     * None if it is better run whole.
     *
     * @param leastRows with zero, every step is spread that can be
     */
    static List<Round> choose(Divisible plan, ScanSizes sizes, int nodes, long leastRows) {
        return new Rounds(plan, sizes, nodes, leastRows).choose();
    }

    private List<Round> choose() {
        double whole = workOfRest();
        if (whole < leastRows) {
            return List.of();
        }
        List<Division> all = plan.divisions().all();
        all.stream()
                .map(Division::step)
                .distinct()
                .forEach(step -> best(step)
                        .filter(round ->
                                all.stream().noneMatch(outer -> takesOver(outer, plan.division(round.division))))
                        .ifPresent(round -> {
                            chosen.add(round);
                            given.add(step);
                        }));
        double spread = workOfRest()
                + chosen.stream().mapToDouble(round -> round.perNode(nodes)).sum();
        boolean needsStints = chosen.stream().anyMatch(round -> round.needsStints(nodes));
        return leastRows == 0 || spread <= (needsStints ? MOST_WASTE : 1 - LEAST_GAIN) * whole ? chosen : List.of();
    }

    /** A step above that divides the same scan leaves less to merge. */
    private boolean takesOver(Division outer, Division inner) {
        return outer.step() > inner.step()
                && best(outer.step())
                        .filter(round ->
                                plan.byKey(plan.division(round.division)).contains(inner.scan()))
                        .isPresent();
    }

    private Optional<Round> best(int step) {
        BitSet scans = plan.divisions().scansOf(step, given);
        List<ScanSize> found = sizes.among(scans);
        return IntStream.range(0, plan.divisions().all().size())
                .filter(place -> plan.division(place).step() == step
                        && scans.get(plan.division(place).scan()))
                .mapToObj(place -> round(place, found))
                .filter(round -> leastRows == 0 || round.pays(nodes, leastRows))
                .min(Comparator.comparingDouble(round -> round.perNode(Math.max(2, nodes))));
    }

    private Round round(int place, List<ScanSize> found) {
        Division division = plan.division(place);
        double yielded = division.ranged().keySet().stream()
                .mapToDouble(scan -> found.get(scan).yielded())
                .sum();
        Map<Boolean, Double> read = plan.byKey(division).stream()
                .collect(Collectors.partitioningBy(
                        sizes::skipsByKey,
                        Collectors.summingDouble(scan -> found.get(scan).read())));
        double divided = yielded + TEST_COST * read.getOrDefault(true, 0.0);
        // Each node would have to fetch and keep all of those.
        double unskipped = (1 - TEST_COST) * read.getOrDefault(false, 0.0);
        double held = heldRows(division, plan.divisions().all(), found);
        return new Round(place, divided, Math.max(0, work(found) - divided) + unskipped, held);
    }

    /**
     * Of the ranged scans, the largest is streamed. So is one that a grouping below reads by itself. That is a step of its own, whose
     * groups count if they are more than the join holds.
     */
    static double heldRows(Division division, List<Division> all, List<ScanSize> found) {
        List<Division> below =
                all.stream().filter(inner -> inner.step() < division.step()).toList();
        var joined = new DoubleSummaryStatistics();
        double groups = 0;
        for (int scan : division.ranged().keySet()) {
            if (scan != division.scan()
                    && below.stream().anyMatch(inner -> inner.ranged().keySet().equals(Set.of(scan)))) {
                groups += GROUPS_PER_ROW * found.get(scan).yielded();
            } else {
                joined.accept(found.get(scan).yielded());
            }
        }
        boolean groupsByKey = below.stream().anyMatch(inner -> inner.scan() == division.scan());
        return Math.max(groups, joined.getSum() - joined.getMax() * (groupsByKey ? 1 - GROUPS_PER_ROW : 1));
    }

    private double workOfRest() {
        return work(sizes.among(plan.divisions().scansOfRest(given)));
    }

    static double work(List<ScanSize> scans) {
        return scans.stream()
                .mapToDouble(size -> size.yielded() + TEST_COST * size.read())
                .sum();
    }
}
