package io.tidewater.table.page;

import com.google.common.primitives.Ints;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Packs pages, on one thread. Several may share their dictionaries. */
public final class PageEncoder {
    private final PageLayout layout;
    private final Dictionaries dictionaries;
    private final List<Integer> columnIds;
    private final @Nullable ColumnCoder[] coders;
    private final ChunkPacker packer = new ChunkPacker();
    private final ByteOutput out = new ByteOutput();
    private final List<ColumnBuffer> buffers;
    private long[] baseCodes = {};
    private long[] ownCodes = {};

    public PageEncoder(PageLayout layout, Dictionaries dictionaries) {
        this.layout = layout;
        this.dictionaries = dictionaries;
        columnIds = layout.columns().stream().map(Column::id).toList();
        buffers = layout.newBuffers();
        coders = new ColumnCoder[buffers.size()];
        for (int place = 0; place < coders.length; place++) {
            Column column = layout.columns().get(place);
            coders[place] = column.type().isLong()
                    ? null
                    : new ColumnCoder(dictionaries.of(column.id()).table());
        }
    }

    public EncodedPage encode(RowBlock rows) {
        return encode(RowPicks.of(rows));
    }

    /** It looks up every string, so buffers of codes are several times as fast. */
    public EncodedPage encode(RowPicks picks) {
        int[] stretches = picks.stretches(0, picks.size());
        for (int place = 0; place < buffers.size(); place++) {
            ColumnBuffer buffer = buffers.get(place);
            buffer.clear();
            for (int i = 0; i + 1 < stretches.length; i++) {
                int row = picks.rowOf()[stretches[i]];
                buffer.append(
                        picks.blocks().get(picks.blockOf()[stretches[i]]).column(place),
                        row,
                        row + stretches[i + 1] - stretches[i]);
            }
        }
        return encode(buffers);
    }

    /**
     * Adds to the dictionaries the coded strings of many rows, if those repeat. A small page alone would not show that. All of the
     * rows must get into pages.
     */
    public void learn(List<ColumnBuffer> columns) {
        for (int place = 0; place < coders.length; place++) {
            ColumnCoder coder = coders[place];
            if (coder != null) {
                coder.learn(columns.get(place));
            }
        }
        dictionaries.chooseLookups(layout, columns);
    }

    /** @param columns one for each of the layout's, which are left as they are */
    public EncodedPage encode(List<ColumnBuffer> columns) {
        int rows = columns.getFirst().size();
        if (rows < 1 || rows > PageLayout.MOST_PAGE_ROWS || columns.stream().anyMatch(each -> each.size() != rows)) {
            throw new IllegalArgumentException(
                    "A page cannot have these columns, the first of %d rows".formatted(rows));
        }
        int headBytes = PageLayout.headBytes(coders.length);
        out.resize(0);
        var _ = out.reserve(headBytes);
        out.resize(headBytes);
        long decodedBytes = 0;
        Map<Integer, Integer> bases = new HashMap<>();
        for (int place = 0; place < coders.length; place++) {
            Lookup lookup = dictionaries.lookupOf(columnIds.get(place));
            if (lookup != null && agrees(lookup, columns, place)) {
                bases.put(columnIds.get(place), lookup.baseId());
            } else {
                packer.pack(columns.get(place), coders[place], out);
            }
            Words.putLittleInt(out.array(), place * Integer.BYTES, out.size());
            decodedBytes += decodedBytes(columns.get(place));
        }
        int checked = headBytes - Integer.BYTES;
        Words.putLittleInt(out.array(), checked, ByteOutput.checksum(out.array(), 0, checked));
        List<ColumnStats> bounds = new ArrayList<>(layout.bounded().size());
        for (Column column : layout.bounded()) {
            bounds.add(bounds(column, columns.get(layout.columns().indexOf(column))));
        }
        return new EncodedPage(out.toByteArray(), rows, Ints.saturatedCast(decodedBytes), bounds, Map.copyOf(bases));
    }

    private boolean agrees(Lookup lookup, List<ColumnBuffer> columns, int place) {
        ColumnBuffer column = columns.get(place);
        int base = columnIds.indexOf(lookup.baseId());
        if (baseCodes.length < column.size()) {
            baseCodes = new long[2 * column.size()];
            ownCodes = new long[baseCodes.length];
        }
        return column.nulls() == null
                && code(columns.get(base), coders[base], baseCodes)
                && (column.isLong() || code(column, coders[place], ownCodes))
                && lookup.admits(baseCodes, column.isLong() ? column.numbers() : ownCodes, column.size());
    }

    /** Rows that came with codes, and have got the dictionary's once, get the same again when they are packed. */
    private static boolean code(ColumnBuffer column, @Nullable ColumnCoder coder, long[] codes) {
        return coder != null && column.table() != null && column.nulls() == null && coder.code(column, codes);
    }

    private static long decodedBytes(ColumnBuffer column) {
        return (long) Long.BYTES * column.size() + (column.isLong() ? 0 : column.stringBytes(0, column.size()));
    }

    private static ColumnStats bounds(Column column, ColumnBuffer values) {
        if (ValueOrder.of(column.type()) != ValueOrder.INTEGERS || values.nulls() != null) {
            return ColumnStats.of(column, values.copy());
        }
        long[] numbers = values.numbers();
        long least = numbers[0];
        long greatest = least;
        for (int row = 1; row < values.size(); row++) {
            least = Math.min(least, numbers[row]);
            greatest = Math.max(greatest, numbers[row]);
        }
        return new ColumnStats(column.id(), 0, 0, new Value.OfLong(least), new Value.OfLong(greatest));
    }
}
