package io.tidewater.table.key;

import com.google.common.collect.Iterables;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/** Keys that are so long that their copies in a merge would outweigh the rows. Such rows are merged a piece of a block at a time. */
public final class LongKeys {
    /** Keys are short if their strings take no more than this on average. */
    public static final int SHORT_BYTES = 64;

    private static final int PIECES = 16;
    private static final int LEAST_PIECE_BYTES = 8 << 10;
    private static final int MOST_PIECE_BYTES = 256 << 10;

    /** The keys of a piece, the same joined with the others and then sorted, and those of the result before. */
    private static final int COPIES = 4;

    private LongKeys() {}

    /** The bytes of the strings in rows {@code [from, to)} of a key's columns. */
    public static long stringBytes(List<? extends ColumnVector> keyColumns, int from, int to) {
        long total = 0;
        for (ColumnVector column : keyColumns) {
            total += column instanceof BytesVector strings ? strings.valueBytes(from, to) : 0;
        }
        return total;
    }

    /** By how much so many keys are longer than short ones can be. */
    public static long excessBytes(List<? extends ColumnVector> keyColumns, int rows) {
        return Math.max(0, stringBytes(keyColumns, 0, rows) - (long) SHORT_BYTES * rows);
    }

    /** The most heap that a merge takes for the long keys of a block of this size, beside the block. */
    public static long mergeBytes(long blockBytes) {
        return COPIES * Math.min(blockBytes, pieceBytes(blockBytes));
    }

    /** The block itself if its keys are short, or else slices of it, which share its strings. It keeps none that it has given. */
    public static Iterator<RowBlock> pieces(RowBlock block, List<? extends ColumnVector> keyColumns) {
        Queue<RowBlock> pieces = new ArrayDeque<>();
        if (excessBytes(keyColumns, block.size()) == 0) {
            pieces.add(block);
        } else {
            long most = pieceBytes(stringBytes(keyColumns, 0, block.size()));
            long taken = 0;
            for (int from = 0, to = 1; to <= block.size(); to++) {
                taken += stringBytes(keyColumns, to - 1, to);
                if (taken >= most || to == block.size()) {
                    pieces.add(block.slice(from, to));
                    from = to;
                    taken = 0;
                }
            }
        }
        return Iterables.consumingIterable(pieces).iterator();
    }

    private static long pieceBytes(long bytes) {
        return Math.clamp(bytes / PIECES, LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
    }
}
