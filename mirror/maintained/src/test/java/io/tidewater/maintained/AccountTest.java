package io.tidewater.maintained;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shape is built while its window is empty and a scan takes a millisecond. Then the window fills. */
class AccountTest {
    private static final long MILLI = Duration.ofMillis(1).toNanos();

    private static final Policy POLICY = new Policy(
            1 << 30,
            4,
            0,
            8,
            Duration.ofMillis(50),
            Duration.ofNanos(100),
            100,
            Duration.ofSeconds(5),
            Duration.ZERO,
            Policy.Builds.USUAL,
            Duration.ofSeconds(2));

    private long queries;
    private Account account = new Account(POLICY, () -> queries);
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

    @Test
    void aCommonShapeComesBackOnceItsScansHaveCostAboutWhatItLost() {
        scan(20, 20 * MILLI);
        assertThat(account.worked(6000 * MILLI, false, now)).isFalse();
        account.dropped();

        scan(300, 20 * MILLI);
        assertThat(account.justifies(0)).isFalse();
        scan(100, 20 * MILLI);
        assertThat(account.justifies(0)).isTrue();

        queries += 10_000;
        assertThat(account.justifies(0)).as("once it is rare").isFalse();
    }

    @Test
    void onlyACommonShapeMayCostMoreThanItSaves() {
        scan(20, 20 * MILLI);
        assertThat(paysForAMinute()).isTrue();

        queries += 10_000;

        assertThat(paysForAMinute()).isFalse();
    }

    /** Its upkeep takes four times what its scans would. */
    @ParameterizedTest
    @CsvSource({"200, true", "3000, false"})
    void aCommonShapeMayCostMoreOnlyIfItAlsoRunsOften(long gapMillis, boolean stays) {
        scan(20, 100 * MILLI);
        boolean pays = true;
        for (int run = 0; run < 200; run++) {
            now += gapMillis * MILLI;
            account.asked(now);
            account.hit(0, now);
            pays = account.worked(run < 100 ? 0 : 400 * MILLI, false, now);
        }
        assertThat(pays).isEqualTo(stays);
    }

    @Test
    void aRareShapePaysForItsMemoryToo() {
        scan(20, 40 * MILLI);
        queries += 10_000;
        assertThat(paysForAMinute()).isTrue();

        account.held(1 << 30, 10_000 * MILLI);

        assertThat(account.worked(0, false, now)).isFalse();
    }

    @Test
    void aSlowCheckDoesNotRaiseWhatARareShapeSaves() {
        queries += 10_000;

        account.checked(100 * MILLI);

        assertThat(account.figures().plainNanos()).isEqualTo(MILLI);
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
