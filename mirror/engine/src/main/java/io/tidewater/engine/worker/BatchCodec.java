package io.tidewater.engine.worker;

import io.tidewater.scan.Batch;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;

/** Takes a result's batches to another process. */
final class BatchCodec {
    private BatchCodec() {}

    static void write(Wire wire, Batch batch) {
        wire.writeLong(batch.size()).writeList(batch.columns(), column -> {
            long[] nulls = column.nulls();
            wire.writeLongs(nulls == null ? new long[0] : nulls).writeBoolean(column instanceof LongVector);
            switch (column) {
                case LongVector longs -> wire.writeLongs(longs.values());
                case BytesVector strings -> {
                    BytesVector flat = strings.flatten();
                    wire.writeBytes(flat.data()).writeInts(flat.offsets());
                }
            }
        });
    }

    static Batch read(Wire wire) {
        return new Batch(wire.readInt(), wire.readList(() -> readColumn(wire)));
    }

    private static ColumnVector readColumn(Wire wire) {
        long[] bits = wire.readLongs();
        long[] nulls = bits.length == 0 ? null : bits;
        return wire.readBoolean()
                ? new LongVector(wire.readLongs(), nulls)
                : new BytesVector(wire.readBytes(), wire.readInts(), null, nulls);
    }
}
