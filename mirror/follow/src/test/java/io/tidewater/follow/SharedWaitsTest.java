package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.follow.HeadCheck.NoAnswerException;
import io.tidewater.scan.Cancellation;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedWaitsTest {
    private final SharedWaits<String> waits = new SharedWaits<>(Environment.SYSTEM);
    private final CompletableFuture<Runnable> firstEnd = new CompletableFuture<>();
    private final AtomicInteger ownWaits = new AtomicInteger();

    @BeforeEach
    void beginFirst() {
        var begun = new CompletableFuture<Void>();
        var _ = CompletableFuture.runAsync(
                () -> waits.await("key", Cancellation.NONE, () -> {
                    begun.complete(null);
                    firstEnd.join().run();
                }),
                Environment.SYSTEM.io());
        begun.join();
    }

    @Test
    void oneWaitServesAllWithItsKey() {
        waits.await("another key", Cancellation.NONE, ownWaits::incrementAndGet);
        joinUntilFirstEnds(() -> {});

        assertThat(ownWaits).hasValue(1);
    }

    @Test
    void allLearnThatTheStoreIsSilent() {
        assertThatThrownBy(() -> joinUntilFirstEnds(() -> {
                    throw new NoAnswerException("silent", null);
                }))
                .isInstanceOf(NoAnswerException.class);
        assertThat(ownWaits).hasValue(0);
    }

    @Test
    void anotherTakesOverFromACallerThatIsCancelled() {
        joinUntilFirstEnds(() -> {
            throw new CancellationException();
        });

        assertThat(ownWaits).hasValue(1);
    }

    /** A check of its cancellation shows that the second caller is waiting. */
    private void joinUntilFirstEnds(Runnable end) {
        waits.await("key", () -> firstEnd.complete(end), ownWaits::incrementAndGet);
    }
}
