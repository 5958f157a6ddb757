package io.tidewater.table.index;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the pages of a part, and then its {@link Band}s. A page has the statistics of a few columns alone: ask
 * {@link DataFile#has} first, as of a part. Each is decoded when it is asked for, since it then takes seven times the memory,
 * and a search meets few.
 */
public final class PageDirectory extends AbstractList<DataFile> implements RandomAccess {
    /** Each page's least and greatest value. */
    private record Bounds(int columnId, long[] ofPages) {}

    private final DataFile part;
    private final byte[] bytes;
    private final int[] pageStarts;
    private final int[] bandStarts;
    private final int[] firstPagesOfBands;
    private volatile @Nullable Bounds lastBounds;

    /** Verifies the bytes. */
    public PageDirectory(DataFile part, byte[] bytes) {
        this.part = part;
        this.bytes = bytes;
        ByteInput in = ByteInput.ofChecksummed("The directory of an index in " + part.object(), bytes);
        pageStarts = Ints.toArray(in.readList(() -> {
            int start = in.position();
            var _ = DataFile.readFrom(in, part.object());
            return start;
        }));
        ImmutableIntArray.Builder firstPages = ImmutableIntArray.builder();
        ImmutableIntArray.Builder starts = ImmutableIntArray.builder();
        while (in.remaining() > 0) {
            firstPages.add(in.readVarInt());
            starts.add(in.position());
            var _ = Band.readFrom(in);
        }
        firstPagesOfBands = firstPages.build().toArray();
        bandStarts = starts.build().toArray();
    }

    public int retainedBytes() {
        return 96 + bytes.length + Integer.BYTES * (pageStarts.length + 2 * bandStarts.length);
    }

    @Override
    public DataFile get(int number) {
        DataFile page = DataFile.readFrom(from(pageStarts[number]), part.object());
        return page.at(part.object(), part.offset() + page.offset());
    }

    @Override
    public int size() {
        return pageStarts.length;
    }

    /** Each page's least and greatest value of an integer column, in turn. They are decoded once, and must not be changed. */
    public long[] bounds(Column column) {
        Bounds known = lastBounds;
        if (known == null || known.columnId != column.id()) {
            known = new Bounds(column.id(), new long[2 * size()]);
            for (int number = 0; number < size(); number++) {
                DataFile page = get(number);
                ColumnStats stats = page.has(column) ? page.stats(column) : null;
                known.ofPages[2 * number] =
                        stats != null && stats.min() instanceof Value.OfLong(long min) ? min : Long.MIN_VALUE;
                known.ofPages[2 * number + 1] =
                        stats != null && stats.max() instanceof Value.OfLong(long max) ? max : Long.MAX_VALUE;
            }
            lastBounds = known;
        }
        return known.ofPages;
    }

    public List<IndexPage> pages() {
        return pages(IntStream.range(0, size()).boxed().toList());
    }

    /** @param numbers ascending */
    public List<IndexPage> pages(List<Integer> numbers) {
        List<IndexPage> pages = new ArrayList<>(numbers.size());
        Band band = null;
        int first = -1;
        for (int number : numbers) {
            int found = Arrays.binarySearch(firstPagesOfBands, number);
            int before = found >= 0 ? found : -found - 2;
            if (before >= 0 && firstPagesOfBands[before] != first) {
                first = firstPagesOfBands[before];
                band = Band.readFrom(from(bandStarts[before]));
            }
            pages.add(
                    band != null && number - first < band.pages()
                            ? new IndexPage(get(number), band, number - first)
                            : new IndexPage(get(number), part));
        }
        return pages;
    }

    private ByteInput from(int start) {
        return new ByteInput("The directory of an index", bytes, start, bytes.length);
    }
}
