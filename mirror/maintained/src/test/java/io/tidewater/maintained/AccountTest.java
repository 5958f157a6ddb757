package io.tidewater.maintained;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** A shape is built while its window is empty and a scan takes a millisecond. Then the window fills. */
class AccountTest {
    private static final long MILLI = Duration.ofMillis(1).toNanos();

    private final Account account = new Account(new Policy(
            1 << 30,
            4,
            8,
            Duration.ofMillis(50),
            Duration.ofNanos(100),
            Duration.ofSeconds(5),
            Duration.ZERO,
            Policy.Builds.USUAL));
    private long now;

    AccountTest() {
        scan(60, MILLI);
        account.started();
        account.worked(MILLI, true, now);
    }

    @Test
    void itStaysIfItsRowsShowThatAScanHasBecomeSlow() {
        assertThat(paysForAMinute()).isFalse();

        assertThat(account.reconsider(20 * MILLI)).isTrue();

        assertThat(paysForAMinute()).isTrue();
        assertThat(account.reconsider(20 * MILLI))
                .as("not twice for one reason")
                .isFalse();
    }

    @Test
    void onceDroppedItComesBackSoonOnlyIfScansAreMuchSlowerThanItWasJudgedBy() {
        assertThat(paysForAMinute()).isFalse();
        account.dropped();

        scan(100, 2 * MILLI);
        assertThat(account.justifies(0)).isFalse();

        scan(10, 30 * MILLI);
        assertThat(account.justifies(0)).isTrue();
    }

    private void scan(int runs, long nanos) {
        for (int run = 0; run < runs; run++) {
            LongSupplier scan = () -> 0;
            account.scanStarted(scan);
            account.scanEnded(scan, nanos, true, now);
            now += nanos;
        }
    }

    /** At ten runs a second, for an upkeep of a third of a core. */
    private boolean paysForAMinute() {
        for (int run = 0; run < 600; run++) {
            now += 100 * MILLI;
            account.hit(0, now);
            if (!account.worked(33 * MILLI, false, now)) {
                return false;
            }
        }
        return true;
    }
}
