package io.tidewater.source.txn;

import io.tidewater.source.commitlog.Change;
import io.tidewater.source.storage.KeyRange;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of commits that gave up their locks once they were queued for the log, so that a hot row is not held through
 * each sync. Whoever builds on such a row is queued later, and so commits only if its writer does.
 *
 * <p>A row here is always the newest of its key: the next writer replaces it, or waits until it has gone. It goes only
 * after it has been applied, so look here first and in storage second. While this object's monitor is held, commits
 * neither come nor go.
 */
final class EarlyRows {
    record Row(Change.Row change, Commit commit) {}

    /** One transaction's rows. */
    final class Commit {
        private final List<Row> own;
        private final CompletableFuture<Void> gone = new CompletableFuture<>();

        /** @param changes the last to each key */
        Commit(Collection<Change.Row> changes) {
            own = changes.stream()
                    .map(change -> new Row(
                            new Change.Row(change.operation(), change.key(), change.row(), change.result()), this))
                    .toList();
        }

        /**
         * Call it before the commit's locks are released. It is queued in the same step: were it applied first, a scan
         * could lay an earlier commit's row over its newer one.
         */
        void show(Runnable enqueue) {
            synchronized (EarlyRows.this) {
                enqueue.run();
                own.forEach(row -> rows.put(row.change().key(), row));
                shown++;
            }
        }

        /** Call it once the commit has been applied, or the leadership is over. */
        void withdraw() {
            synchronized (EarlyRows.this) {
                own.forEach(row -> rows.remove(row.change().key(), row));
            }
            gone.complete(null);
        }

        void awaitWithdrawal() {
            gone.join();
        }
    }

    private final NavigableMap<byte[], Row> rows = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    private long shown;

    synchronized long commitsShown() {
        return shown;
    }

    /** The caller holds the key's lock. */
    @Nullable
    Row at(byte[] key) {
        return rows.get(key);
    }

    Collection<Row> in(KeyRange range) {
        return rows.subMap(range.from(), range.to()).values();
    }
}
