package io.tidewater.executor.key;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteAppender;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Codes;
import io.tidewater.executor.vector.EntryMap;
import io.tidewater.executor.vector.Hashes;
import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;

/** Numbers strings of bytes. It looks at those of a dictionary's entry once, and compares up to 16 as two words. */
final class BytesNumbering implements ColumnNumbering {
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final int ROWS_AT_A_TIME = 256;
    private static final int BYTES_BETWEEN_STEPS = 1 << 16;
    private static final int SAMPLED_ROWS = 32;
    private static final int FIRST_ROOM = 16;
    private static final int SHORT_BYTES = 2 * Long.BYTES;

    /** For each number: the hash above the length, the first eight bytes, and the last eight if there are more. */
    private static final int WORDS = 3;

    private final Density density;
    private final ByteAppender copies;
    private final EntryMap entries = new EntryMap();
    private long[] words = new long[WORDS * FIRST_ROOM];

    /** One more than the number of each string, or 0 at a free place. */
    private int[] places = new int[Density.hashPlaces(FIRST_ROOM)];

    private int numberOfNull = -1;

    BytesNumbering(Representation representation, Density density) {
        this.density = density;
        copies = new ByteAppender(representation, FIRST_ROOM);
    }

    @Override
    public void add(Vector values, int[] numbers) {
        number((ByteValues) values, numbers, entries, true);
    }

    @Override
    public Finder finder() {
        var own = new EntryMap();
        return (values, numbers) -> number((ByteValues) values, numbers, own, false);
    }

    private void number(ByteValues values, int[] numbers, EntryMap known, boolean adds) {
        Codes codes = values.dictionaryCodes();
        if (codes == null || !codes.mayRepeat()) {
            if (comesInStretches(values)) {
                numberStretches(values, numbers, adds);
            } else {
                numberRows(values, numbers, adds);
            }
            return;
        }
        known.map(codes, numbers, fresh -> {
            int[] ofFresh = Arena.atLeastInts(fresh.length);
            numberRows((ByteValues) values.take(fresh), ofFresh, adds);
            return ofFresh;
        });
    }

    /** Going by its first rows. The keys of children do. */
    private static boolean comesInStretches(ByteValues values) {
        int repeats = 0;
        for (int row = 1; values.size() > SAMPLED_ROWS && row <= SAMPLED_ROWS; row++) {
            repeats += values.same(row, values, row - 1) ? 1 : 0;
        }
        return repeats > SAMPLED_ROWS / 2;
    }

    private void numberStretches(ByteValues values, int[] numbers, boolean adds) {
        int[] firstRows = Arena.atLeastInts(values.size());
        int count = values.stretches(firstRows);
        int[] ofStretches = Arena.atLeastInts(count);
        numberRows((ByteValues) values.take(firstRows, count), ofStretches, adds);
        for (int stretch = 0; stretch < count; stretch++) {
            Arrays.fill(
                    numbers,
                    firstRows[stretch],
                    stretch + 1 < count ? firstRows[stretch + 1] : values.size(),
                    ofStretches[stretch]);
        }
    }

    /** Each step is a loop of its own, so that the processor waits for the memory of many rows at once. */
    private void numberRows(ByteValues values, int[] numbers, boolean adds) {
        long[] sought = Arena.longs(WORDS * Math.min(values.size(), ROWS_AT_A_TIME));
        for (int from = 0; from < values.size(); from += ROWS_AT_A_TIME) {
            int count = Math.min(ROWS_AT_A_TIME, values.size() - from);
            describe(values, from, count, sought);
            guess(sought, count, numbers, from);
            for (int i = 0; i < count; i++) {
                int row = from + i;
                if (values.isNull(row)) {
                    numbers[row] = ofNull(adds);
                } else if (numbers[row] < 0 || !isAt(numbers[row], sought, WORDS * i, values, row)) {
                    numbers[row] = numberOf(sought, WORDS * i, values, row, adds);
                }
            }
        }
    }

    private static void describe(ByteValues values, int first, int count, long[] sought) {
        byte[] data = values.data();
        long unnoted = 0;
        for (int i = 0; i < count; i++) {
            int from = values.start(first + i);
            int to = values.end(first + i);
            int length = to - from;
            // Many rows can share one long text.
            if ((unnoted += length) > BYTES_BETWEEN_STEPS) {
                Work.step(unnoted);
                unnoted = 0;
            }
            long word = Utf8Spans.word(data, from);
            long head = length < Long.BYTES ? word & ((1L << (Byte.SIZE * length)) - 1) : word;
            long tail = length > Long.BYTES ? Utf8Spans.word(data, to - Long.BYTES) : 0;
            long hash = Hashes.mix(
                    length > SHORT_BYTES ? Hashes.ofBytes(data, from, to) : head * MULTIPLIER + length, tail);
            sought[WORDS * i] = hash << Integer.SIZE | length;
            sought[WORDS * i + 1] = head;
            sought[WORDS * i + 2] = tail;
        }
    }

    /** Gives each row the number at its hash's first place if that has the same hash, and otherwise -1. */
    private void guess(long[] sought, int count, int[] numbers, int first) {
        int mask = places.length - 1;
        for (int i = 0; i < count; i++) {
            numbers[first + i] = places[(int) (sought[WORDS * i] >>> Integer.SIZE) & mask] - 1;
        }
        for (int i = 0; i < count; i++) {
            long difference = words[WORDS * Math.max(numbers[first + i], 0)] ^ sought[WORDS * i];
            numbers[first + i] |= (int) ((difference | -difference) >> 63);
        }
    }

    private boolean isAt(int number, long[] sought, int at, ByteValues values, int row) {
        int own = WORDS * number;
        return words[own] == sought[at]
                && words[own + 1] == sought[at + 1]
                && words[own + 2] == sought[at + 2]
                && ((int) sought[at] <= SHORT_BYTES
                        || copies.holds(number, values.data(), values.start(row), values.end(row)));
    }

    private int ofNull(boolean adds) {
        if (numberOfNull < 0 && adds) {
            numberOfNull = count();
            copies.add(null);
        }
        return numberOfNull;
    }

    private int numberOf(long[] sought, int at, ByteValues values, int row, boolean adds) {
        int mask = places.length - 1;
        int place = (int) (sought[at] >>> Integer.SIZE) & mask;
        for (int number; (number = places[place] - 1) >= 0; place = (place + 1) & mask) {
            if (isAt(number, sought, at, values, row)) {
                return number;
            }
        }
        if (!adds) {
            return -1;
        }
        int number = count();
        if (number >= words.length / WORDS) {
            grow();
            place = freePlace(sought[at]);
        }
        System.arraycopy(sought, at, words, WORDS * number, WORDS);
        places[place] = number + 1;
        copies.add(values, row);
        return number;
    }

    private void grow() {
        int filled = words.length / WORDS;
        int room = density.roomAfter(count());
        words = Loans.grown(words, Math.multiplyExact(WORDS, room));
        places = Loans.zeroInts(Density.hashPlaces(words.length / WORDS));
        for (int number = 0; number < filled; number++) {
            if (number != numberOfNull) {
                places[freePlace(words[WORDS * number])] = number + 1;
            }
        }
    }

    private int freePlace(long mark) {
        int mask = places.length - 1;
        int place = (int) (mark >>> Integer.SIZE) & mask;
        while (places[place] != 0) {
            place = (place + 1) & mask;
        }
        return place;
    }

    @Override
    public int count() {
        return copies.size();
    }

    @Override
    public int numberOfNull() {
        return numberOfNull;
    }

    @Override
    public Vector values() {
        return copies.vector();
    }

    @Override
    public long retainedBytes() {
        return (long) Long.BYTES * words.length
                + (long) Integer.BYTES * places.length
                + copies.retainedBytes()
                + entries.retainedBytes();
    }
}
