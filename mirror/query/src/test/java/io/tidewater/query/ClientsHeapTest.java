package io.tidewater.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.HeapShare;
import io.tidewater.base.MemoryAccount;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClientsHeapTest {
    private static final long HEAP = Runtime.getRuntime().maxMemory();

    @Test
    void allSharesLeaveATenthOfTheHeapHoweverMuchClientsTake() {
        long shares = Arrays.stream(HeapShare.values())
                .filter(share -> share != HeapShare.CLIENTS)
                .mapToLong(HeapShare::bytes)
                .sum();
        var clients = new MemoryAccount(HEAP);
        var lent = new AtomicLong();
        new ClientsHeap(clients, lent::addAndGet).enforce();
        MemoryAccount part = clients.part(HEAP);

        while (part.tryTake(1 << 20)) {
            assertThat(shares - lent.get() + clients.usedBytes()).isLessThanOrEqualTo(HEAP / 10 * 9);
        }

        assertThat(clients.usedBytes()).isGreaterThan(HEAP * 49 / 100);
        part.giveBack(part.usedBytes());
        assertThat(lent).hasValue(0);
    }
}
