package io.tidewater.executor.key;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Decimal128;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Unscaled;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Numbers values by their longs. Numerics are taken at the scale of the first, until one comes that does not fit it. */
final class NumberNumbering implements ColumnNumbering {
    private final Representation representation;
    private final LongNumbering longs;
    private int scale;

    /** Takes over from {@link #longs}, with the same numbers. */
    private @Nullable ValueNumbering wide;

    NumberNumbering(Representation representation, Density density) {
        this.representation = representation;
        longs = new LongNumbering(density);
    }

    @Override
    public void add(Vector values, int[] numbers) {
        byStretches(values, numbers, this::addEach);
    }

    /** Children repeat their parent's key, and a block its day. */
    private static void byStretches(Vector values, int[] numbers, Finder each) {
        int[] starts = values instanceof LongValues longs ? longs.stretches() : null;
        each.find(starts == null ? values : values.take(starts), numbers);
        if (starts != null) {
            Selections.spread(numbers, starts, values.size());
        }
    }

    private void addEach(Vector values, int[] numbers) {
        if (wide == null) {
            scale = longs.count() == 0 && values instanceof LongValues first ? first.scale() : scale;
            long[] unfit = isAtScale(values) ? null : Bits.allocate(values.size());
            long[] keys = unfit == null ? keys((LongValues) values) : rescaled(values, unfit);
            if (unfit == null || Bits.count(unfit) == 0) {
                longs.add(keys, values.nulls(), values.size(), numbers);
                return;
            }
            Vector earlier = values();
            wide = new ValueNumbering(representation);
            wide.add(earlier, new int[earlier.size()]);
        }
        wide.add(values, numbers);
    }

    @Override
    public Finder finder() {
        return wide != null ? wide.finder() : (values, numbers) -> byStretches(values, numbers, this::find);
    }

    private void find(Vector values, int[] numbers) {
        int size = values.size();
        if (isAtScale(values)) {
            longs.find(keys((LongValues) values), values.nulls(), size, numbers);
            return;
        }
        long[] unfit = Bits.allocate(size);
        longs.find(rescaled(values, unfit), values.nulls(), size, numbers);
        for (int row = 0; (row = Bits.nextSet(unfit, row, size)) < size; row++) {
            numbers[row] = -1;
        }
    }

    private boolean isAtScale(Vector values) {
        return values instanceof LongValues own && own.scale() == scale;
    }

    /** Floats get one zero and one NaN. */
    private long[] keys(LongValues values) {
        if (representation != Representation.FLOAT) {
            return values.values();
        }
        long[] keys = Arena.longs(values.size());
        for (int row = 0; row < values.size(); row++) {
            keys[row] = Double.doubleToLongBits(values.getDouble(row) + 0.0);
        }
        return keys;
    }

    /** @param unfit gets the bits of the rows that no long equals at the scale */
    private long[] rescaled(Vector numerics, long[] unfit) {
        long[] keys = Arena.longs(numerics.size());
        var value = new Decimal128();
        for (int row = 0; row < numerics.size(); row++) {
            if (numerics.isNull(row)) {
                continue;
            }
            if (value.load(numerics, row) && value.fitsLong() && value.scale() <= scale) {
                long factor = Unscaled.powerOfTen(scale - value.scale());
                keys[row] = value.signedLow() * factor;
                if (!Unscaled.productFits(value.signedLow(), factor)) {
                    Bits.set(unfit, row);
                }
            } else if (numerics.get(row) instanceof BigDecimal exact && fitsLong(exact.scaleByPowerOfTen(scale))) {
                keys[row] = exact.scaleByPowerOfTen(scale).longValueExact();
            } else {
                Bits.set(unfit, row);
            }
        }
        return keys;
    }

    private static boolean fitsLong(BigDecimal digits) {
        return digits.compareTo(BigDecimal.valueOf(digits.longValue())) == 0;
    }

    @Override
    public int count() {
        return wide != null ? wide.count() : longs.count();
    }

    @Override
    public int numberOfNull() {
        return wide != null ? wide.numberOfNull() : longs.numberOfNull();
    }

    @Override
    public Vector values() {
        if (wide != null) {
            return wide.values();
        }
        long[] nulls = longs.numberOfNull() < 0 ? null : Bits.allocate(longs.count());
        if (nulls != null) {
            Bits.set(nulls, longs.numberOfNull());
        }
        return representation == Representation.DECIMAL
                ? LongValues.decimals(longs.count(), longs.keys(), nulls, scale, null)
                : new LongValues(representation, longs.count(), longs.keys(), nulls);
    }

    @Override
    public long retainedBytes() {
        return longs.retainedBytes() + (wide == null ? 0 : wide.retainedBytes());
    }
}
