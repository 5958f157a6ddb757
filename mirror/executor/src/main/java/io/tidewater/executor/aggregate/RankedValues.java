package io.tidewater.executor.aggregate;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For a {@link Percentile}, each group's values as longs that are ordered as the call orders them. */
final class RankedValues implements Accumulator {
    /** One group's ranks. Full blocks are never copied, and merging only moves them. */
    private static final class Blocks {
        private static final int LONGEST = 1 << 13;

        final List<long[]> full = new ArrayList<>();
        long[] open = new long[Long.BYTES];
        int used;

        void add(long rank) {
            if (used == open.length) {
                full.add(open);
                open = Loans.longs(Math.min(2 * used, LONGEST));
                used = 0;
            }
            open[used++] = rank;
        }

        List<long[]> close() {
            full.add(Arrays.copyOf(open, used));
            used = 0;
            return full;
        }
    }

    private final Percentile percentile;
    private final Representation representation;
    private final long reversal;
    private Blocks[] ofGroups = {};
    private @Nullable Object fraction;
    private long count;

    /** Keeps the values in its place, and gets each batch and each merge before it. */
    private @Nullable RankedValues keeper;

    RankedValues(Percentile percentile) {
        this.percentile = percentile;
        representation = Representation.of(percentile.call().type());
        reversal = percentile.call().order().getFirst().descending() ? -1 : 0;
    }

    /** Whether its values are longs, and their own sort keys. */
    static boolean suits(Aggregate call) {
        Expr value = call.arguments().getFirst();
        var representation = Representation.of(value.type());
        return value.equals(call.order().getFirst().value())
                && representation == Representation.of(call.type())
                && (representation == Representation.FLOAT || representation == Representation.INTEGER);
    }

    /** @param earlier of the same values */
    boolean tryToShare(RankedValues earlier) {
        keeper = earlier.reversal == reversal && earlier.keeper == null ? earlier : null;
        return keeper != null;
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        fraction = groups.size > 0 ? inputs.get(1).get(0) : fraction;
        if (keeper != null) {
            return;
        }
        reserve(groups.count);
        var values = (LongValues) inputs.getFirst();
        int[] groupOfRow = groups.ofRows;
        for (int row = 0; row < groups.size; row++) {
            if (!values.isNull(row)) {
                long bits = representation == Representation.FLOAT
                        ? flipNegative(Double.doubleToLongBits(values.getDouble(row)))
                        : values.values()[row];
                ofGroups[groupOfRow[row]].add(bits ^ reversal);
            }
        }
        count += groups.size;
    }

    /** Between the bits of a double and a long in the same order, either way. */
    private static long flipNegative(long bits) {
        return bits ^ ((bits >> (Long.SIZE - 1)) >>> 1);
    }

    private Object valueOf(long rank) {
        return representation == Representation.FLOAT
                ? (Object) Double.longBitsToDouble(flipNegative(rank ^ reversal))
                : (Object) (rank ^ reversal);
    }

    @Override
    public void merge(Accumulator accumulator, int[] groupOf, int groups) {
        var other = (RankedValues) accumulator;
        reserve(keeper == null ? groups : 0);
        for (int group = 0; group < Math.min(groupOf.length, other.ofGroups.length); group++) {
            ofGroups[groupOf[group]].full.addAll(other.ofGroups[group].close());
        }
        count += other.count;
        fraction = fraction != null ? fraction : other.fraction;
    }

    private void reserve(int groups) {
        int before = ofGroups.length;
        if (groups > before) {
            ofGroups = Arrays.copyOf(ofGroups, Math.max(groups, 2 * before));
            for (int group = before; group < ofGroups.length; group++) {
                ofGroups[group] = new Blocks();
            }
        }
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        StateCodec.writeValue(out, fraction);
        if (keeper == null) {
            reserve(groups);
            for (int group = 0; group < groups; group++) {
                out.writeList(ofGroups[group].close(), block -> StateCodec.writeLongs(out, block, block.length));
            }
        }
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        fraction = StateCodec.readValue(in);
        if (keeper == null) {
            reserve(groups);
            for (int group = 0; group < groups; group++) {
                for (long[] block : in.readList(() -> StateCodec.readLongs(in))) {
                    ofGroups[group].full.add(block);
                    count += block.length;
                }
            }
        }
    }

    @Override
    public Vector results(int groups) {
        RankedValues kept = keeper == null ? this : keeper;
        kept.reserve(groups);
        var results = Appender.of(representation, groups);
        for (int group = 0; group < groups; group++) {
            List<long[]> blocks = kept.ofGroups[group].close();
            int size = Math.toIntExact(
                    blocks.stream().mapToLong(block -> block.length).sum());
            results.add(size > 0 && Percentile.isFraction(fraction) ? result(blocks, size) : null);
        }
        return results.vector();
    }

    private Object result(List<long[]> blocks, int size) {
        double place = percentile.place((Double) Objects.requireNonNull(fraction), size);
        long[] ranks = Selecting.twoFrom(blocks, size, (int) place);
        return place == Math.floor(place)
                ? valueOf(ranks[0])
                : Percentile.between(valueOf(ranks[0]), valueOf(ranks[1]), place - Math.floor(place));
    }

    @Override
    public long retainedBytes() {
        return 2 * Long.BYTES * count + 4L * Footprint.OBJECT * ofGroups.length;
    }
}
