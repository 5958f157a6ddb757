package io.tidewater.scan.column;

import static java.util.Objects.requireNonNull;

import io.tidewater.scan.cache.Pieces;
import io.tidewater.table.codec.Words;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Scratch;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings as a packed code for each row. The codes are those of the column's one table, so that they mean the same in all row
 * groups, pages and the tail. Keys, and strings for which that has no room, keep their row group's own dictionary.
 */
final class CodedColumn implements DecodedColumn {
    /** With so many times more entries than rows, a reader gets just its rows' strings. */
    private static final int ENTRIES_PER_ROW = 4;

    /** So many entries in order are no categories, but a parent's keys. */
    private static final int MANY_ENTRIES = 64;

    private static final int SAMPLED_ROWS = 2048;
    private static final int FEWEST_REPEATS = 8;

    private final NumberColumn codes;
    private final @Nullable StringTable table;
    private final @Nullable StringColumn own;

    /** All its codes are lower. */
    private final int entryCount;

    private CodedColumn(NumberColumn codes, @Nullable StringTable table, @Nullable StringColumn own) {
        this.codes = codes;
        this.table = table;
        this.own = own;
        entryCount = table != null ? table.size() : requireNonNull(own).size();
    }

    static CodedColumn of(
            BytesVector vector,
            ValueOrder order,
            @Nullable StringTable shared,
            Pieces pieces,
            Supplier<BytesVector> again) {
        try (var scratch = new Scratch()) {
            CodedColumn common = shared == null || looksLikeKeys(vector) ? null : in(shared, vector, pieces, again);
            if (common != null) {
                return common;
            }
            return new CodedColumn(
                    new NumberColumn(
                            codesOf(vector, null, scratch),
                            ValueOrder.INTEGERS,
                            pieces,
                            () -> codesOf(again.get(), null, Scratch.NONE)),
                    null,
                    new StringColumn(entriesOf(vector), order, pieces, () -> entriesOf(again.get())));
        }
    }

    /** Strings that repeat too little for a row group's dictionary may still be few in the whole column. */
    static DecodedColumn ofPlain(
            BytesVector vector,
            ValueOrder order,
            @Nullable StringTable shared,
            Pieces pieces,
            Supplier<BytesVector> again) {
        CodedColumn common = shared != null && repeats(vector) ? in(shared, vector, pieces, again) : null;
        return common != null ? common : new StringColumn(vector, order, pieces, again);
    }

    /** Whether its first rows meet as often as they would if drawn from no more strings than a table has room for. */
    private static boolean repeats(BytesVector vector) {
        int rows = Math.min(vector.size(), SAMPLED_ROWS);
        long[] seen = new long[2 * SAMPLED_ROWS];
        long repeats = 0;
        long last = 0;
        for (int row = 0; row < rows; row++) {
            long hash = Words.quickHash(vector.data(), vector.start(row), vector.length(row)) | 1;
            int slot = (int) (hash >>> Long.numberOfLeadingZeros(seen.length - 1L));
            repeats += seen[slot] == hash && hash != last && !vector.isNull(row) ? 1 : 0;
            seen[slot] = hash;
            last = hash;
        }
        return repeats >= Math.max(FEWEST_REPEATS, (long) rows * rows / Dictionaries.MOST_ENTRIES / 2);
    }

    /** Null if the table has no room. */
    private static @Nullable CodedColumn in(
            StringTable table, BytesVector vector, Pieces pieces, Supplier<BytesVector> again) {
        try (var scratch = new Scratch()) {
            LongVector codes = codesIn(table, vector, scratch);
            Supplier<LongVector> same = () -> requireNonNull(codesIn(table, again.get(), Scratch.NONE));
            return codes == null
                    ? null
                    : new CodedColumn(new NumberColumn(codes, ValueOrder.INTEGERS, pieces, same), table, null);
        }
    }

    private static boolean looksLikeKeys(BytesVector vector) {
        int[] given = requireNonNull(vector.codes());
        for (int row = 1; row < given.length; row++) {
            if (given[row] < given[row - 1]) {
                return false;
            }
        }
        return vector.entryCount() > MANY_ENTRIES;
    }

    private static @Nullable LongVector codesIn(StringTable table, BytesVector vector, Scratch scratch) {
        var entries = new ColumnBuffer(false);
        int[] each = Selection.all(vector.entryCount()).rows();
        entries.append(new BytesVector(vector.data(), vector.offsets(), each, null), table);
        return entries.table() == null ? null : codesOf(vector, entries.codes(), scratch);
    }

    private static LongVector codesOf(BytesVector vector, int @Nullable [] translation, Scratch scratch) {
        long[] wide = scratch.longs(vector.size());
        for (int row = 0; row < wide.length; row++) {
            wide[row] = translation == null ? vector.entry(row) : translation[vector.entry(row)];
        }
        return new LongVector(wide, vector.nulls());
    }

    private static BytesVector entriesOf(BytesVector vector) {
        return new BytesVector(vector.data(), vector.offsets(), null, null);
    }

    @Override
    public void retain(ValueSet values, Selection selection) {
        BytesSet set = (BytesSet) values;
        int selected = selection.count();
        ValueSet accepted = table != null
                ? set.codesIn(table, entryCount, selected)
                : selected >= entryCount || isSorted() ? accepted(requireNonNull(own), set) : null;
        if (accepted != null) {
            codes.retain(accepted, selection);
        } else {
            int[] rows = selection.rows();
            Selection passed = Selection.all(rows.length);
            new UnpackedColumn(take(rows), set.order).retain(set, passed);
            selection.retainAmong(rows, rows.length, passed.words);
        }
    }

    private static ValueSet accepted(StringColumn entries, BytesSet set) {
        Selection accepted = Selection.all(entries.size());
        entries.retain(set, accepted);
        return RankBitmap.of(accepted);
    }

    @Override
    public BytesVector take(int[] rows) {
        int[] taken = new int[rows.length];
        long[] nulls = codes.takeCodes(null, rows, rows.length, false, taken);
        BytesVector entries;
        if ((table != null ? table.size() : entryCount) <= Math.max(MANY_ENTRIES, ENTRIES_PER_ROW * rows.length)) {
            entries = table != null ? table.entries() : requireNonNull(own).vector();
        } else {
            int[] used = ColumnBuffer.renumber(taken);
            entries = table != null
                    ? table.entries().take(used)
                    : requireNonNull(own).take(used);
        }
        return entries.withCodes(taken, nulls);
    }

    @Override
    public BytesVector take(int[] rows, int count, VectorBuffer buffer) {
        return take(null, rows, count, buffer);
    }

    @Override
    public BytesVector take(@Nullable Selection among, int[] rows, int count, VectorBuffer buffer) {
        if (own != null && !buffer.hasDictionaryOf(own) && entryCount / ENTRIES_PER_ROW > count) {
            return take(Arrays.copyOf(rows, count));
        }
        BytesVector entries = own == null ? buffer.dictionaryOf(requireNonNull(table)) : buffer.dictionaryOf(own);
        int[] taken = buffer.codes(count);
        long[] nulls = codes.takeCodes(among, rows, count, true, taken);
        return entries.withCodes(taken, nulls);
    }

    @Override
    public BytesVector vector() {
        return take(Selection.all(size()).rows());
    }

    @Override
    public int[] hashes() {
        return new UnpackedColumn(vector(), ValueOrder.BYTES).hashes();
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
        return own != null && codes.isSorted() && own.isSorted();
    }

    @Override
    public long retainedBytes() {
        return codes.retainedBytes() + (own == null ? 0 : own.retainedBytes());
    }

    @Override
    public void evicted() {
        codes.evicted();
        if (own != null) {
            own.evicted();
        }
    }
}
