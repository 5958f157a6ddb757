package io.tidewater.table.parquet;

import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowPicks;
import java.util.Arrays;

final class LongChunkBuffer extends ChunkBuffer {
    private long[] values = {};

    void add(long value) {
        if (count == values.length) {
            values = Arrays.copyOf(values, grown(count));
        }
        values[count++] = value;
    }

    @Override
    void add(RowPicks picks, int column, int from, int to) {
        if (count + to - from > values.length) {
            values = Arrays.copyOf(values, grown(count + to - from - 1));
        }
        ColumnVector[] vectors = picks.vectors(column);
        int[] blockOf = picks.blockOf();
        int[] rowOf = picks.rowOf();
        for (int i = from; i < to; i++) {
            LongVector vector = (LongVector) vectors[blockOf[i]];
            if (vector.isNull(rowOf[i])) {
                addNull();
            } else {
                values[count++] = vector.get(rowOf[i]);
            }
        }
    }

    @Override
    LongVector values() {
        return LongVector.of(count == values.length ? values : Arrays.copyOf(values, count));
    }

    @Override
    EncodedValues encode(Column column) {
        return EncodedValues.ofLongs(column, values(), nullCount());
    }
}
