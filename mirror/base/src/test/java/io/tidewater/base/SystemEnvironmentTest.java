package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SystemEnvironmentTest {
    private final Environment environment = new SystemEnvironment();
    private final CompletableFuture<String> never = new CompletableFuture<>();
    private final AtomicInteger calls = new AtomicInteger();

    @AfterEach
    void release() {
        never.complete("late");
    }

    @Test
    void twoCallsThatHangAreFollowedByAThird() {
        assertThat(hedged(() -> calls.incrementAndGet() <= 2 ? never.join() : "answer"))
                .isEqualTo("answer");
    }

    @Test
    void aCallThatHangsDoesNotHideAnothersFailure() {
        assertThatThrownBy(() -> hedged(() -> {
                    if (calls.incrementAndGet() == 1) {
                        return never.join();
                    }
                    throw new IllegalStateException("refused");
                }))
                .hasMessage("refused");
    }

    private String hedged(Supplier<String> request) {
        return environment.hedged(Duration.ofMillis(1), request);
    }
}
