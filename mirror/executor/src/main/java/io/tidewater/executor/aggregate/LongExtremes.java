package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each group's least or greatest long. Numerics that are not plain longs at the scale of the first are kept as rows. */
final class LongExtremes implements Accumulator {
    private final Extreme function;
    private final Representation representation;

    /** Makes the greatest value the least. */
    private final long reversal;

    private long[] bestRanks = {};
    private long[] bestValues = {};

    /** {@link Bits} of the groups that have no value. */
    private long[] lacking = {};

    /** While every group has had a value that is its own rank, only the ranks are kept. It is then their number, and otherwise -1. */
    private int filled;

    private int scale = -1;
    private @Nullable BestRows others;

    LongExtremes(Extreme function, Representation representation) {
        this.function = function;
        this.representation = representation;
        reversal = function.picksGreatest() ? -1 : 0;
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        if (!(inputs.getFirst() instanceof LongValues values)
                || values.shownScales() != null
                || (scale >= 0 && values.scale() != scale)) {
            settle();
            others().add(inputs, groups);
            return;
        }
        scale = values.scale();
        reserve(groups.count);
        int[] groupOfRow = groups.ofRows;
        long[] best = bestRanks;
        long[] ranks = values.ranks();
        if (representation != Representation.FLOAT && values.nulls() == null && groups.fillsNewGroups && filled >= 0) {
            // Children repeat their parent's value, so a branch would often be mispredicted.
            long flip = reversal;
            for (int row = 0, size = groups.size; row < size; row++) {
                best[groupOfRow[row]] = Math.min(best[groupOfRow[row]], ranks[row] ^ flip);
            }
            filled = groups.count;
            return;
        }
        settle();
        for (int row = 0, size = groups.size; row < size; row++) {
            long rank = ranks[row] ^ reversal;
            int group = groupOfRow[row];
            if (rank <= best[group] && !values.isNull(row)) {
                best[group] = rank;
                bestValues[group] = values.values()[row];
                lacking[group >>> 6] &= ~(1L << group);
            }
        }
    }

    private void settle() {
        for (int group = 0; group < filled; group++) {
            bestValues[group] = bestRanks[group] ^ reversal;
            lacking[group >>> 6] &= ~(1L << group);
        }
        filled = -1;
    }

    private BestRows others() {
        if (others == null) {
            others = new BestRows(function);
        }
        return others;
    }

    private void reserve(int groups) {
        int before = bestRanks.length;
        if (groups > before) {
            int words = Math.ceilDiv(Math.max(groups, 2 * before), Long.SIZE);
            bestRanks = Arrays.copyOf(bestRanks, words * Long.SIZE);
            bestValues = Arrays.copyOf(bestValues, bestRanks.length);
            lacking = Arrays.copyOf(lacking, words);
            Arrays.fill(bestRanks, before, bestRanks.length, Long.MAX_VALUE);
            Arrays.fill(lacking, before / Long.SIZE, words, -1);
        }
    }

    @Override
    public void merge(Accumulator other, int[] groupOf, int groups) {
        add(List.of(other.results(groupOf.length)), new BatchGroups(groupOf, groups));
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        StateCodec.writeVector(out, results(groups));
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        add(List.of(StateCodec.readVector(in)), new BatchGroups(Selections.all(groups), groups));
    }

    @Override
    public Vector results(int groups) {
        settle();
        reserve(groups);
        long[] nulls = Bits.nextSet(lacking, 0, groups) < groups ? Bits.take(lacking, Selections.all(groups)) : null;
        Vector longs = representation == Representation.DECIMAL
                ? LongValues.decimals(groups, bestValues, nulls, Math.max(scale, 0), null)
                : new LongValues(representation, groups, bestValues, nulls);
        if (others == null) {
            return longs;
        }
        others.add(List.of(longs), new BatchGroups(Selections.all(groups), groups));
        return others.results(groups);
    }

    @Override
    public long retainedBytes() {
        return 2L * Long.BYTES * bestRanks.length + (others == null ? 0 : others.retainedBytes());
    }
}
