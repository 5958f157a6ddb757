package io.tidewater.scan.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.cache.Waits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TurnTest {
    @Test
    @Timeout(30)
    void aQueryThatGetsNoCoreAfterItsWaitDoesNotKeepTheTurn() {
        var turn = new Turn();
        var waiting = new CompletableFuture<Boolean>();
        var fetched = new CompletableFuture<Boolean>();
        var core = new CompletableFuture<Boolean>();
        var starved = new Cancellation() {
            @Override
            public void check() {}

            @Override
            public void waitFor(Runnable wait) {
                waiting.complete(true);
                wait.run();
                core.join();
            }
        };
        var hasWorked = new AtomicBoolean();
        CompletableFuture<Boolean> query = CompletableFuture.supplyAsync(
                () -> Waits.checking(Environment.SYSTEM, starved, () -> {
                    turn.takeForQuery(Environment.SYSTEM, () -> false, () -> {
                        Waits.until(Environment.SYSTEM, fetched);
                        hasWorked.set(true);
                    });
                    return true;
                }),
                Environment.SYSTEM.io());
        waiting.join();
        fetched.complete(true);

        turn.take(Environment.SYSTEM, () -> assertThat(hasWorked).isTrue());

        assertThat(query).isNotDone();
        core.complete(true);
        assertThat(query.join()).isTrue();
    }
}
