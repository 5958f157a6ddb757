package io.tidewater.source.storage;

import io.tidewater.source.storage.NativeBatch.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Changes on their way into the store, sorted by the {@link Pack} that they belong to. It copies none of their bytes. */
public final class RowBatch {
    /** Part of an array. */
    public record Span(byte[] array, int offset, int length) {
        public static final Span EMPTY = of(new byte[0]);

        public static Span of(byte[] array) {
            return new Span(array, 0, array.length);
        }

        int compareTo(Span other) {
            return Arrays.compareUnsigned(
                    array, offset, offset + length, other.array, other.offset, other.offset + other.length);
        }

        boolean startsWith(byte[] prefix) {
            return length >= prefix.length
                    && Arrays.equals(array, offset, offset + prefix.length, prefix, 0, prefix.length);
        }
    }

    final List<Write> loose = new ArrayList<>();
    /** By prefix. Each list is in the order of writing. */
    final Map<ByteBuffer, List<Write>> packed = new LinkedHashMap<>();

    private final BaseLayer base;
    private final Packing packing;
    /** The last key's storage id, and its prefix if it is packed. Keys come in runs. */
    private byte[] runPrefix = new byte[Integer.BYTES];

    private List<Write> run = loose;

    RowBatch(BaseLayer base, Packing packing) {
        this.base = base;
        this.packing = packing;
    }

    public void put(Span key, Span value) {
        add(new Write(key, List.of(value)));
    }

    /** An empty span stands for an absent row. */
    public void putProvisional(Span key, long writer, Span after, Span before) {
        add(new Write(key, Provisional.of(writer, after, before)));
    }

    public void delete(Span key) {
        add(new Write(key, base.mayHold(key) ? List.of(Span.EMPTY) : List.of()));
    }

    private void add(Write write) {
        Span key = write.key();
        if (!key.startsWith(runPrefix)) {
            int prefixBytes = packing.prefixBytes(ByteBuffer.wrap(key.array()).getInt(key.offset()));
            runPrefix =
                    Arrays.copyOfRange(key.array(), key.offset(), key.offset() + Math.max(prefixBytes, Integer.BYTES));
            run = prefixBytes == Packing.UNPACKED
                    ? loose
                    : packed.computeIfAbsent(ByteBuffer.wrap(runPrefix), _ -> new ArrayList<>());
        }
        run.add(write);
    }
}
