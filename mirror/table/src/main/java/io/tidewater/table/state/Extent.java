package io.tidewater.table.state;

import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.parquet.StoredRange;

/** A range of an object. */
public record Extent(String object, long offset, int length) {
    public static Extent of(DataFile file) {
        return new Extent(file.object(), file.offset(), file.length());
    }

    /** Throws {@link MissingFileException} once cleanup has deleted the object. */
    public byte[] read(Environment environment, ObjectStore store) {
        return StoredRange.read(environment, object, () -> store.get(object, offset, length));
    }

    /** Whether the object is there, with at least so many bytes. */
    public static boolean isStored(Environment environment, ObjectStore store, String object, long leastSize) {
        try {
            new Extent(object, Math.max(0, leastSize - 1), 1).read(environment, store);
            return true;
        } catch (MissingFileException | CorruptDataException _) {
            return false;
        }
    }

    public void writeTo(ByteOutput out) {
        out.writeString(object);
        out.writeVarLong(offset);
        out.writeVarLong(length);
    }

    public static Extent readFrom(ByteInput in) {
        return new Extent(in.readString(), in.readVarLong(), in.readVarInt());
    }
}
