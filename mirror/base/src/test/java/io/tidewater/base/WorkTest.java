package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkTest {
    private static final long MB = 1 << 20;

    private final MemoryAccount budget = MemoryAccount.STATEMENTS;
    private final long usualLimit = budget.limitBytes();

    @BeforeEach
    void shrink() {
        budget.limitTo(30 * MB);
    }

    @AfterEach
    void allHasBeenGivenBack() {
        budget.limitTo(usualLimit);
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void chargesAddUpOverAllWorkButSmallOnesAreNeverRefused() {
        Runnable release = Work.run(() -> {}, () -> {
            Work.charge(30 * MB);
            return Work.keep();
        });

        assertThatThrownBy(() -> Work.run(() -> {}, () -> charged(MB))).isInstanceOf(MemoryAccount.Exhausted.class);
        assertThat(Work.run(() -> {}, () -> charged(Work.FREE_BYTES))).isTrue();

        release.run();
        release.run();
        assertThat(Work.run(() -> {}, () -> Work.briefly(() -> charged(20 * MB)) && charged(20 * MB)))
                .isTrue();
    }

    @Test
    void aShortcutIsSkippedWhileAStatementStillFindsRoom() {
        assertThat(Work.run(() -> {}, () -> {
                    assertThat(Work.ifAffordable(() -> charged(15 * MB) && charged(10 * MB)))
                            .isEmpty();
                    assertThat(Work.heldBytes()).isZero();
                    return charged(25 * MB);
                }))
                .isTrue();
    }

    @Test
    void aStopPassesShortcutsAndHandlersOfItsOwnType() {
        var stop = new CancellationException();
        Runnable unwanted = () -> {
            throw stop;
        };

        assertThatThrownBy(() -> Work.run(
                        unwanted,
                        () -> Work.ifAffordable(() -> {
                            try {
                                Work.step(MB);
                            } catch (CancellationException _) {
                                return "swallowed";
                            }
                            return "not stopped";
                        })))
                .isSameAs(stop);
    }

    @Test
    void aStopWaitsUntilAClassIsInitialized() {
        class Table {
            static final boolean FILLED = charged(Work.FREE_BYTES);
        }
        var stop = new CancellationException();
        Runnable unwanted = () -> {
            throw stop;
        };

        assertThatThrownBy(() -> Work.run(unwanted, () -> Table.FILLED && charged(Work.FREE_BYTES)))
                .isSameAs(stop);
        assertThat(Table.FILLED).isTrue();
    }

    @Test
    void aClassIsInitializedThoughTheBudgetHasNoRoom() {
        class Table {
            static final boolean FILLED = charged(40 * MB);
        }

        assertThatThrownBy(() -> Work.run(() -> {}, () -> Table.FILLED && charged(40 * MB)))
                .isInstanceOf(MemoryAccount.Exhausted.class);
        assertThat(Table.FILLED).isTrue();
    }

    private static boolean charged(long bytes) {
        Work.charge(bytes);
        return true;
    }
}
