package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import org.junit.jupiter.api.Test;

class OverflowingWorkTest {
    @Test
    void workWhoseStackOverflowsLeavesNoCharge() {
        long statements = MemoryAccount.STATEMENTS.usedBytes();
        long clients = MemoryAccount.CLIENTS.usedBytes();

        for (int run = 0; run < 10; run++) {
            assertThatExceptionOfType(StackOverflowError.class)
                    .isThrownBy(() -> Work.run(() -> {}, () -> descend(Integer.MAX_VALUE)));

            assertThat(MemoryAccount.STATEMENTS.usedBytes()).isEqualTo(statements);
            assertThat(MemoryAccount.CLIENTS.usedBytes()).isEqualTo(clients);
        }
    }

    private static int descend(int levels) {
        Work.charge(1 << 20);
        Work.release(1 << 20);
        return levels == 0 ? 0 : descend(levels - 1) + 1;
    }
}
