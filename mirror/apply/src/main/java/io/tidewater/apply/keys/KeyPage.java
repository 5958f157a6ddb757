package io.tidewater.apply.keys;

import com.google.common.collect.Iterators;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.key.LongKeys;
import io.tidewater.table.state.Extent;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A page of a key run: spans of keys, each with the file that has its rows. */
record KeyPage(KeySpans spans, long[] fileIds) {
    /** What follows the key in a block: the span's length, its file and its first row. */
    private static final int ADDRESS_COLUMNS = 3;

    /** Where a page lies, and the keys in it. */
    record Place(KeyRange keys, Extent extent) {}

    static KeyPage of(KeySpans spans, long fileId) {
        return new KeyPage(spans, LongVector.repeat(fileId, spans.size()).values());
    }

    static KeyPage of(RowBlock block) {
        int first = block.columns().size() - ADDRESS_COLUMNS;
        return new KeyPage(
                new KeySpans(keys(block), ints(block.column(first)), ints(block.column(first + 2))),
                ((LongVector) block.column(first + 1)).values());
    }

    static Keys keys(RowBlock block) {
        return Keys.of(block.columns().subList(0, block.columns().size() - ADDRESS_COLUMNS));
    }

    /** The form in which pages are merged. */
    RowBlock block() {
        return new RowBlock(Stream.concat(
                        spans.starts().vectors().stream(),
                        Stream.of(longs(spans.lengths()), LongVector.of(fileIds), longs(spans.firstRows())))
                .toList());
    }

    /** See {@link LongKeys#pieces}. */
    Iterator<KeyPage> pieces() {
        return Iterators.transform(LongKeys.pieces(block(), spans.starts().vectors()), KeyPage::of);
    }

    /** Only the rows that are live in these files, by id. */
    KeyPage liveIn(Map<Long, Mask> deletes) {
        KeySpans.Parts parts = new KeySpans.Parts(spans);
        for (int span = 0; span < fileIds.length; span++) {
            Mask deleted = deletes.get(fileIds[span]);
            if (deleted != null) {
                parts.add(span, deleted.bitmap(), false);
            }
        }
        return new KeyPage(
                parts.spans(), LongVector.of(fileIds).take(parts.origins()).values());
    }

    KeyRange range() {
        int last = spans.size() - 1;
        return KeyRange.enclosing(
                spans.starts().key(0), spans.starts().key(last).plus(spans.lengths()[last] - 1));
    }

    long retainedBytes() {
        return spans.retainedBytes() + (long) Long.BYTES * fileIds.length;
    }

    /** Column by column. A number is stored as its difference from the one before. */
    byte[] encode() {
        ByteOutput out = new ByteOutput();
        out.writeVarLong(spans.size());
        out.writeList(block().columns(), column -> {
            out.writeBoolean(column instanceof LongVector);
            for (int row = 0; row < column.size(); row++) {
                switch (column) {
                    case LongVector longs -> out.writeZigZag(longs.get(row) - (row == 0 ? 0 : longs.get(row - 1)));
                    case BytesVector bytes -> out.writeSized(bytes.get(row));
                }
            }
        });
        return out.toChecksummedBytes();
    }

    static KeyPage decode(byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed("A page of a key run", bytes);
        int size = in.readVarInt();
        in.check(size <= in.remaining(), "it ends too early");
        return of(new RowBlock(in.readList(() -> in.readBoolean() ? readLongs(in, size) : readBytes(in, size))));
    }

    static byte[] encodeDirectory(List<Place> pages) {
        ByteOutput out = new ByteOutput();
        out.writeList(pages, page -> {
            page.keys().writeTo(out);
            out.writeVarLong(page.extent().offset());
            out.writeVarLong(page.extent().length());
        });
        return out.toChecksummedBytes();
    }

    static List<Place> decodeDirectory(String object, byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed("The directory of " + object, bytes);
        return in.readList(
                () -> new Place(KeyRange.readFrom(in), new Extent(object, in.readVarLong(), in.readVarInt())));
    }

    private static ColumnVector readLongs(ByteInput in, int size) {
        long[] values = new long[size];
        for (int row = 0; row < size; row++) {
            values[row] = in.readZigZag() + (row == 0 ? 0 : values[row - 1]);
        }
        return LongVector.of(values);
    }

    private static ColumnVector readBytes(ByteInput in, int size) {
        BytesVector.Builder values = new BytesVector.Builder(size);
        for (int row = 0; row < size; row++) {
            values.add(in.readSized());
        }
        return values.build();
    }

    private static LongVector longs(int[] values) {
        return LongVector.of(Arrays.stream(values).asLongStream().toArray());
    }

    private static int[] ints(ColumnVector values) {
        return Arrays.stream(((LongVector) values).values())
                .mapToInt(Math::toIntExact)
                .toArray();
    }
}
