package io.tidewater.executor.key;

import static java.util.Objects.requireNonNull;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers strings by their codes alone, until some come that have another {@linkplain ByteValues#codebook codebook} or none. */
final class CodeNumbering implements ColumnNumbering {
    /** Clearing more places for each row costs more than looking at its string. */
    private static final int PLACES_PER_ROW = 64;

    private static final int NULL_CODE = -1;

    private final Representation representation;
    private final Density density;

    /** One with all entries so far. */
    private @Nullable ByteValues book;

    /** At one more than each code, its number. A place counts only if {@link #placeOf} points back, so none need be cleared. */
    private int[] places = {};

    /** For each number one more than its place, and zero beyond those. Its length is a power of two. */
    private int[] placeOf = {};

    private int count;
    private boolean hadNews = true;
    private int numberOfNull = -1;

    /** Takes over, with the same numbers. */
    private @Nullable BytesNumbering spelled;

    CodeNumbering(Representation representation, Density density) {
        this.representation = representation;
        this.density = density;
    }

    @Override
    public void add(Vector values, int[] numbers) {
        var strings = (ByteValues) values;
        if (spelled != null || !takesCodesOf(strings)) {
            spelled().add(values, numbers);
            return;
        }
        int size = strings.size();
        makeRoom(strings);
        int[] codes = requireNonNull(strings.codes());
        int[] nullRows = strings.nulls() == null ? Selections.none() : Selections.whereNull(strings, size);
        if (nullRows.length > 0) {
            codes = Arrays.copyOf(codes, size);
            for (int row : nullRows) {
                codes[row] = NULL_CODE;
            }
        }
        number(codes, size, numbers);
        numberOfNull = nullRows.length > 0 ? numbers[nullRows[0]] : numberOfNull;
    }

    private boolean takesCodesOf(ByteValues strings) {
        Object codebook = strings.codebook();
        return codebook != null
                && (book != null
                        ? codebook.equals(book.codebook())
                        : Loans.areOpen() || strings.entryCount() / PLACES_PER_ROW <= strings.size());
    }

    private void makeRoom(ByteValues strings) {
        int entries = strings.entryCount();
        if (book == null || entries > book.entryCount()) {
            book = strings;
        }
        if (entries >= places.length) {
            places = count == 0 ? Loans.ints(entries + 1) : Loans.grown(places, 2 * entries);
        }
        int most = Math.min(count + strings.size(), book.entryCount() + 1);
        if (most >= placeOf.length) {
            placeOf = Loans.grown(placeOf, 2 * Integer.highestOneBit(most));
        }
    }

    private void number(int[] codes, int size, int[] numbers) {
        int[] known = places;
        int[] back = placeOf;
        int mask = back.length - 1;
        if (!hadNews && areKnown(codes, size, numbers)) {
            return;
        }
        // Many rows may be new, so this has no branch, and no row waits for another.
        int[] missed = Arena.atLeastInts(2 * size);
        int missing = 0;
        for (int row = 0; row < size; row++) {
            int place = codes[row] + 1;
            int number = known[place] & mask;
            int off = back[number] ^ (place + 1);
            numbers[row] = number;
            missed[missing] = row;
            missed[missing + 1] = place;
            missing += ((off | -off) >>> 31) << 1;
        }
        int next = count;
        for (int i = 0; i < missing; i += 2) {
            int place = missed[i + 1];
            int number = known[place] & mask;
            int off = back[number] ^ (place + 1);
            int isNew = (off | -off) >> 31;
            number ^= (number ^ next) & isNew;
            known[place] = number;
            back[number] = place + 1;
            numbers[missed[i]] = number;
            next -= isNew;
        }
        hadNews = next > count;
        count = next;
    }

    private boolean areKnown(int[] codes, int size, int[] numbers) {
        int[] known = places;
        int[] back = placeOf;
        int off = 0;
        for (int row = 0; row < size; row++) {
            int number = known[codes[row] + 1] & (back.length - 1);
            off |= back[number] ^ (codes[row] + 2);
            numbers[row] = number;
        }
        return off == 0;
    }

    private BytesNumbering spelled() {
        if (spelled == null) {
            var all = new BytesNumbering(representation, density);
            if (count > 0) {
                all.add(values(), new int[count]);
            }
            spelled = all;
        }
        return spelled;
    }

    @Override
    public Finder finder() {
        return spelled().finder();
    }

    @Override
    public int count() {
        return spelled != null ? spelled.count() : count;
    }

    @Override
    public int numberOfNull() {
        return spelled != null ? spelled.numberOfNull() : numberOfNull;
    }

    @Override
    public Vector values() {
        if (spelled != null || book == null) {
            return spelled().values();
        }
        int[] codes = Loans.ints(count);
        for (int number = 0; number < count; number++) {
            codes[number] = Math.max(placeOf[number] - 2, 0);
        }
        long[] nulls = numberOfNull < 0 ? null : Bits.allocate(count);
        if (nulls != null) {
            Bits.set(nulls, numberOfNull);
        }
        return book.withCodes(count, codes, nulls);
    }

    @Override
    public long retainedBytes() {
        return Integer.BYTES * ((long) places.length + placeOf.length)
                + (spelled == null ? 0 : spelled.retainedBytes());
    }
}
