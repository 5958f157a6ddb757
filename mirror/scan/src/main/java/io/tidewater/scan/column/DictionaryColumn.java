package io.tidewater.scan.column;

import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Scratch;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Byte strings as a dictionary and a packed code for each row. A condition is decided once for each entry. */
final class DictionaryColumn implements DecodedColumn {
    /** So few accepted codes are tested faster as ranges. */
    private static final int FEW_CODES = 16;

    private final byte[] data;
    private final int[] offsets;
    private final PlainBytesColumn entries;
    private final LongColumn codes;

    DictionaryColumn(BytesVector vector, ValueOrder order, Scratch scratch) {
        data = vector.data();
        offsets = vector.offsets();
        entries = new PlainBytesColumn(new BytesVector(data, offsets, null, null), order);
        int[] narrow = Objects.requireNonNull(vector.codes());
        long[] wide = scratch.longs(narrow.length);
        for (int row = 0; row < wide.length; row++) {
            wide[row] = narrow[row];
        }
        codes = new LongColumn(new LongVector(wide, vector.nulls()), ValueOrder.INTEGERS, scratch);
    }

    @Override
    public void retain(ValueSet values, Selection selection) {
        BytesSet set = (BytesSet) values;
        if (!isSorted() && selection.count() < entries.size()) {
            selection.remove(nulls());
            selection.retainIf(row -> set.contains(data, offsets[code(row)], offsets[code(row) + 1]));
            return;
        }
        Selection accepted = Selection.all(entries.size());
        entries.retain(set, accepted);
        if (accepted.isEmpty()) {
            selection.clear();
        } else {
            RankBitmap bitmap = RankBitmap.of(accepted);
            codes.retain(bitmap.listed() <= FEW_CODES ? bitmap.within(0, entries.size()) : bitmap, selection);
        }
    }

    private int code(int row) {
        return (int) codes.rank(row);
    }

    @Override
    public BytesVector take(int[] rows) {
        return take(rows, rows.length, new int[rows.length]);
    }

    @Override
    public BytesVector take(int[] rows, int count, VectorBuffer buffer) {
        return take(rows, count, buffer.codes(count));
    }

    private BytesVector take(int[] rows, int count, int[] taken) {
        codes.gatherCodes(rows, count, taken);
        return new BytesVector(data, offsets, taken, Bits.take(nulls(), rows, count));
    }

    @Override
    public BytesVector vector() {
        int[] all = new int[size()];
        for (int row = 0; row < all.length; row++) {
            all[row] = code(row);
        }
        return new BytesVector(data, offsets, all, nulls());
    }

    @Override
    public @Nullable Value value(int row) {
        long[] nulls = nulls();
        if (nulls != null && Bits.get(nulls, row)) {
            return null;
        }
        int entry = code(row);
        return new Value.OfBytes(Arrays.copyOfRange(data, offsets[entry], offsets[entry + 1]));
    }

    @Override
    public int[] hashes() {
        int[] byEntry = entries.hashes();
        int[] hashes = new int[size()];
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = byEntry[code(row)];
        }
        return hashes;
    }

    @Override
    public int size() {
        return codes.size();
    }

    @Override
    public long @Nullable [] nulls() {
        return codes.nulls();
    }

    @Override
    public boolean isSorted() {
        return codes.isSorted() && entries.isSorted();
    }

    @Override
    public long retainedBytes() {
        return entries.retainedBytes() + codes.retainedBytes();
    }
}
