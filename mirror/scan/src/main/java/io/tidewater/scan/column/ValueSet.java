package io.tidewater.scan.column;

import io.tidewater.base.Work;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.filter.Filter.Bound;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that a condition on one column accepts, as sorted, disjoint intervals. It never holds null. */
public sealed interface ValueSet permits LongSet, RankBitmap, BytesSet {
    /** A set with more single values than this is not looked up in an {@link EqualityIndex}. */
    int MAX_INDEX_PROBES = 64;

    static ValueSet range(ValueOrder order, @Nullable Bound lower, @Nullable Bound upper) {
        return order.isLong() ? LongSet.range(order, lower, upper) : BytesSet.range(order, lower, upper);
    }

    /** See {@link io.tidewater.table.filter.Filter.Ranges}. Not of floats. */
    static ValueSet ranges(ValueOrder order, List<Value> edges, boolean startsInside) {
        return order.isLong() ? LongSet.ranges(edges, startsInside) : BytesSet.ranges(order, edges, startsInside);
    }

    static ValueSet of(ValueOrder order, List<Value> values) {
        return order.isLong()
                ? LongSet.of(
                        order, values.stream().mapToLong(ValueOrder::number).toArray())
                : BytesSet.of(order, values.stream().map(ValueOrder::bytes).toList());
    }

    /** Takes over the array. */
    static ValueSet ofIntegers(long[] values) {
        return LongSet.of(ValueOrder.INTEGERS, values);
    }

    /** The most that a set of these values takes. One of byte strings holds each twice, and has a hash table. */
    private static long bytesFor(ColumnVector values) {
        return values instanceof BytesVector strings
                ? 2 * strings.valueBytes(0, strings.size()) + 160L * strings.size()
                : 64L * values.size();
    }

    /** The values in the vectors, without their nulls. It is charged to the {@link Work}. */
    static ValueSet ofVectors(ValueOrder order, List<ColumnVector> vectors) {
        vectors.forEach(vector -> Work.charge(bytesFor(vector)));
        return order.isLong() ? LongSet.ofVectors(order, vectors) : BytesSet.ofVectors(order, vectors);
    }

    static ValueSet readFrom(ByteInput in, ValueOrder order) {
        return order.isLong() ? LongSet.readFrom(in, order) : BytesSet.readFrom(in, order);
    }

    void writeTo(ByteOutput out);

    ValueSet complement();

    /** The {@linkplain io.tidewater.table.state.Labels#code codes} of its values, which must be listed. */
    ValueSet codes();

    /** How the set covers the values from {@code min} to {@code max}, both included. */
    Verdict covers(Value min, Value max);

    /** A guess at the share of the values from {@code min} to {@code max} that a range holds. */
    default double share(Value min, Value max) {
        return 0.5;
    }

    /** Whether it has many ranges, as one node's share of a key does. */
    default boolean isStriped() {
        return false;
    }

    /** The hashes of the set's values, as {@link DecodedColumn#hashes} gives them, if it is a short list of values. */
    int @Nullable [] hashes();

    /** At least the number of distinct values in a set that was made from a list, and otherwise -1. */
    int listed();
}
