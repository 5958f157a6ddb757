package io.tidewater.apply.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.MemoryStore;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThrottledStoreTest {
    @Test
    void itKeepsAsManyReadsOpenAsItMayAndNoMore() {
        var open = new AtomicInteger();
        var most = new AtomicInteger();
        var asked = new AtomicInteger();
        var allAsked = new CompletableFuture<String>();
        var full = new CompletableFuture<String>();
        int count = 4 * ThrottledStore.READS;
        var slow = new FaultyStore(new MemoryStore(), (_, _) -> {
            if (most.accumulateAndGet(open.incrementAndGet(), Math::max) == ThrottledStore.READS) {
                full.complete("");
            }
            CompletableFuture.allOf(allAsked, full).join();
            open.decrementAndGet();
            return FaultyStore.Fault.NONE;
        });
        var store = new ThrottledStore(new Workbench(Environment.SYSTEM, slow, Limits.forHeap(1 << 30, 1)));

        Environment.SYSTEM.inParallel(Collections.nCopies(count, "key"), key -> {
            if (asked.incrementAndGet() == count) {
                allAsked.complete("");
            }
            return store.get(key);
        });

        assertThat(most).hasValue(ThrottledStore.READS);
    }
}
