package io.tidewater.executor.vector;

import static java.util.Objects.requireNonNull;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects values into a vector. It charges nothing: whoever keeps it charges its {@link #retainedBytes}. */
public abstract sealed class Appender
        permits CodedAppender, LongAppender, DecimalAppender, WideAppender, ByteAppender, BoxedAppender {
    final Representation representation;
    int size;
    private long @Nullable [] nulls;

    Appender(Representation representation) {
        this.representation = representation;
    }

    public static Appender of(SqlType type, int expectedRows) {
        return of(Representation.of(type), expectedRows);
    }

    public static Appender of(Representation representation, int expectedRows) {
        return switch (representation) {
            case INTEGER, BOOLEAN, DATE, FLOAT -> new LongAppender(representation, expectedRows);
            case DECIMAL -> new DecimalAppender(expectedRows);
            case TEXT, UUID, BYTEA -> new ByteAppender(representation, expectedRows);
            case BOXED -> new BoxedAppender(representation, expectedRows);
        };
    }

    /** For whole vectors, whose strings may repeat. */
    public static Appender sharingStrings(Representation representation, int expectedRows) {
        return switch (representation) {
            case TEXT, UUID, BYTEA -> new CodedAppender(representation, expectedRows);
            default -> of(representation, expectedRows);
        };
    }

    public final int size() {
        return size;
    }

    /** Adds a boxed value. */
    public abstract void add(@Nullable Object value);

    /** Adds a copy of a row. */
    public abstract void add(Vector from, int row);

    public void addAll(Vector from) {
        for (int row = 0; row < from.size; row++) {
            add(from, row);
        }
    }

    /** The rows so far, without a copy. More may be added afterwards, which it does not see. */
    public abstract Vector vector();

    public abstract long retainedBytes();

    final void markNull(int row) {
        if (nulls == null) {
            nulls = Bits.allocate(row + 1);
        }
        Bits.set(requireNonNull(nullsFor(row + 1)), row);
    }

    /** Marks the null rows of a vector that is about to be added. */
    final void markNulls(Vector from) {
        long[] added = from.nulls;
        if (added != null) {
            for (int row = Bits.nextSet(added, 0, from.size);
                    row < from.size;
                    row = Bits.nextSet(added, row + 1, from.size)) {
                markNull(size + row);
            }
        }
    }

    final long @Nullable [] nullsFor(int rows) {
        int words = Math.ceilDiv(rows, Long.SIZE);
        if (nulls != null && nulls.length < words) {
            nulls = Arrays.copyOf(nulls, grown(nulls.length, words));
        }
        return nulls;
    }

    static int grown(int length, int needed) {
        return Math.max(needed, 2 * length);
    }
}
