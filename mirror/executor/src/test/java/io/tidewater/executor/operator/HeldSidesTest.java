package io.tidewater.executor.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HeldSidesTest {
    @Test
    void aThreadLeavesItsCoreWhileAnotherComputesItsSide() throws InterruptedException {
        var begun = new CountDownLatch(1);
        var coreLeft = new CountDownLatch(1);
        var runs = new AtomicInteger();
        Operator side = (_, outer, _) -> {
            runs.incrementAndGet();
            begun.countDown();
            Uninterruptibles.awaitUninterruptibly(coreLeft);
            return outer;
        };
        var whole = new QueryRun(Evaluator.OF_CONSTANTS, List.of(), List.<Scan>of()::get, 100, () -> {}, 0);
        var sides = new HeldSides(whole, RowSet.ONE_ROW, 0, new Cancellation() {
            @Override
            public void check() {}

            @Override
            public void waitFor(Runnable wait) {
                coreLeft.countDown();
                wait.run();
            }
        });
        Thread first = Thread.startVirtualThread(
                () -> whole.forBlocks(0, sides, () -> {}).held(side));
        begun.await();

        RowSet rows = whole.forBlocks(0, sides, () -> {}).held(side);
        first.join();

        assertThat(rows.size()).isOne();
        assertThat(runs).hasValue(1);
    }
}
