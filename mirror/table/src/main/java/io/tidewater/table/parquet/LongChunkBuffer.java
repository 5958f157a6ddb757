package io.tidewater.table.parquet;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;

/** Encodes a group both with and without a dictionary, and the next few only in the way that won, as long as it does as well. */
final class LongChunkBuffer extends ChunkBuffer {
    private static final int GROUPS_PER_CONTEST = 16;
    /** How much worse than in its contest the winner may do before there is another. */
    private static final double TOLERANCE = 1.125;

    private long[] values = {};
    private int groupsUntilContest;
    private boolean dictionaryWon;
    private double toleratedCostPerValue;

    void add(long value) {
        if (count == values.length) {
            values = Arrays.copyOf(values, grown(count));
        }
        values[count++] = value;
    }

    @Override
    void addValues(int block, ColumnVector vector, int from, int to) {
        if (count + to - from > values.length) {
            values = Arrays.copyOf(values, grown(count + to - from - 1));
        }
        long[] source = ((LongVector) vector).values();
        if (to - from == 1) {
            values[count] = source[from];
        } else {
            System.arraycopy(source, from, values, count, to - from);
        }
        count += to - from;
    }

    @Override
    LongVector values() {
        return LongVector.of(count == values.length ? values : Arrays.copyOf(values, count));
    }

    @Override
    EncodedValues encode(Column column) {
        PhysicalType type = PhysicalType.of(column.type());
        LongVector vector = values();
        ColumnStats stats = EncodedValues.statsOfLongs(column, vector.values(), nullCount());
        boolean trusted = groupsUntilContest-- > 0;
        int toleratedCost = (int) (toleratedCostPerValue * count);
        EncodedValues coded =
                trusted && dictionaryWon ? EncodedValues.withDictionary(type, vector, stats, toleratedCost) : null;
        if (coded != null) {
            return coded;
        }
        EncodedValues direct = EncodedValues.direct(type, vector.values(), stats);
        if (trusted && !dictionaryWon && direct.cost() <= toleratedCost) {
            return direct;
        }
        EncodedValues winner =
                requireNonNullElse(EncodedValues.withDictionary(type, vector, stats, direct.cost()), direct);
        dictionaryWon = winner.dictionary() != null;
        groupsUntilContest = GROUPS_PER_CONTEST;
        toleratedCostPerValue =
                Math.min(TOLERANCE * winner.cost(), dictionaryWon ? direct.cost() : Double.MAX_VALUE) / count;
        return winner;
    }
}
