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
    private static final int PLACES_PER_ROW = 256;

    private static final int NULL_CODE = -1;

    private final Representation representation;
    private final Density density;

    /** One with all entries so far. */
    private @Nullable ByteValues book;

    /** At one more than each code, one more than its number, or 0. */
    private int[] places = {};

    /** By their numbers. */
    private int[] codesMet = {};

    private int count;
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
                        : strings.entryCount() / PLACES_PER_ROW <= strings.size());
    }

    private void makeRoom(ByteValues strings) {
        int entries = strings.entryCount();
        if (book == null || entries > book.entryCount()) {
            book = strings;
        }
        if (entries >= places.length) {
            places = Loans.grown(places, count == 0 ? entries + 1 : 2 * entries);
        }
    }

    /** Many rows may be new, so its loops have no branch. */
    private void number(int[] codes, int size, int[] numbers) {
        int[] known = places;
        int signs = 0;
        for (int row = 0; row < size; row++) {
            numbers[row] = known[codes[row] + 1] - 1;
            signs |= numbers[row];
        }
        if (signs >= 0) {
            return;
        }
        int[] missed = Arena.atLeastInts(size);
        int missing = 0;
        for (int row = 0; row < size; row++) {
            missed[missing] = row;
            missing += numbers[row] >>> 31;
        }
        int most = Math.min(count + missing, known.length);
        if (most > codesMet.length) {
            codesMet = Loans.grown(codesMet, Math.min(2 * most, known.length));
        }
        int next = count;
        for (int i = 0; i < missing; i++) {
            int code = codes[missed[i]];
            int number = known[code + 1] - 1;
            int isNew = number >> 31;
            number ^= (number ^ next) & isNew;
            known[code + 1] = number + 1;
            codesMet[number] = code;
            numbers[missed[i]] = number;
            next -= isNew;
        }
        count = next;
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
            codes[number] = Math.max(codesMet[number], 0);
        }
        long[] nulls = numberOfNull < 0 ? null : Bits.allocate(count);
        if (nulls != null) {
            Bits.set(nulls, numberOfNull);
        }
        return book.withCodes(count, codes, nulls);
    }

    @Override
    public long retainedBytes() {
        return Integer.BYTES * ((long) places.length + codesMet.length)
                + (spelled == null ? 0 : spelled.retainedBytes());
    }
}
