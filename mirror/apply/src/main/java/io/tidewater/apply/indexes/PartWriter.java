package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Limits;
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
    private static final int MOST_PAGE_VALUES = 16 * MOST_PAGE_ROWS;

    /** A shared page is full at so many bytes, decoded, for each row that the largest may have: 64 kB. */
    private static final int SHARED_BYTES_PER_ROW = 8;

    /** A merge holds the directory of one part of each run. */
    private static final int MOST_PART_PAGES = 1024;

    private final Workbench bench;
    private final EntryLayout layout;
    private final Outputs outputs;
    private final ParquetWriter page;
    private final int pageRows;
    private final long sharedBytes;
    private final List<DataFile> parts = new ArrayList<>();
    private IndexPages part;
    private int rows;
    private long stringBytes;
    private boolean shared;
    private ColumnVector lastVector = LongVector.of();
    private int lastRow;

    PartWriter(Workbench bench, EntryLayout layout, Outputs outputs) {
        this.bench = bench;
        this.layout = layout;
        this.outputs = outputs;
        page = new ParquetWriter(layout.columns(), List.of(layout.sortColumn().id()));
        pageRows = pageRows(bench.limits(), layout.columns().size());
        sharedBytes = (long) SHARED_BYTES_PER_ROW * pageRows(bench.limits(), 1);
        part = new IndexPages(layout.bounded());
    }

    static boolean isHalfFull(Limits limits, EntryLayout layout, DataFile page) {
        long strings = page.groupBytes() - (long) Long.BYTES * layout.columns().size() * page.rows();
        return 2 * page.rows() >= pageRows(limits, layout.columns().size()) || 2 * strings >= MOST_PAGE_STRING_BYTES;
    }

    private static int pageRows(Limits limits, int columns) {
        return Math.clamp(
                Math.min(limits.fileBytes() / 512, MOST_PAGE_VALUES / columns), LEAST_PAGE_ROWS, MOST_PAGE_ROWS);
    }

    /** The parts are stored once the outputs are finished. */
    List<DataFile> finish() {
        endPage();
        endPart();
        return parts;
    }

    List<DataFile> finishAndStore() {
        List<DataFile> all = finish();
        outputs.finish();
        return all;
    }

    void add(RowPicks picks) {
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
                    page.append(picks.slice(appended, at));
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
        page.append(picks.slice(appended, picks.size()));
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

    /** The entries that follow share no page with those before. */
    void endPage() {
        if (rows > 0) {
            addPage(page.finishPage());
        }
        rows = 0;
        stringBytes = 0;
        shared = false;
    }

    /** It goes before any entries whose page has not ended, so those must have its value. */
    void addPage(EncodedFile encoded) {
        part.add(encoded);
        if (part.size() >= bench.limits().partBytes() || part.pageCount() == MOST_PART_PAGES) {
            endPart();
        }
        Entries.letOthersRun();
    }

    private void endPart() {
        if (part.pageCount() > 0) {
            parts.add(outputs.add(part.finish()));
            part = new IndexPages(layout.bounded());
        }
    }
}
