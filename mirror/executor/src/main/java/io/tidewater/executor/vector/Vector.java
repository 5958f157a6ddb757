package io.tidewater.executor.vector;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.vector.Bits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of some rows. It never changes, and the {@link Representation} of its type decides its class. Its arrays are
 * exposed for speed: they may be longer than it is, and must not be written to.
 *
 * <p>Rows hash and compare as the dialect's keys need: numbers by value, with NaN greatest and one zero, and bytes in their
 * unsigned order. For a collation, an enum or an interval, the plan has a key in place of the value.
 */
public abstract sealed class Vector permits LongValues, WideDecimals, ByteValues, BoxedValues {
    final Representation representation;
    final int size;
    final long @Nullable [] nulls;

    Vector(Representation representation, int size, long @Nullable [] nulls) {
        this.representation = representation;
        this.size = size;
        this.nulls = nulls;
    }

    public static Vector of(SqlType type, List<? extends @Nullable Object> values) {
        var appender = Appender.of(type, values.size());
        for (Object value : values) {
            appender.add(value);
        }
        return appender.vector();
    }

    public static Vector repeat(SqlType type, @Nullable Object value, int size) {
        var appender = Appender.of(type, 1);
        appender.add(value);
        return appender.vector().repeat(0, size);
    }

    /** One of its rows, so many times. */
    public abstract Vector repeat(int row, int times);

    public static Vector concat(SqlType type, List<Vector> parts) {
        return concat(Representation.of(type), parts);
    }

    public static Vector concat(Representation representation, List<Vector> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        int size = 0;
        for (Vector part : parts) {
            size += part.size;
        }
        var appender = Appender.sharingStrings(representation, size);
        parts.forEach(appender::addAll);
        return appender.vector();
    }

    public final Representation representation() {
        return representation;
    }

    public final int size() {
        return size;
    }

    /** {@link Bits} that are set for null rows, or null if there is none. Bits beyond its size mean nothing. */
    public final long @Nullable [] nulls() {
        return nulls;
    }

    public final boolean isNull(int row) {
        return nulls != null && Bits.get(nulls, row);
    }

    /** The value in the form that {@link io.tidewater.dialect.plan.Expr} describes. */
    public abstract @Nullable Object get(int row);

    /** These rows, in this order. The result may keep the array. */
    public final Vector take(int[] rows) {
        return take(rows, rows.length);
    }

    /** The first so many of them. */
    public final Vector take(int[] rows, int count) {
        return take(rows, count, Bits.take(nulls, rows, count));
    }

    abstract Vector take(int[] rows, int count, long @Nullable [] newNulls);

    /** As {@link #take}, with null for each negative row. */
    public final Vector takeOrNull(int[] rows) {
        return takeOrNull(rows, rows.length);
    }

    public final Vector takeOrNull(int[] rows, int count) {
        if (size == 0) {
            var appender = Appender.of(representation, 1);
            appender.add(null);
            return appender.vector().repeat(0, count);
        }
        int[] present = Arena.atLeastInts(count);
        long[] absent = Bits.allocate(count);
        for (int i = 0; i < count; i++) {
            present[i] = Math.max(rows[i], 0);
            absent[i >>> 6] |= (isNull(present[i]) ? 1L : rows[i] >>> 31) << i;
        }
        return take(present, count, Bits.count(absent) == 0 ? null : absent);
    }

    /** Mixes each row's value into its hash. Equal values mix alike, whichever vectors hold them. */
    public abstract void hashInto(long[] hashes);

    /** Whether the two rows are not distinct: null equals null. */
    public final boolean same(int row, Vector other, int otherRow) {
        boolean absent = isNull(row);
        return absent == other.isNull(otherRow) && (absent || equal(row, other, otherRow));
    }

    /** Of two rows that are not null. */
    public boolean equal(int row, Vector other, int otherRow) {
        return compare(row, other, otherRow) == 0;
    }

    /** Of two rows that are not null. */
    public abstract int compare(int row, Vector other, int otherRow);

    /** The order of two rows under a sort key. */
    public final int compare(int row, Vector other, int otherRow, boolean descending, boolean nullsFirst) {
        boolean absent = isNull(row);
        boolean otherAbsent = other.isNull(otherRow);
        if (absent || otherAbsent) {
            return nullsFirst ? Boolean.compare(otherAbsent, absent) : Boolean.compare(absent, otherAbsent);
        }
        return descending ? other.compare(otherRow, this, row) : compare(row, other, otherRow);
    }

    /** Roughly the heap that it keeps alive, for whoever keeps it to charge. */
    public abstract long retainedBytes();
}
