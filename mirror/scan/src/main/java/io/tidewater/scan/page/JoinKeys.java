package io.tidewater.scan.page;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.tail.Codes;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.KeyRanks;
import io.tidewater.table.vector.KeySpacing;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The different values of a join column, without NULL, each with a number. Unlike a {@link ValueSet} it seldom sorts them:
 * numbers that lie close enough have {@link KeyRanks}, and all else is hashed. It does not suit floats.
 */
public final class JoinKeys {
    private static final int LEAST_CAPACITY = 8;
    private static final int BYTES_PER_NUMBER = 20;
    private static final int BYTES_PER_STRING = 28;

    /** So few leave most blocks between them, which their order then rules out. */
    private static final int MOST_SORTED = 64;

    private long[] codes = {};

    /** The number of a key plus one, by open addressing. At most half are in use. */
    private int[] slots = {};

    private final KeySpacing spacing = new KeySpacing();
    private @Nullable KeyRanks ranks;
    private int size;
    private boolean ascends;
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;

    /** Absent for numbers, which are their own codes. */
    private byte @Nullable [] data;

    private int[] offsets = {};

    private JoinKeys(boolean isLong) {
        data = isLong ? null : new byte[0];
    }

    public static JoinKeys none(boolean isLong) {
        return of(isLong, 0, _ -> {});
    }

    /** @param vectors shows each vector, with its number of rows, to what it is given */
    public static JoinKeys of(boolean isLong, int expected, Consumer<ObjIntConsumer<ColumnVector>> vectors) {
        var keys = new JoinKeys(isLong);
        keys.resize(Math.max(expected, LEAST_CAPACITY));
        vectors.accept(isLong ? keys::appendNumbers : keys::addStrings);
        if (isLong) {
            keys.indexNumbers();
        }
        return keys;
    }

    public int size() {
        return size;
    }

    /** The {@link Codes} of the keys, at the start of an array that must not be written to. */
    public long[] codes() {
        return codes;
    }

    /** False only if they are numbers, and none lies within the bounds. */
    boolean mayMeet(long min, long max) {
        if (ascends) {
            int place = Arrays.binarySearch(codes, 0, size, min);
            return place >= 0 || (~place < size && codes[~place] <= max);
        }
        return size > 0 && (data != null || (least <= max && greatest >= min));
    }

    private void appendNumbers(ColumnVector vector, int count) {
        if (size + count > codes.length) {
            resize(Math.max(size + count, size + size / 2));
        }
        long[] values = ((LongVector) vector).values();
        if (vector.nulls() == null) {
            System.arraycopy(values, 0, codes, size, count);
            size += count;
            return;
        }
        for (int row = 0; row < count; row++) {
            codes[size] = values[row];
            size += vector.isNull(row) ? 0 : 1;
        }
    }

    /** It drops those that repeat. */
    private void indexNumbers() {
        KeyRanks ranked = KeyRanks.of(codes, size, 0);
        ascends = ranked != null || size <= MOST_SORTED;
        if (ranked != null) {
            ranks = ranked;
            size = ranked.size();
            ranked.list(codes);
            return;
        }
        int count = size;
        if (ascends) {
            Arrays.sort(codes, 0, count);
        }
        for (int i = 0; i < count; i++) {
            least = Math.min(least, codes[i]);
            greatest = Math.max(greatest, codes[i]);
        }
        size = 0;
        arrange(Math.max(count, LEAST_CAPACITY), count == 0 ? 0 : greatest - least);
        for (int i = 0; i < count; i++) {
            if (numberOf(codes[i], null, 0, size) < 0) {
                add(codes[i]);
            }
        }
    }

    private void addStrings(ColumnVector vector, int count) {
        for (int row = 0; row < count; row++) {
            if (vector.isNull(row)) {
                continue;
            } else if (size == codes.length) {
                resize(2 * size);
            }
            long code = Codes.of(vector, row);
            if (numberOf(code, vector, row, size) < 0) {
                addBytes((BytesVector) vector, row);
                add(code);
            }
        }
    }

    private void add(long code) {
        codes[size++] = code;
        if (!place(size - 1)) {
            arrange(slots.length / 2, 0);
        }
    }

    private void addBytes(BytesVector strings, int row) {
        byte[] held = requireNonNull(data);
        int end = Math.addExact(offsets[size], strings.length(row));
        if (end > held.length) {
            int length = Math.clamp(Math.max(2L * held.length, 16L * codes.length), end, Integer.MAX_VALUE - 8);
            Work.charge(length - held.length);
            held = Arrays.copyOf(held, length);
            data = held;
        }
        System.arraycopy(strings.data(), strings.start(row), held, offsets[size], strings.length(row));
        offsets[size + 1] = end;
    }

    /**
     * The number of a row's value, which is not NULL, or -1.
     *
     * @param guess is tried first. A child's rows mostly come in their parents' order, and the next key is then at hand.
     */
    private int numberOf(long code, @Nullable ColumnVector vector, int row, int guess) {
        if (guess < size && codes[guess] == code && hasBytes(guess, vector, row)) {
            return guess;
        }
        for (int step = 0, key;
                step <= spacing.mostSteps() && (key = slots[spacing.place(code, step)] - 1) >= 0;
                step++) {
            if (codes[key] == code && hasBytes(key, vector, row)) {
                return key;
            }
        }
        return -1;
    }

    /** The numbers of the first so many codes, which are those of these rows of the vector, or of its first. */
    private void find(long[] sought, int count, @Nullable ColumnVector vector, int @Nullable [] rows, int[] numbers) {
        if (ranks != null) {
            ranks.find(sought, count, numbers);
        }
        for (int i = 0, guess = 0; i < count && (ranks == null || (vector != null && vector.nulls() != null)); i++) {
            int row = rows == null ? i : rows[i];
            if (vector != null && vector.isNull(row)) {
                numbers[i] = -1;
            } else if (ranks == null) {
                numbers[i] = numberOf(sought[i], vector, row, guess);
                guess = numbers[i] < 0 ? guess : numbers[i] + 1;
            }
        }
    }

    /**
     * Keeps the chosen rows of the stretches whose value is a key, and returns their number.
     *
     * @param numbers room for a number for each stretch
     */
    int retain(Stretches stretches, int[] rows, int[] numbers) {
        ColumnVector vector = stretches.values();
        int[] starts = stretches.starts;
        int size = stretches.size();
        find(stretches.codes, size, vector, starts, numbers);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            int first = i;
            while (i < size && numbers[i] >= 0) {
                i++;
            }
            int length = starts[i] - starts[first];
            if (length > 0 && kept != starts[first]) {
                System.arraycopy(rows, starts[first], rows, kept, length);
            }
            kept += length;
        }
        return kept;
    }

    /** Sets the numbers of the keys among the first so many rows, and returns how many were not set before. */
    public int mark(ColumnVector vector, int count, BitSet numbers) {
        long[] sought = vector instanceof LongVector longs
                ? longs.values()
                : IntStream.range(0, count)
                        .mapToLong(row -> vector.isNull(row) ? 0 : Codes.of(vector, row))
                        .toArray();
        int[] keys = new int[count];
        find(sought, count, vector, null, keys);
        int marked = 0;
        for (int key : keys) {
            if (key >= 0 && !numbers.get(key)) {
                numbers.set(key);
                marked++;
            }
        }
        return marked;
    }

    /** Those whose numbers are not set. */
    public JoinKeys without(BitSet numbers) {
        int[] rest = IntStream.iterate(numbers.nextClearBit(0), key -> key < size, key -> numbers.nextClearBit(key + 1))
                .toArray();
        return rest.length == 0
                ? none(data == null)
                : of(data == null, rest.length, add -> add.accept(vector().take(rest), rest.length));
    }

    /** The same for a scan of files. */
    public ValueSet toValueSet(ValueOrder order) {
        return ValueSet.ofVectors(order, List.of(vector()));
    }

    public ColumnVector vector() {
        return data == null
                ? LongVector.of(Arrays.copyOf(codes, size))
                : new BytesVector(data, Arrays.copyOf(offsets, size + 1), null, null);
    }

    /** True for numbers, which their codes tell apart. */
    private boolean hasBytes(int key, @Nullable ColumnVector vector, int row) {
        if (!(vector instanceof BytesVector strings)) {
            return true;
        }
        int length = strings.length(row);
        return offsets[key + 1] - offsets[key] == length
                && Words.equal(requireNonNull(data), offsets[key], strings.data(), strings.start(row), length);
    }

    private void resize(int capacity) {
        Work.charge((long) (data == null ? BYTES_PER_NUMBER : BYTES_PER_STRING) * (capacity - codes.length));
        codes = Arrays.copyOf(codes, capacity);
        if (data != null) {
            offsets = Arrays.copyOf(offsets, capacity + 1);
            arrange(capacity, 0);
        }
    }

    /** @param span see {@link KeySpacing#reset} */
    private void arrange(int capacity, long span) {
        slots = new int[4 * Integer.highestOneBit(capacity - 1)];
        spacing.reset(slots.length, span);
        for (int key = 0; key < size; key++) {
            if (!place(key)) {
                arrange(capacity, 0);
                return;
            }
        }
    }

    /** Returns false if the keys now crowd. */
    private boolean place(int key) {
        int step = 0;
        while (slots[spacing.place(codes[key], step)] != 0) {
            step++;
        }
        slots[spacing.place(codes[key], step)] = key + 1;
        return spacing.note(step);
    }
}
