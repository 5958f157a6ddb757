package io.tidewater.source;

import io.tidewater.base.Environment;
import io.tidewater.source.commitlog.Block;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.storage.RowBatch.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log a stretch at a time. Loading and decompressing are over half of the work of capture's one reading
 * thread, so in a backlog another thread does them for the next stretch.
 */
final class ReadAhead {
    private static final int STRETCH_BYTES = 8 << 20;
    /** So that a run of entries without changes is bounded too. */
    private static final int LEAST_ENTRY_BYTES = 1024;

    /** A block, with its changes if they are decompressed already. */
    static final class OpenBlock {
        private final Block block;
        private final byte @Nullable [] plain;

        private OpenBlock(Block block, boolean decompress) {
            this.block = block;
            this.plain = decompress ? block.decompress() : null;
        }

        List<LogRecord> records() {
            return block.records();
        }

        void forEach(BiConsumer<LogRecord, Span> action) {
            block.forEach(plain == null ? block.decompress() : plain, action);
        }
    }

    record Loaded(long index, Entry entry, List<OpenBlock> blocks) {}

    private record Stretch(List<Loaded> entries, boolean full) {}

    private final LogReader reader;
    private @Nullable CompletableFuture<Stretch> ahead;

    ReadAhead(LogReader reader) {
        this.reader = reader;
    }

    /** The next entries, or none if no further one was complete at some moment since the call before. */
    List<Loaded> next() {
        Stretch stretch = ahead == null ? load(false) : ahead.join();
        ahead = stretch.full() ? CompletableFuture.supplyAsync(() -> load(true), Environment.SYSTEM.cpu()) : null;
        return stretch.entries();
    }

    private Stretch load(boolean decompress) {
        List<Loaded> entries = new ArrayList<>();
        for (long bytes = 0; bytes < STRETCH_BYTES; bytes += LEAST_ENTRY_BYTES) {
            Optional<LogReader.Indexed> next = reader.next();
            if (next.isEmpty()) {
                return new Stretch(entries, false);
            }
            List<OpenBlock> blocks = new ArrayList<>();
            for (Block block : next.get().entry() instanceof Entry.Batch batch ? batch.blocks() : List.<Block>of()) {
                bytes += block.plainBytes();
                blocks.add(new OpenBlock(block, decompress && bytes <= 2 * STRETCH_BYTES));
            }
            entries.add(new Loaded(next.get().index(), next.get().entry(), blocks));
        }
        return new Stretch(entries, true);
    }
}
