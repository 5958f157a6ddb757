package io.tidewater.scan.column;

import io.tidewater.scan.cache.Piece;
import io.tidewater.scan.cache.Pieces;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.vector.Bits;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a packed column, which begin with a bit for each row if any is NULL. A reader that meets them evicted has them
 * packed again, onto the heap, where they last only as long as the column is held.
 */
final class PackedBytes {
    final int rows;
    final boolean hasNulls;

    private final Piece piece;
    private final Supplier<ByteOutput> again;
    private volatile byte @Nullable [] remade;

    /** @param again gives the very same bytes, and may read the store */
    PackedBytes(ByteOutput packed, int rows, boolean hasNulls, Pieces pieces, Supplier<ByteOutput> again) {
        this.rows = rows;
        this.hasNulls = hasNulls;
        this.again = again;
        piece = pieces.copyOf(packed.array(), packed.size());
    }

    static void writeNulls(long @Nullable [] nulls, int rows, ByteOutput out) {
        for (int word = 0; nulls != null && word * Long.SIZE < rows; word++) {
            out.writeLong(nulls[word]);
        }
    }

    /** Where the values begin. */
    int start() {
        return hasNulls ? Long.BYTES * Math.ceilDiv(rows, Long.SIZE) : 0;
    }

    void read(int from, byte[] target, int at, int length) {
        byte[] own = remade;
        if (own == null && piece.copyTo(from, target, at, length)) {
            return;
        }
        if (own == null) {
            own = again.get().toByteArray();
            if (own.length != piece.length()) {
                throw new IllegalStateException(
                        "A column of %d bytes came back with %d".formatted(piece.length(), own.length));
            }
            remade = own;
        }
        System.arraycopy(own, from, target, at, length);
    }

    long @Nullable [] nulls() {
        if (!hasNulls) {
            return null;
        }
        long[] nulls = Bits.allocate(rows);
        try (var space = Workspace.borrow()) {
            for (int first = 0; first < nulls.length; first += Workspace.WORDS) {
                byte[] words = readNulls(first, space);
                for (int word = first; word < Math.min(nulls.length, first + Workspace.WORDS); word++) {
                    nulls[word] = Words.littleLong(words, (word - first) * Long.BYTES);
                }
            }
        }
        return nulls;
    }

    void removeNulls(Selection selection, Workspace space) {
        long[] selected = selection.words;
        for (int first = 0; hasNulls && first < selected.length; first += Workspace.WORDS) {
            byte[] words = readNulls(first, space);
            for (int word = first; word < Math.min(selected.length, first + Workspace.WORDS); word++) {
                selected[word] &= ~Words.littleLong(words, (word - first) * Long.BYTES);
            }
        }
    }

    /** The bits of the first so many rows, or null if none is set. */
    long @Nullable [] nulls(int[] chosen, int count, Workspace space) {
        if (!hasNulls) {
            return null;
        }
        long[] taken = Bits.allocate(count);
        byte[] bits = space.block.bytes();
        for (int i = 0, open = -1; i < count; i++) {
            int first = (chosen[i] >>> 6) & -Workspace.WORDS;
            if (first != open) {
                var _ = readNulls(first, space);
                open = first;
            }
            taken[i >>> 6] |= ((bits[(chosen[i] >>> 3) - first * Long.BYTES] >>> (chosen[i] & 7)) & 1L) << i;
        }
        return Bits.count(taken) == 0 ? null : taken;
    }

    private byte[] readNulls(int firstWord, Workspace space) {
        int from = firstWord * Long.BYTES;
        read(from, space.block.bytes(), 0, Math.min(Workspace.WORDS * Long.BYTES, start() - from));
        return space.block.bytes();
    }

    long retainedBytes() {
        return piece.retainedBytes();
    }

    void free() {
        piece.evicted();
    }
}
