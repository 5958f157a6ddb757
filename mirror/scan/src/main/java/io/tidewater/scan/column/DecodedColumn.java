package io.tidewater.scan.column;

import com.google.common.base.Suppliers;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.cache.Pieces;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One column of one row group, immutable. What is cached lies packed outside the heap, and any row can be read without the others. */
public sealed interface DecodedColumn extends Weighed permits NumberColumn, StringColumn, CodedColumn, UnpackedColumn {
    /**
     * For a slot of the pieces' budget. It keeps none of the vector's arrays.
     *
     * @param shared the column's strings so far, if more may be added
     * @param again gives the same vector to a reader that outlasts the column's eviction
     */
    static DecodedColumn packed(
            ColumnVector vector,
            ValueOrder order,
            @Nullable StringTable shared,
            Pieces pieces,
            Supplier<ColumnVector> again) {
        return switch (vector) {
            case LongVector longs -> new NumberColumn(longs, order, pieces, () -> (LongVector) again.get());
            case BytesVector strings
            when strings.codes() == null ->
                CodedColumn.ofPlain(strings, order, shared, pieces, () -> (BytesVector) again.get());
            case BytesVector strings -> CodedColumn.of(strings, order, shared, pieces, () -> (BytesVector) again.get());
        };
    }

    /** For a column that is read once, or is not worth packing. */
    static DecodedColumn unpacked(ColumnVector vector, ValueOrder order) {
        return new UnpackedColumn(vector, order);
    }

    /** The same for a vector in borrowed arrays. What {@link #take(int[])} gives shares none of those. */
    static DecodedColumn ofBorrowed(ColumnVector vector, ValueOrder order) {
        if (!(vector instanceof BytesVector strings)) {
            return unpacked(vector, order);
        }
        // Some rows of plain strings are given as codes, and a dictionary is known by its offsets.
        return strings.codes() == null
                ? unpacked(new BytesVector(strings.data(), strings.offsets().clone(), null, strings.nulls()), order)
                : new UnpackedColumn(
                        strings,
                        order,
                        Suppliers.memoize(
                                () -> Arrays.copyOf(strings.data(), strings.offsets()[strings.entryCount()])));
    }

    int size();

    long @Nullable [] nulls();

    /** Whether a set is found by binary search, so that an index would not help. */
    boolean isSorted();

    /** Removes from the selection the rows whose value is null or not in the set. */
    void retain(ValueSet set, Selection selection);

    /** True only if one search shows that no row has a value of the set. */
    default boolean isKnownToLack(ValueSet set) {
        return false;
    }

    ColumnVector take(int[] rows);

    /**
     * The first {@code count} of some ascending rows, at least one, as the start of a vector that may be longer. It holds
     * until the buffer or the array of rows is used again.
     */
    ColumnVector take(int[] rows, int count, VectorBuffer buffer);

    /** The same, if those are all of a selection's rows from the first of them to the last. */
    default ColumnVector take(Selection among, int[] rows, int count, VectorBuffer buffer) {
        return take(rows, count, buffer);
    }

    /** All rows. */
    ColumnVector vector();

    /** A hash for each row, equal for equal values and well mixed in its high bits. */
    int[] hashes();
}
