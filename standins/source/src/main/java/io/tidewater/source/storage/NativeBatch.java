package io.tidewater.source.storage;

import io.tidewater.source.storage.RowBatch.Span;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.WriteBatch;

/** Writes that RocksDB takes together. They are laid out in its own batch format, to cross JNI once and not per row. */
final class NativeBatch {
    private static final int COUNT_AT = Long.BYTES;
    private static final byte DELETE = 0;
    private static final byte PUT = 1;

    /** @param value in parts, so that a huge one is copied only once; with none, the key is deleted */
    record Write(Span key, List<Span> value) {
        static final Comparator<Write> BY_KEY = (a, b) -> a.key().compareTo(b.key());

        static Write put(byte[] key, Span value) {
            return new Write(Span.of(key), List.of(value));
        }

        boolean deletes() {
            return value.isEmpty();
        }

        int valueBytes() {
            int bytes = 0;
            for (Span part : value) {
                bytes += part.length();
            }
            return bytes;
        }
    }

    private NativeBatch() {}

    /** It sorts the writes, since RocksDB then finds each key's place from the last one's. Those of one key keep their order. */
    static WriteBatch of(List<Write> writes) {
        writes.sort(Write.BY_KEY);
        long size = COUNT_AT + Integer.BYTES;
        for (Write write : writes) {
            size += 1 + sized(write.key().length()) + (write.deletes() ? 0 : sized(write.valueBytes()));
        }
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(size))
                .order(ByteOrder.LITTLE_ENDIAN)
                .position(COUNT_AT)
                .putInt(writes.size());
        for (Write write : writes) {
            out.put(write.deletes() ? DELETE : PUT);
            putLength(out, write.key().length());
            append(out, write.key());
            if (!write.deletes()) {
                putLength(out, write.valueBytes());
                write.value().forEach(part -> append(out, part));
            }
        }
        return new WriteBatch(out.array());
    }

    /** With the length before them. */
    private static int sized(int bytes) {
        return bytes + Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(bytes | 1), 7);
    }

    private static void putLength(ByteBuffer out, int length) {
        int rest = length;
        for (; rest >= 0x80; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    private static void append(ByteBuffer out, Span bytes) {
        out.put(bytes.array(), bytes.offset(), bytes.length());
    }
}
