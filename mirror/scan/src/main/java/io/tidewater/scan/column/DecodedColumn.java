package io.tidewater.scan.column;

import com.google.common.base.Suppliers;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Scratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column of one row group, immutable, in a few primitive arrays that any row can be read from directly. */
public sealed interface DecodedColumn extends Weighed
        permits LongColumn, DictionaryColumn, PlainBytesColumn, UnpackedColumn, UnpackedDictionary {
    /** It packs longs and codes, and so keeps neither of those arrays. */
    static DecodedColumn of(ColumnVector vector, ValueOrder order) {
        try (var scratch = new Scratch()) {
            return switch (vector) {
                case LongVector longs -> new LongColumn(longs, order, scratch);
                case BytesVector bytes when bytes.codes() == null -> new PlainBytesColumn(bytes, order);
                case BytesVector bytes -> new DictionaryColumn(bytes, order, scratch);
            };
        }
    }

    /** For a column that is read once, or has too few rows to be worth packing. */
    static DecodedColumn forOneUse(ColumnVector vector, ValueOrder order) {
        return switch (vector) {
            case LongVector longs when order == ValueOrder.INTEGERS -> new UnpackedColumn(longs);
            case BytesVector strings when strings.codes() != null -> new UnpackedDictionary(strings, strings::data);
            default -> of(vector, order);
        };
    }

    /** The same for a vector in borrowed arrays. What {@link #take(int[])} gives shares none of those. */
    static DecodedColumn ofBorrowed(ColumnVector vector, ValueOrder order) {
        if (vector instanceof BytesVector plain && plain.codes() == null) {
            // Some of its rows are given as codes, and a dictionary is known by its offsets.
            return of(new BytesVector(plain.data(), plain.offsets().clone(), null, plain.nulls()), order);
        }
        return vector instanceof BytesVector strings && strings.codes() != null
                ? new UnpackedDictionary(
                        strings,
                        Suppliers.memoize(() -> Arrays.copyOf(strings.data(), strings.offsets()[strings.entryCount()])))
                : forOneUse(vector, order);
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

    /** All rows. */
    ColumnVector vector();

    @Nullable
    Value value(int row);

    /** A hash for each row, equal for equal values and well mixed in its high bits. */
    int[] hashes();
}
