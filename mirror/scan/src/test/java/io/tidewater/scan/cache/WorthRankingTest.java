package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorthRankingTest {
    private static final int VALUES = 10_000;
    private static final int BYTES = 20_000;

    private record Value(long retainedBytes) implements Weighed {}

    private final SeededEnvironment clock = new SeededEnvironment(1);
    private final BoundedCache cache = BoundedCache.byWorth((long) VALUES * (BYTES + 96), clock);

    @Test
    void aScanOfTenTimesTheCacheLeavesTheWindowsThatRecur() {
        List<Slot<Value>> hot = slots(VALUES * 9 / 10, false);
        for (int run = 0; run < 3; run++) {
            read(hot, BYTES);
        }

        read(slots(10 * VALUES, false), BYTES);

        assertThat(missing(hot)).isLessThan(hot.size() / 100);
    }

    @Test
    void recentFilesThatTheWindowsHaveLeftMakeRoomForOldOnesThatRecur() {
        List<Slot<Value>> passed = slots(VALUES, true);
        for (int run = 0; run < 20; run++) {
            read(passed, BYTES);
        }
        clock.sleep(Duration.ofMinutes(1));
        List<Slot<Value>> month = slots(VALUES * 7 / 10, false);

        for (int run = 0; run < 3; run++) {
            read(month, BYTES);
        }

        assertThat(missing(month)).isLessThan(month.size() / 100);
    }

    @Test
    void ofValuesThatAreUsedAlikeTheSmallStay() {
        List<Slot<Value>> small = slots(VALUES, false);
        List<Slot<Value>> large = slots(VALUES / 5, false);

        for (int run = 0; run < 4; run++) {
            read(small, BYTES / 10);
            read(large, BYTES * 10);
        }

        assertThat(missing(small)).isLessThan(small.size() / 10);
        assertThat(missing(large)).isGreaterThan(large.size() / 3);
    }

    private List<Slot<Value>> slots(int count, boolean recent) {
        return Stream.<Slot<Value>>generate(() -> cache.newSlot(() -> recent))
                .limit(count)
                .toList();
    }

    /** As one statement, which filters by each value and then reads it. */
    private void read(List<Slot<Value>> slots, long bytes) {
        for (Slot<Value> slot : slots) {
            var _ = slot.get(() -> new Value(bytes));
            var _ = slot.get(() -> new Value(bytes));
        }
        clock.sleep(Duration.ofSeconds(10));
    }

    private static long missing(List<Slot<Value>> slots) {
        return slots.stream().filter(slot -> slot.peek() == null).count();
    }
}
