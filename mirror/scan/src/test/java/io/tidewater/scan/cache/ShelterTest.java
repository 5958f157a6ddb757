package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.testkit.SeededEnvironment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShelterTest {
    private record Sized(long retainedBytes) implements BoundedCache.Weighed {}

    @Test
    void whatItHasLentIsNoRoomForRecentFiles() {
        var cache = new BoundedCache(8000, Environment.SYSTEM);
        cache.lend(6000);
        assertThat(cache.roomForRecents()).isEqualTo(1000);
    }

    @Test
    void shelteredValuesKeepHalfOfTheCacheAgainstAStreamOfOthers() {
        var cache = new BoundedCache(1_000_000, new SeededEnvironment(1));
        List<BoundedCache.Slot<Sized>> sheltered = Stream.generate(() -> cache.<Sized>newShelteredSlot(() -> true))
                .limit(8)
                .toList();
        sheltered.forEach(slot -> slot.put(new Sized(99_000)));
        assertThat(sheltered).allMatch(slot -> slot.peek() != null);

        for (int i = 0; i < 100; i++) {
            boolean recent = i % 2 == 0;
            cache.newSlot(() -> recent).put(new Sized(99_000));
        }

        assertThat(sheltered).filteredOn(slot -> slot.peek() != null).hasSize(5);
        assertThat(cache.usedBytes()).isLessThanOrEqualTo(1_000_000);
    }
}
