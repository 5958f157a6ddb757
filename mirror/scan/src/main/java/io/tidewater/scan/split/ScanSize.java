package io.tidewater.scan.split;

import io.tidewater.scan.column.Verdict;
import java.util.ArrayList;
import java.util.List;

/**
 * A guess at the rows of a scan, hidden ones included.
 *
 * @param read those that it must test
 */
public record ScanSize(double read, double yielded) {
    private static final int MOST_FILES_LOOKED_AT = 512;

    /** By the files' statistics, at a cost that does not grow with the table. */
    public static ScanSize of(TableParts parts, Predicate filter) {
        List<Statistics> found = new ArrayList<>();
        parts.settled().roughly(filter, MOST_FILES_LOOKED_AT, found);
        parts.pending().stream()
                .filter(part -> filter.verdict(part) != Verdict.NONE)
                .forEach(found::add);
        double read = 0;
        double yielded = 0;
        for (Statistics rows : found) {
            double count = (double) PartTree.rowsOf(rows);
            read += count;
            yielded += count * filter.selectivity(rows);
        }
        return new ScanSize(read, yielded);
    }

    public ScanSize atMost(double mostRead, double mostYielded) {
        return new ScanSize(Math.min(read, mostRead), Math.min(yielded, mostYielded));
    }
}
