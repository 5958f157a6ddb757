package io.tidewater.scan.tail;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A hash table of a fixed size, from hashes to stretches of rows, with a Bloom filter before it. One thread adds to it while
 * others read. Nothing is ever removed: a tail drops the whole table once it has dropped all its pieces.
 *
 * <p>Entries are numbered from 1, and each names the one before it in its bucket. So a bucket yields the newest first.
 */
final class Chains {
    static final int END = 0;

    private static final VarHandle HEAD = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int CHECK = 0;
    private static final int PREVIOUS = 1;
    private static final int PIECE = 2;
    private static final int ROWS = 3;
    private static final int FIELDS = 4;
    private static final int ENTRIES_PER_FILTER_WORD = 4;

    private final int[] heads;
    private final int[] entries;
    private final long[] filter;
    private final int filterShift;
    private final long firstPiece;
    private long lastPiece;
    private int size;

    /** @param capacity a power of two, and at least 8 */
    Chains(int capacity, long firstPiece) {
        heads = new int[capacity];
        entries = new int[FIELDS * (capacity + 1)];
        filter = new long[capacity / ENTRIES_PER_FILTER_WORD];
        filterShift = Long.numberOfLeadingZeros(filter.length - 1);
        this.firstPiece = firstPiece;
        lastPiece = firstPiece;
    }

    /** How many are of this piece or later ones. */
    int entriesFrom(long piece) {
        int count = 0;
        while (count < size && piece(size - count) >= piece) {
            count++;
        }
        return count;
    }

    boolean isFull() {
        return size == heads.length;
    }

    /** Whether it may have entries of these pieces. */
    boolean meets(long fromPiece, long endPiece) {
        return firstPiece < endPiece && lastPiece >= fromPiece;
    }

    long retainedBytes() {
        return (long) Integer.BYTES * (heads.length + entries.length) + (long) Long.BYTES * filter.length;
    }

    void add(long hash, long piece, int firstRow, int rows) {
        int bucket = bucket(hash);
        int at = FIELDS * ++size;
        entries[at + CHECK] = (int) hash;
        entries[at + PREVIOUS] = heads[bucket];
        entries[at + PIECE] = (int) (piece - firstPiece);
        entries[at + ROWS] = firstRow << Short.SIZE | rows;
        lastPiece = piece;
        filter[(int) (hash >>> filterShift)] |= bits(hash);
        HEAD.setRelease(heads, bucket, size);
    }

    /**
     * Sets the lowest bit of {@code found} for those of the first so many codes that it may have.
     *
     * @param words room for the filter's, which are gathered first so that more cache misses overlap
     */
    void sift(long[] codes, int count, long[] words, int[] found) {
        for (int i = 0; i < count; i++) {
            words[i] = wordOf(Codes.hash(codes[i]));
        }
        for (int i = 0; i < count; i++) {
            found[i] |= chanceOf(words[i], Codes.hash(codes[i]));
        }
    }

    private long wordOf(long hash) {
        return filter[(int) (hash >>> filterShift)];
    }

    /** One if it may have the hash, and otherwise zero. */
    private static int chanceOf(long word, long hash) {
        long lacking = ~word & bits(hash);
        return 1 - (int) ((lacking | -lacking) >>> 63);
    }

    /** The newest entry that may have the hash, or {@link #END}. */
    int first(long hash) {
        return chanceOf(wordOf(hash), hash) == 1 ? matching((int) HEAD.getAcquire(heads, bucket(hash)), hash) : END;
    }

    boolean hasAtLeast(int count, long hash) {
        int entry = first(hash);
        for (int met = 1; met < count && entry != END; met++) {
            entry = next(entry, hash);
        }
        return entry != END;
    }

    int next(int entry, long hash) {
        return matching(entries[FIELDS * entry + PREVIOUS], hash);
    }

    long piece(int entry) {
        return firstPiece + entries[FIELDS * entry + PIECE];
    }

    int firstRow(int entry) {
        return entries[FIELDS * entry + ROWS] >>> Short.SIZE;
    }

    int rows(int entry) {
        return (char) entries[FIELDS * entry + ROWS];
    }

    private int matching(int from, long hash) {
        int entry = from;
        while (entry != END && entries[FIELDS * entry + CHECK] != (int) hash) {
            entry = entries[FIELDS * entry + PREVIOUS];
        }
        return entry;
    }

    private int bucket(long hash) {
        return (int) (hash >>> Integer.SIZE) & (heads.length - 1);
    }

    private static long bits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }
}
