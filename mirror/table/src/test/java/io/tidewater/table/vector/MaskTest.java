package io.tidewater.table.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class MaskTest {
    @Test
    void stretchesAreHiddenAsTheirRowsAre() {
        var random = new Random(1);
        var hidden = new BitSet();
        for (int row = 0; row < 400_000; row += 1 + random.nextInt(row < 140_000 ? 60 : row < 270_000 ? 4 : 70_000)) {
            hidden.set(row, row += 1 + random.nextInt(row < 140_000 ? 40 : 3));
        }
        hidden.set(65_500, 65_600);
        Mask mask = Mask.wrap(RoaringBitmap.bitmapOf(hidden.stream().toArray()));

        for (int first = 0; first < 500_000; first += 1 + random.nextInt(6)) {
            int length = 1 + random.nextInt(45);
            int count = hidden.get(first, first + length).cardinality();
            assertThat(List.of(mask.hidesAny(first, length), mask.hidesAll(first, length)))
                    .isEqualTo(List.of(count > 0, count == length));
        }
    }

    @Test
    void stretchesThatSpanOrEndBlocksSurviveStorageAndPassTheSieve() {
        var hidden = new RoaringBitmap();
        hidden.add(65_000L, 65_536L);
        hidden.add(131_072L, 400_000L);
        hidden.add(Integer.MAX_VALUE - 70_000L, Integer.MAX_VALUE);
        Mask mask = Mask.wrap(hidden);
        var out = new ByteOutput();
        mask.writeTo(out);

        Mask stored = Mask.readFrom(new ByteInput("A mask", out.toByteArray()));

        assertThat(stored).isEqualTo(mask);
        assertThat(hidden.stream().filter(row -> !stored.sieve().mayHide(row, 1)))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 10, 300, 5000, 40_000, 200_000})
    void agreesWithABitSetAndSurvivesStorage(int runs) {
        Random random = new Random(runs);
        BitSet expected = new BitSet();
        for (int run = 0; run < runs; run++) {
            int start = run == 1 ? 0 : random.nextInt(300_000);
            expected.set(start, start + random.nextInt(run == 5 ? 140_000 : 10));
        }
        Mask mask = Mask.of(expected.stream().toArray());
        ByteOutput out = new ByteOutput();
        mask.writeTo(out);
        Mask stored = Mask.readFrom(new ByteInput("A mask", out.toByteArray()));
        out.resize(0);
        stored.writeTo(out);

        assertThat(Mask.readFrom(new ByteInput("A mask", out.toByteArray()))).isEqualTo(mask);
        assertThat(stored.count(60_001, 70_000))
                .isEqualTo(expected.get(60_001, 70_000).cardinality());
        assertThat(stored.visibleRows(60_001, 70_000))
                .isEqualTo(IntStream.range(0, 9999)
                        .filter(row -> !expected.get(60_001 + row))
                        .toArray());
    }
}
