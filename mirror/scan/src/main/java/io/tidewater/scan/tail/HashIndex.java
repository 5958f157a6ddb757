package io.tidewater.scan.tail;

import com.google.common.collect.ObjectArrays;
import java.util.Arrays;

/** The {@link Chains} of one column of a tail, or of its key. Only the tail's writer uses it, and hands its tables to readers. */
final class HashIndex {
    private static final int LEAST_ENTRIES = 64;
    private static final int MOST_ENTRIES = 1 << 22;

    private Chains[] tables = {};
    private long firstPiece;

    /** Oldest first. The array is never written to again. */
    Chains[] tables() {
        return tables;
    }

    /** The table to which the piece's next entry goes. A new one has room for about all that are held, so a reader meets few. */
    Chains open(long piece) {
        if (tables.length == 0 || tables[tables.length - 1].isFull()) {
            long held = Arrays.stream(tables)
                    .mapToLong(table -> table.entriesFrom(firstPiece))
                    .sum();
            int wanted = Math.clamp(held + held / 2, LEAST_ENTRIES, MOST_ENTRIES);
            tables = ObjectArrays.concat(tables, new Chains(Integer.highestOneBit(wanted), piece));
        }
        return tables[tables.length - 1];
    }

    void dropBefore(long piece) {
        firstPiece = piece;
        tables = Arrays.stream(tables)
                .filter(table -> table.meets(piece, Long.MAX_VALUE))
                .toArray(Chains[]::new);
    }

    long retainedBytes() {
        return Arrays.stream(tables).mapToLong(Chains::retainedBytes).sum();
    }
}
