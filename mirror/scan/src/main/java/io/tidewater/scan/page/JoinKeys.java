package io.tidewater.scan.page;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.tail.Codes;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.KeySpacing;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The different values of a join column, without NULL, numbered as they were added. Unlike a {@link ValueSet} it is made without
 * sorting. Adding must end before any other thread reads it. It does not suit floats.
 */
public final class JoinKeys {
    private static final int LEAST_CAPACITY = 8;
    private static final int BYTES_PER_KEY = 28;

    private long[] codes = {};

    /** The number of a key plus one, by open addressing. At most half are in use. */
    private int[] slots = {};

    private final KeySpacing spacing = new KeySpacing();
    private int crowdings;
    private int size;
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;

    /** Absent for numbers, which are their own codes. */
    private byte @Nullable [] data;

    private int[] offsets = {};

    public JoinKeys(boolean isLong, int expected) {
        data = isLong ? null : new byte[0];
        resize(Math.max(expected, LEAST_CAPACITY));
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
        return size > 0 && (data != null || (least <= max && greatest >= min));
    }

    /** Adds the first so many rows. */
    public void addAll(ColumnVector vector, int count) {
        if (size == 0 && count > 1 && vector instanceof LongVector(long[] values, long[] _)) {
            spacing.reset(slots.length, (long)
                    (Math.abs((double) values[count - 1] - values[0]) / (count - 1) * codes.length));
        }
        for (int row = 0; row < count; row++) {
            if (!vector.isNull(row)) {
                add(vector, row);
            }
        }
    }

    void add(ColumnVector vector, int row) {
        if (size == codes.length) {
            resize(2 * size);
        }
        long code = Codes.of(vector, row);
        if (numberOf(code, vector, row, size) < 0) {
            if (vector instanceof BytesVector strings) {
                addBytes(strings, row);
            }
            codes[size++] = code;
            least = Math.min(least, code);
            greatest = Math.max(greatest, code);
            if (!place(size - 1)) {
                // The first keys may have come from all over their range.
                arrange(crowdings++ == 0 ? greatest - least : 0);
            }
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

    /** Keeps the chosen rows of the stretches whose value is a key, and returns their number. */
    int retain(Stretches stretches, int[] rows) {
        ColumnVector vector = stretches.values();
        int kept = 0;
        for (int i = 0, guess = 0; i < stretches.size(); i++) {
            int from = stretches.starts[i];
            int key = vector != null && vector.isNull(from) ? -1 : numberOf(stretches.codes[i], vector, from, guess);
            if (key >= 0) {
                guess = key + 1;
                int length = stretches.length(i);
                if (length == 1) {
                    rows[kept] = rows[from];
                } else if (kept != from) {
                    System.arraycopy(rows, from, rows, kept, length);
                }
                kept += length;
            }
        }
        return kept;
    }

    /** Sets the numbers of the keys among the first so many rows, and returns how many were not set before. */
    public int mark(ColumnVector vector, int count, BitSet numbers) {
        int marked = 0;
        for (int row = 0, key = -1; row < count; row++) {
            key = vector.isNull(row) ? -1 : numberOf(Codes.of(vector, row), vector, row, key + 1);
            if (key >= 0 && !numbers.get(key)) {
                numbers.set(key);
                marked++;
            }
        }
        return marked;
    }

    /** Those whose numbers are not set. */
    public JoinKeys without(BitSet numbers) {
        var rest = new JoinKeys(data == null, size - numbers.cardinality());
        ColumnVector all = numbers.cardinality() == size ? LongVector.of() : vector();
        for (int key = numbers.nextClearBit(0); key < size; key = numbers.nextClearBit(key + 1)) {
            rest.add(all, key);
        }
        return rest;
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
        Work.charge((long) BYTES_PER_KEY * (capacity - codes.length));
        codes = Arrays.copyOf(codes, capacity);
        offsets = data == null ? offsets : Arrays.copyOf(offsets, capacity + 1);
        arrange(
                size == 0 || crowdings > 1 || data != null
                        ? 0
                        : (long) ((double) (greatest - least) / size * capacity));
    }

    /** @param span see {@link KeySpacing#reset} */
    private void arrange(long span) {
        slots = new int[4 * Integer.highestOneBit(codes.length - 1)];
        spacing.reset(slots.length, span);
        for (int key = 0; key < size; key++) {
            if (!place(key)) {
                arrange(0);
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
