package io.tidewater.table.page;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BulkLoops;
import org.jspecify.annotations.Nullable;

/** One column of the page that a {@link PageReader} has open. Rows are counted from the start of their block. */
public final class PackedColumn {
    /** Room for a block's numbers, which a reader's columns share. */
    record Scratch(long[] first, long[] second, long[] whole) {
        Scratch() {
            this(new long[Blocks.ROWS], new long[Blocks.ROWS], new long[Blocks.ROWS]);
        }
    }

    private static final int NO_NULLS = -1;

    private final Scratch scratch;
    private final PackedNumbers numbers = new PackedNumbers();
    private final PackedNumbers secondHalves = new PackedNumbers();
    private final PackedStrings strings = new PackedStrings();
    private ChunkForm form = ChunkForm.NUMBERS;
    private byte[] bytes = {};
    private int rows;
    private int nulls;
    private @Nullable Dictionary dictionary;
    private int[] lookedUp = {};

    PackedColumn(Scratch scratch) {
        this.scratch = scratch;
    }

    void view(byte[] packed, int from, int count) {
        bytes = packed;
        rows = count;
        form = ChunkForm.of(packed[from]);
        nulls = (packed[from] & ChunkForm.HAS_NULLS) == 0 ? NO_NULLS : from + 1;
        dictionary = null;
        int values = from + 1 + (hasNulls() ? Long.BYTES * ((count + Long.SIZE - 1) / Long.SIZE) : 0);
        switch (form) {
            case NUMBERS, CODES, LOOKED_UP -> numbers.view(packed, values, count);
            case HALVES -> secondHalves.view(packed, numbers.view(packed, values, count), count);
            case STRINGS -> strings.view(packed, values, count);
        }
    }

    void use(Dictionary ofCodes) {
        dictionary = ofCodes;
    }

    /** It has viewed the codes of the lookup's base. */
    void use(Lookup lookup) {
        dictionary = lookup.strings();
        lookedUp = lookup.values();
        form = dictionary == null ? ChunkForm.LOOKED_UP : ChunkForm.CODES;
    }

    long retainedBytes() {
        return strings.retainedBytes();
    }

    public ChunkForm form() {
        return form;
    }

    /** Its values, its codes as they are stored, or its first halves. {@link ChunkForm#STRINGS} has none. */
    public PackedNumbers numbers() {
        return numbers;
    }

    /** Only of {@link ChunkForm#HALVES}. */
    public PackedNumbers secondHalves() {
        return secondHalves;
    }

    /** Only of {@link ChunkForm#CODES}. */
    public Dictionary dictionary() {
        return requireNonNull(dictionary);
    }

    /** Whether any row of the page is NULL. */
    public boolean hasNulls() {
        return nulls != NO_NULLS;
    }

    public boolean isNull(int block, int row) {
        return hasNulls() && (bytes[nulls + ((block * Blocks.ROWS + row) >>> 3)] >>> (row & 7) & 1) != 0;
    }

    /** Appends all rows of the page. */
    public void readAll(ColumnBuffer into) {
        for (int block = 0; block < Blocks.count(rows); block++) {
            read(block, into);
        }
    }

    /** Appends all rows of a block. */
    public void read(int block, ColumnBuffer into) {
        read(block, null, Blocks.rows(rows, block), into);
    }

    /**
     * Appends so many rows of a block.
     *
     * @param chosen ascending rows, or null if they are all
     */
    public void read(int block, int @Nullable [] chosen, int count, ColumnBuffer into) {
        int at = into.size();
        int[] some = count == Blocks.rows(rows, block) ? null : chosen;
        switch (form) {
            case NUMBERS -> unpack(numbers, block, some, count, into.addNumbers(count), at);
            case LOOKED_UP -> lookUp(block, some, count, into.addNumbers(count), at);
            case CODES -> readCodes(block, some, count, into);
            case HALVES -> readHalves(block, some, count, into);
            case STRINGS -> strings.read(block, some, count, scratch.first, into);
        }
        for (int i = 0; hasNulls() && i < count; i++) {
            if (isNull(block, some == null ? i : some[i])) {
                into.setNull(at + i);
            }
        }
    }

    private void lookUp(int block, int @Nullable [] chosen, int count, long[] into, int at) {
        unpack(numbers, block, chosen, count, into, at);
        int[] values = lookedUp;
        for (int i = at; i < at + count; i++) {
            into[i] = values[(int) into[i]];
        }
    }

    private void readCodes(int block, int @Nullable [] chosen, int count, ColumnBuffer into) {
        long[] stored = scratch.first;
        unpack(numbers, block, chosen, count, stored, 0);
        StringTable table = dictionary().table();
        int[] translation = dictionary().translation();
        if (!into.takesCodesOf(table)) {
            StringTable.Storage entries = table.storage();
            for (int i = 0; i < count; i++) {
                int code = translation == null ? (int) stored[i] : translation[(int) stored[i]];
                int start = entries.offsets()[code];
                int length = isNull(block, chosen == null ? i : chosen[i]) ? 0 : entries.offsets()[code + 1] - start;
                into.addString(entries.data(), start, length);
            }
            return;
        }
        int at = into.size();
        int[] codes = into.addCodes(table, count);
        if (translation == null) {
            BulkLoops.best().narrow(stored, count, codes, at);
        } else {
            for (int i = 0; i < count; i++) {
                codes[at + i] = translation[(int) stored[i]];
            }
        }
    }

    private void readHalves(int block, int @Nullable [] chosen, int count, ColumnBuffer into) {
        unpack(numbers, block, chosen, count, scratch.first, 0);
        unpack(secondHalves, block, chosen, count, scratch.second, 0);
        for (int i = 0; i < count; i++) {
            if (isNull(block, chosen == null ? i : chosen[i])) {
                var _ = into.addString(0);
            } else {
                byte[] target = into.addString(Values.WIDE_BYTES);
                int at = into.start(into.size() - 1);
                Words.putBigLong(target, at, scratch.first[i]);
                Words.putBigLong(target, at + Long.BYTES, scratch.second[i]);
            }
        }
    }

    private void unpack(PackedNumbers from, int block, int @Nullable [] chosen, int count, long[] into, int at) {
        if (chosen == null) {
            from.unpack(block, into, at);
        } else if (2 * count > Blocks.rows(rows, block)) {
            long[] whole = scratch.whole;
            from.unpack(block, whole, 0);
            for (int i = 0; i < count; i++) {
                into[at + i] = whole[chosen[i]];
            }
        } else {
            from.gather(block, chosen, count, into, at);
        }
    }
}
