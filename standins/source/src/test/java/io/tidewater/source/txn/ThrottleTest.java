package io.tidewater.source.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.consensus.GroupConfig;
import io.tidewater.pgsql.PgException;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.commitlog.Retention.Backlog;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Bounds bounds = new Bounds(1000, 100);

    private static Backlog backlog(long bytes, long unpublishedBytes) {
        return new Backlog(LogState.INITIAL, LogState.INITIAL, 0, bytes, unpublishedBytes, OptionalLong.of(7));
    }

    @Test
    void commitsSlowDownAsEitherBoundComesNear() {
        assertThat(bounds.delay(backlog(700, 700), 0)).isZero();
        assertThat(bounds.delay(backlog(800, 800), 0)).isPositive().isLessThan(bounds.delay(backlog(900, 900), 0));
        assertThat(bounds.delay(backlog(0, 0), 90)).isEqualTo(bounds.delay(backlog(900, 900), 0));
    }

    @Test
    void anOpenTransactionSlowsNobodyAndIsAbortedOnlyIfItIsTheCause() {
        assertThat(bounds.delay(backlog(990, 10), 0)).isZero();
        assertThat(bounds.transactionToAbort(backlog(900, 10))).isEmpty();
        assertThat(bounds.transactionToAbort(backlog(990, 10))).hasValue(7);
        assertThat(bounds.transactionToAbort(backlog(990, 980))).isEmpty();
    }

    @Test
    void theNumberOfEntriesIsBoundedLikeTheirBytes() {
        long most = GroupConfig.MAX_LOG_ENTRIES;
        assertThat(bounds.problem(tinyEntries(most / 2, 0), 0)).isEmpty();
        assertThat(bounds.delay(tinyEntries(most * 9 / 10, 0), 0)).isPositive();
        assertThat(bounds.problem(tinyEntries(most, 0), 0).orElseThrow()).contains("refuses", "source.heap");
        assertThat(bounds.transactionToAbort(tinyEntries(most, 0))).isEmpty();
        assertThat(bounds.transactionToAbort(tinyEntries(most / 2, most / 2))).isEmpty();
        assertThat(bounds.transactionToAbort(tinyEntries(most, most))).hasValue(7);
    }

    private static Backlog tinyEntries(long count, long published) {
        LogState floor = LogState.INITIAL;
        var reached = new LogState(published, 0, 0, floor.head(), floor.catalog(), floor.open());
        return new Backlog(floor, reached, count, 0, 0, OptionalLong.of(7));
    }

    @Test
    void aFullDiskRefusesWritesUntilThereIsRoom() {
        bounds.setDiskFull(true);
        assertThatExceptionOfType(PgException.class)
                .isThrownBy(() -> bounds.admit(backlog(0, 0), 0))
                .satisfies(e -> assertThat(e.state().code()).isEqualTo("53000"));
        bounds.setDiskFull(false);
        assertThat(bounds.problem(backlog(0, 0), 0)).isEmpty();
    }
}
