package io.tidewater.query.owner;

import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.scan.Batch;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;

/** Writes a small result in few bytes, so that most fit one packet. */
final class RowsCodec {
    private RowsCodec() {}

    static void write(ByteOutput out, HeldRows rows) {
        out.writeList(rows.types(), type -> {
            out.writeString(type.kind().name());
            out.writeVarLong(type.precision());
            out.writeZigZag(type.scale());
        });
        out.writeList(rows.batches(), batch -> {
            out.writeVarLong(batch.size());
            out.writeList(batch.columns(), column -> write(out, column, batch.size()));
        });
        out.writeVarLong(rows.bytes());
    }

    static HeldRows read(ByteInput in) {
        return new HeldRows(
                in.readList(() ->
                        new DuckType(DuckType.Kind.valueOf(in.readString()), in.readVarInt(), (int) in.readZigZag())),
                in.readList(() -> {
                    int size = in.readVarInt();
                    return new Batch(size, in.readList(() -> readColumn(in, size)));
                }),
                in.readVarInt());
    }

    private static void write(ByteOutput out, ColumnVector column, int size) {
        long[] nulls = column.nulls();
        out.writeVarLong(nulls == null ? 0 : nulls.length);
        if (nulls != null) {
            writeNumbers(out, nulls, nulls.length);
        }
        out.writeBoolean(column instanceof LongVector);
        switch (column) {
            case LongVector longs -> writeNumbers(out, longs.values(), size);
            case BytesVector strings -> {
                for (int row = 0; row < size; row++) {
                    out.writeVarLong(strings.isNull(row) ? 0 : strings.length(row));
                }
                for (int row = 0; row < size; row++) {
                    if (!strings.isNull(row)) {
                        out.write(strings.data(), strings.start(row), strings.length(row));
                    }
                }
            }
        }
    }

    private static ColumnVector readColumn(ByteInput in, int size) {
        int words = in.readVarInt();
        long[] nulls = words == 0 ? null : readNumbers(in, words);
        if (in.readBoolean()) {
            return new LongVector(readNumbers(in, size), nulls);
        }
        int[] offsets = new int[size + 1];
        for (int row = 0; row < size; row++) {
            offsets[row + 1] = offsets[row] + in.readVarInt();
        }
        int start = in.skip(offsets[size]);
        return new BytesVector(Arrays.copyOfRange(in.array(), start, start + offsets[size]), offsets, null, nulls);
    }

    private static void writeNumbers(ByteOutput out, long[] numbers, int count) {
        for (int i = 0; i < count; i++) {
            out.writeZigZag(numbers[i]);
        }
    }

    private static long[] readNumbers(ByteInput in, int count) {
        long[] numbers = new long[count];
        Arrays.setAll(numbers, _ -> in.readZigZag());
        return numbers;
    }
}
