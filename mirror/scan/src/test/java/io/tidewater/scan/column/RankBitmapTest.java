package io.tidewater.scan.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RankBitmapTest {
    @Test
    void aRangeIsRuledOutExactlyIfItHoldsNoValueHoweverWideTheGaps() {
        List<Long> values = List.of(-7L, 4088L, 4089L, 8185L, 500_000L, 1_048_568L);
        var set = new RankBitmap(values.getFirst(), values.getLast());
        values.forEach(set::add);
        List<Long> ends = values.stream()
                .flatMap(value -> Stream.of(value - 5000, value - 1, value, value + 1, value + 5000))
                .toList();

        for (long min : ends) {
            for (long max : ends.stream().filter(end -> end >= min).toList()) {
                assertThat(set.covers(min, max) == Verdict.NONE)
                        .as("%d to %d", min, max)
                        .isEqualTo(values.stream().noneMatch(value -> value >= min && value <= max));
            }
        }
    }
}
