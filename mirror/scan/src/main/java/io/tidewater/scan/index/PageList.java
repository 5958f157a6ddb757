package io.tidewater.scan.index;

import io.tidewater.base.Work;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexRun;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Some pages of runs. */
public final class PageList {
    private static final int FIRST_CAPACITY = 16;
    private static final int BYTES_PER_PAGE = 4 * Integer.BYTES;

    private record PageStatistics(Directory directory, int page) implements Statistics {
        @Override
        public int rows() {
            return directory.rows(page);
        }

        @Override
        public long recency() {
            return 0;
        }

        @Override
        public ColumnStats stats(Column column) {
            return Objects.requireNonNullElse(directory.stats(page, column), UNBOUNDED);
        }
    }

    private IndexRun[] runs = new IndexRun[FIRST_CAPACITY];
    private StoredPart[] parts = new StoredPart[FIRST_CAPACITY];
    private Directory[] directories = new Directory[FIRST_CAPACITY];
    private int[] pages = new int[FIRST_CAPACITY];
    private int size;

    public int size() {
        return size;
    }

    /** A new list of so many of its pages. */
    public PageList first(int count) {
        var some = new PageList();
        for (int i = 0; i < count; i++) {
            some.add(this, i);
        }
        return some;
    }

    public void add(PageList other, int i) {
        add(other.runs[i], other.parts[i], other.directories[i], other.pages[i]);
    }

    void add(IndexRun run, StoredPart part, Directory directory, int page) {
        if (size == pages.length) {
            Work.charge((long) BYTES_PER_PAGE * size);
            runs = Arrays.copyOf(runs, 2 * size);
            parts = Arrays.copyOf(parts, 2 * size);
            directories = Arrays.copyOf(directories, 2 * size);
            pages = Arrays.copyOf(pages, 2 * size);
        }
        runs[size] = run;
        parts[size] = part;
        directories[size] = directory;
        pages[size++] = page;
    }

    public IndexRun run(int i) {
        return runs[i];
    }

    StoredPart part(int i) {
        return parts[i];
    }

    public Directory directory(int i) {
        return directories[i];
    }

    /** Its number in its directory. */
    public int page(int i) {
        return pages[i];
    }

    public int rows(int i) {
        return directories[i].rows(pages[i]);
    }

    /** Only a few of its columns are bounded. */
    public Statistics statistics(int i) {
        return new PageStatistics(directories[i], pages[i]);
    }

    /** Whether the node keeps any of it. */
    public boolean isLocal(int i) {
        return parts[i].present().meets(directories[i].offset(pages[i]), directories[i].offset(pages[i] + 1));
    }

    /** Whether the node keeps these columns of it, so that reading them never waits for the store. */
    public boolean isLocal(int i, List<Column> columns) {
        return parts[i].present().holds(directories[i].offset(pages[i]), directories[i].offset(pages[i] + 1))
                || (isLocal(i) && lacking(i, columns).findAny().isEmpty());
    }

    /** What the node would have to fetch for these columns of all its pages. */
    public long lackingBytes(List<Column> columns) {
        long bytes = 0;
        for (int i = 0; i < size; i++) {
            bytes += isLocal(i, columns)
                    ? 0
                    : lacking(i, columns).mapToLong(ByteRange::length).sum();
        }
        return bytes;
    }

    Stream<ByteRange> lacking(int i, List<Column> columns) {
        ByteSet present = parts[i].present();
        return parts[i].ranges(pages[i], columns).stream().filter(range -> !present.holds(range.from(), range.to()));
    }
}
