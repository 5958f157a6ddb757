package io.tidewater.source.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.source.commitlog.Block;
import io.tidewater.source.commitlog.ChangeCodec;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.storage.RowBatch;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.source.storage.RowStore;
import io.tidewater.table.row.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/** Writes the rows of a log entry, and those of a large one side by side. */
final class EntryWriter implements AutoCloseable {
    /** Waking a helper for less costs more than it saves. */
    private static final int TASK_BYTES = 96 << 10;

    private final ExecutorService helpers = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 8),
            Thread.ofPlatform().daemon().name("source-apply-", 0).factory());

    /** The caller takes blocks too, so it never waits for a helper that has not been given a core yet. */
    void write(List<Block> blocks, RowStore store) {
        List<FutureTask<?>> tasks = runsOf(blocks).stream()
                .<FutureTask<?>>map(run -> new FutureTask<>(() -> writeRun(run, store), null))
                .toList();
        tasks.reversed().stream().limit(Math.max(0, tasks.size() - 1)).forEach(helpers::execute);
        tasks.forEach(FutureTask::run);
        Throwable failure = null;
        for (FutureTask<?> task : tasks) {
            try {
                Uninterruptibles.getUninterruptibly(task);
            } catch (ExecutionException e) {
                failure = e.getCause();
            }
        }
        if (failure != null) {
            throw failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure);
        }
    }

    private static List<List<Block>> runsOf(List<Block> blocks) {
        List<List<Block>> runs = new ArrayList<>();
        long bytes = 0;
        for (int start = 0, end = 1; end <= blocks.size(); end++) {
            bytes += blocks.get(end - 1).plainBytes();
            if (bytes >= TASK_BYTES || end == blocks.size()) {
                runs.add(blocks.subList(start, end));
                start = end;
                bytes = 0;
            }
        }
        return runs;
    }

    private static void writeRun(List<Block> run, RowStore store) {
        RowBatch batch = store.batch();
        run.forEach(block -> add(block, batch));
        store.write(batch);
    }

    private static void add(Block block, RowBatch batch) {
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
    }

    @Override
    public void close() {
        helpers.close();
    }
}
