package io.tidewater.scan.index;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.cache.Storage;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PackedNumbers;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import java.util.HashSet;
import java.util.Set;

/** Finds the labels under which a run has the children of some parents. */
final class LinkSearch {
    private static final long[] NO_LABELS = {};

    private final long[] codes;

    /** @param codes ascending */
    LinkSearch(long[] codes) {
        this.codes = codes;
    }

    /** They are distinct, and ascend. */
    long[] labelsIn(Storage storage, IndexRun run, SortedParts parts) {
        PageList pages = pagesIn(run, parts);
        if (pages.size() == 0) {
            return NO_LABELS;
        }
        var fetch = new PageFetch(storage, pages, Labels.LINK_COLUMNS);
        var reader = new PageReader();
        Set<Long> labels = new HashSet<>();
        long[] numbers = new long[Blocks.ROWS];
        int[] rows = new int[Blocks.ROWS];
        for (int i = 0; i < pages.size(); i++) {
            Work.check();
            fetch.open(i, reader);
            PackedNumbers links = reader.column(Labels.LINK).numbers();
            for (int block = 0; block < reader.blocks(); block++) {
                if (hasAny(links.least(block), links.ceiling(block))) {
                    links.unpack(block, numbers, 0);
                    int count = match(numbers, reader.rows(block), rows);
                    if (count > 0) {
                        reader.column(Labels.LABEL).numbers().gather(block, rows, count, numbers, 0);
                    }
                    for (int found = 0; found < count; found++) {
                        labels.add(numbers[found]);
                    }
                }
            }
        }
        return labels.stream().mapToLong(Long::longValue).sorted().toArray();
    }

    private PageList pagesIn(IndexRun run, SortedParts parts) {
        for (int i = 0; i < parts.size(); i++) {
            if (hasAny(parts.least(i), parts.greatest(i))) {
                parts.part(i).listSoon();
            }
        }
        var pages = new PageList();
        for (int i = 0; i < parts.size(); i++) {
            if (hasAny(parts.least(i), parts.greatest(i))) {
                Directory directory = parts.part(i).directory();
                BoundsOfPages.Integers bounds = requireNonNull(directory.integerBounds(Labels.LINK.id()));
                int end = bounds.firstAbove(codes[codes.length - 1]);
                for (int page = bounds.firstReaching(codes[0]); page < end; page++) {
                    if (hasAny(bounds.least(page), bounds.greatest(page))) {
                        pages.add(run, parts.part(i), directory, page);
                    }
                }
            }
        }
        return pages;
    }

    private boolean hasAny(long least, long greatest) {
        int first = SortedParts.firstAtLeast(codes, least);
        return first < codes.length && codes[first] <= greatest;
    }

    /** Gives the rows whose links, which ascend, are among the codes. */
    private int match(long[] links, int size, int[] rows) {
        int count = 0;
        for (int row = 0, next = SortedParts.firstAtLeast(codes, links[0]); row < size && next < codes.length; ) {
            if (links[row] > codes[next]) {
                next = SortedParts.firstAtLeast(codes, links[row]);
            } else {
                rows[count] = row;
                count += links[row++] == codes[next] ? 1 : 0;
            }
        }
        return count;
    }
}
