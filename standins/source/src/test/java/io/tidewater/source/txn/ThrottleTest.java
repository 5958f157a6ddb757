package io.tidewater.source.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.pgsql.PgException;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.commitlog.Retention.Backlog;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Bounds bounds = new Bounds(1000, 100);

    private static Backlog backlog(long bytes, long unpublishedBytes) {
        return new Backlog(LogState.INITIAL, LogState.INITIAL, bytes, unpublishedBytes, OptionalLong.of(7));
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
    void aFullDiskRefusesWritesUntilThereIsRoom() {
        bounds.setDiskFull(true);
        assertThatExceptionOfType(PgException.class)
                .isThrownBy(() -> bounds.admit(backlog(0, 0), 0))
                .satisfies(e -> assertThat(e.state().code()).isEqualTo("53000"));
        bounds.setDiskFull(false);
        assertThat(bounds.problem(backlog(0, 0), 0)).isEmpty();
    }
}
