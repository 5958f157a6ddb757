package io.tidewater.maintained;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.shape.Shape.Fold;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.schema.ValueOrder;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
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

    /** For each cell, its value in each row of a block. */
    long[][] of(Function<Expr, Vector> computed) {
        long[][] columns = new long[form.width() - 1][];
        for (int total = 0; total < totals.size(); total++) {
            Shape.Total spec = totals.get(total);
            Expr argument = spec.filter().equals(Core.TRUE)
                    ? spec.argument()
                    : Core.when(
                            spec.filter(),
                            spec.argument(),
                            Expr.nothing(spec.argument().type()));
            if (values[total] != 0) {
                fill(columns, total, computed.apply(argument));
            }
        }
        return columns;
    }

    private void fill(long[][] columns, int total, Vector terms) {
        Fold fold = totals.get(total).fold();
        int size = terms.size();
        if (counts[total] != 0) {
            columns[counts[total] - 1] = new long[size];
            Arrays.setAll(columns[counts[total] - 1], row -> terms.isNull(row) ? 0 : 1);
        }
        if (fold.addsFloats()) {
            for (int limb = 0; limb < FloatLimbs.COUNT; limb++) {
                columns[values[total] - 1 + limb] = new long[size];
            }
            for (int row = 0; row < size; row++) {
                if (!terms.isNull(row)
                        && !FloatLimbs.cut(((LongValues) terms).values()[row], columns, values[total] - 1, row)) {
                    throw Layout.cannotKeepRow();
                }
            }
        } else if (fold != Fold.COUNT) {
            long[] column = encode(terms, totals.get(total).slot().type().scale());
            long none = fold == Fold.SUM ? 0 : Long.MAX_VALUE;
            long flip = fold == Fold.MAX ? -1 : 0;
            for (int row = 0; row < size; row++) {
                column[row] = terms.isNull(row) ? none : column[row] ^ flip;
            }
            columns[values[total] - 1] = column;
        }
    }

    /** New longs in the values' order: a float's rank, a numeric's digits at the scale, and for a date its microseconds. */
    static long[] encode(Vector values, int scale) {
        Representation form = values.representation();
        if (values instanceof LongValues longs
                && form != Representation.FLOAT
                && form != Representation.DATE
                && (form != Representation.DECIMAL || longs.scale() == scale)) {
            return Arrays.copyOf(longs.values(), values.size());
        }
        long[] encoded = new long[values.size()];
        Arrays.setAll(encoded, row -> switch (values.get(row)) {
            case null -> 0;
            case Long whole -> whole;
            case BigDecimal number -> number.scaleByPowerOfTen(scale).longValueExact();
            case Double number when form == Representation.FLOAT -> rankOf(number);
            default -> throw Layout.cannotKeepRow();
        });
        return encoded;
    }

    private static long rankOf(double number) {
        return ValueOrder.FLOATS.rank(Double.doubleToLongBits(number));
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
            return rankOf(spec.fold() == Fold.FLOAT_SUM ? sum : sum / (double) all[at + counts[total]]);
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
