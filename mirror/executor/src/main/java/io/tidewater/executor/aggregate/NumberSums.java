package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.DecimalAppender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Unscaled;
import io.tidewater.executor.vector.Vector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sums integers and numerics. Each group has a long, and a big number for what overflows that or never fitted one. A sum shows
 * the greatest scale of its terms, so the terms of each scale are counted.
 */
final class NumberSums extends Totals {
    private final long[] unscaled = longForEachGroup();
    private final Tallies scales = new Tallies(this);

    /** Of {@link #unscaled}. */
    private int scale;

    private @Nullable BigDecimal @Nullable [] overflows;

    NumberSums(SqlType type, int groups) {
        super(type, groups);
    }

    @Override
    public void add(List<Vector> arguments, int[] groupOfRow) {
        if (!(arguments.getFirst() instanceof LongValues terms) || terms.shownScales() != null) {
            super.add(arguments, groupOfRow);
            return;
        }
        useScale(terms.scale());
        long[] values = terms.values();
        long[] counts = scales.of(scale);
        long[] nulls = terms.nulls();
        for (int row = 0; row < groupOfRow.length; row++) {
            long present = nulls == null ? 1 : (~nulls[row / Long.SIZE] >>> row) & 1;
            counts[groupOfRow[row]] += present;
            addUnscaled(groupOfRow[row], values[row] & -present);
        }
    }

    @Override
    public void change(int group, List<Vector> arguments, int row, int sign) {
        Vector terms = arguments.getFirst();
        if (terms.isNull(row)) {
            return;
        }
        if (terms instanceof LongValues longs && longs.values()[row] != Long.MIN_VALUE) {
            useScale(longs.scale());
            scales.of(longs.shownScale(row))[group] += sign;
            addUnscaled(group, sign * longs.values()[row]);
            return;
        }
        Object term = Objects.requireNonNull(terms.get(row));
        if (term instanceof Double nonFinite) {
            scales.of(Tallies.kindOf(nonFinite))[group] += sign;
        } else {
            BigDecimal exact = term instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) term;
            scales.of(Math.max(exact.scale(), 0))[group] += sign;
            addBig(group, sign > 0 ? exact : exact.negate());
        }
    }

    @Override
    public void merge(Totals totals, int[] groupOf) {
        var other = (NumberSums) totals;
        useScale(other.scale);
        scales.merge(other.scales, groupOf);
        for (int group = 0; group < other.groups; group++) {
            addUnscaled(groupOf[group], other.unscaled[group]);
            BigDecimal overflow = other.overflow(group);
            if (overflow != null) {
                addBig(groupOf[group], overflow);
            }
        }
    }

    private void useScale(int wanted) {
        if (wanted != scale) {
            for (int group = 0; group < groups; group++) {
                if (unscaled[group] != 0) {
                    restart(group, 0);
                }
            }
            scale = wanted;
        }
    }

    private void addUnscaled(int group, long term) {
        long before = unscaled[group];
        long sum = before + term;
        if (((before ^ sum) & (term ^ sum)) < 0) {
            restart(group, term);
        } else {
            unscaled[group] = sum;
        }
    }

    private void restart(int group, long term) {
        addBig(group, BigDecimal.valueOf(unscaled[group], scale));
        unscaled[group] = term;
    }

    private void addBig(int group, BigDecimal term) {
        if (overflows == null) {
            Work.charge((long) Long.BYTES * groups);
            overflows = new BigDecimal[groups];
        }
        BigDecimal before = overflows[group];
        if (before == null) {
            Work.charge(Footprint.of(term));
        }
        overflows[group] = before == null ? term : before.add(term);
    }

    private @Nullable BigDecimal overflow(int group) {
        return overflows == null ? null : overflows[group];
    }

    @Override
    public void appendResult(int group, Appender results) {
        double nonFinite = scales.nonFiniteSum(group);
        int shown = scales.greatestKind(group);
        BigDecimal overflow = overflow(group);
        if (nonFinite != 0) {
            results.add(nonFinite);
        } else if (shown < 0) {
            results.add(null);
        } else if (overflow != null || shown > scale) {
            BigDecimal sum = Objects.requireNonNullElse(overflow, BigDecimal.ZERO)
                    .add(BigDecimal.valueOf(unscaled[group], scale));
            Work.charge(Footprint.of(sum));
            results.add(ValueRange.fit(sum.setScale(shown, RoundingMode.UNNECESSARY), type));
        } else if (results instanceof DecimalAppender decimals) {
            decimals.addUnscaled(
                    shown == scale ? unscaled[group] : unscaled[group] / Unscaled.powerOfTen(scale - shown), shown);
        } else {
            results.add(unscaled[group]);
        }
    }
}
