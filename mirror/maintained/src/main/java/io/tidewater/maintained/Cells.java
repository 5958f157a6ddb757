package io.tidewater.maintained;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.shape.Shape.Fold;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds a shape's aggregates in longs. Numerics are unscaled, and a maximum is the least of the complements. */
final class Cells {
    final Entries.Form form;
    private final List<Shape.Total> totals;

    /** For each total, where a group's totals have how many values it has had. At 0 is the number of rows. */
    private final int[] counts;

    private final int[] values;

    Cells(List<Shape.Total> totals, Predicate<Expr> isNeverNull, long grain) {
        this.totals = totals;
        counts = new int[totals.size()];
        values = new int[totals.size()];
        int last = 0;
        for (int i = 0; i < totals.size(); i++) {
            Shape.Total total = totals.get(i);
            counts[i] = total.filter().equals(Core.TRUE) && isNeverNull.test(total.argument()) ? 0 : ++last;
            int added = total.fold().addsFloats() ? FloatLimbs.COUNT : total.fold() == Fold.SUM ? 1 : 0;
            values[i] = added > 0 ? last + 1 : counts[i];
            last += added;
        }
        int sums = last;
        for (int i = 0; i < totals.size(); i++) {
            if (totals.get(i).fold() == Fold.MIN || totals.get(i).fold() == Fold.MAX) {
                values[i] = ++last;
            }
        }
        form = new Entries.Form(sums, last - sums, grain);
    }

    /** Whether the total is the number of rows. */
    boolean hasNoCell(int total) {
        return values[total] == 0;
    }

    /**
     * Makes the columns of a total's cells.
     *
     * @param encoded its argument in each row
     * @param absent a bit for each row that adds nothing to it
     * @param failed gets a bit for each row whose value no cells can hold
     */
    void fill(long[][] columns, int total, long[] encoded, long[] absent, long[] failed) {
        Fold fold = totals.get(total).fold();
        if (counts[total] != 0) {
            long[] present = new long[encoded.length];
            for (int row = 0; row < present.length; row++) {
                present[row] = Bits.get(absent, row) ? 0 : 1;
            }
            columns[counts[total] - 1] = present;
        }
        if (fold.addsFloats()) {
            for (int limb = 0; limb < FloatLimbs.COUNT; limb++) {
                columns[values[total] - 1 + limb] = new long[encoded.length];
            }
            for (int row = 0; row < encoded.length; row++) {
                if (!Bits.get(absent, row)
                        && !FloatLimbs.cut(ValueOrder.FLOATS.unrank(encoded[row]), columns, values[total] - 1, row)) {
                    Bits.set(failed, row);
                }
            }
        } else if (fold != Fold.COUNT && fold != Fold.MAX && Bits.count(absent) == 0) {
            columns[values[total] - 1] = encoded;
        } else if (fold != Fold.COUNT) {
            long[] column = new long[encoded.length];
            long none = fold == Fold.SUM ? 0 : Long.MAX_VALUE;
            long flip = fold == Fold.MAX ? -1 : 0;
            for (int row = 0; row < column.length; row++) {
                column[row] = Bits.get(absent, row) ? none : encoded[row] ^ flip;
            }
            columns[values[total] - 1] = column;
        }
    }

    long encode(Object value, int total) {
        Shape.Total spec = totals.get(total);
        return spec.fold() == Fold.COUNT
                ? 0
                : switch (value) {
                    case Boolean truth -> truth ? 1 : 0;
                    case Double number -> ValueOrder.FLOATS.rank(Double.doubleToLongBits(number));
                    case BigDecimal number ->
                        number.scaleByPowerOfTen(spec.slot().type().scale()).longValueExact();
                    default -> (Long) value;
                };
    }

    /** @param at where a group's totals begin */
    boolean isNull(long[] all, int at, int total) {
        return totals.get(total).fold() != Fold.COUNT && all[at + counts[total]] == 0;
    }

    /** A long that is ordered as the total's value is, unless that is null. */
    long rank(long[] all, int at, int total) {
        long encoded = encoded(all, at, total);
        // The two zeros of a float are equal.
        return encoded == -1 && totals.get(total).slot().type().kind().isFloat() ? 0 : encoded;
    }

    private long encoded(long[] all, int at, int total) {
        Shape.Total spec = totals.get(total);
        if (spec.fold().addsFloats()) {
            double sum = FloatLimbs.sum(all, at + values[total])
                    .toFloat(spec.slot().type().is(Kind.FLOAT4));
            return encode(spec.fold() == Fold.FLOAT_SUM ? sum : sum / (double) all[at + counts[total]], total);
        }
        long cell = all[at + values[total]];
        return spec.fold() == Fold.MAX ? ~cell : cell;
    }

    @Nullable
    Object value(long[] all, int at, int total) {
        if (isNull(all, at, total)) {
            return null;
        }
        SqlType type = totals.get(total).slot().type();
        long value = encoded(all, at, total);
        if (type.is(Kind.BOOL)) {
            return value != 0;
        } else if (type.kind().isFloat()) {
            return Double.longBitsToDouble(ValueOrder.FLOATS.unrank(value));
        }
        return type.isFixed() ? BigDecimal.valueOf(value, type.scale()) : (Object) value;
    }
}
