package io.tidewater.source.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.storage.BaseRows;
import io.tidewater.source.storage.RowStore;
import io.tidewater.source.storage.ValueReader;
import io.tidewater.table.row.Operation;
import io.tidewater.testkit.Eventually;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyRowsTest {
    private static final byte[] HOT = {0, 0, 0, 1, 1};
    private static final byte[] OTHER = {0, 0, 0, 1, 2};

    private record InstantLog(Replica replica) implements CommitLog {
        @Override
        public CompletableFuture<Long> append(Entry entry) {
            return CompletableFuture.completedFuture(
                    replica.apply(replica.state().index() + 1, entry));
        }

        @Override
        public boolean stillLeads() {
            return true;
        }

        @Override
        public boolean matchesMetalog() {
            return true;
        }
    }

    /** Otherwise a scan could lay an older early row over the stored one, and an update of that would be lost. */
    @Test
    void aCommitIsNotAppliedBeforeItsRowsAreShown(@TempDir Path directory) throws InterruptedException {
        try (var replica =
                new Replica(new RowStore(directory, false, BaseRows.NONE), LogState.INITIAL, 0, Long.MAX_VALUE)) {
            var manager = new TransactionManager(
                    replica, new InstantLog(replica), new Bounds(Long.MAX_VALUE, Long.MAX_VALUE), Environment.SYSTEM);
            Transaction holder = writing(manager, HOT);
            Thread waiter =
                    Thread.ofPlatform().start(() -> writing(manager, HOT).rollback());
            Eventually.until("the row is wanted", () -> manager.lockWaits() == 1);
            Thread committer = Thread.ofPlatform().unstarted(holder::commit);
            long positionOfOther;
            synchronized (manager.earlyRows) {
                committer.start();
                Eventually.until("it is about to show its row", () -> committer.getState() == Thread.State.BLOCKED);
                positionOfOther = writing(manager, OTHER).commit().orElseThrow();
            }
            committer.join();
            waiter.join();
            manager.end();

            assertThat(manager.earlyCommits()).isEqualTo(1);
            assertThat(positionOfOther).isEqualTo(1);
        }
    }

    private static Transaction writing(TransactionManager manager, byte[] key) {
        var transaction = new Transaction(manager, ValueReader.unbounded(), () -> {}, _ -> {});
        transaction.write(Operation.INSERT, transaction.lock(key), new byte[16]);
        return transaction;
    }
}
