package io.tidewater.table.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Both forms of each loop, against plain models. */
class BulkLoopsTest {
    private static final int ROUNDS = 2000;
    private final Random random = new Random(1);

    static List<BulkLoops> loops() {
        return List.of(BulkLoops.PLAIN, WideLoops.ifSupported());
    }

    @ParameterizedTest
    @MethodSource("loops")
    void fieldsOfEveryWidthAreUnpackedWithinTheirArrays(BulkLoops loops) {
        int unpacked = 0;
        for (int round = 0; round < ROUNDS; round++) {
            int width = 1 + round % 56;
            int count = random.nextInt(200);
            int start = random.nextInt(9);
            long base = random.nextLong();
            byte[] bytes = new byte[start + Math.ceilDiv(count * width, Byte.SIZE) + random.nextInt(70)];
            random.nextBytes(bytes);
            long[] into = new long[count + 3];

            int done = loops.unpack(bytes, start, width, base, count, into, 3);

            BitSet bits = BitSet.valueOf(bytes);
            long[] expected = new long[into.length];
            for (int i = 0, at = Byte.SIZE * start; i < done; i++, at += width) {
                expected[3 + i] = base + Arrays.copyOf(bits.get(at, at + width).toLongArray(), 1)[0];
            }
            assertThat(into).isEqualTo(expected);
            unpacked += done;
        }
        assertThat(unpacked > 0).isEqualTo(loops instanceof WideLoops);
    }

    @ParameterizedTest
    @MethodSource("loops")
    void theBitsOfAWordChooseRowsAndValues(BulkLoops loops) {
        for (int round = 0; round < ROUNDS; round++) {
            long word = round % 3 == 0
                    ? random.nextLong() >>> random.nextInt(64)
                    : random.nextLong() | (random.nextLong() << 1);
            int[] chosen = BitSet.valueOf(new long[] {word}).stream().toArray();
            int end = 5 + chosen.length;
            int[] rows = new int[end + random.nextInt(64)];
            long[] values = random.longs(128).toArray();
            long[] expected =
                    Arrays.stream(chosen).mapToLong(bit -> values[7 + bit]).toArray();
            long[] kept = round % 2 == 0 ? values : new long[rows.length];

            assertThat(loops.rowsOf(word, 1000, rows, 5)).isEqualTo(end);
            assertThat(loops.keep(word, values, 7, kept, 5)).isEqualTo(end);

            assertThat(Arrays.copyOfRange(rows, 5, end))
                    .isEqualTo(Arrays.stream(chosen).map(bit -> 1000 + bit).toArray());
            assertThat(Arrays.copyOfRange(kept, 5, end)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @MethodSource("loops")
    void comparisonsHoldAtTheEndsOfTheRange(BulkLoops loops) {
        for (int round = 0; round < ROUNDS; round++) {
            int count = random.nextBoolean() ? Long.SIZE : 1 + random.nextInt(Long.SIZE);
            long[] lefts = IntStream.range(0, count + 2).mapToLong(_ -> edgy()).toArray();
            long[] rights = IntStream.range(0, count + 2).mapToLong(_ -> edgy()).toArray();
            long low = edgy();
            long span = edgy();
            long within = 0;
            long less = 0;
            long breaks = 0;
            for (int i = 0; i < count; i++) {
                within |= Long.compareUnsigned(lefts[2 + i] - low, span) <= 0 ? 1L << i : 0;
                breaks |= lefts[2 + i] != lefts[1 + i] + round % 2 ? 1L << i : 0;
                less |= lefts[2 + i] < rights[2 + i] ? 1L << i : 0;
            }
            int[] narrow = new int[count + 1];
            loops.narrow(lefts, count, narrow, 1);

            assertThat(loops.within(lefts, 2, count, low, span)).isEqualTo(within);
            assertThat(loops.breaks(lefts, 2, count, round % 2)).isEqualTo(breaks);
            assertThat(loops.less(lefts, rights, 2, count)).isEqualTo(less);
            assertThat(Arrays.copyOfRange(narrow, 1, count + 1))
                    .isEqualTo(Arrays.stream(lefts, 0, count)
                            .mapToInt(value -> (int) value)
                            .toArray());
        }
    }

    private long edgy() {
        return switch (random.nextInt(3)) {
            case 0 -> random.nextInt(-3, 4);
            case 1 -> Long.MAX_VALUE + random.nextInt(-3, 4);
            default -> random.nextLong();
        };
    }
}
