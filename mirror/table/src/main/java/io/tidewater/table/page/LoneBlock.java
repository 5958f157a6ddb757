package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;

/** Numbers that are packed as a page of one block, for a reader that keeps blocks apart. It serves one thread at a time. */
public final class LoneBlock {
    /** With the slack that readers need. */
    public static final int MOST_BYTES = PackedNumbers.HEAD_BYTES + Blocks.ROWS * Long.BYTES + BitFields.SLACK;

    private final NumberPacker packer = new NumberPacker();
    private final PackedNumbers numbers = new PackedNumbers();
    private final byte[] bytes = new byte[MOST_BYTES];

    /** Appends the first so many values, which are at most a block's. */
    public void pack(long[] values, int count, ByteOutput out) {
        packer.pack(values, count, out);
    }

    /** Where a block that is to be {@linkplain #open opened} goes. */
    public byte[] bytes() {
        return bytes;
    }

    /** Its one block has the number 0. */
    public PackedNumbers open(int count) {

        var _ = numbers.view(bytes, 0, count);
        return numbers;
    }

    /** One value of an open block that has no stretches. */
    public long get(int row, long least, long greatest) {
        int width = BitFields.width(greatest - least);
        return least + BitFields.get(bytes, PackedNumbers.HEAD_BYTES, row * width, BitFields.mask(width));
    }
}
