package io.tidewater.table.page;

/** How a page holds one column. The order of the constants is part of the stored format. */
public enum ChunkForm {
    NUMBERS,
    /** Numbers that stand for the entries of a {@link Dictionary}. */
    CODES,
    /** Values of 16 bytes, as the numbers of their first and of their second halves. */
    HALVES,
    STRINGS,

    /** Numbers that the codes of another column stand for. No chunk is stored in this form. */
    LOOKED_UP;

    /** Added to the form's number if a bit for each row follows. */
    static final int HAS_NULLS = 0x40;

    private static final ChunkForm[] ALL = values();

    static ChunkForm of(int tag) {
        return ALL[tag & ~HAS_NULLS];
    }
}
