package io.tidewater.source.replica;

import io.tidewater.source.commitlog.Block;
import io.tidewater.source.commitlog.ChangeCodec;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.storage.RowBatch;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.source.storage.RowStore;
import io.tidewater.table.row.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes the rows of a log entry, its blocks side by side. */
final class EntryWriter implements AutoCloseable {

    private final ExecutorService helpers = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 8),
            Thread.ofPlatform().daemon().name("source-apply-", 0).factory());

    void write(List<Block> blocks, RowStore store) {
        CompletableFuture<?>[] others = blocks.stream()
                .skip(1)
                .map(block -> CompletableFuture.runAsync(() -> write(block, store), helpers))
                .toArray(CompletableFuture<?>[]::new);
        try {
            blocks.stream().limit(1).forEach(block -> write(block, store));
        } finally {
            join(CompletableFuture.allOf(others));
        }
    }

    private static void write(Block block, RowStore store) {
        RowBatch batch = new RowBatch((int) block.plainBytes());
        block.forEach((record, changes) -> ChangeCodec.decode(changes, (operation, key, row, committed) -> {
            if (record instanceof LogRecord.Chunk) {
                batch.putProvisional(
                        key, record.transaction(), operation == Operation.DELETE ? Span.EMPTY : row, committed);
            } else if (operation == Operation.DELETE) {
                batch.delete(key);
            } else {
                batch.put(key, row);
            }
        }));
        store.write(batch);
    }

    private static void join(CompletableFuture<?> work) {
        try {
            work.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() {
        helpers.close();
    }
}
