package io.tidewater.table.page;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects one column of some rows, in arrays that are used again after {@link #clear}. Pages are unpacked into these, and packed
 * from them. Strings stay codes for as long as all come from one {@link StringTable}, and are spelled out otherwise.
 */
public final class ColumnBuffer {
    private static final long[] NO_LONGS = {};
    private static final int[] NO_INTS = {};

    private final boolean isLong;
    private int size;
    private long[] nulls = NO_LONGS;
    private boolean hasNulls;
    private long[] numbers = NO_LONGS;
    private int[] codes = NO_INTS;
    private @Nullable StringTable table;
    /** A view shows the codes beyond the rows too, so those must not be another table's. */
    private @Nullable StringTable tableOfRest;

    private int codesWritten;

    private byte[] data = {};
    private int[] offsets = {0};

    /** @param isLong whether it holds numbers, and not strings */
    public ColumnBuffer(boolean isLong) {
        this.isLong = isLong;
    }

    public boolean isLong() {
        return isLong;
    }

    public int size() {
        return size;
    }

    public void clear() {
        if (hasNulls) {
            Arrays.fill(nulls, 0);
        }
        hasNulls = false;
        size = 0;
        table = null;
    }

    /** A NULL row holds 0. The array may be longer than the rows. */
    public long[] numbers() {
        return numbers;
    }

    /** The table that its {@link #codes} belong to, or null if it holds none. */
    public @Nullable StringTable table() {
        return table;
    }

    /** A NULL row has some code of the table. The array may be longer than the rows. */
    public int[] codes() {
        return codes;
    }

    /** Null if no row is. */
    public long @Nullable [] nulls() {
        return hasNulls ? nullsFor(size) : null;
    }

    public boolean isNull(int row) {
        return hasNulls && row < (long) nulls.length * Long.SIZE && Bits.get(nulls, row);
    }

    /** The heap that it keeps alive, without its table. */
    public long retainedBytes() {
        return data.length
                + (long) Long.BYTES * (numbers.length + nulls.length)
                + (long) Integer.BYTES * (codes.length + offsets.length);
    }

    public void appendNumber(long number) {
        addNumbers(1)[size - 1] = number;
    }

    public void appendString(byte[] source, int start, int length) {
        addString(source, start, length);
    }

    public void appendCode(StringTable of, int code) {
        if (takesCodesOf(of)) {
            addCodes(of, 1)[size - 1] = code;
        } else {
            StringTable.Storage entries = of.storage();
            addString(entries.data(), entries.offsets()[code], entries.offsets()[code + 1] - entries.offsets()[code]);
        }
    }

    /** @param of a table that has strings, if the other rows may be its codes */
    public void appendNull(@Nullable StringTable of) {
        if (isLong) {
            appendNumber(0);
        } else if (of != null && takesCodesOf(of)) {
            appendCode(of, 0);
        } else {
            var _ = addString(0);
        }
        setNull(size - 1);
    }

    public void append(ColumnVector vector, int from, int to) {
        int at = size;
        switch (vector) {
            case LongVector longs -> System.arraycopy(longs.values(), from, addNumbers(to - from), at, to - from);
            case BytesVector strings -> {
                for (int row = from; row < to; row++) {
                    addString(strings.data(), strings.start(row), strings.isNull(row) ? 0 : strings.length(row));
                }
            }
        }
        copyNulls(vector.nulls(), from, to, at);
    }

    /**
     * Appends all rows as codes of the table, in which each entry that they use is looked up once. Strings that are no
     * dictionary's, or that the table has no room for, are spelled out.
     */
    public void append(ColumnVector vector, StringTable into) {
        int[] coded = vector instanceof BytesVector strings && takesCodesOf(into) ? codesIn(into, strings) : null;
        if (coded == null) {
            append(vector, 0, vector.size());
            return;
        }
        int at = size;
        System.arraycopy(coded, 0, addCodes(into, coded.length), at, coded.length);
        copyNulls(vector.nulls(), 0, coded.length, at);
    }

    private static int @Nullable [] codesIn(StringTable into, BytesVector strings) {
        int[] entries = strings.codes();
        if (entries == null || (into.size() == 0 && strings.nullCount() == entries.length)) {
            return null;
        }
        int[] known = new int[strings.entryCount()];
        for (int row = 0; row < entries.length; row++) {
            known[entries[row]] |= strings.isNull(row) ? 0 : 1;
        }
        if (!into.internAll(strings.data(), strings.offsets(), known)) {
            return null;
        }
        int[] coded = new int[entries.length];
        for (int row = 0; row < coded.length; row++) {
            coded[row] = known[entries[row]];
        }
        return coded;
    }

    public void append(ColumnBuffer other, int from, int to) {
        int at = size;
        if (isLong) {
            System.arraycopy(other.numbers, from, addNumbers(to - from), at, to - from);
        } else if (other.table != null && takesCodesOf(other.table)) {
            System.arraycopy(other.codes, from, addCodes(other.table, to - from), at, to - from);
        } else if (other.table == null && table == null) {
            int start = other.offsets[from];
            int shift = offsets[size] - start;
            addStrings(to - from, other.offsets[to] - start);
            System.arraycopy(other.data, start, data, start + shift, other.offsets[to] - start);
            for (int i = 1; i <= to - from; i++) {
                offsets[at + i] = other.offsets[from + i] + shift;
            }
        } else {
            for (int row = from; row < to; row++) {
                addString(other.data(), other.start(row), other.length(row));
            }
        }
        copyNulls(other.nulls(), from, to, at);
    }

    /** Appends the other's rows {@code rows[from..to)}, which may be in any order. */
    public void append(ColumnBuffer other, int[] rows, int from, int to) {
        int shift = size - from;
        if (isLong) {
            long[] target = addNumbers(to - from);
            for (int i = from; i < to; i++) {
                target[shift + i] = other.numbers[rows[i]];
            }
        } else if (other.table != null && takesCodesOf(other.table)) {
            int[] target = addCodes(other.table, to - from);
            for (int i = from; i < to; i++) {
                target[shift + i] = other.codes[rows[i]];
            }
        } else if (other.table == null && table == null) {
            gatherStrings(other, rows, from, to);
        } else {
            for (int i = from; i < to; i++) {
                addString(other.data(), other.start(rows[i]), other.length(rows[i]));
            }
        }
        for (int i = from; other.hasNulls && i < to; i++) {
            if (other.isNull(rows[i])) {
                setNull(shift + i);
            }
        }
    }

    /** The lengths come first, so that the processor fetches many at once. */
    private void gatherStrings(ColumnBuffer other, int[] rows, int from, int to) {
        int shift = size - from;
        addStrings(to - from, 0);
        for (int i = from; i < to; i++) {
            offsets[shift + i + 1] =
                    Math.addExact(offsets[shift + i], other.offsets[rows[i] + 1] - other.offsets[rows[i]]);
        }
        addStrings(0, 0);
        for (int i = from; i < to; i++) {
            int start = offsets[shift + i];
            System.arraycopy(other.data, other.offsets[rows[i]], data, start, offsets[shift + i + 1] - start);
        }
    }

    /** Adds rows, with room for so many bytes, whose offsets and bytes the caller writes. */
    private void addStrings(int count, int bytes) {
        int end = Math.addExact(offsets[size], bytes);
        if (end > data.length) {
            data = Arrays.copyOf(data, Math.max(end, 2 * data.length));
        }
        size += count;
        if (size >= offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(size + 1, 2 * offsets.length));
        }
    }

    /** Its rows, as the start of a vector that may be longer and holds until the buffer changes. Codes keep their table's arrays. */
    public ColumnVector view() {
        if (isLong) {
            return new LongVector(numbers, hasNulls ? nullsFor(numbers.length) : null);
        }
        if (table != null) {
            BytesVector entries = table.entries();
            return entries.withCodes(codes, hasNulls ? nullsFor(codes.length) : null);
        }
        // Readers take the rest for entries too.
        Arrays.fill(offsets, size + 1, offsets.length, offsets[size]);
        return new BytesVector(data, offsets, null, hasNulls ? nullsFor(offsets.length) : null);
    }

    /** Its rows, in a vector that may be kept. A dictionary with more entries than there are rows is cut to those in use. */
    public ColumnVector copy() {
        long[] ownNulls = hasNulls ? Arrays.copyOf(nulls, (size + Long.SIZE - 1) / Long.SIZE) : null;
        if (isLong) {
            return new LongVector(Arrays.copyOf(numbers, size), ownNulls);
        }
        if (table == null) {
            return new BytesVector(
                    Arrays.copyOf(data, offsets[size]), Arrays.copyOf(offsets, size + 1), null, ownNulls);
        }
        BytesVector entries = table.entries();
        int[] ownCodes = Arrays.copyOf(codes, size);
        if (entries.size() > size) {
            entries = entries.take(renumber(ownCodes));
        }
        return entries.withCodes(ownCodes, ownNulls);
    }

    /** Numbers the codes in the order of their first rows, and returns the former ones. */
    public static int[] renumber(int[] codes) {
        int[] slots = new int[4 * Integer.highestOneBit(codes.length + 1)];
        int[] former = new int[codes.length];
        int mask = slots.length - 1;
        int count = 0;
        for (int row = 0; row < codes.length; row++) {
            int slot = (codes[row] * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
            while (slots[slot] != 0 && former[slots[slot] - 1] != codes[row]) {
                slot = (slot + 1) & mask;
            }
            if (slots[slot] == 0) {
                former[count++] = codes[row];
                slots[slot] = count;
            }
            codes[row] = slots[slot] - 1;
        }
        return Arrays.copyOf(former, count);
    }

    /** The array that holds its strings. */
    public byte[] data() {
        return table == null ? data : table.storage().data();
    }

    public int start(int row) {
        return table == null ? offsets[row] : table.storage().offsets()[codes[row]];
    }

    /** Zero for NULL. */
    public int length(int row) {
        if (table == null) {
            return offsets[row + 1] - offsets[row];
        }
        int[] ends = table.storage().offsets();
        return isNull(row) ? 0 : ends[codes[row] + 1] - ends[codes[row]];
    }

    /** The lengths of the rows {@code [from, to)} together. */
    public long stringBytes(int from, int to) {
        if (table == null) {
            return (long) offsets[to] - offsets[from];
        }
        int[] ends = table.storage().offsets();
        long bytes = 0;
        for (int row = from; row < to; row++) {
            bytes += isNull(row) ? 0 : ends[codes[row] + 1] - ends[codes[row]];
        }
        return bytes;
    }

    /** Adds rows, whose values the caller writes to the array. */
    public long[] addNumbers(int count) {
        size += count;
        if (size > numbers.length) {
            numbers = Arrays.copyOf(numbers, Math.max(size, 2 * numbers.length));
        }
        return numbers;
    }

    public boolean takesCodesOf(StringTable other) {
        return size == 0 || other.equals(table);
    }

    /** Adds rows, whose codes the caller writes to the array. */
    public int[] addCodes(StringTable of, int count) {
        if (!of.equals(tableOfRest)) {
            Arrays.fill(codes, 0, codesWritten, 0);
            codesWritten = 0;
            tableOfRest = of;
        }
        table = of;
        size += count;
        codesWritten = Math.max(codesWritten, size);
        if (size > codes.length) {
            codes = Arrays.copyOf(codes, Math.max(size, 2 * codes.length));
        }
        return codes;
    }

    void addString(byte[] source, int start, int length) {
        byte[] target = addString(length);
        System.arraycopy(source, start, target, offsets[size - 1], length);
    }

    /** Adds a row, whose bytes the caller writes to the array from its {@link #start}. */
    byte[] addString(int length) {
        if (table != null) {
            spellOut();
        }
        addStrings(1, length);
        offsets[size] = offsets[size - 1] + length;
        return data;
    }

    /** Adds rows with room for so many bytes of {@link #data}. The caller writes those, and the rows' ends to the array. */
    int[] addStringRows(int count, int bytes) {
        if (table != null) {
            spellOut();
        }
        addStrings(count, bytes);
        return offsets;
    }

    private void spellOut() {
        StringTable.Storage entries = requireNonNull(table).storage();
        int rows = size;
        table = null;
        size = 0;
        for (int row = 0; row < rows; row++) {
            int start = entries.offsets()[codes[row]];
            addString(entries.data(), start, isNull(row) ? 0 : entries.offsets()[codes[row] + 1] - start);
        }
    }

    void setNull(int row) {
        Bits.set(nullsFor(row + 1), row);
        hasNulls = true;
        if (isLong) {
            numbers[row] = 0;
        }
    }

    private long[] nullsFor(int rows) {
        int words = (rows + Long.SIZE - 1) / Long.SIZE;
        if (words > nulls.length) {
            nulls = Arrays.copyOf(nulls, Math.max(words, 2 * nulls.length));
        }
        return nulls;
    }

    private void copyNulls(long @Nullable [] source, int from, int to, int at) {
        for (int row = from; source != null && (row = Bits.nextSet(source, row, to)) < to; row++) {
            setNull(at + row - from);
        }
    }
}
