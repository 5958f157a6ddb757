package io.tidewater.source.commitlog;

import io.tidewater.source.storage.RowBatch.Span;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Records whose changes are compressed together. The blocks of an entry are applied side by side.
 *
 * @param lengths the bytes of each record's changes before compression
 */
public record Block(List<LogRecord> records, int[] lengths, Span compressed) {
    /** The most that a block may hold: a row of the greatest size, twice, and the rest of its chunk. */
    public static final int MAX_BYTES = 192 << 20;

    public static Block of(List<LogRecord> records, List<Span> changes) {
        return new Block(records, changes.stream().mapToInt(Span::length).toArray(), BlockCodec.compress(changes));
    }

    public long plainBytes() {
        return Arrays.stream(lengths).asLongStream().sum();
    }

    /** Passes each record with its changes. */
    public void forEach(BiConsumer<LogRecord, Span> action) {
        forEach(decompress(), action);
    }

    /** The same, given what {@link #decompress} returned. */
    public void forEach(byte[] plain, BiConsumer<LogRecord, Span> action) {
        int offset = 0;
        for (int i = 0; i < lengths.length; i++) {
            action.accept(records.get(i), new Span(plain, offset, lengths[i]));
            offset += lengths[i];
        }
    }

    public byte[] decompress() {
        return BlockCodec.decompress(compressed, (int) plainBytes());
    }
}
