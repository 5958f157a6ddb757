package io.tidewater.table.page;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.FormerColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the pages of one part, in a few flat arrays. Offsets count from the start of the part. */
public final class Directory {
    /** It also knows where the chunks of such a page lie, so that one round of requests fetches any of its columns. */
    public static final int LARGE_PAGE_BYTES = 128 << 10;

    private final String object;
    private final long fingerprint;
    private final int[] columnIds;
    /** One more than there are pages. */
    private final int[] offsets;

    private final int[] rows;
    private final int[] largePages;
    /** For each large page, the end of each chunk, counted from the page's start. */
    private final int[] chunkEnds;

    private final BoundsOfPages[] bounds;
    private final int[] boundedIds;

    /** By the place of each column that some pages look up, that of its base. */
    private final Map<Integer, Integer> bases;

    /** Verifies the bytes. */
    public Directory(String object, byte[] bytes) {
        this.object = object;
        ByteInput in = ByteInput.ofStored("The directory of an index", object, bytes);
        fingerprint = in.readLong();
        columnIds = Ints.toArray(in.readList(in::readVarInt));
        rows = new int[in.readVarInt()];
        offsets = new int[rows.length + 1];
        ImmutableIntArray.Builder ends = ImmutableIntArray.builder();
        for (int page = 0; page < rows.length; page++) {
            rows[page] = in.readVarInt();
            offsets[page + 1] = offsets[page] + in.readVarInt();
            for (int place = 0; isLarge(page) && place < columnIds.length; place++) {
                ends.add(in.readVarInt());
            }
        }
        largePages = IntStream.range(0, rows.length).filter(this::isLarge).toArray();
        chunkEnds = ends.build().toArray();
        bounds = in.readList(() -> BoundsOfPages.read(in, rows.length)).toArray(BoundsOfPages[]::new);
        boundedIds = Arrays.stream(bounds).mapToInt(each -> each.columnId).toArray();
        Map<Integer, Integer> places = new HashMap<>();
        while (in.remaining() > 0) {
            places.put(placeOf(in.readVarInt()), placeOf(in.readVarInt()));
        }
        bases = Map.copyOf(places);
    }

    public static byte[] encode(PageLayout layout, List<EncodedPage> pages) {
        var out = new ByteOutput();
        long fingerprint = 0;
        for (EncodedPage page : pages) {
            fingerprint = Words.mix(fingerprint)
                    + Hashing.farmHashFingerprint64().hashBytes(page.bytes()).asLong();
        }
        out.writeLong(fingerprint);
        out.writeList(layout.columns(), column -> out.writeVarLong(column.id()));
        out.writeList(pages, page -> {
            out.writeVarLong(page.rows());
            out.writeVarLong(page.bytes().length);
            int listed =
                    page.bytes().length >= LARGE_PAGE_BYTES ? layout.columns().size() : 0;
            for (int place = 0; place < listed; place++) {
                out.writeVarLong(Words.littleInt(page.bytes(), place * Integer.BYTES));
            }
        });
        out.writeList(
                IntStream.range(0, layout.bounded().size()).boxed().toList(),
                place -> BoundsOfPages.write(
                        layout.bounded().get(place),
                        pages.stream().map(page -> page.bounds().get(place)).toList(),
                        out));
        Map<Integer, Integer> bases = new TreeMap<>();
        pages.forEach(page -> bases.putAll(page.bases()));
        bases.forEach((columnId, baseId) -> {
            out.writeVarLong(columnId);
            out.writeVarLong(baseId);
        });
        return out.toChecksummedBytes();
    }

    /** The one that holds the part, to be named if that is damaged. */
    public String object() {
        return object;
    }

    /** A hash of the bytes of all its pages. */
    public long fingerprint() {
        return fingerprint;
    }

    /** The page that has the byte at an offset. */
    public int pageAt(int offset) {
        int found = Arrays.binarySearch(offsets, offset);
        return found >= 0 ? found : -found - 2;
    }

    public int pageCount() {
        return rows.length;
    }

    public int rows(int page) {
        return rows[page];
    }

    /** Of the number of pages, it is where the last one ends. */
    public int offset(int page) {
        return offsets[page];
    }

    public int length(int page) {
        return offsets[page + 1] - offsets[page];
    }

    public boolean isLarge(int page) {
        return length(page) >= LARGE_PAGE_BYTES;
    }

    /** Null unless the column is bounded, and was stored with a type that is ordered as its numbers are. */
    public BoundsOfPages.@Nullable Integers integerBounds(int columnId) {
        return boundsOf(columnId) instanceof BoundsOfPages.Integers integers ? integers : null;
    }

    /** Null unless the column is bounded. */
    public @Nullable ColumnStats stats(int page, Column column) {
        BoundsOfPages known = boundsOf(column.id());
        return known == null ? null : known.stats(page).widenedTo(column.type());
    }

    /** What reading these columns of a page needs: all of it, unless it is large. */
    public List<ByteRange> ranges(int page, List<Column> columns) {
        if (!isLarge(page)) {
            return List.of(new ByteRange(offsets[page], offsets[page + 1]));
        }
        List<ByteRange> ranges = new ArrayList<>(columns.size());
        for (Column column : columns) {
            int place = placeOf(asStored(column).id());
            if (place >= 0) {
                int stored = chunkEnd(page, place - 1) == chunkEnd(page, place) ? baseOf(place) : place;
                var range = new ByteRange(
                        offsets[page] + chunkEnd(page, stored - 1), offsets[page] + chunkEnd(page, stored));
                if (!ranges.contains(range)) {
                    ranges.add(range);
                }
            }
        }
        return ranges;
    }

    /** The ids of the stored columns that reading this one may need: its own, and that of any base. */
    public IntStream needed(Column column) {
        int place = placeOf(asStored(column).id());
        return place < 0
                ? IntStream.empty()
                : IntStream.of(place, bases.getOrDefault(place, place))
                        .distinct()
                        .map(each -> columnIds[each]);
    }

    /** The chunk that stands for an empty one at this place. See {@link Lookup}. */
    int baseOf(int place) {
        return requireNonNull(bases.get(place));
    }

    public long retainedBytes() {
        long ints = (long) columnIds.length + offsets.length + rows.length + largePages.length + chunkEnds.length;
        return 256
                + Integer.BYTES * ints
                + Arrays.stream(bounds).mapToLong(BoundsOfPages::retainedBytes).sum();
    }

    int columnCount() {
        return columnIds.length;
    }

    /** Negative if the pages lack the column. */
    int placeOf(int columnId) {
        return Ints.indexOf(columnIds, columnId);
    }

    /** Of a large page, from its start. That of place -1 is where the first chunk begins. */
    int chunkEnd(int page, int place) {
        return place < 0
                ? PageLayout.headBytes(columnIds.length)
                : chunkEnds[Arrays.binarySearch(largePages, page) * columnIds.length + place];
    }

    private Column asStored(Column column) {
        return placeOf(column.id()) >= 0
                ? column
                : FormerColumn.storedIn(id -> placeOf(id) >= 0, column)
                        .map(former -> asStored(former.column()))
                        .orElse(column);
    }

    private @Nullable BoundsOfPages boundsOf(int columnId) {
        int place = Ints.indexOf(boundedIds, columnId);
        return place < 0 ? null : bounds[place];
    }
}
