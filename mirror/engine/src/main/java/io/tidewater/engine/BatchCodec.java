package io.tidewater.engine;

import io.tidewater.scan.Batch;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;

/** Takes a result's batches over a link. */
final class BatchCodec {
    private BatchCodec() {}

    static void write(Link link, Batch batch) {
        link.writeLong(batch.size()).writeList(batch.columns(), column -> {
            long[] nulls = column.nulls();
            link.writeLongs(nulls == null ? new long[0] : nulls).writeBoolean(column instanceof LongVector);
            switch (column) {
                case LongVector longs -> link.writeLongs(longs.values());
                case BytesVector strings -> {
                    BytesVector flat = strings.flatten();
                    link.writeBytes(flat.data()).writeInts(flat.offsets());
                }
            }
        });
    }

    static Batch read(Link link) {
        return new Batch(link.readInt(), link.readList(() -> readColumn(link)));
    }

    private static ColumnVector readColumn(Link link) {
        long[] bits = link.readLongs();
        long[] nulls = bits.length == 0 ? null : bits;
        return link.readBoolean()
                ? new LongVector(link.readLongs(), nulls)
                : new BytesVector(link.readBytes(), link.readInts(), null, nulls);
    }
}
