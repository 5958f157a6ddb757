package io.tidewater.apply.indexes;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts sorted entries into pages and parts. A lookup fetches and decodes whole pages, so values with few entries share small
 * ones, which end with a value. One with many gets large pages of its own, which compress better.
 */
final class PartWriter {
    private static final int MOST_PAGE_ROWS = 8192;
    private static final int LEAST_PAGE_ROWS = 8;
    private static final int MOST_PAGE_STRING_BYTES = 256 << 10;

    /** A shared page is full at so many bytes, decoded, for each row that the largest may have: 64 kB. */
    private static final int SHARED_BYTES_PER_ROW = 8;

    /** A merge holds the directory of one part of each run. */
    private static final int MOST_PART_PAGES = 1024;

    /** Each thread encodes pages that take this share of a load at a time. */
    private static final int LOAD_SHARE = 16;

    private final Workbench bench;
    private final EntryLayout layout;
    private final Outputs outputs;
    private final int threads;
    private final int pageRows;
    private final long sharedBytes;
    private final List<DataFile> parts = new ArrayList<>();
    private IndexPages part;
    private final List<List<RowPicks>> waiting = new ArrayList<>();
    private long waitingBytes;
    private List<RowPicks> page = new ArrayList<>();
    private int rows;
    private long stringBytes;
    private boolean shared;
    private ColumnVector lastVector = LongVector.of();
    private int lastRow;

    /** @param searched false for entries that will only be merged, which need no small pages */
    PartWriter(Workbench bench, EntryLayout layout, Outputs outputs, boolean searched, int threads) {
        this.bench = bench;
        this.layout = layout;
        this.outputs = outputs;
        this.threads = threads;
        pageRows = Math.clamp(bench.limits().fileBytes() / 512, LEAST_PAGE_ROWS, MOST_PAGE_ROWS);
        sharedBytes = searched ? (long) SHARED_BYTES_PER_ROW * pageRows : Integer.MAX_VALUE;
        part = new IndexPages(layout.bounded());
    }

    /** It is called once. */
    List<DataFile> write(Iterator<RowPicks> sorted) {
        sorted.forEachRemaining(this::add);
        if (rows > 0) {
            endPage();
        }
        encodeWaiting();
        endPart();
        return parts;
    }

    private void add(RowPicks picks) {
        ColumnVector[] values = picks.vectors(layout.sortPlace());
        ColumnVector[][] strings = IntStream.range(0, layout.columns().size())
                .filter(place -> !layout.columns().get(place).type().isLong())
                .mapToObj(picks::vectors)
                .toArray(ColumnVector[][]::new);
        int appended = 0;
        for (int at = 0; at < picks.size(); at++) {
            int block = picks.blockOf()[at];
            int row = picks.rowOf()[at];
            if (rows > 0) {
                long bytes = pageBytes();
                boolean ends = rows == pageRows || stringBytes >= MOST_PAGE_STRING_BYTES;
                if (same(lastVector, lastRow, values[block], row)) {
                    ends |= shared && bytes >= 2 * sharedBytes;
                } else {
                    long ahead = at + sharedBytes * rows / bytes;
                    boolean fillsAPage = ahead < picks.size()
                            && same(
                                    values[block],
                                    row,
                                    values[picks.blockOf()[(int) ahead]],
                                    picks.rowOf()[(int) ahead]);
                    ends |= bytes >= sharedBytes || fillsAPage;
                    shared = true;
                }
                if (ends) {
                    page.add(picks.slice(appended, at));
                    appended = at;
                    endPage();
                }
            }
            rows++;
            for (ColumnVector[] column : strings) {
                stringBytes += ((BytesVector) column[block]).length(row);
            }
            lastVector = values[block];
            lastRow = row;
        }
        page.add(picks.slice(appended, picks.size()));
    }

    private static boolean same(ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        if (left instanceof BytesVector one && right instanceof BytesVector other) {
            return Arrays.equals(
                    one.data(),
                    one.start(leftRow),
                    one.end(leftRow),
                    other.data(),
                    other.start(rightRow),
                    other.end(rightRow));
        }
        return ((LongVector) left).get(leftRow) == ((LongVector) right).get(rightRow);
    }

    private long pageBytes() {
        return (long) Long.BYTES * layout.columns().size() * rows + stringBytes;
    }

    private void endPage() {
        waiting.add(page);
        waitingBytes += pageBytes();
        page = new ArrayList<>();
        rows = 0;
        stringBytes = 0;
        shared = false;
        if (waitingBytes >= threads * bench.limits().sortedBytes() / LOAD_SHARE) {
            encodeWaiting();
        }
    }

    /** Encoding is four fifths of the work of a merge, and the only part of it that threads can share. */
    private void encodeWaiting() {
        List<List<List<RowPicks>>> shares =
                Lists.partition(List.copyOf(waiting), Math.max(1, Math.ceilDiv(waiting.size(), threads)));
        for (EncodedFile encoded : Iterables.concat(bench.computeAside(shares, threads, this::encode))) {
            part.add(encoded);
            if (part.size() >= bench.limits().fileBytes() / 4 || part.pageCount() == MOST_PART_PAGES) {
                endPart();
            }
        }
        waiting.clear();
        waitingBytes = 0;
    }

    private List<EncodedFile> encode(List<List<RowPicks>> pages) {
        var writer = new ParquetWriter(
                layout.columns(),
                List.of(layout.columns().get(layout.sortPlace()).id()));
        List<EncodedFile> encoded = new ArrayList<>();
        for (List<RowPicks> pieces : pages) {
            pieces.forEach(writer::append);
            encoded.add(writer.finishPage());
            Entries.letOthersRun();
        }
        return encoded;
    }

    private void endPart() {
        if (part.pageCount() > 0) {
            parts.add(outputs.add(part.finish()));
            part = new IndexPages(layout.bounded());
        }
    }
}
