package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentTest {
    @Test
    void itKeepsBetweenHalfAndAllOfItsBytesWhateverIsUsed() {
        var recent = new Recent<Integer, Integer>(1_000_000);
        for (int key = 0; key < 1000; key++) {
            recent.put(key, -key, 10_000);
            var _ = recent.get(0);
            int[] kept = IntStream.rangeClosed(0, key)
                    .filter(each -> Integer.valueOf(-each).equals(recent.get(each)))
                    .toArray();
            assertThat(kept).hasSizeBetween(Math.min(key + 1, 49), 100).endsWith(key);
            assertThat(kept[0]).isEqualTo(key + 1 - kept.length);
        }
    }
}
