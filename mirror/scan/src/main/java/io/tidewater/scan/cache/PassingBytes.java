package io.tidewater.scan.cache;

import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.vector.Scratch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Some ranges of a file that live only as long as their reader. Any other bytes come through the cache. */
record PassingBytes(Storage storage, CachedBytes cached, AtomicInteger readers, List<Fetch> fetches)
        implements FileBytes {
    record Fetch(ByteRange range, CompletableFuture<Fetched> bytes) {}

    record Fetched(byte[] array, Scratch lender) {}

    @Override
    public byte[] read(int from, int length) {
        return read(from, length, Scratch.NONE);
    }

    @Override
    public byte[] read(int from, int length, Scratch scratch) {
        for (Fetch fetch : fetches) {
            if (fetch.range.holds(from, length)) {
                Waits.until(storage.environment(), fetch.bytes);
                return ByteSource.of(Waits.outcome(fetch.bytes).array, -fetch.range.from())
                        .read(from, length, scratch);
            }
        }
        return cached.read(from, length, scratch);
    }

    @Override
    public void readAhead(int from, int length) {
        if (!isFetched(from, length)) {
            cached.readAhead(from, length);
        }
    }

    @Override
    public boolean holds(int from, int length) {
        return isFetched(from, length) || cached.holds(from, length);
    }

    @Override
    public void finish() {
        if (readers.decrementAndGet() == 0) {
            for (Fetch fetch : fetches) {
                var _ = fetch.bytes.thenAccept(fetched -> fetched.lender.close());
            }
            fetches.clear();
        }
    }

    @Override
    public void release() {
        cached.release();
    }

    private boolean isFetched(int from, int length) {
        return fetches.stream().anyMatch(fetch -> fetch.range.holds(from, length));
    }
}
