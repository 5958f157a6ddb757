package io.tidewater.table.state;

import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.FooterChecksum;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.parquet.RowGroup;
import java.util.Optional;

/**
 * Stored bytes that are not those which were written.
 *
 * @param checksum that of the wrong bytes
 */
public record Damage(Extent extent, int checksum) {
    /** Reads the file, a row group at a time. One that is missing or cut short has none. */
    public static Optional<Damage> find(Environment environment, ObjectStore store, DataFile file) {
        try {
            return find(file, ByteSource.of(environment, store, file));
        } catch (MissingFileException | CorruptDataException _) {
            return Optional.empty();
        }
    }

    private static Optional<Damage> find(DataFile file, ByteSource stored) {
        byte[] indexBytes = stored.read(file.indexOffset(), file.indexLength());
        FileIndex index;
        try {
            index = FileIndex.read(file, ByteSource.of(indexBytes, -file.indexOffset()));
        } catch (CorruptDataException _) {
            return Optional.of(of(file, file.indexOffset(), indexBytes));
        }
        for (RowGroup group : index.rowGroups()) {
            ByteSource chunks = stored.gathered(group.chunks());
            for (ColumnChunk chunk : group.chunks()) {
                Damage found = of(file, chunk.offset(), chunks.read(chunk.offset(), chunk.length()));
                if (found.checksum != chunk.checksum()) {
                    return Optional.of(found);
                }
            }
        }
        byte[] footer = stored.read(file.footerOffset(), file.length() - file.footerOffset());
        return FooterChecksum.isSound(footer, index)
                ? Optional.empty()
                : Optional.of(of(file, file.footerOffset(), footer));
    }

    /** The same for a range that ends with its own checksum. */
    public static Optional<Damage> find(Environment environment, ObjectStore store, Extent extent) {
        byte[] bytes;
        try {
            bytes = extent.read(environment, store);
        } catch (MissingFileException | CorruptDataException _) {
            return Optional.empty();
        }
        try {
            var _ = ByteInput.ofChecksummed(extent.object(), bytes);
            return Optional.empty();
        } catch (CorruptDataException _) {
            return Optional.of(new Damage(extent, checksumOf(bytes)));
        }
    }

    private static Damage of(DataFile file, int offset, byte[] bytes) {
        return new Damage(new Extent(file.object(), file.offset() + offset, bytes.length), checksumOf(bytes));
    }

    private static int checksumOf(byte[] bytes) {
        return ByteOutput.checksum(bytes, 0, bytes.length);
    }

    /** Whether the store gives the same wrong bytes again. */
    public boolean persists(Environment environment, ObjectStore store) {
        try {
            return checksumOf(extent.read(environment, store)) == checksum;
        } catch (MissingFileException | CorruptDataException _) {
            return false;
        }
    }
}
