package io.tidewater.source.commitlog;

import com.google.common.hash.Hashing;
import io.tidewater.source.schema.Catalog;
import java.util.HashMap;
import java.util.Map;

/**
 * Everything but the rows that follows from the log up to one entry. Replicas and capture derive it in the same way, so
 * they agree on every position.
 *
 * @param index of the last entry taken in
 * @param bytes of all changes so far, before compression
 * @param open the transactions that have chunks in the log and have not ended
 */
public record LogState(long index, long bytes, long published, Head head, Catalog catalog, Map<Long, Open> open) {
    public static final LogState INITIAL = new LogState(0, 0, 0, new Head("", 0, 0, 0), Catalog.EMPTY, Map.of());

    /** What each record counts for in {@link #bytes}, apart from its changes. */
    private static final int RECORD_BYTES = 16;

    private static final long CLOCK_TOLERANCE_MICROS = 1_000_000;

    /** The last commit, and a running hash of the history up to it. */
    public record Head(String identity, long position, long hash, long commitTimeMicros) {
        /**
         * Commit times do not run backward over a small difference between clocks. They do follow a clock that is put
         * right, since a time in the future would make stale data pass for fresh until that time came.
         */
        Head next(LogRecord.Commit commit, long timeMicros) {
            long time = commitTimeMicros - timeMicros > CLOCK_TOLERANCE_MICROS
                    ? timeMicros
                    : Math.max(commitTimeMicros, timeMicros);
            long mixed = Hashing.murmur3_128()
                    .newHasher()
                    .putLong(hash)
                    .putInt(commit.digest())
                    .putLong(time)
                    .hash()
                    .asLong();
            return new Head(identity, commit.positionAfter(position), mixed, time);
        }
    }

    public record Open(long firstIndex, LogRecord.Chunk lastChunk) {}

    /** Told of each transaction that ends, in order. */
    public interface Listener {
        void committed(LogRecord.Commit commit, Head head);

        void rolledBack(long transaction);
    }

    public LogState after(long entryIndex, Entry entry, Listener listener) {
        return switch (entry) {
            case Entry.Takeover(String identity) -> {
                open.keySet().stream().sorted().forEach(listener::rolledBack);
                Head named = head.identity().isEmpty() ? new Head(identity, 0, 0, 0) : head;
                yield new LogState(entryIndex, bytes, published, named, catalog, Map.of());
            }
            case Entry.Batch batch -> afterBatch(entryIndex, batch, listener);
        };
    }

    private LogState afterBatch(long entryIndex, Entry.Batch batch, Listener listener) {
        long newBytes = bytes;
        Head newHead = head;
        Catalog newCatalog = catalog;
        Map<Long, Open> stillOpen = new HashMap<>(open);
        for (Block block : batch.blocks()) {
            newBytes +=
                    block.plainBytes() + (long) RECORD_BYTES * block.records().size();
            for (LogRecord record : block.records()) {
                switch (record) {
                    case LogRecord.Chunk chunk ->
                        stillOpen.merge(
                                chunk.transaction(),
                                new Open(entryIndex, chunk),
                                (earlier, _) -> new Open(earlier.firstIndex(), chunk));
                    case LogRecord.Commit commit -> {
                        stillOpen.remove(commit.transaction());
                        newHead = newHead.next(commit, batch.timeMicros());
                        newCatalog = newCatalog.with(commit.catalogChange());
                        listener.committed(commit, newHead);
                    }
                    case LogRecord.Abort(long transaction) -> {
                        if (stillOpen.remove(transaction) != null) {
                            listener.rolledBack(transaction);
                        }
                    }
                }
            }
        }
        long newPublished = Math.max(published, batch.published());
        return new LogState(entryIndex, newBytes, newPublished, newHead, newCatalog, Map.copyOf(stillOpen));
    }
}
