package io.tidewater.query.spread;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.share.KeyGrid;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DealingTest {
    private static List<String> nodes(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> "query-" + number)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 6, 8, 13, 100})
    void eachSlotGoesToOneNodeAndNoneHasMoreThanItsShare(int count) {
        Collection<Long> dealt = Dealing.of(KeyGrid.ALL_SLOTS, nodes(count)).values();

        assertThat(dealt.stream().mapToInt(Long::bitCount).sum()).isEqualTo(KeyGrid.SLOTS);
        assertThat(dealt.stream().reduce(0L, (one, other) -> one | other)).isEqualTo(KeyGrid.ALL_SLOTS);
        assertThat(dealt).allMatch(slots -> Long.bitCount(slots) <= Math.ceilDiv(KeyGrid.SLOTS, count));
    }

    @Test
    void aShortStretchOfSlotsUsesMostNodes() {
        Collection<Long> dealt = Dealing.of(KeyGrid.ALL_SLOTS, nodes(8)).values();

        for (int start = 0; start < KeyGrid.SLOTS; start++) {
            long stretch = Long.rotateLeft(0xffff, start);
            assertThat(dealt).allMatch(slots -> Long.bitCount(slots & stretch) <= 5);
        }
    }

    @Test
    void aNewNodeLeavesMostSlotsWhereTheyWere() {
        Map<String, Long> before = Dealing.of(KeyGrid.ALL_SLOTS, nodes(8));
        Map<String, Long> after = Dealing.of(KeyGrid.ALL_SLOTS, nodes(9));

        assertThat(nodes(8).stream()
                        .mapToInt(node -> Long.bitCount(before.get(node) & ~after.get(node)))
                        .sum())
                .isLessThanOrEqualTo(KeyGrid.SLOTS * 3 / 8);
    }

    @Test
    void anAbsentNodeMovesOnlyItsOwn() {
        Map<String, Long> before = Dealing.of(KeyGrid.ALL_SLOTS, nodes(8));
        Map<String, Long> after = Dealing.of(KeyGrid.ALL_SLOTS, nodes(8), Set.copyOf(nodes(7)));

        assertThat(after).containsOnlyKeys(nodes(7));
        assertThat(nodes(7)).allMatch(node -> (before.get(node) & ~after.get(node)) == 0);
        assertThat(after.values().stream().mapToInt(Long::bitCount).sum()).isEqualTo(KeyGrid.SLOTS);
    }
}
