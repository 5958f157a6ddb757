package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LendingTest {
    private final BoundedCache cache = new BoundedCache(800_000, Environment.SYSTEM);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCacheFreesWhatItLendsAndKeepsOutOfItUntilItReturns(boolean recent) {
        fill(recent);

        cache.lend(500_000);
        assertThat(cache.usedBytes()).isBetween(290_000L, 300_000L);

        cache.lend(500_000);
        fill(recent);
        assertThat(cache.usedBytes()).as("an eighth stays").isBetween(90_000L, 100_000L);

        cache.lend(-1_000_000);
        fill(recent);
        assertThat(cache.usedBytes()).isBetween(790_000L, 800_000L);
    }

    private void fill(boolean recent) {
        for (int i = 0; i < 1000; i++) {
            cache.<BoundedCache.Weighed>newSlot(() -> recent).put(() -> 1000);
        }
    }
}
