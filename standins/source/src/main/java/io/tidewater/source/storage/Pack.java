package io.tidewater.source.storage;

import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads one RocksDB value that holds all the stored values whose keys share a prefix, and that has the prefix as its
 * key. They are in key order, each as the rest of its key and its value, both with their lengths before them.
 */
final class Pack {
    /** Changing one row rewrites its pack, which therefore stays within a block of RocksDB's. */
    static final int MAX_BYTES = 8 << 10;

    /** Stands in for a pack that outgrew that. From then on the prefix's rows are stored under their own keys. */
    static final byte[] LOOSE = {};

    private final byte[] prefix;
    private final ByteInput in;
    private int rowAt;
    private int suffixAt;
    private int suffixLength;
    private int valueAt;

    /** It stands before its first row. */
    Pack(byte[] prefix, byte[] stored) {
        this.prefix = prefix;
        in = new ByteInput("A pack of rows", stored);
    }

    static boolean isLoose(byte[] stored) {
        return stored.length == 0;
    }

    static void append(ByteOutput out, int prefixBytes, NativeBatch.Write row) {
        Span key = row.key();
        out.writeVarLong(key.length() - prefixBytes);
        out.write(key.array(), key.offset() + prefixBytes, key.length() - prefixBytes);
        out.writeVarLong(row.valueBytes());
        row.value().forEach(part -> out.write(part.array(), part.offset(), part.length()));
    }

    boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        rowAt = in.position();
        suffixLength = in.readVarInt();
        suffixAt = in.skip(suffixLength);
        valueAt = in.skip(in.readVarInt());
        return true;
    }

    /** Moves on to the first row that is not below a key with this pack's prefix. */
    boolean skipTo(Span key) {
        while (next()) {
            if (compareTo(key) >= 0) {
                return true;
            }
        }
        return false;
    }

    byte @Nullable [] find(Span key) {
        return skipTo(key) && compareTo(key) == 0 ? value() : null;
    }

    /** Compares the current row's key with one that has this pack's prefix. */
    int compareTo(Span key) {
        return Arrays.compareUnsigned(
                in.array(),
                suffixAt,
                suffixAt + suffixLength,
                key.array(),
                key.offset() + prefix.length,
                key.offset() + key.length());
    }

    byte[] key() {
        byte[] key = Arrays.copyOf(prefix, prefix.length + suffixLength);
        System.arraycopy(in.array(), suffixAt, key, prefix.length, suffixLength);
        return key;
    }

    byte[] value() {
        return Arrays.copyOfRange(in.array(), valueAt, in.position());
    }

    void copyRowTo(ByteOutput out) {
        out.write(in.array(), rowAt, in.position() - rowAt);
    }
}
