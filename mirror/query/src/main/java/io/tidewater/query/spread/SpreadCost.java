package io.tidewater.query.spread;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Split;
import java.util.function.Function;

/**
 * What one way of dividing a query costs, in rows that DuckDB computes with.
 *
 * @param unspread the work of its parts, if the query ran whole
 * @param divided the work that the parts share
 * @param repeated the work that each of them does
 */
record SpreadCost(double unspread, double divided, double repeated) {
    /** A few seconds' work. That much is lost with a node, and other queries wait no longer for its place. */
    private static final long PART_ROWS = 32_000_000;

    private static final int MOST_PARTS = 1024;

    /** The parts together may take this many times the processor time of the whole. */
    private static final int MOST_WASTE = 2;

    /** Spreading must save this share of a query's time. */
    private static final double LEAST_GAIN = 0.25;

    /** A query that is just large enough is spread over at most so many nodes. */
    private static final int FIRST_NODES = 4;

    /** The rows that a scan yields, and what it costs to find them. */
    record ScanSize(double yielded, double reading) {
        /** Testing a cached row costs about this share of computing with it. */
        private static final double TEST_COST = 0.125;

        static ScanSize of(Scan scan) {
            ScanCounts counts = scan.counts();
            long read = counts.rows() - counts.rowsSkipped();
            return new ScanSize((double) scan.estimatedRows(), read * (scan.sweeps() ? 1 : TEST_COST));
        }

        /** By statistics alone, which know nothing of indexes and joins. */
        static ScanSize of(Split split) {
            return new ScanSize((double) Estimates.rowsYielded(split), split.rows() * TEST_COST);
        }

        double total() {
            return yielded + reading;
        }
    }

    /**
     * @param inWhole the size of one of the part's scans within the whole query
     * @param inParts its size in all parts together
     */
    static SpreadCost of(DividedPlan plan, Function<ScanPlan, ScanSize> inWhole, Function<ScanPlan, ScanSize> inParts) {
        double unspread = 0;
        double divided = 0;
        double all = 0;
        for (ScanPlan scan : plan.part().translation().scans()) {
            ScanSize size = inParts.apply(scan);
            unspread += inWhole.apply(scan).total();
            divided += (plan.dividesRowsOf(scan) ? size.yielded : 0) + (plan.dividesFilesOf(scan) ? size.reading : 0);
            all += size.total();
        }
        return new SpreadCost(unspread, divided, all - divided);
    }

    SpreadCost plusUndivided(double work) {
        return new SpreadCost(unspread, divided, repeated + work);
    }

    /** How many parts are best: one for each of some nodes, or as many for each of all. */
    int parts(int nodes, long leastRows) {
        double affordable = (MOST_WASTE * unspread - divided) / Math.max(1, repeated);
        int most = (int) Math.clamp(Math.min(affordable, FIRST_NODES * divided / leastRows), 1, MOST_PARTS);
        return most <= nodes
                ? most
                : nodes * (int) Math.min(most / nodes, (long) Math.ceil(divided / nodes / PART_ROWS));
    }

    /** The work that no longer has to be waited for. */
    double saved(int parts, int nodes) {
        return unspread - perNode(parts, nodes);
    }

    /** @param wholeQuery the work of all the query's scans */
    boolean pays(int parts, int nodes, double wholeQuery) {
        return parts > 1 && saved(parts, nodes) >= LEAST_GAIN * wholeQuery;
    }

    boolean isLong(int parts, int nodes) {
        return perNode(parts, nodes) > PART_ROWS;
    }

    private double perNode(int parts, int nodes) {
        return Math.ceilDiv(parts, nodes) * (divided / parts + repeated);
    }
}
