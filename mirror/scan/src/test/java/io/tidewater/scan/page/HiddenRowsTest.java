package io.tidewater.scan.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.page.Blocks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HiddenRowsTest {
    @Test
    void itLeavesTheChosenRowsThatAreNotHidden() {
        var random = new Random(1);
        for (int round = 0; round < 5000; round++) {
            var hidden = new HiddenRows();
            var model = new BitSet();
            random.ints(random.nextInt(1 << random.nextInt(13)), 0, Blocks.ROWS).forEach(row -> {
                hidden.hide(row);
                model.set(row);
            });
            int first = random.nextInt(4) == 0 ? 0 : random.nextInt(Blocks.ROWS);
            int end = random.nextInt(4) == 0 ? Blocks.ROWS : random.nextInt(first, Blocks.ROWS) + 1;
            double share = random.nextBoolean() ? 1 : random.nextDouble();
            int[] chosen = IntStream.range(first, end)
                    .filter(row -> row == first || random.nextDouble() < share)
                    .toArray();
            int[] rows = Arrays.copyOf(chosen, Blocks.ROWS);

            int kept = hidden.retainOthers(rows, chosen.length);

            assertThat(Arrays.copyOf(rows, kept))
                    .isEqualTo(
                            Arrays.stream(chosen).filter(row -> !model.get(row)).toArray());
        }
    }
}
