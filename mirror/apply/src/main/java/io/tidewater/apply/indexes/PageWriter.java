package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.EncodedPage;
import io.tidewater.table.page.PageEncoder;
import io.tidewater.table.page.PageLayout;
import io.tidewater.table.schema.Value;
import java.util.Optional;

/**
 * Cuts sorted entries into pages. A lookup reads a small page whole, so values with few entries share those, and each ends with a
 * value. One with many gets pages of its own, which grow with its entries.
 */
final class PageWriter {
    interface Sink {
        /** @param owner the value that has the page to itself */
        void add(EncodedPage page, Optional<Value> owner);
    }

    private static final int SHARED_BYTES = 8 << 10;

    /** Links are seldom read, and a node keeps their directories too. */
    private static final int SHARED_LINK_BYTES = 24 << 10;

    /** A value's own pages may always have so many rows. */
    private static final int USUAL_ROWS = 8192;

    private static final int LEAST_ROWS = 8;

    /** Pages with more have fewer rows. */
    private static final int USUAL_COLUMNS = 16;

    /** A page's strings may take so many bytes for each row that it may have. */
    private static final int STRING_BYTES_PER_ROW = 64;

    private final PageEncoder encoder;
    private final Sink sink;
    private final EntryBuffer page;
    private final int usualRows;
    private final int mostRows;
    private final int sharedBytes;
    private final int pagesPerValue;

    /** What an entry has lately taken in a page. */
    private double bytesPerRow;

    private long stringBytes;

    /** @param pagesPerValue a value's pages exceed the usual size only if so many remain of the entries that are added at once */
    PageWriter(Limits limits, EntryLayout layout, Dictionaries dictionaries, int pagesPerValue, Sink sink) {
        this.pagesPerValue = pagesPerValue;
        this.sink = sink;
        encoder = new PageEncoder(layout.page(), dictionaries);
        page = new EntryBuffer(layout);
        int columns = layout.columns().size();
        int widths = Math.ceilDiv(columns, USUAL_COLUMNS);
        mostRows = Math.max(LEAST_ROWS, Math.min(limits.fileBytes() / 512, PageLayout.MOST_PAGE_ROWS / widths));
        usualRows = Math.clamp(USUAL_ROWS / widths, LEAST_ROWS, mostRows);
        sharedBytes = Math.min(layout.isSet() ? SHARED_LINK_BYTES : SHARED_BYTES, limits.fileBytes() / 64);
        bytesPerRow = 2.0 * columns;
    }

    /** Lets the dictionaries judge the strings of many entries together. All of them must be written. */
    void learn(EntryBuffer entries) {
        encoder.learn(entries.columns());
    }

    /** Adds the sorted entries {@code [from, to)}. Unless the last page has been ended, their values must exceed those before. */
    void add(EntryBuffer entries, int from, int to) {
        int appended = from;
        for (int at = from, end; at < to; at = end) {
            end = endOfValue(entries, at, to);
            long strings = entries.stringBytes(at, Math.min(end, at + usualRows));
            boolean ownsPages = 2 * bytesPerRow * (end - at) >= sharedBytes
                    || 2 * (end - at) >= usualRows
                    || 2 * strings >= mostStringBytes(usualRows);
            int rows = page.size() + (at - appended);
            if (ownsPages
                    || bytesPerRow * rows >= sharedBytes
                    || rows + (end - at) > usualRows
                    || stringBytes + strings > mostStringBytes(usualRows)) {
                page.append(entries, appended, at);
                appended = at;
                endPage();
            }
            if (ownsPages) {
                addOwnPages(entries, at, end);
                appended = end;
            } else {
                stringBytes += strings;
            }
        }
        page.append(entries, appended, to);
    }

    /** The entries that follow share no page with those before. */
    void endPage() {
        encode(Optional.empty());
    }

    private void addOwnPages(EntryBuffer entries, int from, int to) {
        int most = Math.clamp((to - from) / pagesPerValue, usualRows, mostRows);
        int rows = Math.ceilDiv(to - from, Math.ceilDiv(to - from, most));
        Optional<Value> owner = Optional.of(entries.value(from));
        for (int at = from, end; at < to; at = end) {
            int first = at;
            end = first
                    + 1
                    + ValueRange.countWhile(
                            more -> entries.stringBytes(first, first + more + 1) < mostStringBytes(most),
                            Math.min(to - first, rows) - 1);
            page.append(entries, at, end);
            encode(owner);
        }
    }

    private static long mostStringBytes(int rows) {
        return (long) STRING_BYTES_PER_ROW * Math.max(rows, USUAL_ROWS / 2);
    }

    private void encode(Optional<Value> owner) {
        stringBytes = 0;
        if (page.size() == 0) {
            return;
        }
        EncodedPage encoded = encoder.encode(page.columns());
        page.clear();
        // A page with few rows is mostly heads, which says little about the next.
        double weight = Math.min(1, (double) encoded.bytes().length / sharedBytes) / 4;
        bytesPerRow += weight * ((double) encoded.bytes().length / encoded.rows() - bytesPerRow);
        sink.add(encoded, owner);
        Entries.letOthersRun();
    }

    private static int endOfValue(EntryBuffer entries, int from, int to) {
        int low = from + 1;
        int high = low;
        while (high < to && entries.haveOneValue(from, high)) {
            low = high + 1;
            high = (int) Math.min(to, 2L * high - from);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries.haveOneValue(from, middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
