package io.tidewater.scan.column;

import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.schema.ValueOrder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Tests the unpacked values of block after block against a set, for one thread. */
public final class ValueTest {
    private static final int MOST_COMPARED_CODES = 4;
    private static final int REMEMBERED_CODES = 256;

    private final ValueSet set;
    private final ValueOrder order;

    /** What {@link #codes} are of, and how many strings it had then. */
    private @Nullable StringTable table;

    private int tableSize;

    /** Those of a short list. For any other set, some that it has met: each plus one and doubled, with whether it passes. */
    private int[] codes = {};

    public ValueTest(ValueSet set, ValueOrder order) {
        this.set = set;
        this.order = order;
    }

    /** The {@linkplain ValueSet#codes codes} of a list of values that are no floats, ascending. */
    public static long[] codesOf(ValueSet listed) {
        LongSet codes = listed.codes() instanceof RankBitmap bitmap
                ? bitmap.within(Long.MIN_VALUE, Long.MAX_VALUE)
                : (LongSet) listed.codes();
        return IntStream.range(0, codes.lows.length)
                .boxed()
                .flatMapToLong(i -> LongStream.rangeClosed(codes.lows[i], codes.highs[i]))
                .toArray();
    }

    /** What the bounds of some stored numbers say, apart from NULL. */
    public Verdict covers(long least, long greatest) {
        return switch (set) {
            case LongSet numbers when order == ValueOrder.INTEGERS -> numbers.covers(least, greatest);
            case RankBitmap bitmap -> bitmap.covers(least, greatest);
            case LongSet _, BytesSet _ -> Verdict.SOME;
        };
    }

    /** Keeps those of the rows whose value is in the set, and returns their number. The buffer has one value for each. */
    public int retain(ColumnBuffer values, int[] rows) {
        if (set instanceof BytesSet strings) {
            return retainStrings(strings, values, rows);
        }
        long[] numbers = values.numbers();
        int count = values.size();
        int kept = 0;
        if (set instanceof LongSet range
                && range.lows.length == 1
                && order == ValueOrder.INTEGERS
                && values.nulls() == null) {
            long low = range.lows[0];
            long width = range.highs[0] - low;
            for (int i = 0; i < count; i++) {
                rows[kept] = rows[i];
                kept += 1 + (int) (LongSet.exceeds(numbers[i] - low, width) >> 63);
            }
            return kept;
        }
        if (set instanceof LongSet stripes
                && stripes.isStriped()
                && order == ValueOrder.INTEGERS
                && values.nulls() == null) {
            // Keys come nearly in order, so each mostly lies before the end of the same stripe as the last.
            for (int i = 0, next = 0; i < count; i++) {
                long key = numbers[i];
                if ((next < stripes.highs.length && key > stripes.highs[next])
                        || (next > 0 && key <= stripes.highs[next - 1])) {
                    next = stripes.firstReaching(key);
                }
                rows[kept] = rows[i];
                kept += next < stripes.lows.length && stripes.lows[next] <= key ? 1 : 0;
            }
            return kept;
        }
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += !values.isNull(i) && contains(order.rank(numbers[i])) ? 1 : 0;
        }
        return kept;
    }

    /** As 1 or 0. A branch on it could not be predicted. */
    private static int isZero(int bits) {
        return ~(bits | -bits) >>> 31;
    }

    private boolean contains(long rank) {
        RankBitmap bitmap = set instanceof LongSet numbers ? numbers.bitmap() : (RankBitmap) set;
        return bitmap != null
                ? bitmap.bit(rank) != 0
                : ((LongSet) set).mayContain(rank) != 0 && ((LongSet) set).contains(rank);
    }

    private int retainStrings(BytesSet strings, ColumnBuffer values, int[] rows) {
        StringTable coded = values.table();
        int count = values.size();
        int kept = 0;
        if (coded != null && strings.listed() <= MOST_COMPARED_CODES && 2 * strings.listed() == strings.edges.length) {
            int[] listed = codesOfList(strings, coded);
            int[] given = values.codes();
            for (int i = 0; i < count; i++) {
                int code = given[i];
                rows[kept] = rows[i];
                int hit = isZero(code ^ listed[0])
                        | isZero(code ^ listed[1])
                        | isZero(code ^ listed[2])
                        | isZero(code ^ listed[3]);
                kept += values.isNull(i) ? 0 : hit;
            }
            return kept;
        }
        if (coded != null && !coded.equals(table)) {
            table = coded;
            codes = new int[REMEMBERED_CODES];
        }
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            if (!values.isNull(i)) {
                kept += coded == null ? passes(strings, values, i) : remembered(strings, values, i);
            }
        }
        return kept;
    }

    /** Each value of such a list is the first of a pair of edges. */
    private int[] codesOfList(BytesSet strings, StringTable coded) {
        if (!coded.equals(table) || tableSize != coded.size()) {
            table = coded;
            tableSize = coded.size();
            codes = new int[MOST_COMPARED_CODES];
            for (int i = 0; i < codes.length; i++) {
                codes[i] = i < strings.listed()
                        ? coded.find(strings.edges[2 * i], 0, strings.edges[2 * i].length)
                        : StringTable.NONE;
            }
        }
        return codes;
    }

    private int remembered(BytesSet strings, ColumnBuffer values, int row) {
        int code = values.codes()[row] + 1;
        int place = code % REMEMBERED_CODES;
        if (codes[place] >>> 1 != code) {
            codes[place] = code << 1 | passes(strings, values, row);
        }
        return codes[place] & 1;
    }

    private static int passes(BytesSet strings, ColumnBuffer values, int row) {
        int start = values.start(row);
        return strings.contains(values.data(), start, start + values.length(row)) ? 1 : 0;
    }
}
