package io.tidewater.table.history;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;

/**
 * Versions that have ended, sorted by key, with the {@link HistoryColumns}. Values keep the types that they were written in. It
 * shares its object with nothing, so that erasing a row frees the bytes.
 *
 * @param copyId the id that the table had then, which decides what its columns' ids mean
 */
public record HistoryFile(int copyId, DataFile file) {
    public long lastEnd() {
        return HistoryColumns.greatest(file, HistoryColumns.TO_POSITION);
    }

    void writeTo(ByteOutput out) {
        out.writeVarLong(copyId);
        out.writeString(file.object());
        file.writeWithoutObject(out);
    }

    static HistoryFile readFrom(ByteInput in) {
        return new HistoryFile(in.readVarInt(), DataFile.readFrom(in, in.readString()));
    }
}
