package io.tidewater.executor.vector;

import io.tidewater.dialect.value.NumericSums;
import io.tidewater.dialect.value.Numerics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@link NumericSums#split} gives, for each row of a vector. */
public final class SumParts {
    private static final int WHOLE = NumericSums.LIMBS / 2 - 1;
    private static final int SHOWN = NumericSums.LIMBS;
    private static final int DIGITS = NumericSums.LIMB_DIGITS;

    private final int size;
    private final long[] @Nullable [] parts = new long[NumericSums.PARTS][];

    public SumParts(Vector numerics) {
        size = numerics.size;
        parts[SHOWN] = new long[size];
        if (numerics instanceof LongValues longs) {
            splitLongs(longs);
            return;
        }
        var value = new Decimal128();
        for (int row = 0; row < size; row++) {
            if (numerics.isNull(row)) {
                continue;
            }
            if (value.load(numerics, row) && value.scale <= NumericSums.MAX_DIGITS) {
                split(value, row);
            } else {
                long[] ofRow = NumericSums.split(Numerics.print((Number) Objects.requireNonNull(numerics.get(row))));
                for (int part = 0; part < ofRow.length; part++) {
                    set(part, row, ofRow[part]);
                }
            }
        }
    }

    /** Null for a limb, or for the bits, if no row has any. */
    public long @Nullable [] part(int index) {
        return parts[index];
    }

    private void splitLongs(LongValues longs) {
        long unit = Unscaled.powerOfTen(longs.scale());
        long toLimb = Unscaled.powerOfTen(DIGITS - longs.scale());
        long[] values = longs.values();
        long[] wholes = column(WHOLE);
        long[] fractions = column(WHOLE + 1);
        long[] shown = column(SHOWN);
        for (int row = 0; row < size; row++) {
            wholes[row] = values[row] / unit;
            fractions[row] = (values[row] - wholes[row] * unit) * toLimb;
            shown[row] = longs.shownScale(row);
        }
    }

    private void split(Decimal128 value, int row) {
        set(SHOWN, row, value.shown);
        int sign = value.negative ? -1 : 1;
        int limb = WHOLE + value.scale / DIGITS;
        int odd = value.scale % DIGITS;
        if (odd > 0) {
            set(limb + 1, row, sign * value.divideDigits(Unscaled.powerOfTen(odd)) * Unscaled.powerOfTen(DIGITS - odd));
        }
        while (!value.fitsLong()) {
            set(limb--, row, sign * value.divideDigits(Unscaled.powerOfTen(DIGITS)));
        }
        set(limb, row, sign * value.low);
    }

    private void set(int part, int row, long value) {
        if (parts[part] != null || value != 0) {
            column(part)[row] = value;
        }
    }

    private long[] column(int part) {
        long[] column = parts[part];
        if (column == null) {
            column = new long[size];
            parts[part] = column;
        }
        return column;
    }
}
